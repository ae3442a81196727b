package io.probekv.resp.token;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.protocol.peer.TxnToken;
import org.jspecify.annotations.Nullable;

/**
 * How a token's transaction ended. It answers every later command with that token.
 *
 * @param failure null if the transaction ended with a successful commit or decline
 * @param commitChecksum identifies the {@code TXN.COMMIT} that succeeded, if one did
 */
record TokenOutcome(String user, Reply.@Nullable Failure failure, long commitChecksum) {
  static final Reply OK = new Reply.Ok();

  /** No commit has this checksum, except by a collision. */
  static final long NOT_COMMITTED = 0;

  private static final int OVERHEAD_BYTES = 160;

  /**
   * Returns the reply to {@code step} if its transaction is not open, and its outcome cannot be
   * learned for {@code reason}.
   */
  static Reply answerUnknown(TxnToken token, TokenMessage.Step step, String reason) {
    if (step instanceof TokenMessage.Rollback) {
      return OK;
    }
    boolean mayHaveWritten =
        step instanceof TokenMessage.Commit
            || (step instanceof TokenMessage.Decline && !token.isReadOnly());
    return Reply.Failure.of(
        mayHaveWritten ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE, reason);
  }

  Reply answerStep(TokenMessage.Step step) {
    if (step instanceof TokenMessage.Rollback) {
      return OK;
    }
    if (failure != null) {
      return failure;
    }
    boolean isDeclined = commitChecksum == NOT_COMMITTED;
    boolean isResend =
        step instanceof TokenMessage.Commit commit
            ? commit.checksum() == commitChecksum
            : step instanceof TokenMessage.Decline && isDeclined;
    return isResend
        ? OK
        : Reply.Failure.of(
            ErrorCode.ERR,
            "this command had no effect: the transaction has already "
                + (isDeclined ? "been declined" : "committed"));
  }

  int estimateHeapBytes() {
    return OVERHEAD_BYTES + user.length() + (failure == null ? 0 : 2 * failure.message().length());
  }
}
