package io.probekv.server.net;

import io.probekv.core.flow.RepairBudget;
import io.probekv.core.runtime.LongTurnMonitor;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.ShardMessage;

/**
 * Detects a connection that delivers nothing, seconds before TCP does. Pings accompany only
 * messages that a delay causes, so ordinary commits pay for none.
 */
public final class LinkMonitor {
  private static final long REPLY_TIMEOUT_MS = 200;

  /** Replicas answer each other several times a second. */
  private static final long MAX_RAFT_INPUT_AGE_MS = 1000;

  private static final long NOT_WAITING = Long.MAX_VALUE;

  private volatile long firstPingMs = NOT_WAITING;
  private long nextPingMs;
  private volatile long lastInputMs;
  private volatile long slowReadExpiryMs;

  /** Returns whether a ping must accompany {@code message}, and if so records it as sent. */
  public boolean tryStartPing(PeerMessage message, long nowMs) {
    long inputAgeMs = nowMs - lastInputMs;
    boolean isDue =
        firstPingMs != NOT_WAITING
            || (indicatesDelay(message) && inputAgeMs >= REPLY_TIMEOUT_MS)
            || (message instanceof RaftMessage && inputAgeMs >= MAX_RAFT_INPUT_AGE_MS);
    if (!isDue || nowMs < nextPingMs) {
      return false;
    }
    firstPingMs = Math.min(firstPingMs, nowMs);
    nextPingMs = nowMs + REPLY_TIMEOUT_MS / 2 + nowMs - firstPingMs;
    return true;
  }

  public void recordReply() {
    firstPingMs = NOT_WAITING;
  }

  public void recordInput(long nowMs) {
    if (nowMs != lastInputMs) {
      lastInputMs = nowMs;
    }
  }

  void recordSlowRead(long nowMs) {
    recordInput(nowMs);
    slowReadExpiryMs = Math.max(slowReadExpiryMs, nowMs + REPLY_TIMEOUT_MS);
  }

  void recordLongTurnNotice(long nowMs) {
    slowReadExpiryMs = nowMs + LongTurnMonitor.NOTICE_TTL_MS;
  }

  boolean isReceivingSlowMessage(long nowMs) {
    return nowMs < slowReadExpiryMs;
  }

  long getLastInputMs() {
    return lastInputMs;
  }

  /**
   * A connection that delivers other messages is only slow: TCP soon stops if either direction is
   * cut.
   */
  boolean isUnresponsive(long nowMs) {
    return getUnansweredMs(nowMs) >= REPLY_TIMEOUT_MS;
  }

  /** Returns how long a ping has waited without any input, or a negative value if none waits. */
  long getUnansweredMs(long nowMs) {
    return nowMs - Math.max(firstPingMs, lastInputMs);
  }

  private static boolean indicatesDelay(PeerMessage message) {
    return RepairBudget.isRepair(message)
        || message instanceof CoordinatorMessage.ShardLocation
        || message instanceof ShardMessage.OwnerReport
        || message instanceof ShardMessage.VoteReport;
  }
}
