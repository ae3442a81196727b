package io.probekv.protocol.client;

import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Operation;
import io.probekv.protocol.WriteBuffer;
import io.probekv.protocol.legacy.FailureTexts;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Request}. Any request may be answered with {@link Failure}. */
public sealed interface Reply
    permits Reply.Ok, Reply.Failure, TxnReply, ClusterReply, InspectReply {
  Codec<Reply> CODEC = Codec.of(Reply.class);

  /** Returns this reply to the commit of {@code buffer}, in terms of the caller's operations. */
  default Reply restoreOperation(WriteBuffer buffer) {
    return restoreOperation(buffer, List.of());
  }

  /** Likewise, with the index of the failed one of {@code operations}. */
  default Reply restoreOperation(WriteBuffer buffer, List<Operation> operations) {
    return this instanceof Failure failure && failure.code == ErrorCode.CONDITION_FAILED
        ? new Failure(
            failure.code, buffer.restoreMessage(failure.message, operations), failure.age, null)
        : this;
  }

  /**
   * Success without a result.
   *
   * @param commitTimestamp 0 unless this request committed writes, and {@link
   *     TxnOptions#reportsTimestamp()}
   */
  @Tag(0)
  record Ok(@Since(value = ClusterVersions.THIRD, ignorable = true) long commitTimestamp)
      implements Reply {
    public Ok() {
      this(0);
    }
  }

  /**
   * A failure. It ends the transaction, and all of its pending requests get the same one.
   *
   * @param age what a retry passes in {@link TxnOptions#age()}; 0 outside a transaction
   * @param cycle present exactly when the code is {@code DEADLOCK}
   * @param retryAfterMs the least delay before a retry, or 0
   * @param reasonId see {@link #getReason}
   * @param ownCode see {@link #getOwnFailure}
   */
  @Tag(1)
  record Failure(
      ErrorCode code,
      String message,
      long age,
      @Nullable DeadlockCycle cycle,
      int retryAfterMs,
      @Since(value = ClusterVersions.THIRD, ignorable = true) int reasonId,
      @Since(value = ClusterVersions.THIRD, ignorable = true) @Nullable ErrorCode ownCode)
      implements Reply {
    private static final String TOO_BUSY = "the servers are too busy to start the transaction";

    /** Precedes the own code and message of {@link #toUnknownOutcome}, for RESP clients. */
    public static final String OTHER_COPY_MAY_COMMIT =
        "another copy of the request may have committed or may yet commit; this one failed with ";

    public Failure(
        ErrorCode code, String message, long age, @Nullable DeadlockCycle cycle, int retryAfterMs) {
      this(code, message, age, cycle, retryAfterMs, 0, null);
    }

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

    public static Failure of(ErrorCode code, FailureReason reason, String message) {
      return of(code, message).withReason(reason);
    }

    /**
     * Returns the {@code OVERLOADED} that any new transaction would get.
     *
     * @param detail is added to the message unless it is empty
     * @param retryAfterMs 0 names no delay
     */
    public static Failure ofStartRefusal(String detail, long age, int retryAfterMs) {
      String message = detail.isEmpty() ? TOO_BUSY : TOO_BUSY + ": " + detail;
      Failure failure =
          retryAfterMs == 0
              ? new Failure(ErrorCode.OVERLOADED, message, age, null)
              : ofOverload(message, age, retryAfterMs);
      return failure.withReason(FailureReason.TOO_BUSY);
    }

    /** See {@link #isLateRefusal}. */
    public static Failure ofLateRefusal(long age) {
      return of(
              ErrorCode.UNAVAILABLE,
              FailureReason.RECORD_MAY_HAVE_EXPIRED,
              IdempotencyRecord.MAY_HAVE_EXPIRED)
          .withAge(age);
    }

    public FailureReason getReason() {
      return reasonId == 0
          ? FailureTexts.inferReason(code, message)
          : FailureReason.fromId(reasonId);
    }

    public Failure withReason(FailureReason reason) {
      return new Failure(code, message, age, cycle, retryAfterMs, reason.getId(), ownCode);
    }

    public Failure withAge(long newAge) {
      return new Failure(code, message, newAge, cycle, retryAfterMs, reasonId, ownCode);
    }

    /**
     * Returns the {@code OUTCOME_UNKNOWN} of an idempotent request of which one copy has failed
     * with this.
     */
    public Failure toUnknownOutcome() {
      return code == ErrorCode.OUTCOME_UNKNOWN
          ? this
          : new Failure(
              ErrorCode.OUTCOME_UNKNOWN,
              OTHER_COPY_MAY_COMMIT + code + " " + message,
              age,
              null,
              retryAfterMs,
              getReason().getId(),
              code);
    }

    /** Returns this failure with the code of this copy of the request alone. */
    public Failure getOwnFailure() {
      return ownCode == null
          ? this
          : new Failure(ownCode, message, age, null, retryAfterMs, reasonId, null);
    }

    /** Returns whether the attempt came after its window or expiry. */
    public boolean isLateRefusal() {
      return code == ErrorCode.UNAVAILABLE && getReason() == FailureReason.RECORD_MAY_HAVE_EXPIRED;
    }

    public boolean isStartRefusal() {
      return code == ErrorCode.OVERLOADED && getReason() == FailureReason.TOO_BUSY;
    }
  }
}
