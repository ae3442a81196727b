package io.probekv.protocol.retry;

import static io.probekv.protocol.retry.RetryPolicy.NO_RETRY;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryPolicyTest {
  private final RetryBudget budget = new RetryBudget();
  private final Random random = new Random(1);
  private long nowMicros = -7_000_000;

  @Test
  void fourthRetryInAnOutageIsQuickOnlyWithinTheBudget() {
    for (int i = 0; i < 200; i++) {
      assertThat(failAttempts(startCall("a", 0), ErrorCode.UNAVAILABLE, 4)).isLessThan(160_000);
    }
    assertThat(failAttempts(startCall("a", 0), ErrorCode.UNAVAILABLE, 3)).isLessThan(80_000);
    assertThat(failAttempts(startCall("a", 0), ErrorCode.UNAVAILABLE, 4))
        .isGreaterThanOrEqualTo(500_000);
  }

  @Test
  void overloadedLabelSpendsOnlyItsOwnBudget() {
    assertThat(countOverloadRetries("hot", 1_000)).isEqualTo(200);
    assertThat(countOverloadRetries("checkout", 1_000)).isEqualTo(200);
  }

  @Test
  void commitsAndTimeRefillTheBudget() {
    countOverloadRetries("a", 200);
    IntStream.range(0, 305).forEach(i -> startCall("a", 0).recordCommit());
    assertThat(countOverloadRetries("a", 1_000)).isEqualTo(30);
    nowMicros += 1_000_000;
    assertThat(countOverloadRetries("a", 1_000)).isEqualTo(10);
  }

  @Test
  void overloadThatFollowsAnOutageDelaysCallsInsteadOfFailingThem() {
    countOverloadRetries("a", 200);
    for (int i = 0; i < 500; i++) {
      RetryPolicy call = startCall("a", 0);
      failAttempts(call, ErrorCode.UNAVAILABLE, 1);
      assertThat(failAttempts(call, ErrorCode.OVERLOADED, 5)).isGreaterThanOrEqualTo(500_000);
    }
    assertThat(countOverloadRetries("a", 400)).isEqualTo(400);
    nowMicros += 60_000_000;
    assertThat(countOverloadRetries("a", 1_000)).isEqualTo(200);
  }

  @Test
  void callsOfALongOutageLeaveTheirCreditsWhenTheyCommit() {
    List<RetryPolicy> calls = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      nowMicros += 100_000;
      calls.add(startCall("a", 0));
      failAttempts(calls.get(i), ErrorCode.UNAVAILABLE, 1);
    }
    assertThat(countOverloadRetries("a", 1_000)).isEqualTo(200);

    calls.subList(200, 400).forEach(RetryPolicy::recordCommit);

    // Ten commits also earn one token.
    assertThat(countOverloadRetries("a", 1_000)).isBetween(219L, 220L);
  }

  @Test
  void retryWaitsForTheServersDelayOrFailsAtOnceIfThatPassesTheDeadline() {
    Reply.Failure refusal = Reply.Failure.ofOverload("busy", 0, 300);
    assertThat(startCall("a", 0).recordFailure(refusal, nowMicros, random))
        .isBetween(300_000L, 320_000L);
    assertThat(startCall("a", 300).recordFailure(refusal, nowMicros, random)).isEqualTo(NO_RETRY);
  }

  @Test
  void refusedStartsAreRetriedOnlyWhileTheyAreFewerThanHalfTheCommits() {
    assertThat(countStartRetries("a", 1_000)).isEqualTo(200);
    for (int i = 0; i < 20; i++) {
      advanceWithCommits("a");
      assertThat(countStartRetries("a", 1_000)).isZero();
    }
    assertThat(countStartRetries("b", 50)).isEqualTo(50);

    nowMicros += 2_000_000;
    for (int i = 0; i < 20; i++) {
      advanceWithCommits("a");
      assertThat(countStartRetries("a", 150)).isGreaterThanOrEqualTo(100);
    }
  }

  @Test
  void outageCreditsApplyWhileRefusedStartsExceedTheBudget() {
    countStartRetries("a", 1_000);
    for (int i = 0; i < 500; i++) {
      failAttempts(startCall("a", 0), ErrorCode.UNAVAILABLE, 1);
    }
    assertThat(countStartRetries("a", 1_000)).isEqualTo(500);
  }

  @Test
  void contentionNeedsNoBudget() {
    countOverloadRetries("a", 200);
    assertThat(failAttempts(startCall("a", 0), ErrorCode.ABORTED, 50)).isBetween(2_500L, 5_000L);
  }

  @Test
  void deadlineCoversEveryRetry() {
    RetryPolicy call = startCall("a", 500);
    nowMicros += 499_000;
    assertThat(call.getRemainingMs(nowMicros)).isEqualTo(1);
    assertThat(failAttempts(call, ErrorCode.UNAVAILABLE, 1)).isEqualTo(1_000);
    nowMicros += 1_000;
    assertThat(call.isPastDeadline(nowMicros)).isTrue();
    assertThat(getFinalCode(call, ErrorCode.UNAVAILABLE)).isEqualTo(ErrorCode.TXN_TIMEOUT);
  }

  @Test
  void timeoutAfterAnUnknownOutcomeIsOutcomeUnknown() {
    RetryPolicy call = startCall("a", 500);
    failAttempts(call, ErrorCode.OUTCOME_UNKNOWN, 1);
    assertThat(failAttempts(call, ErrorCode.TXN_TIMEOUT, 1)).isEqualTo(NO_RETRY);
    assertThat(getFinalCode(call, ErrorCode.TXN_TIMEOUT)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  private RetryPolicy startCall(String label, int timeoutMs) {
    return new RetryPolicy(
        new RetryPolicy.Settings(label, timeoutMs, 30_000, Integer.MAX_VALUE, true),
        0,
        nowMicros,
        budget);
  }

  private ErrorCode getFinalCode(RetryPolicy call, ErrorCode lastCode) {
    Reply.Failure failure = call.getFinalFailure(Reply.Failure.of(lastCode, ""), nowMicros);
    assertThat(failure.code()).as("an idempotent call's code").isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    return failure.getOwnFailure().code();
  }

  private long countOverloadRetries(String label, int callCount) {
    return IntStream.range(0, callCount)
        .filter(i -> failAttempts(startCall(label, 0), ErrorCode.OVERLOADED, 1) != NO_RETRY)
        .count();
  }

  private long countStartRetries(String label, int callCount) {
    Reply.Failure refusal = Reply.Failure.ofStartRefusal("", 0, 20);
    return IntStream.range(0, callCount)
        .filter(i -> startCall(label, 0).recordFailure(refusal, nowMicros, random) != NO_RETRY)
        .count();
  }

  /** Advances the clock by 100 ms, with commits that earn 100 tokens. */
  private void advanceWithCommits(String label) {
    nowMicros += 100_000;
    IntStream.range(0, 1_000).forEach(i -> startCall(label, 0).recordCommit());
  }

  /** Returns the delay after the last of {@code count} failures. */
  private long failAttempts(RetryPolicy call, ErrorCode code, int count) {
    long delayMicros = 0;
    for (int i = 0; i < count; i++) {
      delayMicros = call.recordFailure(Reply.Failure.of(code, ""), nowMicros, random);
    }
    return delayMicros;
  }
}
