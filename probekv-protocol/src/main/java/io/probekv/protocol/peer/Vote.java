package io.probekv.protocol.peer;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a participant's log says about a transaction. Every vote is durable and final. */
public sealed interface Vote {
  /** The prepare is logged with {@code timestamp}. The commit timestamp is the largest of these. */
  @Tag(0)
  record Prepared(@Fixed long timestamp) implements Vote {}

  /** The transaction committed. */
  @Tag(1)
  record Committed(@Fixed long commitTimestamp) implements Vote {}

  /** The transaction can never commit. {@code reasonId} is that of a {@code FailureReason}. */
  @Tag(2)
  record Refused(
      ErrorCode code,
      String message,
      @Since(value = ClusterVersions.THIRD, ignorable = true) int reasonId)
      implements Vote {
    public Refused(ErrorCode code, String message) {
      this(code, message, 0);
    }
  }

  /** The transaction aborted, or else it committed and every participant has logged that. */
  @Tag(3)
  record Forgotten() implements Vote {}

  /**
   * The transaction can never commit, because a condition or an add failed on the writes up to
   * {@code timestamp}. The shard's later writes have later timestamps. It is sent once, to the
   * coordinator, and repeated as {@link Refused}.
   */
  @Tag(4)
  record Declined(@Fixed long timestamp, String message) implements Vote {}

  /**
   * This attempt can never commit, but the transaction keeps its read locks for another. Only the
   * coordinator gets it, and a repeated one names no key.
   *
   * @param blockedKey a lock that was not granted within the prepare's {@code maxAddWaitMs}
   * @param refusedKeys the parts of striped counters that cannot take the prepare's writes
   */
  @Tag(5)
  record Withdrawn(@Nullable Key blockedKey, List<Key> refusedKeys) implements Vote {}
}
