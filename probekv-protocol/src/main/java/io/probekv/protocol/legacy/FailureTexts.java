package io.probekv.protocol.legacy;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;

/**
 * Release 1.1.0 states a failure's reason only in its message, and its clients match on these
 * texts. So servers keep sending them.
 */
public final class FailureTexts {
  private FailureTexts() {}

  /**
   * Returns the reason of a failure that has no reason id. The refusal of a protocol version never
   * has one, because any release must be able to read it.
   */
  public static FailureReason inferReason(ErrorCode code, String message) {
    if (code == ErrorCode.OVERLOADED && message.startsWith("the servers are too busy to start")) {
      return FailureReason.TOO_BUSY;
    }
    if (code == ErrorCode.UNAVAILABLE && message.startsWith("the server is starting")) {
      return FailureReason.NOT_STARTED;
    }
    if (code == ErrorCode.UNAVAILABLE && message.endsWith(" is shutting down")) {
      return FailureReason.SHUTTING_DOWN;
    }
    if (code == ErrorCode.ERR && message.startsWith("the server belongs to cluster ")) {
      return FailureReason.WRONG_CLUSTER;
    }
    if (code == ErrorCode.ERR && message.startsWith("protocol version ")) {
      return FailureReason.UNSUPPORTED_VERSION;
    }
    return message.endsWith("the request is too old for the TTL of its idempotency record")
        ? FailureReason.RECORD_MAY_HAVE_EXPIRED
        : FailureReason.UNSPECIFIED;
  }
}
