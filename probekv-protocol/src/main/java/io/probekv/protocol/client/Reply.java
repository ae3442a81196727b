package io.probekv.protocol.client;

import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.WriteBuffer;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Tag;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Request}. Any request may be answered with {@link Failure}. */
public sealed interface Reply
    permits Reply.Ok, Reply.Failure, TxnReply, ClusterReply, InspectReply {
  Codec<Reply> CODEC = Codec.of(Reply.class);

  /** Returns this reply to the commit of {@code buffer}, in terms of the caller's operations. */
  default Reply restoreOperation(WriteBuffer buffer) {
    return this instanceof Failure failure && failure.code == ErrorCode.CONDITION_FAILED
        ? new Failure(failure.code, buffer.restoreMessage(failure.message), failure.age, null)
        : this;
  }

  /** Success without a result. */
  @Tag(0)
  record Ok() implements Reply {}

  /**
   * A failure. It ends the transaction, and all of its pending requests get the same one.
   *
   * @param age what a retry passes in {@link TxnOptions#age()}; 0 outside a transaction
   * @param cycle present exactly when the code is {@code DEADLOCK}
   * @param retryAfterMs the least delay before a retry, or 0
   */
  @Tag(1)
  record Failure(
      ErrorCode code, String message, long age, @Nullable DeadlockCycle cycle, int retryAfterMs)
      implements Reply {
    /** The reason of an {@code OVERLOADED} that any transaction at that coordinator would get. */
    public static final String TOO_BUSY = "the servers are too busy to start the transaction";

    private static final String OTHER_COPY_MAY_COMMIT =
        "another copy of the request may have committed or may yet commit; this one failed with ";

    public Failure(ErrorCode code, String message, long age, @Nullable DeadlockCycle cycle) {
      this(code, message, age, cycle, 0);
    }

    /** Returns an {@code OVERLOADED} whose message names the delay too, for RESP clients. */
    public static Failure ofOverload(String reason, long age, int retryAfterMs) {
      String message = reason + "; retry after " + retryAfterMs + " ms";
      return new Failure(ErrorCode.OVERLOADED, message, age, null, retryAfterMs);
    }

    public static Failure of(ErrorCode code, String message) {
      return new Failure(code, message, 0, null);
    }

    /**
     * Returns the {@code OUTCOME_UNKNOWN} of an idempotent request of which one copy has failed
     * with this. {@link #getOwnFailure} reverses it.
     */
    public Failure toUnknownOutcome() {
      return code == ErrorCode.OUTCOME_UNKNOWN
          ? this
          : new Failure(
              ErrorCode.OUTCOME_UNKNOWN,
              OTHER_COPY_MAY_COMMIT + code + " " + message,
              age,
              null,
              retryAfterMs);
    }

    /** Returns the failure of this copy of the request alone. */
    public Failure getOwnFailure() {
      if (code != ErrorCode.OUTCOME_UNKNOWN || !message.startsWith(OTHER_COPY_MAY_COMMIT)) {
        return this;
      }
      String[] parts = message.substring(OTHER_COPY_MAY_COMMIT.length()).split(" ", 2);
      return new Failure(ErrorCode.valueOf(parts[0]), parts[1], age, null, retryAfterMs);
    }

    public boolean isStartRefusal() {
      return code == ErrorCode.OVERLOADED && message.startsWith(TOO_BUSY);
    }
  }
}
