package io.probekv.core.txn;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a coordinator starts another transaction. An open one is never refused for load.
 */
final class Admission {
  private final Loop loop;
  private final TxnSettings settings;
  private final IntSupplier openTransactionCount;
  private boolean draining;

  Admission(Loop loop, TxnSettings settings, IntSupplier openTransactionCount) {
    this.loop = loop;
    this.settings = settings;
    this.openTransactionCount = openTransactionCount;
  }

  void startDraining() {
    draining = true;
  }

  Reply.@Nullable Failure findRefusal() {
    if (draining) {
      return Reply.Failure.of(
          ErrorCode.UNAVAILABLE, "server " + loop.getServerId() + " is shutting down");
    }
    if (openTransactionCount.getAsInt() >= settings.maxOpenTransactions()) {
      return Reply.Failure.of(
          ErrorCode.OVERLOADED,
          "server "
              + loop.getServerId()
              + " has reached maxOpenTransactions "
              + settings.maxOpenTransactions());
    }
    return null;
  }
}
