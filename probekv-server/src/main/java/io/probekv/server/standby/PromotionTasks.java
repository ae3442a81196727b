package io.probekv.server.standby;

import io.probekv.protocol.control.StandbyControl;
import org.jspecify.annotations.Nullable;

/**
 * The part of the {@link RoundDriver} that fences the primary, and decides a promotion's outcome.
 */
final class PromotionTasks {
  private final StandbyWorker driver;
  private final SourceTasks sourceTasks;
  private final PromotionMonitor monitor;

  /** That of the last requested promotion. */
  private SourceFence fence;

  private @Nullable SourceTask reportedTask;
  private boolean isCheckingFence;

  PromotionTasks(StandbyWorker driver, SourceTasks sourceTasks, PromotionMonitor monitor) {
    this.driver = driver;
    this.sourceTasks = sourceTasks;
    this.monitor = monitor;
    fence = new SourceFence(driver, driver.standbyId);
  }

  /** Returns the task that the current phase depends on, or null. */
  @Nullable SourceTask findReportedTask() {
    return reportedTask;
  }

  boolean isLossless() {
    return fence.isLossless();
  }

  /** Every shard of the standby has answered since its control had {@code answeredVersion}. */
  void startDueTasks(StandbyControl control, long answeredVersion) {
    trackPromotion(control);
    if (control.isPromoted()) {
      leaveSource(control);
      return;
    }
    sourceTasks.followSource(control);
    reportedTask = sourceTasks.findReportedTask();
    // A standby that cannot apply the last commits would stop the primary in vain.
    boolean canApplyCommits = answeredVersion >= control.getPromotionNumber() && !driver.isBroken();
    if (control.liftsFence()) {
      reportedTask = fence.getLifting();
      fence.liftFence();
    } else if (control.fencesSource() && canApplyCommits) {
      reportedTask = fence.getFencing();
      fence.enforceFence(control);
    }
  }

  /** Precedes the other calls for {@code control}. */
  void trackPromotion(StandbyControl control) {
    // Before cluster version 4, all promotions have the standby's id as the owner.
    boolean isUnused = control.settings().promotion() == null && !control.fencesSource();
    // A repeated command needs a check that starts after it.
    boolean startsCheck = control.checksFence() && !isCheckingFence;
    isCheckingFence = control.checksFence();
    if (isUnused || startsCheck || fence.getOwnerId() != control.getFenceOwnerId()) {
      fence = new SourceFence(driver, control.getFenceOwnerId());
    }
    if (control.fencesSource() || control.checksFence()) {
      monitor.recordSample(driver);
    } else {
      monitor.resetTimers();
    }
  }

  /** A primary that was unreachable at the promotion is fenced as soon as it returns. */
  private void leaveSource(StandbyControl control) {
    reportedTask = null;
    if (control.checksFence()
        || (control.fencesSource()
            && control.progress().fenceTimestamp() == 0
            && fence.findRefusal() == null)) {
      reportedTask = fence.getFencing();
      fence.enforceFence(control);
    } else if (control.liftsFence() && !fence.getLifting().hasEnded()) {
      fence.liftFence();
    } else {
      sourceTasks.releaseSource(control);
    }
  }

  /**
   * Returns null unless a promotion has failed, or the lifting or a check of its fence has ended.
   */
  @Nullable StandbyControl computeFenceOutcome(StandbyControl control) {
    if (control.liftsFence() && fence.getLifting().hasSucceeded()) {
      return control.withLiftedFence();
    }
    if (control.checksFence()) {
      String failure = fence.isLossless() ? "" : monitor.findFailure(driver, fence);
      return failure == null
          ? null
          : control.finishFenceCheck(failure, fence.findRefusal() != null);
    }
    String failure =
        control.fencesSource() && !control.isPromoted() ? monitor.findFailure(driver, fence) : null;
    return failure == null ? null : control.cancelPromotion(failure);
  }

  /** A promotion without a current check of the fence cannot rely on an earlier one. */
  long computeFenceTimestamp(StandbyControl control, boolean mayLoseCommits) {
    if (mayLoseCommits) {
      fence.discardTimestamp();
      return 0;
    }
    long loggedTimestamp = control.progress().fenceTimestamp();
    return loggedTimestamp != 0 || !control.fencesSource()
        ? loggedTimestamp
        : fence.getFenceTimestamp();
  }

  boolean canPromote(StandbyControl control, boolean isLossless) {
    return control.settings().goal() == StandbyControl.Goal.PROMOTE_WITHOUT_FENCE
        || (control.fencesSource() && (isLossless || monitor.permitsLoss(driver, fence)));
  }
}
