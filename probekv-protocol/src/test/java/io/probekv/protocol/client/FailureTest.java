package io.probekv.protocol.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

final class FailureTest {
  @ParameterizedTest
  @EnumSource(FailureReason.class)
  void reasonDoesNotDependOnTheMessage(FailureReason reason) {
    assertThat(copyThroughCodec(Reply.Failure.of(ErrorCode.ERR, reason, "text")).getReason())
        .isEqualTo(reason);
  }

  @Test
  void reasonOfALaterReleaseIsUnspecified() {
    var failure =
        new Reply.Failure(ErrorCode.UNAVAILABLE, "x is shutting down", 0, null, 0, 999, null);

    assertThat(copyThroughCodec(failure).getReason()).isEqualTo(FailureReason.UNSPECIFIED);
  }

  /** The messages are those of release 1.1.0. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TOO_BUSY|OVERLOADED|the servers are too busy to start the transaction; retry after 20 ms
          NOT_STARTED|UNAVAILABLE|the server is starting, or is not yet a member of a cluster
          SHUTTING_DOWN|UNAVAILABLE|server 3 is shutting down
          RECORD_MAY_HAVE_EXPIRED|UNAVAILABLE|shard 2 refused the commit: the request is too old for the TTL of its idempotency record
          WRONG_CLUSTER|ERR|the server belongs to cluster 1, not 2
          UNSUPPORTED_VERSION|ERR|protocol version 7 is not supported
          UNSPECIFIED|OVERLOADED|server 3 has reached maxOpenTransactions 10
          UNSPECIFIED|CONDITION_FAILED|the servers are too busy to start the transaction
          """)
  void reasonWithoutAnIdFollowsFromTheMessage(
      FailureReason reason, ErrorCode code, String message) {
    assertThat(Reply.Failure.of(code, message).getReason()).isEqualTo(reason);
  }

  @Test
  void startRefusalKeepsTheMessageThatOlderClientsMatch() {
    assertThat(Reply.Failure.ofStartRefusal("", 0, 20).message())
        .isEqualTo("the servers are too busy to start the transaction; retry after 20 ms");
  }

  @Test
  void unknownOutcomeKeepsItsOwnCodeAndReason() {
    Reply.Failure unknown =
        copyThroughCodec(Reply.Failure.ofStartRefusal("", 7, 20).toUnknownOutcome());

    assertThat(unknown.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(unknown.isStartRefusal()).isFalse();
    assertThat(unknown.getOwnFailure().isStartRefusal()).isTrue();
    assertThat(unknown.getOwnFailure().retryAfterMs()).isEqualTo(20);
  }

  private static Reply.Failure copyThroughCodec(Reply.Failure failure) {
    return (Reply.Failure) Reply.CODEC.decode(Reply.CODEC.encode(failure));
  }
}
