package io.probekv.core.txn;

import io.probekv.core.flow.Costs;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import org.jspecify.annotations.Nullable;

/** One client request in progress. It sends rounds of calls to shards, and ends with one reply. */
abstract class Operation {
  static final Reply OK = new Reply.Ok();

  final Transaction transaction;
  final Coordinator coordinator;
  final long requestId;

  /** The {@link Costs cost} of the request. */
  final long costBytes;

  /** The cost of the request and of the responses so far. */
  long heldBytes;

  private int pendingCallCount;

  Operation(Transaction transaction, long requestId) {
    this(transaction, requestId, 0);
  }

  Operation(Transaction transaction, long requestId, long payloadBytes) {
    costBytes = Costs.BASE_BYTES + payloadBytes;
    this.transaction = transaction;
    this.coordinator = transaction.coordinator;
    this.requestId = requestId;
  }

  /** Runs the operation, or aborts its transaction if the request has a {@code problem}. */
  final void start(@Nullable String problem) {
    transaction.addOperation(this);
    if (problem != null) {
      transaction.abort(ErrorCode.ERR, problem);
    } else if (transaction.tryChargeMemory(this, costBytes)) {
      transaction.runWhenAdmitted(this);
    }
  }

  final void handleResponse(ShardCall call, int senderId, CoordinatorMessage.Response response) {
    pendingCallCount--;
    onResponse(call, senderId, response);
    if (pendingCallCount == 0 && !transaction.hasEnded()) {
      onRoundCompleted();
    }
  }

  final ShardCall sendCall(ShardMessage.Call message) {
    return startCall(new ShardCall(this, message, 0, false));
  }

  final ShardCall sendLockingCall(ShardMessage.Call message) {
    return startCall(new ShardCall(this, message, 0, true));
  }

  final ShardCall sendCallToServer(int serverId, ShardMessage.Call message) {
    return startCall(new ShardCall(this, message, serverId, false));
  }

  abstract void run();

  /** Takes a response that is neither a redirect nor a rejection. */
  abstract void onResponse(ShardCall call, int senderId, CoordinatorMessage.Response response);

  /** Every call sent so far is answered. */
  abstract void onRoundCompleted();

  /** Called periodically on a transaction's oldest operation. */
  void checkProgress() {}

  private ShardCall startCall(ShardCall call) {
    pendingCallCount++;
    transaction.addCall(call);
    call.sendMessage();
    return call;
  }
}
