package io.probekv.core.txn.lifecycle;

import io.probekv.core.flow.RefusalCounters;
import io.probekv.core.txn.context.CoordinatorContext;
import io.probekv.core.txn.state.ShardCall;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.FeedMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.List;

/** Passes the answers and reports of shards to the transactions that they concern. */
public final class ResponseHandler {
  private final CoordinatorContext context;
  private final TransactionTable table;

  public ResponseHandler(TransactionTable table) {
    this.context = table.getContext();
    this.table = table;
  }

  public void handleChainMessage(CoordinatorMessage.ChainMessage message) {
    Transaction transaction = table.findTransaction(message.txnId());
    if (transaction != null
        && transaction.getOrCreateWaitChain().handleMessage(message, transaction.isCommitting())) {
      context.metrics().recordRefusal(RefusalCounters.Rule.WAIT_DEPTH);
      transaction.abort(ErrorCode.ABORTED, ShardMessage.CheckWaitDepth.ABORT_REASON);
    }
  }

  public void reportOwners(int senderId, CoordinatorMessage.CheckOwners check) {
    context.links().getLink(check.shardId()).setCheckBackoffMs(check.backoffMs());
    List<TxnId> active = new ArrayList<>();
    List<TxnId> ended = new ArrayList<>();
    List<DetectorMessage.Wait> answered = new ArrayList<>();
    for (CoordinatorMessage.OwnerStatus owner : check.owners()) {
      Transaction transaction = table.findTransaction(owner.txnId());
      if (transaction == null) {
        ended.add(owner.txnId());
      } else {
        active.add(owner.txnId());
        for (int waitId : owner.queuedWaitIds()) {
          if (!recordQueuedCall(transaction, senderId, waitId)) {
            answered.add(new DetectorMessage.Wait(owner.txnId(), waitId));
          }
        }
      }
    }
    context
        .loop()
        .send(senderId, new ShardMessage.OwnerReport(check.shardId(), active, ended, answered));
  }

  public void handleLockResponse(int senderId, CoordinatorMessage.LockResponse response) {
    Transaction transaction = table.findTransaction(response.txnId());
    ShardCall call =
        transaction == null ? null : transaction.getCalls().findWait(response.waitId());
    if (transaction != null && call != null) {
      endCall(transaction, call);
      call.recordDelay(senderId, response.queueingDelayMicros());
      context.detector().onWaitEnded(transaction, response.blocksOthers());
      if (!transaction.hasEnded()) {
        call.getRequest().handleResponse(call, senderId, response);
      }
    }
  }

  /** {@code response} is no {@link CoordinatorMessage.LockResponse}. */
  public void handleResponse(int senderId, CoordinatorMessage.Response response) {
    Transaction transaction = table.findTransaction(response.txnId());
    if (transaction == null) {
      return;
    }
    ShardCall call = transaction.getCalls().findWait(response.waitId());
    if (call == null) {
      if (response instanceof CoordinatorMessage.Rejected rejected
          && context.detector().hasAnnouncedIntents(transaction, rejected.waitId())) {
        transaction.abort(rejected.code(), "server " + senderId + " " + rejected.message());
      }
      return;
    }
    if (response instanceof CoordinatorMessage.Redirect redirect) {
      call.followRedirect(senderId, redirect.leaderId());
      return;
    }
    endCall(transaction, call);
    if (response instanceof CoordinatorMessage.Rejected rejected
        && !call.getRequest().handlesRejection(rejected)) {
      transaction.abort(
          transaction
              .createFailure(
                  rejected.code(), "shard " + call.getShardId() + " " + rejected.message())
              .withReason(FailureReason.fromId(rejected.reasonId())));
    } else if (!transaction.hasEnded()) {
      call.getRequest().handleResponse(call, senderId, response);
    }
  }

  private static void endCall(Transaction transaction, ShardCall call) {
    transaction.getCalls().removeWait(call);
    call.recordAnswer();
  }

  /** Returns whether the call {@code waitId} is still unanswered. */
  private boolean recordQueuedCall(Transaction transaction, int senderId, int waitId) {
    ShardCall call = transaction.getCalls().findWait(waitId);
    if (call != null) {
      call.recordQueued(senderId);
      transaction.getSession().recordLockWait();
      context.detector().onWaitQueued(transaction, waitId);
      // A shard can refuse a first request by itself.
      if (waitId > 1 && !transaction.hasWaitedLong) {
        transaction.hasWaitedLong =
            context
                .labelLimits()
                .recordWait(
                    transaction.getLabel(),
                    call.getQueuedMs(),
                    transaction.getLockTimeoutMs(),
                    context.loop().getMonotonicMs());
      }
    }
    return call != null;
  }

  public void resendWrites(int senderId, FeedMessage.QueryWrites query) {
    Transaction transaction = table.findTransaction(query.txnId());
    if (transaction != null && transaction.getPreparedCommit() != null) {
      transaction.getPreparedCommit().resendWrites(senderId, query.shardId());
    }
  }
}
