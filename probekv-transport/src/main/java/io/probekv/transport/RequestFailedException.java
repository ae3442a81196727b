package io.probekv.transport;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;

/** The {@link Reply.Failure} of a blocking request. */
public final class RequestFailedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient Reply.Failure failure;

  public RequestFailedException(Reply.Failure failure) {
    super(failure.code() + " " + failure.message());
    this.failure = failure;
  }

  public ErrorCode getCode() {
    return failure.code();
  }

  public Reply.Failure getFailure() {
    return failure;
  }
}
