package io.probekv.sim.explore;

import io.micrometer.core.instrument.MeterRegistry;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.PeerMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A deterministic coordinator or shard on a server of its own. Its clock advances only on {@code
 * TIMER}.
 */
abstract class Component implements Loop {
  static final int TIMER_PERIOD_MS = 200;

  /** A message for the component {@code receiverIndex}. */
  record Delivery(int receiverIndex, Input input) {}

  /** Every shard is led by the server with the shard's id. */
  static final class FixedRouter implements ShardRouter {
    @Override
    public ClusterMap getClusterMap() {
      throw new UnsupportedOperationException("the model has no cluster map");
    }

    @Override
    public int getLeader(int shardId) {
      return shardId;
    }

    @Override
    public void recordLeader(int shardId, int serverId) {}

    @Override
    public void refreshShard(int shardId, int serverId) {}
  }

  private final int serverId;
  private final MeterRegistry meters;
  private final ArrayDeque<Runnable> turnEndTasks = new ArrayDeque<>();
  private final List<Delivery> output = new ArrayList<>();
  private long nowMs = 1;
  private long randomDrawCount;

  Component(int index, MeterRegistry meters) {
    this.serverId = index + 1;
    this.meters = meters;
  }

  abstract void handleInput(Input input);

  /** Returns the edges that a shard has, or the edges that a coordinator does not rule out. */
  abstract long getEdgeBits();

  /** Runs one turn and returns the messages that it sent. */
  final List<Delivery> runTurn(Input input) {
    nowMs += input == Input.Signal.TIMER ? TIMER_PERIOD_MS : 0;
    handleInput(input);
    while (!turnEndTasks.isEmpty()) {
      turnEndTasks.remove().run();
    }
    List<Delivery> sent = List.copyOf(output);
    output.clear();
    return sent;
  }

  final void sendInput(int receiverId, Input input) {
    output.add(new Delivery(receiverId - 1, input));
  }

  @Override
  public final void send(int receiverId, PeerMessage message) {
    sendInput(receiverId, new Input.Detection(serverId, (DetectorMessage) message));
  }

  @Override
  public final int getServerId() {
    return serverId;
  }

  @Override
  public final int getLoopIndex() {
    return 0;
  }

  @Override
  public final int getLoopCount() {
    return 1;
  }

  @Override
  public final long getMonotonicMicros() {
    return nowMs * 1000;
  }

  @Override
  public final long getWallClockMicros() {
    return nowMs * 1000;
  }

  /** Returns a counter, so probe ids and epochs are distinct and repeatable. */
  @Override
  public final RandomGenerator getRandom() {
    return () -> ((long) serverId << 32) + ++randomDrawCount;
  }

  @Override
  public final MeterRegistry getMeters() {
    return meters;
  }

  @Override
  public final void schedule(long delayMs, Runnable task) {
    throw new UnsupportedOperationException("the model calls tick() itself");
  }

  @Override
  public final void runAtTurnEnd(Runnable task) {
    turnEndTasks.add(task);
  }

  @Override
  public final void runOnLoop(int loopIndex, Runnable task) {
    throw new UnsupportedOperationException("the model has one loop per server");
  }
}
