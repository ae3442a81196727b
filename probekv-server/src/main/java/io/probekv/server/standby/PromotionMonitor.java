package io.probekv.server.standby;

import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.control.StandbyRequest;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a promotion stops waiting for the primary. A slow link has no timeout. The drivers
 * of one server share it, so its timers continue when that server becomes the first shard's leader.
 */
final class PromotionMonitor {
  /** Exceeds a failover on the primary, and leaves time for a promotion within 10 s. */
  private static final long SILENCE_TIMEOUT_MICROS = 5_000_000;

  /** For a primary that sends bytes, while the requests of some worker fail. */
  private static final long FAILURE_TIMEOUT_MICROS = 30_000_000;

  /** A longer interval between two samples is a pause of the standby, not of the primary. */
  private static final long MAX_STEP_MICROS = 250_000;

  /** After this long without a sample, the timers say nothing about the primary. */
  private static final long MAX_SAMPLE_AGE_MICROS = 2_000_000;

  private long fenceOwnerId;
  private long sampledMicros;
  private long appliedTimestamp;

  // How long no round has committed, no worker has had input, and some worker has been failing.
  private long idleMicros;
  private long silentMicros;
  private long failingMicros;

  void resetTimers() {
    idleMicros = 0;
    silentMicros = 0;
    failingMicros = 0;
  }

  void recordSample(StandbyWorker driver) {
    StandbyControl control = driver.getControl();
    long nowMicros = driver.transport.getNowMicros();
    if (fenceOwnerId != control.getFenceOwnerId()
        || nowMicros - sampledMicros > MAX_SAMPLE_AGE_MICROS) {
      fenceOwnerId = control.getFenceOwnerId();
      sampledMicros = nowMicros;
      resetTimers();
    }
    long stepMicros = Math.min(MAX_STEP_MICROS, nowMicros - sampledMicros);
    sampledMicros = nowMicros;
    List<StandbyRequest.Report> reports = driver.getReports();
    boolean hasInput = reports.stream().anyMatch(StandbyRequest.Report::hasSourceInput);
    // Before cluster version 4, the reports lack both flags.
    boolean isFailing =
        reports.stream().anyMatch(StandbyRequest.Report::isFailing)
            || (driver.isReportedWorker() && driver.hasFailingSource());
    idleMicros = control.getSourceTimestamp() == appliedTimestamp ? idleMicros + stepMicros : 0;
    silentMicros = hasInput || driver.hasSourceInput() ? 0 : silentMicros + stepMicros;
    failingMicros = isFailing ? failingMicros + stepMicros : 0;
    appliedTimestamp = control.getSourceTimestamp();
  }

  /** Returns whether the operator has allowed a loss, and the primary cannot prevent it. */
  boolean permitsLoss(StandbyWorker driver, SourceFence fence) {
    return driver.getControl().settings().goal() == StandbyControl.Goal.PROMOTE
        && fence.findRefusal() == null
        && !driver.isBroken()
        && idleMicros >= SILENCE_TIMEOUT_MICROS
        && (isSilent() || (hasFailedForLong() && fence.getFencing().findError() != null));
  }

  /** Returns why the promotion must be cancelled, or null. */
  @Nullable String findFailure(StandbyWorker driver, SourceFence fence) {
    if (fence.findRefusal() != null) {
      return fence.findRefusal();
    }
    if (driver.isBroken()) {
      return listProblems(driver);
    }
    if (fence.isLossless() || permitsLoss(driver, fence)) {
      return null;
    }
    if (isSilent() && driver.getControl().settings().goal() != StandbyControl.Goal.PROMOTE) {
      return "the primary is unreachable: " + listProblems(driver);
    }
    return hasFailedForLong()
        ? "requests have failed for "
            + FAILURE_TIMEOUT_MICROS / 1_000_000
            + " s: "
            + listProblems(driver)
        : null;
  }

  private boolean isSilent() {
    return silentMicros >= SILENCE_TIMEOUT_MICROS;
  }

  private boolean hasFailedForLong() {
    return failingMicros >= FAILURE_TIMEOUT_MICROS;
  }

  private static String listProblems(StandbyWorker driver) {
    return StandbyWorker.truncateProblem(
        driver.getReports().stream()
            .map(StandbyRequest.Report::problem)
            .filter(problem -> !problem.isEmpty())
            .distinct()
            .collect(Collectors.joining("; ")));
  }
}
