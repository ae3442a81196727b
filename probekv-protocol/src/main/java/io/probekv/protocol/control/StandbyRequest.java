package io.probekv.protocol.control;

import io.probekv.protocol.Limits;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import org.jspecify.annotations.Nullable;

/** A request to a shard of a standby cluster. */
public sealed interface StandbyRequest extends ShardRequest {
  /** Returns the {@link StandbyControl#id}. */
  long standbyId();

  /**
   * To the first shard: starts the standby {@code standbyId}, or changes its settings. An empty
   * source keeps the current one. Once the standby has a plan, another source is only proposed.
   */
  @Tag(16)
  record Configure(@Fixed long standbyId, StandbyControl.Settings settings)
      implements StandbyRequest {
    @Override
    public @Nullable String findProblem() {
      return Limits.checkRange(
          "source length", settings.source().length(), 0, WriteMode.MAX_DETAIL_LENGTH);
    }
  }

  /**
   * To the first shard: starts a promotion that loses no commit, and is otherwise cancelled. A
   * running promotion continues, and no longer allows a loss. After a promotion without a loss, it
   * starts a check of the fence.
   */
  @Tag(20)
  @Since(ClusterVersions.FOURTH)
  record Promote(@Fixed long standbyId) implements StandbyRequest {}

  /**
   * Replaces an earlier version of the control; at the first shard, only the preceding one. The
   * shard applies or discards the round that has ended, and votes on an open one.
   */
  @Tag(17)
  record Sync(StandbyControl control) implements StandbyRequest {
    @Override
    public long standbyId() {
      return control.id();
    }
  }

  /** Logs {@code changes} for a later round. The partition's earlier ones must be staged. */
  @Tag(18)
  record Stage(@Fixed long standbyId, ChangeBatch changes) implements StandbyRequest {
    @Override
    public @Nullable String findProblem() {
      return changes.findProblem();
    }
  }

  /**
   * To the first shard, which keeps it in memory: the state of one worker.
   *
   * @param partitionIndex that of a puller, or {@link #DRIVER}
   * @param stagedTimestamp every shard has logged the partition's changes up to it
   * @param problem why the worker makes no progress, or empty
   * @param isFatal whether the standby can never continue
   * @param spareServerId the worker's server, or 0 if that leads the worker's shard
   * @param isFailing whether its requests fail, so that the spare workers should try
   * @param hasSourceInput whether bytes have arrived from the primary within the last second
   */
  @Tag(19)
  record Report(
      @Fixed long standbyId,
      int partitionIndex,
      int copiedCount,
      long stagedTimestamp,
      String problem,
      boolean isFatal,
      @Since(value = ClusterVersions.FOURTH, ignorable = true) int spareServerId,
      @Since(value = ClusterVersions.FOURTH, ignorable = true) boolean isFailing,
      @Since(value = ClusterVersions.FOURTH, ignorable = true) boolean hasSourceInput)
      implements StandbyRequest {
    public static final int DRIVER = StandbyControl.MAX_PULLER_COUNT;

    @Override
    public @Nullable String findProblem() {
      return Limits.findFirstProblem(
          Limits.checkRange("partitionIndex", partitionIndex, 0, DRIVER),
          Limits.checkRange("problem length", problem.length(), 0, WriteMode.MAX_DETAIL_LENGTH));
    }

    /** A restarted worker repeats what an earlier one has done. */
    public Report mergeLater(Report later) {
      return new Report(
          standbyId,
          partitionIndex,
          Math.max(copiedCount, later.copiedCount),
          Math.max(stagedTimestamp, later.stagedTimestamp),
          later.problem,
          later.isFatal,
          later.spareServerId,
          later.isFailing,
          later.hasSourceInput);
    }

    /** Returns this report as that of a worker that no longer sends any. */
    public Report markExpired() {
      return new Report(
          standbyId,
          partitionIndex,
          copiedCount,
          stagedTimestamp,
          problem,
          isFatal,
          spareServerId,
          true,
          false);
    }
  }
}
