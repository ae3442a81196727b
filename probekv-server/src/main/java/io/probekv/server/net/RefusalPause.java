package io.probekv.server.net;

import io.probekv.core.flow.Costs;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * Decides how long a client connection stops reading after a bulk request is refused, whether on
 * arrival, in a queue or by a shard. Otherwise the client's retries would cost the loop more than
 * the work itself.
 */
final class RefusalPause {
  private static final int REFUSED_BYTES_PER_PAUSE_MS = 32 << 10;

  private final Long2IntOpenHashMap bulkBytesByRequestId = new Long2IntOpenHashMap(0);

  void recordRequest(long requestId, int requestBytes) {
    if (requestBytes >= Costs.BULK_BYTES) {
      bulkBytesByRequestId.put(requestId, requestBytes);
    }
  }

  /** Forgets the request, and returns the pause in ms that {@code reply} causes, or 0. */
  int recordReply(long requestId, Reply reply) {
    int requestBytes = bulkBytesByRequestId.isEmpty() ? 0 : bulkBytesByRequestId.remove(requestId);
    return reply instanceof Reply.Failure failure && failure.code() == ErrorCode.OVERLOADED
        ? requestBytes / REFUSED_BYTES_PER_PAUSE_MS
        : 0;
  }
}
