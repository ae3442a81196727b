package io.probekv.core.clock;

import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.PlacementMessage.ClockReading;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The physical time of one loop's hybrid clocks: the monotonic clock plus an offset that only
 * rises. Loop 0's {@link ClockSynchronizer} sets the clocks of all loops, and unsets them while the
 * time may be behind the cluster's. See journal/decisions/shard-time.md.
 */
public final class ClusterClock {
  private static final long TICK_MS = 100;

  /** A larger increase of the offset is sent to every peer at once. */
  private static final long MAX_UNANNOUNCED_INCREASE_MICROS = 5000;

  private static final String WAIT_REMEDY =
      " (start them, or check the wall clocks and run 'probekv trust-disk')";

  private static final int MAX_DEFERRED_MESSAGES = 1024;
  private static final long MAX_DEFERRED_BYTES = 16 << 20;
  private static final long NO_OFFSET = Long.MIN_VALUE / 2;

  private final Loop loop;
  private final IntFunction<ClusterClock> getClockOfLoop;
  private final List<HybridClock> hybridClocks = new ArrayList<>();
  private final ArrayDeque<Runnable> deferredDeliveries = new ArrayDeque<>();
  private final SuspensionDetector suspensionDetector;

  /** Only that of loop 0 is used. */
  private final ClockSynchronizer synchronizer;

  private Runnable startSummaries = () -> {};
  private boolean isSummarizing;
  private boolean isSet;
  private long offsetMicros = NO_OFFSET;
  private long deferredBytes;

  /** This loop's logs at its last tick, or null while it has the time or is reading them. */
  private volatile LogSummarizer.@Nullable Result loopLogs;

  /** Without {@code drivesTimestamps}, a suspension has no effect on them, and is ignored. */
  public ClusterClock(
      Loop loop,
      ShardRouter router,
      ClockStore store,
      boolean drivesTimestamps,
      IntFunction<ClusterClock> getClockOfLoop) {
    this.loop = loop;
    this.getClockOfLoop = getClockOfLoop;
    suspensionDetector = new SuspensionDetector(loop, drivesTimestamps);
    synchronizer = new ClockSynchronizer(loop, router, store, this);
  }

  public HybridClock createHybridClock() {
    // Not the turn's cached time: the turn can read requests that arrived after a pause inside it.
    HybridClock clock = new HybridClock(() -> loop.readMonotonicMicros() + offsetMicros);
    hybridClocks.add(clock);
    return clock;
  }

  /**
   * The replicas of {@code summarizer} must be opened in the same turn.
   *
   * @param isNewCluster whether this process creates the cluster, which has no log to wait for
   */
  public void start(LogSummarizer summarizer, boolean isNewCluster) {
    startSummaries =
        () -> {
          isSummarizing = true;
          // Until then a running peer has usually sent the time, so no log is read.
          loop.schedule(TICK_MS / 2, () -> summarizeLogs(summarizer));
        };
    if (isNewCluster) {
      synchronizer.startInNewCluster();
    }
    tick();
    if (!isNewCluster) {
      startSummaries.run();
    }
  }

  private void summarizeLogs(LogSummarizer summarizer) {
    if (isSet) {
      isSummarizing = false;
      summarizer.stopScans();
    } else {
      loopLogs = summarizer.summarizeLogs();
      loop.schedule(TICK_MS, () -> summarizeLogs(summarizer));
    }
  }

  /** Returns whether the clock has the time. While it has not, shards must start no request. */
  public boolean isSet() {
    return isSet && !suspensionDetector.hasJumped();
  }

  /** Lets the servers that answer set the time, without those of the other shards. */
  public void ignoreUnresponsiveServers() {
    synchronizer.ignoreUnresponsiveServers();
  }

  /** Returns which servers keep this server's clocks from being set, or the empty string. */
  public String describeWait() {
    if (isSet) {
      return "";
    }
    List<Integer> serverIds = getSynchronizer().getAwaitedIds();
    return serverIds.isEmpty() ? "" : ReplicaStatus.CLOCK_WAIT_REASON + serverIds + WAIT_REMEDY;
  }

