package io.probekv.protocol.control;

import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The state of a standby cluster. The first shard decides it by compare-and-set, and the others log
 * copies. See docs/standby.md.
 *
 * @param id also the owner of its write mode, and the id of the lease on the primary
 * @param plan null in {@link Phase#CONNECTING}
 */
public record StandbyControl(
    @Fixed long id,
    long version,
    Settings settings,
    @Nullable Plan plan,
    Progress progress,
    Rounds rounds) {
  public static final int MAX_PULLER_COUNT = 32;

  /** The first copy divides the slots into this many ranges; a power of two. */
  public static final int RANGE_COUNT = 256;

  /** The stages of a standby, in order. */
  public enum Phase {
    /** It takes a lease and a snapshot on the primary. */
    CONNECTING,
    /** It copies that snapshot. */
    COPYING,
    FOLLOWING,
    /** It accepts writes, and has yet to fence the primary or to release the lease. */
    PROMOTED,
    /** It no longer contacts the primary. */
    DETACHED
  }

  /** What the operator has asked for. */
  public enum Goal {
    /** Follow the primary, until a {@link Promotion} finishes without a loss. */
    FOLLOW,
    /** Fence the primary and apply its last commits if that is possible, and accept writes. */
    PROMOTE,
    /** Accept writes, and leave the primary as it is from now on. */
    PROMOTE_WITHOUT_FENCE
  }

  /**
   * The operator's part.
   *
   * @param source lists addresses of the primary
   * @param proposedSource replaces {@code source} once the primary has answered there; or is empty
   * @param promotion the last one that was requested at cluster version 4 or later, or null
   */
  public record Settings(
      String source,
      Goal goal,
      @Since(value = ClusterVersions.FOURTH, ignorable = true) String proposedSource,
      @Since(value = ClusterVersions.FOURTH, ignorable = true) @Nullable Promotion promotion) {
    public Settings(String source, Goal goal) {
      this(source, goal, "", null);
    }

    public Settings withSource(String newSource, String newProposedSource) {
      return new Settings(newSource, goal, newProposedSource, promotion);
    }

    /** Also withdraws a proposed source. */
    public Settings withGoal(Goal newGoal, @Nullable Promotion newPromotion) {
      return new Settings(source, newGoal, "", newPromotion);
    }
  }

  /**
   * One attempt to fence the primary and take over.
   *
   * @param number the version of the control that started it
   * @param failure why it was cancelled or its last check failed, or empty
   */
  public record Promotion(long number, State state, String failure) {
    /** A promotion that succeeds stays {@link #RUNNING}. */
    public enum State {
      RUNNING,
      /** The primary may still have its fence. */
      CANCELLING,
      CANCELLED,
      /** It has succeeded, and a command waits for a new check of its fence. */
      CHECKING
    }
  }

  /**
   * What is fixed at the start.
   *
   * @param sourceEpochId the primary's cluster epoch; {@code ownEpochId} is the standby's
   * @param snapshotTimestamp of the primary's snapshot that is copied
   * @param pullerSlots for each partition, the first slot of the shard whose leader pulls it
   */
  public record Plan(
      @Fixed long sourceClusterId,
      long sourceEpochId,
      long ownEpochId,
      long snapshotTimestamp,
      List<Integer> pullerSlots) {}

  /**
   * What the workers have achieved.
   *
   * @param copiedCounts for each partition, how many of its ranges are copied
   * @param sourceOffsetMicros how far the primary's time is ahead of the standby's
   * @param fenceTimestamp the primary has no commit after it; 0 unless it was fenced
   * @param memberAddresses lists some of the primary's current servers, or is empty
   */
  public record Progress(
      Phase phase,
      List<Integer> copiedCounts,
      long sourceOffsetMicros,
      long fenceTimestamp,
      @Since(value = ClusterVersions.FOURTH, ignorable = true) String memberAddresses) {
    public int countCopiedRanges() {
      return copiedCounts.stream().mapToInt(Integer::intValue).sum();
    }

    public Progress withPhase(Phase value) {
      return new Progress(value, copiedCounts, sourceOffsetMicros, fenceTimestamp, memberAddresses);
    }

    Progress withoutFence() {
      return new Progress(phase, copiedCounts, sourceOffsetMicros, 0, memberAddresses);
    }
  }

  /**
   * A round is one transaction of the standby, on all its shards, with all the primary's commits up
   * to a timestamp.
   *
   * @param targetTimestamp that timestamp while round {@code lastNumber} is open, and otherwise 0
   * @param committedNumber the last committed round, or 0
   * @param appliedTimestamp the primary's timestamp of that round
   * @param commitTimestamp the standby's timestamp of that round
   */
  public record Rounds(
      long lastNumber,
      long targetTimestamp,
      long committedNumber,
      long appliedTimestamp,
      long commitTimestamp) {
    public boolean isOpen() {
      return targetTimestamp != 0;
    }

    public Rounds openNext(long timestamp) {
      return new Rounds(
          lastNumber + 1, timestamp, committedNumber, appliedTimestamp, commitTimestamp);
    }

    public Rounds commitAt(long timestamp) {
      return new Rounds(lastNumber, 0, lastNumber, targetTimestamp, timestamp);
    }

    public Rounds abortOpen() {
      return new Rounds(lastNumber, 0, committedNumber, appliedTimestamp, commitTimestamp);
    }
  }

  public static StandbyControl createInitial(long id, long version, Settings settings) {
    return new StandbyControl(
        id,
        version,
        settings,
        null,
        new Progress(Phase.CONNECTING, List.of(), 0, 0, ""),
        new Rounds(0, 0, 0, 0, 0));
  }

  public Phase getPhase() {
    return progress.phase();
  }

  public Plan getPlan() {
    return Objects.requireNonNull(plan);
  }

  public boolean isPromoted() {
    return getPhase().compareTo(Phase.PROMOTED) >= 0;
  }

  /**
   * Returns whether a shard replaces {@code other}, a control of the same standby, with this one.
   * An accepted loss can set the version back, but no promotion is ever reverted.
   */
  public boolean supersedes(StandbyControl other) {
    return isPromoted() == other.isPromoted() ? version > other.version : isPromoted();
  }

  public boolean isPromotionRequested() {
    return settings.goal() != Goal.FOLLOW || hasPromotionState(Promotion.State.RUNNING);
  }

  public boolean fencesSource() {
    return isPromotionRequested() && settings.goal() != Goal.PROMOTE_WITHOUT_FENCE;
  }

  public boolean liftsFence() {
    return hasPromotionState(Promotion.State.CANCELLING);
  }

  public boolean checksFence() {
    return hasPromotionState(Promotion.State.CHECKING);
  }

  private boolean hasPromotionState(Promotion.State state) {
    return settings.promotion() != null && settings.promotion().state() == state;
  }

  /** Returns that of the last {@link Promotion}, or 0. */
  public long getPromotionNumber() {
    return settings.promotion() == null ? 0 : settings.promotion().number();
  }

  /** Returns the owner of the write mode that the last promotion sets on the primary. */
  public long getFenceOwnerId() {
    return id + getPromotionNumber();
  }

  /** Returns the next version, with {@code goal} and a running promotion. */
  public StandbyControl startPromotion(Goal goal) {
    return hasPromotionState(Promotion.State.RUNNING)
        ? withSettings(settings.withGoal(goal, settings.promotion()))
        : replacePromotion(goal, new Promotion(version + 1, Promotion.State.RUNNING, ""));
  }

  /** Returns the next version, which follows the primary again. */
  public StandbyControl cancelPromotion(String failure) {
    return replacePromotion(
        Goal.FOLLOW,
        settings.promotion() == null
            ? null
            : new Promotion(getPromotionNumber(), Promotion.State.CANCELLING, failure));
  }

  /** Returns the next version of a control that {@link #liftsFence}. */
  public StandbyControl withLiftedFence() {
    Promotion cancelled = Objects.requireNonNull(settings.promotion());
    return withSettings(
        new Settings(
            settings.source(),
            settings.goal(),
            settings.proposedSource(),
            new Promotion(cancelled.number(), Promotion.State.CANCELLED, cancelled.failure())));
  }

  /** Returns the next version, which is promoted and never sets the fence again. */
  public StandbyControl startFenceCheck() {
    return replaceFenceCheck(Promotion.State.CHECKING, "", progress.withPhase(Phase.PROMOTED));
  }

  /** Returns the next version of a control that {@link #checksFence}. */
  public StandbyControl finishFenceCheck(String failure, boolean wasUnfenced) {
    return replaceFenceCheck(
        Promotion.State.RUNNING, failure, wasUnfenced ? progress.withoutFence() : progress);
  }

  private StandbyControl replaceFenceCheck(
      Promotion.State state, String failure, Progress newProgress) {
    Promotion promotion = new Promotion(getPromotionNumber(), state, failure);
    return new StandbyControl(
        id,
        version + 1,
        settings.withGoal(Goal.PROMOTE_WITHOUT_FENCE, promotion),
        plan,
        newProgress,
        rounds);
  }

  private StandbyControl replacePromotion(Goal goal, @Nullable Promotion promotion) {
    return new StandbyControl(
        id, version + 1, settings.withGoal(goal, promotion), plan, progress.withoutFence(), rounds);
  }

  /** Returns whether the shards have only part of the primary's data. */
  public boolean isCopying() {
    return getPhase() != Phase.CONNECTING && !isPromoted() && rounds.committedNumber() == 0;
  }

  /** Returns the primary's timestamp after which the changes are not yet applied. */
  public long getSourceTimestamp() {
    return Math.max(rounds.appliedTimestamp(), plan == null ? 0 : plan.snapshotTimestamp());
  }

  /** Returns whether the primary is fenced, and every commit of it is applied. */
  public boolean hasAllCommits() {
    return progress.fenceTimestamp() != 0 && rounds.appliedTimestamp() >= progress.fenceTimestamp();
  }

  /** Returns how far the applied changes are behind at the standby's time {@code timestamp}. */
  public long computeLagMicros(long timestamp) {
    return plan == null || isPromoted()
        ? 0
        : Math.max(0, timestamp + progress.sourceOffsetMicros() - getSourceTimestamp());
  }

  /** Returns the next version. */
  public StandbyControl withSettings(Settings value) {
    return new StandbyControl(id, version + 1, value, plan, progress, rounds);
  }

  /** Returns the next version. */
  public StandbyControl withProgress(
      @Nullable Plan newPlan, Progress newProgress, Rounds newRounds) {
    return new StandbyControl(id, version + 1, settings, newPlan, newProgress, newRounds);
  }
}
