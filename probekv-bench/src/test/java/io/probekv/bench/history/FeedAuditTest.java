package io.probekv.bench.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.client.feed.FeedCommit;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Audits feeds of one attempt, whose commit is before or after the final read. */
final class FeedAuditTest extends HistoryFixture {
  private static final long FINAL_TIMESTAMP = 1000;
  private static final long LATE_TIMESTAMP = FINAL_TIMESTAMP + 1;
  private static final Map<Key, String> APPLIED_STATE = Map.of(X, "1", Y, "1");

  @Test
  void acceptsCommitThatTheFinalReadSaw() {
    runAttempt(OK);
    assertThat(checkFeed(APPLIED_STATE, createCommit(FINAL_TIMESTAMP))).isZero();
  }

  @Test
  void countsUnknownOutcomeThatCommitsAfterTheFinalRead() {
    runAttempt(UNKNOWN);
    assertThat(checkFeed(Map.of(), createCommit(LATE_TIMESTAMP))).isOne();
  }

  @Test
  void rejectsEarlierCommitThatTheFinalReadMissed() {
    runAttempt(UNKNOWN);
    assertFeedViolation("the feed's replay differs", Map.of(), createCommit(FINAL_TIMESTAMP));
  }

  @Test
  void rejectsAcknowledgedCommitAfterTheFinalRead() {
    runAttempt(OK);
    assertFeedViolation("commit after the final read", Map.of(), createCommit(LATE_TIMESTAMP));
  }

  @Test
  void rejectsLateCommitThatTheFinalReadSaw() {
    runAttempt(UNKNOWN);
    assertFeedViolation("commit after the final read", APPLIED_STATE, createCommit(LATE_TIMESTAMP));
  }

  @Test
  void rejectsLateCommitOfAnAbortedAttempt() {
    runAttempt(Reply.Failure.of(ErrorCode.UNAVAILABLE, ""));
    assertFeedViolation("aborted write in the feed", Map.of(), createCommit(LATE_TIMESTAMP));
  }

  @Test
  void rejectsLateDuplicate() {
    runAttempt(UNKNOWN);
    FeedCommit commit = createCommit(LATE_TIMESTAMP);
    assertFeedViolation("duplicate in the feed", Map.of(), commit, commit);
  }

  @Test
  void rejectsLatePartialCommit() {
    runAttempt(UNKNOWN);
    FeedCommit partial =
        new FeedCommit("1", LATE_TIMESTAMP, createCommit(LATE_TIMESTAMP).writes().subList(0, 1));
    assertFeedViolation("partial or unknown commit in the feed", Map.of(), partial);
  }

  @Test
  void rejectsFeedWithoutACommitThatTheFinalReadSaw() {
    runAttempt(UNKNOWN);
    assertFeedViolation("commit missing from the feed", APPLIED_STATE);
  }

  private void runAttempt(Reply result) {
    runAppend(0, 1, Map.of(), result, X, Y);
  }

  private FeedCommit createCommit(long timestamp) {
    return new FeedCommit(
        "1", timestamp, List.copyOf(history.getAttempts().get(0).getWrites().values()));
  }

  private int checkFeed(Map<Key, String> finalState, FeedCommit... commits) {
    Attempt finalRead = history.startFinalRead(100);
    answerRequests(finalRead, 101, finalState, OK);
    return FeedAudit.checkFeed(history, finalRead, FINAL_TIMESTAMP, List.of(commits));
  }

  private void assertFeedViolation(
      String anomaly, Map<Key, String> finalState, FeedCommit... commits) {
    assertThatThrownBy(() -> checkFeed(finalState, commits))
        .isInstanceOf(HistoryViolation.class)
        .hasMessageStartingWith(anomaly + ":");
  }
}
