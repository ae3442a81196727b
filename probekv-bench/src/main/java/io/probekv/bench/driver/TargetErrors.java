package io.probekv.bench.driver;

import io.probekv.client.ProbeKvException;
import io.probekv.protocol.ErrorCode;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Classifies the failures of futures. Every target reports errors as {@link ProbeKvException}. */
public final class TargetErrors {
  private TargetErrors() {}

  public static Throwable unwrapError(Throwable error) {
    Throwable cause = error.getCause();
    return error instanceof CompletionException && cause != null ? unwrapError(cause) : error;
  }

  public static CompletionException wrapError(Throwable error) {
    return error instanceof CompletionException wrapped ? wrapped : new WrappedError(error);
  }

  /** Has no stack trace, which in overload would cost more than the refused call. */
  private static final class WrappedError extends CompletionException {
    private static final long serialVersionUID = 1L;

    WrappedError(Throwable cause) {
      super(cause.getMessage(), cause);
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }

  /** Returns the code that starts the RESP error {@code reply}, or {@code ERR} if there is none. */
  public static ErrorCode parseRespCode(String reply) {
    return Arrays.stream(ErrorCode.values())
        .filter(code -> reply.startsWith(code + " "))
        .findFirst()
        .orElse(ErrorCode.ERR);
  }

  /** Returns the error code of {@code error}, or null if the target did not cause it. */
  public static @Nullable ErrorCode findCode(Throwable error) {
    return unwrapError(error) instanceof ProbeKvException failure ? failure.getCode() : null;
  }

  /**
   * Passes the error code of a failed {@code future} to {@code listener}. Only an exception without
   * a code fails the result.
   */
  public static CompletableFuture<?> handleFailure(
      CompletableFuture<?> future, Consumer<ErrorCode> listener) {
    return future.handle(
        (result, error) -> {
          if (error != null) {
            ErrorCode code = findCode(error);
            if (code == null) {
              throw wrapError(error);
            }
            listener.accept(code);
          }
          return true;
        });
  }
}
