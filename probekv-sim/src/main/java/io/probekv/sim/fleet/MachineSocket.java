package io.probekv.sim.fleet;

import static java.util.Objects.requireNonNull;

import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.LinkPing;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.server.net.LinkMonitor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One machine's end of its connection with another. It imitates the packet gap, the deferred
 * messages and the pings of the server's {@code PeerConnection} and {@code FlushScheduler}.
 */
final class MachineSocket {
  private static final long BACKGROUND_DELAY_MICROS = 400_000;
  private static final long MIN_FLUSH_DELAY_MICROS = 200;
  private static final long NOT_DUE = Long.MAX_VALUE;

  final Machine peer;
  final AckModel.State ackState;

  /** The latest packet with data, or null. */
  Machine.@Nullable Packet lastPacket;

  private final Machine machine;
  private final List<Runnable> pendingPayloads = new ArrayList<>(2);
  private LinkMonitor monitor = new LinkMonitor();
  private @Nullable Class<?> pendingType;
  private boolean isPendingDeferred;
  private long dueMicros = NOT_DUE;
  private long lastFlushMicros = Long.MIN_VALUE / 2;

  MachineSocket(Machine machine, Machine peer) {
    this.machine = machine;
    this.peer = peer;
    ackState = new AckModel.State(peer);
  }

  /** Sends a request or a reply, and runs {@code payload} on the peer when it arrives. */
  void sendClientMessage(Class<?> type, Runnable payload) {
    boolean keepsGap = machine.isServer() && type != TxnReply.Locked.class;
    queuePayload(type, false, keepsGap ? getRemainingGapMicros() : 0, payload);
  }

  void sendPeerMessage(PeerMessage message, Runnable payload) {
    boolean needsPing = monitor.tryStartPing(message, machine.simulator.getNowMs());
    if (message instanceof ShardMessage.QueryUnresolved
        || message instanceof ShardMessage.UnresolvedReport) {
      queuePayload(message.getClass(), true, BACKGROUND_DELAY_MICROS, payload);
    } else {
      long delayMicros = message instanceof DetectorMessage ? 0 : getRemainingGapMicros();
      queuePayload(message.getClass(), false, delayMicros, payload);
    }
    if (needsPing) {
      sendPing(() -> peer.getSocket(machine).sendPing(() -> monitor.recordReply()));
    }
  }

  void recordInput() {
    monitor.recordInput(machine.simulator.getNowMs());
  }

  /** Discards the state of a process that has ended. */
  void reset() {
    pendingPayloads.clear();
    dueMicros = NOT_DUE;
    monitor = new LinkMonitor();
  }

  private void sendPing(Runnable peerTask) {
    queuePayload(LinkPing.class, false, 0, () -> peer.submitTask(peerTask));
  }

  private void queuePayload(Class<?> type, boolean isDeferred, long delayMicros, Runnable payload) {
    machine.getTraffic().getRow(type).messageCount++;
    if (pendingPayloads.isEmpty() || (isPendingDeferred && !isDeferred)) {
      pendingType = type;
      isPendingDeferred = isDeferred;
    }
    pendingPayloads.add(payload);
    long nowMicros = machine.simulator.getNowMicros();
    long flushMicros = nowMicros + delayMicros;
    // The messages of one turn share a packet.
    if (delayMicros < MIN_FLUSH_DELAY_MICROS || lastFlushMicros == nowMicros) {
      flushPayloads();
    } else if (flushMicros + MIN_FLUSH_DELAY_MICROS < dueMicros) {
      dueMicros = flushMicros;
      machine.simulator.scheduleMicros(
          delayMicros,
          () -> {
            if (dueMicros == flushMicros) {
              machine.submitTask(this::flushPayloads);
            }
          });
    }
  }

  private void flushPayloads() {
    if (!pendingPayloads.isEmpty()) {
      if (lastFlushMicros != machine.simulator.getNowMicros()) {
        machine.countFlush();
      }
      machine.sendPayloads(this, requireNonNull(pendingType), pendingPayloads);
      pendingPayloads.clear();
      dueMicros = NOT_DUE;
      lastFlushMicros = machine.simulator.getNowMicros();
    }
  }

  private long getRemainingGapMicros() {
    return lastFlushMicros + machine.getPacketGapMicros() - machine.simulator.getNowMicros();
  }
}
