package io.probekv.server.resp;

import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import java.util.function.Consumer;

/**
 * What commands use of the coordinator. No callback runs inside the call that registered it, or
 * after the connection has closed.
 */
interface CoordinatorAccess {
  long allocateHandle();

  /** Sends {@code request}. At most one is pending on a connection. */
  void sendRequest(TxnRequest request, Consumer<Reply> callback);

  /** Ends an attempt without waiting for a reply. */
  void sendRollback(long handle);

  /** Restarts the idle timeout of an attempt, after a command that needed no request. */
  void recordActivity(long handle);

  void schedule(long delayMs, Runnable task);

  long getMonotonicMs();
}
