package io.probekv.core.txn.lifecycle;

import io.probekv.protocol.client.Reply;

/**
 * Receives the replies of a {@code ClientSession}, possibly inside the call that made the request.
 */
@FunctionalInterface
public interface ReplySink {
  void sendReply(long requestId, Reply reply);
}
