package io.probekv.bench.history;

import io.probekv.bench.history.TransactionPlan.Kind;
import io.probekv.protocol.client.Reply;
import java.util.Objects;

/**
 * Checks each attempt's reply against its request and the other replies for its idempotency key.
 */
final class ReplyAudit {
  private ReplyAudit() {}

  static void checkReply(Attempt attempt) {
    Reply.Failure failure = attempt.getFailure();
    if (failure != null && !isPossible(attempt, failure)) {
      throw new HistoryViolation("wrong error code", attempt.describeOperations());
    }
    if (!attempt.isDecided()) {
      return;
    }
    checkKeyIsOwn(attempt);
    Attempt first = Objects.requireNonNull(attempt.getOriginal().findFirstDecidedSend());
    if (first.getOutcome() != attempt.getOutcome()) {
      throw new HistoryViolation(
          "outcome not repeated", first + " and " + attempt + " sent the same request");
    }
  }

  /** Throws if {@code decided}, which committed or was declined, reused another request's key. */
  static void checkKeyIsOwn(Attempt decided) {
    if (decided.getPlan().kind() == Kind.KEY_REUSE) {
      throw new HistoryViolation("idempotency mismatch not reported", decided.describeOperations());
    }
  }

  private static boolean isPossible(Attempt attempt, Reply.Failure failure) {
    return switch (failure.code()) {
      case ERR, DUPLICATE -> false;
      case IDEMPOTENCY_MISMATCH -> attempt.getPlan().kind() == Kind.KEY_REUSE;
      case CONDITION_FAILED ->
          ConditionAudit.findNamedOperation(attempt.getOriginal(), failure) != null;
      case DEADLOCK -> attempt.isLocking() || attempt.getPlan().kind() == Kind.ROLLBACK;
      default -> true;
    };
  }
}
