package io.probekv.bench.history;

import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;

/**
 * Runs the requests of one attempt at a time through a public client interface, without retries.
 */
interface RequestExecutor extends AutoCloseable {
  /**
   * Blocks until the reply. An error or a lost connection is a {@link Reply.Failure} that ends the
   * attempt.
   */
  Reply executeRequest(TxnRequest request);

  @Override
  void close();
}
