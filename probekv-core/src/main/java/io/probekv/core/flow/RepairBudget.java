package io.probekv.core.flow;

import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.RelayedMessage;
import io.probekv.protocol.peer.ShardMessage;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;

/**
 * Bounds the packets that a loop sends because something is late: leader searches, queries about
 * prepares, owner checks, resends, relays and deadlock probes. Unbounded, they make everything else
 * late too.
 *
 * <p>A charge never fails, so the first question about a delay is never postponed. Charges beyond
 * the budget become a backoff, which every repetition adds to its interval. See
 * journal/decisions/congestion.md.
 */
public final class RepairBudget {
  /** For an environment without a network. */
  public static final RepairBudget UNLIMITED = new RepairBudget(0);

  /** 400 packets a second, a tenth of what a server of a large cluster sends at its peak. */
  private static final long MICROS_PER_PACKET = 2500;

  /** The packets of this long are a burst, which causes no backoff. */
  private static final long BURST_MICROS = 1_000_000;

  /** Below the time after which a shard is unavailable, so that it is searched for twice. */
  private static final long MAX_BACKOFF_MICROS = 1_000_000;

  /** Periodic tasks run in ticks of this length, and their messages to one peer share a packet. */
  private static final long TICK_MICROS = 25_000;

  private final long microsPerPacket;
  private final IntOpenHashSet chargedServerIds = new IntOpenHashSet();
  private long tickStartMicros;

  /** The time at which the budget has paid for every packet so far. */
  private long paidAtMicros;

  public RepairBudget() {
    this(MICROS_PER_PACKET);
  }

  private RepairBudget(long microsPerPacket) {
    this.microsPerPacket = microsPerPacket;
  }

  /** Returns whether only a delay causes {@code message}. Its reply is not counted again. */
  public static boolean isRepair(PeerMessage message) {
    if (PeerMessage.isTransactionStep(message)) {
      return false;
    }
    return message instanceof DetectorMessage
        || message instanceof RelayedMessage
        || message instanceof ShardMessage.FindLeader
        || message instanceof ShardMessage.QueryVote
        || message instanceof ShardMessage.QueryQueuedPrepares
        || message instanceof CoordinatorMessage.CheckOwners;
  }

  /** Charges one message to the other server {@code serverId}. */
  public void chargeMessage(int serverId, long nowMicros) {
    if (microsPerPacket == 0) {
      return;
    }
    if (nowMicros - tickStartMicros >= TICK_MICROS) {
      tickStartMicros = nowMicros;
      chargedServerIds.clear();
    }
    if (chargedServerIds.add(serverId)) {
      paidAtMicros =
          Math.min(
              Math.max(paidAtMicros, nowMicros) + microsPerPacket,
              nowMicros + BURST_MICROS + MAX_BACKOFF_MICROS);
    }
  }

  /** Returns how long the packets beyond the budget take to pay for. */
  public long getBackoffMs(long nowMicros) {
    return Math.max(0, paidAtMicros - BURST_MICROS - nowMicros) / 1000;
  }

  /** Returns whether the backoff is near its limit, so that optional messages must be omitted. */
  public boolean isExhausted(long nowMicros) {
    return getBackoffMs(nowMicros) * 1000 >= MAX_BACKOFF_MICROS * 9 / 10;
  }
}
