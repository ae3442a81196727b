package io.probekv.protocol;

import org.jspecify.annotations.Nullable;

/** A request that cannot succeed, found before it had any effect. */
public final class RequestException extends RuntimeException {
  private final ErrorCode code;
  private final String reason;

  public RequestException(ErrorCode code, String reason) {
    super(reason, null, false, false);
    this.code = code;
    this.reason = reason;
  }

  /** Throws {@code ERR} unless {@code violation}, the result of a {@link Limits} check, is null. */
  public static void requireWithinLimit(@Nullable String violation) {
    if (violation != null) {
      throw new RequestException(ErrorCode.ERR, violation);
    }
  }

  public ErrorCode getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return reason;
  }
}
