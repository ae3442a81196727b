package io.probekv.protocol.control;

import io.probekv.protocol.Limits;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request to one shard's leader, which answers with a {@link ShardResult}. Each may be repeated.
 * An attempt that has failed may still take effect later.
 */
public sealed interface ShardRequest
    permits ShardRequest.GetState, ShardRequest.SetWriteMode, ShardRequest.Load, StandbyRequest {
  /** Returns why a server must refuse this request, or null. */
  default @Nullable String findProblem() {
    return null;
  }

  /** Returns whether it changes the operator's settings. */
  default boolean isAdministration() {
    return this instanceof SetWriteMode
        || this instanceof StandbyRequest.Configure
        || this instanceof StandbyRequest.Promote;
  }

  /** Changes nothing. */
  @Tag(0)
  record GetState() implements ShardRequest {}

  /**
   * Sets {@code mode}, unless the shard is restricted by an owner other than its own and {@code
   * replacedOwnerId}. The result has the mode that holds afterwards. It comes once every earlier
   * writer of the restricted keys has its outcome.
   *
   * @param requiresRestriction whether a shard that is not restricted keeps its mode
   */
  @Tag(1)
  record SetWriteMode(WriteMode mode, @Fixed long replacedOwnerId, boolean requiresRestriction)
      implements ShardRequest {
    public SetWriteMode(WriteMode mode, long replacedOwnerId) {
      this(mode, replacedOwnerId, false);
    }

    public boolean canReplace(WriteMode current) {
      return current.allowsChange(mode, replacedOwnerId)
          && (current.isRestricted() || !requiresRestriction);
    }

    @Override
    public @Nullable String findProblem() {
      return Limits.findFirstProblem(
          mode.ownerId() == 0 ? "ownerId must not be 0" : null,
          Limits.checkKeys(List.of(mode.prefix())),
          Limits.checkRange(
              "detail length", mode.detail().length(), 0, WriteMode.MAX_DETAIL_LENGTH));
    }
  }

  /**
   * Commits those of {@code writes} that are in the shard's slots, without locks. They are puts and
   * deletes of distinct keys, which the write mode of {@code ownerId} must cover.
   *
   * <p>Their TTLs count from the shard's first load with a TTL since it last accepted writes. So a
   * key has one expiry time, however often, how late and by which owner it is loaded.
   */
  @Tag(2)
  record Load(@Fixed long ownerId, WriteList writes) implements ShardRequest {
    @Override
    public @Nullable String findProblem() {
      for (int i = 0; i < writes.size(); i++) {
        if (writes.locksAsAdd(i)) {
          return "a load has only puts and deletes";
        }
      }
      return Limits.findFirstProblem(
          Limits.checkTotals(writes.size(), writes.getSizeBytes()), Limits.checkEachWrite(writes));
    }
  }
}
