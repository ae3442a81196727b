package io.probekv.core.flow;

import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.ShardMessage;

/**
 * Decides what an overloaded loop, or the queue of a stalled loop or peer, drops. Queries, calls
 * and their responses go first: they add work, and their senders repeat them. Raft and abort
 * messages end work. See journal/decisions/bounded-backlog.md.
 */
public final class DropPolicy {
  /** A turn that has delivered messages for this long drops its remaining queries. */
  public static final long MAX_QUERY_WORK_MS = 200;

  /** After this long it drops calls and the detector's messages too. */
  public static final long MAX_CALL_WORK_MS = 400;

  private DropPolicy() {}

  /** Returns whether a queue that holds {@code queuedBytes} must drop {@code message}. */
  public static boolean shouldDrop(PeerMessage message, long queuedBytes, MemoryBudget memory) {
    long callLimitBytes = memory.getLimitBytes() / 4;
    return queuedBytes >= callLimitBytes
        && (addsWork(message) || queuedBytes >= 2 * callLimitBytes);
  }

  /**
   * Returns whether a turn that has spent {@code workMs} on its input must drop {@code message}.
   * What it keeps follows from work that it has accepted, so no number of senders prolongs it.
   */
  public static boolean shouldShed(PeerMessage message, long workMs) {
    return workMs >= MAX_QUERY_WORK_MS
        && (isQuery(message)
            || (workMs >= MAX_CALL_WORK_MS
                && (isNewCall(message) || message instanceof DetectorMessage)));
  }

  private static boolean addsWork(PeerMessage message) {
    return isNewCall(message)
        || isQuery(message)
        || (message instanceof CoordinatorMessage.Response
            && !(message instanceof CoordinatorMessage.Voted));
  }

  private static boolean isNewCall(PeerMessage message) {
    return message instanceof ShardMessage.Call
        && !(message instanceof ShardMessage.Cancel || message instanceof ShardMessage.Withdraw);
  }

  private static boolean isQuery(PeerMessage message) {
    return message instanceof ShardMessage.FindLeader
        || message instanceof ShardMessage.PermitMessage.RequestPermit
        || (message instanceof ShardMessage.Query
            && !(message instanceof ShardMessage.PermitMessage));
  }
}
