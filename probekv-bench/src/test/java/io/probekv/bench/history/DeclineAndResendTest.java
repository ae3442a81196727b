package io.probekv.bench.history;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.probekv.bench.history.TransactionPlan.BlindWrite;
import io.probekv.bench.history.TransactionPlan.Kind;
import io.probekv.bench.history.TransactionPlan.Mutation;
import io.probekv.protocol.Condition;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Feeds the checker wrong and legal replies to conditions, floors and resent requests. */
final class DeclineAndResendTest extends HistoryFixture {
  private static final Reply LIST_DECLINE =
      Reply.Failure.of(ErrorCode.CONDITION_FAILED, "IFEQ " + X + " is false");
  private static final Reply FLOOR_DECLINE =
      Reply.Failure.of(ErrorCode.CONDITION_FAILED, "ADDMIN " + ACCOUNT + " failed");
  private static final Reply UNAVAILABLE = Reply.Failure.of(ErrorCode.UNAVAILABLE, "");
  private static final Reply MISMATCH = Reply.Failure.of(ErrorCode.IDEMPOTENCY_MISMATCH, "");
  private static final Mutation X_IS_FIRST_VERSION =
      new TransactionPlan.Require(new Condition.Equals(X, IdLists.appendId(null, 1)));
  private static final Mutation DEBIT = new BlindWrite(new Write.Add(ACCOUNT, -5, 0));
  private static final Map<Key, String> FUNDED_STATE =
      Map.of(ISSUER, "-5", ACCOUNT, "5", RECORD, ",1");

  @Test
  void rejectsFloorDeclineAfterAcknowledgedDeposit() {
    runPayment(5);
    runExecute(10, 11, FLOOR_DECLINE, DEBIT);

    assertViolation("unjustified decline", FUNDED_STATE);
  }

  @Test
  void acceptsFloorDeclineConcurrentWithDeposit() {
    runPayment(5);
    runExecute(8, 11, FLOOR_DECLINE, DEBIT);

    assertLegal(FUNDED_STATE);
  }

  @Test
  void rejectsFloorDeclineThatContradictsItsOwnRead() {
    runPayment(5);
    runPlan(createPlan(Kind.LOCKING, List.of(ACCOUNT), DEBIT), 8, 11, FUNDED_STATE, FLOOR_DECLINE);

    assertViolation("unjustified decline", FUNDED_STATE);
  }

  @Test
  void rejectsDeclineWithStaleRead() {
    runAppend(0, 1, Map.of(), OK, X);
    runPlan(createPlan(Kind.LOCKING, List.of(X), DEBIT), 2, 3, Map.of(), FLOOR_DECLINE);

    assertViolation("stale read", Map.of(X, "1"));
  }

  @Test
  void rejectsCommitWithoutWritesThatMissedAPayment() {
    runPayment(5);
    runPlan(
        createPlan(Kind.LOCKING, List.of(ACCOUNT), new TransactionPlan.Adjust(ACCOUNT, -5)),
        10,
        11,
        Map.of(),
        OK);

    assertViolation("stale read", FUNDED_STATE);
  }

  @Test
  void rejectsDeclineWhoseWritesApplied() {
    runExecute(0, 1, FLOOR_DECLINE, DEBIT, createAdd(COUNTER, 1));

    assertViolation("aborted write applied", Map.of(COUNTER, "1"));
  }

  @Test
  void rejectsDeclineOfConditionThatWasAlwaysTrue() {
    runAppend(0, 1, Map.of(), OK, X);
    runExecute(2, 3, LIST_DECLINE, X_IS_FIRST_VERSION);

    assertViolation("unjustified decline", Map.of(X, "1"));
  }

  @Test
  void rejectsDeclineOfConditionThatBecameFalseLater() {
    runAppend(0, 1, Map.of(), OK, X);
    runExecute(2, 3, LIST_DECLINE, X_IS_FIRST_VERSION);
    runAppend(4, 5, Map.of(X, "1"), OK, X);

    assertViolation("not strictly serializable", Map.of(X, "1,3"));
  }

  @Test
  void acceptsEitherOutcomeOfConditionConcurrentWithAWrite() {
    runAppend(0, 1, Map.of(), OK, X);
    runExecute(2, 5, LIST_DECLINE, X_IS_FIRST_VERSION);
    runExecute(2, 5, OK, X_IS_FIRST_VERSION);
    runAppend(4, 5, Map.of(X, "1"), OK, X);

    assertLegal(Map.of(X, "1,4"));
  }

  @Test
  void rejectsCommitOnReplacedValue() {
    runAppend(0, 1, Map.of(), OK, X);
    runAppend(2, 3, Map.of(X, "1"), OK, X);
    runExecute(4, 5, OK, X_IS_FIRST_VERSION);

    assertViolation("stale read", Map.of(X, "1,2"));
  }

  @Test
  void rejectsCommitThatRequiredAMissingKeyToExist() {
    runExecute(0, 1, OK, new TransactionPlan.Require(new Condition.Exists(X)));

    assertViolation("false condition committed", Map.of());
  }

  @Test
  void acceptsAbortedRequestThatItsResendCommitted() {
    Attempt original = runExecute(0, 1, UNAVAILABLE, createAdd(COUNTER, 1));
    runResend(Kind.RESEND, original, OK);
    runResend(Kind.RESEND, original, UNAVAILABLE);
    runResend(Kind.KEY_REUSE, original, MISMATCH);

    assertLegal(Map.of(COUNTER, "1"));
  }

  @Test
  void rejectsResendAppliedAgain() {
    runResend(Kind.RESEND, runExecute(0, 1, OK, createAdd(COUNTER, 1)), OK);

    assertViolation("unwritten value", Map.of(COUNTER, "2"));
  }

  @Test
  void rejectsResendAcknowledgedButNeverApplied() {
    runResend(Kind.RESEND, runExecute(0, 1, UNAVAILABLE, createAdd(COUNTER, 1)), OK);

    assertViolation("acknowledged write lost", Map.of());
  }

  @Test
  void rejectsResendWithAnotherOutcome() {
    runResend(Kind.RESEND, runExecute(0, 1, FLOOR_DECLINE, DEBIT), OK);

    assertViolation("outcome not repeated", Map.of());
  }

  @Test
  void rejectsMismatchForTheSameOperations() {
    runResend(Kind.RESEND, runExecute(0, 1, OK, createAdd(COUNTER, 1)), MISMATCH);

    assertViolation("wrong error code", Map.of(COUNTER, "1"));
  }

  @Test
  void rejectsOtherOperationsAcknowledgedUnderAUsedKey() {
    runResend(Kind.KEY_REUSE, runExecute(0, 1, OK, createAdd(COUNTER, 1)), OK);

    assertViolation("idempotency mismatch not reported", Map.of(COUNTER, "1"));
  }

  private Attempt runExecute(
      long startMicros, long endMicros, Reply result, Mutation... mutations) {
    Attempt attempt =
        history.startAttempt(
            new TransactionPlan(Kind.EXECUTE, List.of(), List.of(mutations)), startMicros);
    attempt.handleReply(result, endMicros);
    return attempt;
  }

  private void runResend(Kind kind, Attempt original, Reply result) {
    history
        .startAttempt(new TransactionPlan(kind, List.of(), List.of()), original, 20)
        .handleReply(result, 21);
  }

  private void assertLegal(Map<Key, String> finalState) {
    assertThatCode(() -> checkFinalState(finalState)).doesNotThrowAnyException();
  }
}
