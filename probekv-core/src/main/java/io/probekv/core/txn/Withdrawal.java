package io.probekv.core.txn;

import io.probekv.protocol.LockMode;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The round between two attempts of a commit. Every participant ends the refused attempt and keeps
 * the transaction's read locks. Meanwhile the add that was blocked, if any, waits for its lock.
 */
final class Withdrawal extends Operation {
  private final WriteCommit attempt;
  private final int refusingShardId;
  private final Write.@Nullable Add reservedAdd;
  private final Runnable nextStep;

  Withdrawal(
      WriteCommit attempt,
      int refusingShardId,
      Write.@Nullable Add reservedAdd,
      Runnable nextStep) {
    super(attempt.transaction, attempt.requestId);
    this.attempt = attempt;
    this.refusingShardId = refusingShardId;
    this.reservedAdd = reservedAdd;
    this.nextStep = nextStep;
  }

  @Override
  void run() {
    for (int shardId : attempt.getParticipants()) {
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

  private void reserveAdd(Write.Add add) {
    int waitId = transaction.allocateWaitId();
    sendLockingCall(
        new ShardMessage.Acquire(
            refusingShardId,
            transaction.getTxnId(),
            waitId,
            transaction.startLockWait(waitId, refusingShardId, transaction.isSubjectToAdmission()),
            LockMode.ADD,
            false,
            List.of(add.key()),
            false,
            add));
  }

  /** A reservation reads nothing, so its loss costs only another wait. */
  @Override
  void onResponse(ShardCall call, int senderId, CoordinatorMessage.Response response) {}

  @Override
  void onRoundCompleted() {
    transaction.removeOperation(this);
    nextStep.run();
  }
}
