package io.probekv.core.txn.commit;

import io.probekv.core.txn.lifecycle.CoordinatorOperation;
import io.probekv.core.txn.lifecycle.Transaction;
import io.probekv.core.txn.state.ShardCall;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.LockIntent;
import io.probekv.protocol.peer.ShardMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The round between two attempts of a commit. Every participant ends the refused attempt and keeps
 * the transaction's read locks. Meanwhile the add that was blocked, if any, waits for its lock.
 */
final class Withdrawal extends CoordinatorOperation {
  private final WriteCommit attempt;
  private final int refusingShardId;
  private final Write.@Nullable Add reservedAdd;
  private final Runnable nextStep;

  Withdrawal(
      Transaction transaction,
      long requestId,
      WriteCommit attempt,
      int refusingShardId,
      Write.@Nullable Add reservedAdd,
      Runnable nextStep) {
    super(transaction, requestId);
    this.attempt = attempt;
    this.refusingShardId = refusingShardId;
    this.reservedAdd = reservedAdd;
    this.nextStep = nextStep;
  }

  @Override
  public void run() {
    for (int shardId : attempt.getParticipants().getShardIds()) {
      if (shardId != refusingShardId) {
        sendCall(
            new ShardMessage.Withdraw(
                shardId,
                transaction.getTxnId(),
                transaction.allocateWaitId(),
                attempt.getStartTimestamp()));
      }
    }
    if (reservedAdd != null) {
      reserveAdd(reservedAdd);
    } else if (transaction.getCalls().isEmpty()) {
      onRoundCompleted();
    }
  }

  @Override
  public List<LockIntent> listIntents() {
    return attempt.listLocksExcept(
        reservedAdd == null ? List.of() : List.of(reservedAdd.key().getBaseKey()));
  }

  private void reserveAdd(Write.Add add) {
    int waitId = transaction.allocateWaitId();
    sendLockingCall(
        new ShardMessage.Acquire(
            refusingShardId,
            transaction.getTxnId(),
            waitId,
            createLockOptions(isSubjectToAdmission()),
            LockMode.ADD,
            false,
            List.of(add.key()),
            false,
            add));
  }

  /** A reservation reads nothing, so its loss costs only another wait. */
  @Override
  protected void onResponse(ShardCall call, int senderId, CoordinatorMessage.Response response) {}

  @Override
  protected void onRoundCompleted() {
    transaction.removeRequest(this);
    nextStep.run();
  }
}
