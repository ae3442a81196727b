package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A call of a 1.0.0 client applies at most once, whichever of its attempts is delayed. */
final class ImplicitWindowTest extends TwoShardFixture {
  @ParameterizedTest
  @CsvSource({"1, 500", "1, 3000", "5000, 1000", "5000, 9000"})
  void delayedAttemptsDoNotApplyAgain(long recordTtlMs, long delayMs) {
    Reply reply = sendAttempt(coordinator, 0, true, recordTtlMs);
    long age = 0;
    if (reply instanceof Reply.Failure failure && failure.code().isRetryable()) {
      age = failure.age();
      reply = sendAttempt(coordinator, age, true, recordTtlMs);
    }
    assertThat(reply).isEqualTo(OK);
    simulator.runForMs(delayMs);

    sendAttempt(observer, 0, true, recordTtlMs);
    sendAttempt(observer, age, true, recordTtlMs);

    assertThat(readBothKeys()).containsExactly("1", null);
  }

  @Test
  void delayedAttemptWithTheAgeOfAServerThatIsAheadDoesNotApplyAgain() {
    SimServer ahead = getLeader(2);
    ahead.setClockSkewMs(60_000);
    long age = ((Reply.Failure) sendAttempt(ahead, 0, true, 5_000)).age();
    ahead.kill();
    assertThat(sendAttempt(coordinator, age, true, 5_000)).isEqualTo(OK);
    simulator.runForMs(9_000);

    sendAttempt(observer, age, true, 5_000);

    assertThat(readBothKeys()).containsExactly("1", null);
  }

  @Test
  void callWithoutRetriesCommitsInItsOnlyAttempt() {
    assertThat(sendAttempt(coordinator, 0, false, 5_000)).isEqualTo(OK);
  }

  @Test
  void laterCallWithTheAgeOfAFailureHasItsOwnWindow() {
    SimTransaction holder = beginTransaction(observer);
    awaitValues(holder.readForUpdate(firstKey));
    long age = ((Reply.Failure) sendAttempt(coordinator, 0, true, 5_000)).age();
    Reply.Failure failure = (Reply.Failure) sendAttempt(coordinator, age, true, 5_000);
    cluster.awaitReply(holder.rollback());
    simulator.runForMs(5_000);

    assertThat(sendAttempt(coordinator, failure.age(), true, 5_000)).isEqualTo(OK);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 30_000, 310_000})
  void delayedAttemptWithTheCallersAgeDoesNotApplyAgain(long delayMs) {
    long callerAge = ((Reply.Failure) sendAttempt(coordinator, 0, true, 5_000)).age() | 1;
    assertThat(sendAttempt(coordinator, callerAge, true, 5_000)).isEqualTo(OK);
    simulator.runForMs(delayMs);

    sendAttempt(observer, callerAge, true, 5_000);

    assertThat(readBothKeys()).containsExactly("1", null);
  }

  @Test
  void refusalOfAnOutdatedAgeHasAnAgeForTheNextCall() {
    Reply.Failure failure = (Reply.Failure) sendAttempt(coordinator, 1, true, 5_000);

    assertThat(failure.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(sendAttempt(coordinator, failure.age(), true, 5_000)).isEqualTo(OK);
  }

  @Test
  void blockedRepeatWithALaterAgeDoesNotReportThatNothingCommitted() {
    assertThat(sendAttempt(coordinator, 0, false, 120_000)).isEqualTo(OK);
    long callerAge = ((Reply.Failure) sendAttempt(coordinator, 0, true, 120_000)).age() | 1;
    awaitValues(beginTransaction(observer).readForUpdate(firstKey, cluster.findKey(1, "record")));

    Reply.Failure failure = (Reply.Failure) sendAttempt(coordinator, callerAge, true, 120_000);

    assertThat(failure.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void repeatWithALaterAgeGetsItsOutcomeWhileItsAccountIsLocked() {
    assertThat(sendAttempt(coordinator, 0, false, 120_000)).isEqualTo(OK);
    long callerAge = ((Reply.Failure) sendAttempt(coordinator, 0, true, 120_000)).age() | 1;
    var holder = beginTransaction(observer);
    awaitValues(holder.readForUpdate(firstKey));

    assertThat(sendAttempt(coordinator, callerAge, true, 120_000)).isEqualTo(OK);
    assertThat(cluster.awaitReply(holder.commit(createAdd(firstKey, 0)))).isEqualTo(OK);
    assertThat(readBothKeys()).containsExactly("1", null);
  }

  @Test
  void blockedRepeatWithoutARecordTtlGetsItsOutcome() {
    assertThat(sendAttempt(coordinator, 0, true, 0)).isEqualTo(OK);
    awaitValues(beginTransaction(observer).readForUpdate(firstKey));

    assertThat(sendAttempt(coordinator, 0, true, 0)).isEqualTo(OK);
  }

  private Reply sendAttempt(SimServer server, long age, boolean allowsRetry, long recordTtlMs) {
    TxnOptions options = new TxnOptions(false, age, 0, "", true, allowsRetry);
    return cluster.awaitReply(
        server
            .openConnection(0)
            .sendRequest(
                new TxnRequest.Execute(
                    1,
                    options,
                    cluster.findKey(1, "record"),
                    recordTtlMs,
                    List.of(createAdd(firstKey, 1)))));
  }
}
