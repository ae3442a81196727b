package io.probekv.server.net;

import io.probekv.core.flow.Costs;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.RaftMessage;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;

/**
 * The bulk messages that wait for a busy connection, so that small messages pass them.
 *
 * <p>A Raft group's stream must stay in order, so its small requests wait behind its own bulk ones.
 * Streams take turns, so that no group's follower hears nothing while another's catches up.
 */
final class BulkBacklog {
  /** The stream of all messages whose order does not matter. */
  private static final int UNORDERED_STREAM_ID = -1;

  private final Int2ObjectLinkedOpenHashMap<ArrayDeque<PeerMessage>> queuesByStreamId =
      new Int2ObjectLinkedOpenHashMap<>(0);
  private long sizeBytes;

  boolean isEmpty() {
    return sizeBytes == 0;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns whether {@code message} belongs here while the connection is busy. */
  boolean mustWait(PeerMessage message) {
    int streamId = getStreamId(message);
    return Costs.estimateMessage(message) >= Costs.BULK_BYTES
        || (streamId != UNORDERED_STREAM_ID && queuesByStreamId.containsKey(streamId));
  }

  void addMessage(PeerMessage message) {
    queuesByStreamId
        .computeIfAbsent(getStreamId(message), (int unused) -> new ArrayDeque<>())
        .add(message);
    sizeBytes += Costs.estimateMessage(message);
  }

  /** Removes the first message of the stream that has waited longest for a turn. */
  PeerMessage removeMessage() {
    int streamId = queuesByStreamId.firstIntKey();
    ArrayDeque<PeerMessage> queue = queuesByStreamId.getAndMoveToLast(streamId);
    PeerMessage message = queue.remove();
    if (queue.isEmpty()) {
      queuesByStreamId.remove(streamId);
    }
    sizeBytes -= Costs.estimateMessage(message);
    return message;
  }

  void clear() {
    queuesByStreamId.clear();
    sizeBytes = 0;
  }

  private static int getStreamId(PeerMessage message) {
    return message instanceof RaftMessage.StreamMessage
            && !(message instanceof RaftMessage.StreamReply)
        ? message.getRoutingKey()
        : UNORDERED_STREAM_ID;
  }
}