  /** Runs {@code delivery} once the clock is set. Beyond the queue's bound, its message is lost. */
  public void deferDelivery(long sizeBytes, Runnable delivery) {
    if (deferredDeliveries.size() < MAX_DEFERRED_MESSAGES && deferredBytes < MAX_DEFERRED_BYTES) {
      deferredBytes += sizeBytes;
      deferredDeliveries.add(delivery);
    }
    detectSuspension();
  }

  public void handleReading(int senderId, ClockReading reading) {
    detectSuspension();
    synchronizer.handleReading(senderId, reading);
  }

  /** Tells {@code candidateId} of a cold start that it may have missed, before it can lead. */
  public void informCandidate(int candidateId) {
    if (getSynchronizer().hasColdStart()) {
      runOnFirstLoop(() -> getSynchronizer().sendReading(candidateId));
    }
  }

  private void tick() {
    loop.schedule(TICK_MS, this::tick);
    detectSuspension();
    if (isSet) {
      followHybridClocks();
    }
    if (loop.getLoopIndex() == 0) {
      synchronizer.tick();
    }
  }

  void detectSuspension() {
    if (suspensionDetector.consumeJump() && (isSet || loop.getLoopIndex() == 0)) {
      unsetClock();
      runOnFirstLoop(() -> getSynchronizer().confirmTime());
    }
  }

  /** Stored timestamps are ahead if the whole cluster restarted with earlier wall clocks. */
  private void followHybridClocks() {
    for (HybridClock clock : hybridClocks) {
      long time = clock.getLatestTimestamp() - HybridClock.MAX_LEAD_MICROS;
      if (time > loop.readMonotonicMicros() + offsetMicros) {
        raiseAllClocks(time - loop.readMonotonicMicros());
      }
    }
  }

  /** Returns whether the clock has ever been set. Its offset remains while it is unset. */
  boolean hasOffset() {
    return offsetMicros != NO_OFFSET;
  }

  long getOffsetMicros() {
    return offsetMicros;
  }

  /** Returns the logs of loop {@code loopIndex}, or null if it cannot report them. */
  LogSummarizer.@Nullable Result findLogs(int loopIndex) {
    return getClockOfLoop.apply(loopIndex).loopLogs;
  }

  void raiseAllClocks(long newOffsetMicros) {
    if (newOffsetMicros > offsetMicros) {
      runOnAllLoops(clock -> clock.raiseOffset(newOffsetMicros));
    }
  }

  void setAllClocks(long minOffsetMicros) {
    long newOffsetMicros = Math.max(offsetMicros, minOffsetMicros);
    runOnAllLoops(clock -> clock.setClock(newOffsetMicros));
  }

  void unsetAllClocks() {
    runOnAllLoops(ClusterClock::unsetClock);
  }

  private void setClock(long newOffsetMicros) {
    isSet = true;
    loopLogs = null;
    raiseOffset(newOffsetMicros);
    deferredBytes = 0;
    while (isSet() && !deferredDeliveries.isEmpty()) {
      deferredDeliveries.remove().run();
    }
  }

  private void unsetClock() {
    isSet = false;
    suspensionDetector.consumeJump();
    if (!isSummarizing) {
      startSummaries.run();
    }
  }

  private void raiseOffset(long newOffsetMicros) {
    long increaseMicros = newOffsetMicros - offsetMicros;
    offsetMicros = Math.max(offsetMicros, newOffsetMicros);
    if (increaseMicros > MAX_UNANNOUNCED_INCREASE_MICROS) {
      if (loop.getLoopIndex() == 0) {
        synchronizer.announceTime();
      }
      followHybridClocks();
    }
  }

  private void runOnAllLoops(Consumer<ClusterClock> action) {
    for (int index = 0; index < loop.getLoopCount(); index++) {
      ClusterClock clock = getClockOfLoop.apply(index);
      if (clock != this) {
        loop.runOnLoop(index, () -> action.accept(clock));
      }
    }
    action.accept(this);
  }

  private void runOnFirstLoop(Runnable action) {
    if (loop.getLoopIndex() == 0) {
      action.run();
    } else {
      loop.runOnLoop(0, action);
    }
  }

  private ClockSynchronizer getSynchronizer() {
    return getClockOfLoop.apply(0).synchronizer;
  }
}
