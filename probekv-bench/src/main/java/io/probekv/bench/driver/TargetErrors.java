package io.probekv.bench.driver;

import static io.probekv.protocol.client.Reply.Failure.OTHER_COPY_MAY_COMMIT;

import io.probekv.client.ProbeKvException;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Classifies the failures of futures. Every target reports errors as {@link ProbeKvException}. */
public final class TargetErrors {
  private static final Pattern RETRY_DELAY = Pattern.compile("; retry after (\\d{1,9}) ms");
  private static final Map<String, ErrorCode> CODES_BY_NAME =
      Arrays.stream(ErrorCode.values()).collect(Collectors.toMap(ErrorCode::name, code -> code));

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

  /**
   * Returns the own code, message and retry delay of the RESP error {@code reply}, which is only
   * text. Without a code it is {@code ERR}.
   */
  public static Reply.Failure parseRespError(String reply) {
    int codeLength = reply.indexOf(' ');
    ErrorCode code = CODES_BY_NAME.get(reply.substring(0, Math.max(0, codeLength)));
    if (code == null) {
      return Reply.Failure.of(ErrorCode.ERR, reply);
    }
    String message = reply.substring(codeLength + 1);
    if (code == ErrorCode.OUTCOME_UNKNOWN && message.startsWith(OTHER_COPY_MAY_COMMIT)) {
      return parseRespError(message.substring(OTHER_COPY_MAY_COMMIT.length()));
    }
    Matcher delay = RETRY_DELAY.matcher(message);
    int retryAfterMs =
        code == ErrorCode.OVERLOADED && delay.find() ? Integer.parseInt(delay.group(1)) : 0;
    return new Reply.Failure(code, message, 0, null, retryAfterMs);
  }

  /**
   * Returns the error code of the one call that failed with {@code error}, or null if the target
   * did not cause it.
   */
  public static @Nullable ErrorCode findCode(Throwable error) {
    return unwrapError(error) instanceof ProbeKvException failure ? failure.getOwnCode() : null;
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
