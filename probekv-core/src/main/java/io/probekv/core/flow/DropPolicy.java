package io.probekv.core.flow;

import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.ShardMessage;

/**
 * Decides what the queue of a stalled loop or peer drops. Calls, their responses and queries go
 * first: they add work, and their senders repeat them. Raft, detector and abort messages end work,
 * so they have twice the room.
 */
public final class DropPolicy {
  private DropPolicy() {}

  /** Returns whether a queue that holds {@code queuedBytes} must drop {@code message}. */
  public static boolean shouldDrop(PeerMessage message, long queuedBytes, MemoryBudget memory) {
    long callLimitBytes = memory.getLimitBytes() / 4;
    return queuedBytes >= callLimitBytes
        && (addsWork(message) || queuedBytes >= 2 * callLimitBytes);
  }

  private static boolean addsWork(PeerMessage message) {
    return (message instanceof ShardMessage.Call
            && !(message instanceof ShardMessage.Cancel
                || message instanceof ShardMessage.Withdraw))
        || message instanceof ShardMessage.Query
        || (message instanceof CoordinatorMessage.Response
            && !(message instanceof CoordinatorMessage.Voted));
  }
}
