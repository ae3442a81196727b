package io.probekv.bench.history;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.probekv.bench.history.TransactionPlan.Append;
import io.probekv.bench.history.TransactionPlan.Kind;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Feeds the checker one history per anomaly, and the legal histories that are closest to them. */
final class HistoryCheckerTest extends HistoryFixture {
  @Test
  void acceptsUnknownOutcomesThatAppliedWhollyOrNotAtAll() {
    runAppend(0, 1, Map.of(), UNKNOWN, X, Y);
    runAppend(2, 3, Map.of(), UNKNOWN, X, Y);
    runAppend(4, 5, Map.of(X, "2"), OK, X);
    assertThatCode(() -> checkFinalState(Map.of(X, "2,3", Y, "2"))).doesNotThrowAnyException();
  }

  @Test
  void rejectsLostAcknowledgedCommit() {
    runAppend(0, 1, Map.of(), OK, X);
    assertViolation("acknowledged write lost", Map.of());
  }

  @Test
  void rejectsPartlyAppliedUnknownOutcome() {
    runAppend(0, 1, Map.of(), UNKNOWN, X, Y);
    assertViolation("observed commit lost or partly applied", Map.of(X, "1"));
  }

  @Test
  void rejectsDefiniteAbortThatApplied() {
    runAppend(0, 1, Map.of(), Reply.Failure.of(ErrorCode.UNAVAILABLE, ""), X);
    assertViolation("aborted write applied", Map.of(X, "1"));
  }

  @Test
  void rejectsLostUpdate() {
    runAppend(0, 9, Map.of(), OK, X);
    runAppend(0, 9, Map.of(), OK, X);
    assertViolation("lost update", Map.of(X, "2"));
  }

  @Test
  void rejectsValueThatNobodyWrote() {
    runAppend(0, 1, Map.of(), OK, X);
    assertViolation("unwritten value", Map.of(X, "7,1"));
  }

  @Test
  void rejectsWriteSkew() {
    runPlan(createPlan(Kind.LOCKING, List.of(X, Y), new Append(X)), 0, 9, Map.of(), OK);
    runPlan(createPlan(Kind.LOCKING, List.of(X, Y), new Append(Y)), 0, 9, Map.of(), OK);
    assertViolation("not serializable", Map.of(X, "1", Y, "2"));
  }

  @Test
  void rejectsLockingReadThatReversesRealTimeOrder() {
    runReversedRead(Kind.LOCKING);
    assertViolation("not strictly serializable", Map.of(X, "1", Y, "2"));
  }

  @Test
  void acceptsConcurrentSnapshotThatReversesRealTimeOrder() {
    runReversedRead(Kind.GET);
    assertThatCode(() -> checkFinalState(Map.of(X, "1", Y, "2"))).doesNotThrowAnyException();
  }

  @Test
  void rejectsGetThatMissesAcknowledgedCommitBehindUnknownOne() {
    runAppend(0, 1, Map.of(), UNKNOWN, X);
    runAppend(2, 3, Map.of(X, "1"), OK, X);
    runPlan(createPlan(Kind.GET, List.of(X)), 4, 5, Map.of(), OK);
    assertViolation("stale read", Map.of(X, "1,2"));
  }

  @Test
  void rejectsSnapshotsThatSeeTwoAddsInOppositeOrders() {
    runAdd(1);
    runAdd(4);
    runPlan(createPlan(Kind.GET, List.of(COUNTER)), 0, 9, Map.of(COUNTER, "1"), OK);
    runPlan(createPlan(Kind.GET, List.of(COUNTER)), 0, 9, Map.of(COUNTER, "4"), OK);
    assertViolation("not serializable", Map.of(COUNTER, "5"));
  }

  @Test
  void rejectsAddAppliedTwice() {
    runAdd(1);
    assertViolation("unwritten value", Map.of(COUNTER, "2"));
  }

  @Test
  void rejectsScanThatOmitsPartOfCommit() {
    runAppend(0, 9, Map.of(), OK, X, Y);
    Attempt scan =
        history.startAttempt(
            new TransactionPlan(
                Kind.READ_ONLY,
                List.of(new TransactionPlan.ScanPrefix(KEYS.getPrefix(), 8)),
                List.of()),
            0);
    scan.handleReply(
        new TxnReply.Page(List.of(new ScanEntry(X, IdLists.appendId(null, 1), 0)), null, 0), 1);
    scan.handleReply(OK, 2);
    assertViolation("not serializable", Map.of(X, "1", Y, "1"));
  }

  @Test
  void rejectsLostBlindWrite() {
    Key list = KEYS.getKey(KeyKind.LIST, 1);
    runPlan(
        createPlan(Kind.LOCKING, List.of(list), new Append(list), createPut(KEYS.findMirrorKey(1))),
        0,
        1,
        Map.of(),
        OK);
    assertViolation("blind write mismatch", Map.of(list, "1"));
  }

  @Test
  void rejectsPaymentAppliedTwice() {
    runPayment(5);
    assertViolation("balance mismatch", Map.of(ISSUER, "-10", ACCOUNT, "10", RECORD, ",1"));
  }

  @Test
  void rejectsCrossedFloor() {
    runPayment(-5);
    assertViolation("floor crossed", Map.of(ISSUER, "5", ACCOUNT, "-5", RECORD, ",1"));
  }

  @Test
  void rejectsSnapshotOfHalfPayment() {
    runPayment(5);
    runPlan(createPlan(Kind.GET, List.of(ISSUER, ACCOUNT)), 0, 9, Map.of(ACCOUNT, "5"), OK);
    assertViolation("partial payment", Map.of(ISSUER, "-5", ACCOUNT, "5", RECORD, ",1"));
  }

  @Test
  void rejectsConditionFailureWithoutFloor() {
    runAppend(0, 1, Map.of(), Reply.Failure.of(ErrorCode.CONDITION_FAILED, ""), X);
    assertViolation("wrong error code", Map.of());
  }

  private void runReversedRead(Kind kind) {
    runAppend(1, 2, Map.of(), OK, X);
    runAppend(3, 4, Map.of(), OK, Y);
    runPlan(createPlan(kind, List.of(X, Y)), 0, 5, Map.of(Y, "2"), OK);
  }
}
