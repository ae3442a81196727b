package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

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

/** An execution without a window applies at most once, whichever of its attempts is delayed. */
final class UndatedExecutionTest extends TwoShardFixture {
  @ParameterizedTest
  @CsvSource({"1, 500", "1, 3000", "5000, 1000", "5000, 9000"})
  void delayedAttemptsDoNotApplyAgain(long recordTtlMs, long delayMs) {
    long age = obtainAge(coordinator);
    assertThat(sendAttempt(coordinator, age, true, recordTtlMs)).isEqualTo(OK);
    simulator.runForMs(delayMs);

    sendAttempt(observer, 0, true, recordTtlMs);
    sendAttempt(observer, age, true, recordTtlMs);

    assertThat(readBothKeys()).containsExactly("1", null);
  }

  @Test
  void delayedAttemptWithTheAgeOfAServerThatIsAheadDoesNotApplyAgain() {
    SimServer ahead = getLeader(2);
    ahead.setClockSkewMs(60_000);
    long age = obtainAge(ahead);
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
  void laterCallWithTheAgeOfAFailureCommits() {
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
    long callerAge = obtainAge(coordinator) | 1;
    assertThat(sendAttempt(coordinator, callerAge, true, 5_000)).isEqualTo(OK);
    simulator.runForMs(delayMs);

    sendAttempt(observer, callerAge, true, 5_000);

    assertThat(readBothKeys()).containsExactly("1", null);
  }

  @Test
  void repeatWithALaterAgeGetsItsOutcomeWhileItsRecordIsLocked() {
    assertThat(sendAttempt(coordinator, 0, false, 120_000)).isEqualTo(OK);
    long callerAge = obtainAge(coordinator) | 1;
    awaitValues(beginTransaction(observer).readForUpdate(firstKey, cluster.findKey(1, "record")));

    assertThat(sendAttempt(coordinator, callerAge, true, 120_000)).isEqualTo(OK);
  }

  @Test
  void repeatWithALaterAgeGetsItsOutcomeWhileItsAccountIsLocked() {
    assertThat(sendAttempt(coordinator, 0, false, 120_000)).isEqualTo(OK);
    long callerAge = obtainAge(coordinator) | 1;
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

  /** Returns the age in the lock timeout of an unrelated execution at {@code server}. */
  private long obtainAge(SimServer server) {
    SimTransaction holder = beginTransaction(observer);
    awaitValues(holder.readForUpdate(secondKey));
    TxnRequest request =
        new TxnRequest.Execute(
            1,
            new TxnOptions(false, 0, 1, ""),
            cluster.findKey(1, "unrelated"),
            0,
            List.of(createAdd(secondKey, 1)));
    Reply reply = cluster.awaitReply(server.openConnection(0).sendRequest(request));
    cluster.awaitReply(holder.rollback());
    long age = ((Reply.Failure) reply).age();
    assertThat(age).isPositive();
    return age;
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
