package io.probekv.server.standby;

import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.control.StandbyRequest;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides when a promotion stops waiting for the primary. A slow link has no timeout. */
final class PromotionMonitor {
  /** Exceeds a failover on the primary, and leaves time for a promotion within 10 s. */
  private static final long SILENCE_TIMEOUT_MICROS = 5_000_000;

  /** For a primary that sends bytes, while the requests of some worker fail. */
  private static final long FAILURE_TIMEOUT_MICROS = 30_000_000;

  /** A longer interval between two samples is a pause of the standby, not of the primary. */
  private static final long MAX_STEP_MICROS = 250_000;

  private final StandbyWorker driver;
  private final SourceFence fence;
  private long sampledMicros;
  private long appliedTimestamp;

  // How long no round has committed, no worker has had input, and some worker has been failing.
  private long idleMicros;
  private long silentMicros;
  private long failingMicros;

  PromotionMonitor(StandbyWorker driver, SourceFence fence) {
    this.driver = driver;
    this.fence = fence;
    sampledMicros = driver.transport.getNowMicros();
  }

  void recordSample(StandbyControl control) {
    long nowMicros = driver.transport.getNowMicros();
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
  boolean permitsLoss(StandbyControl control) {
    return control.settings().goal() == StandbyControl.Goal.PROMOTE
        && fence.findRefusal() == null
        && !driver.isBroken()
        && idleMicros >= SILENCE_TIMEOUT_MICROS
        && (isSilent() || (hasFailedForLong() && fence.getFencing().findError() != null));
  }

  /** Returns why the promotion must be cancelled, or null. */
  @Nullable String findFailure(StandbyControl control) {
    if (fence.findRefusal() != null) {
      return fence.findRefusal();
    }
    if (driver.isBroken()) {
      return listProblems();
    }
    if (fence.isLossless() || permitsLoss(control)) {
      return null;
    }
    if (isSilent() && control.settings().goal() != StandbyControl.Goal.PROMOTE) {
      return "the primary is unreachable: " + listProblems();
    }
    return hasFailedForLong()
        ? "requests have failed for " + FAILURE_TIMEOUT_MICROS / 1_000_000 + " s: " + listProblems()
        : null;
  }

  private boolean isSilent() {
    return silentMicros >= SILENCE_TIMEOUT_MICROS;
  }

  private boolean hasFailedForLong() {
    return failingMicros >= FAILURE_TIMEOUT_MICROS;
  }

  private String listProblems() {
    return StandbyWorker.truncateProblem(
        driver.getReports().stream()
            .map(StandbyRequest.Report::problem)
            .filter(problem -> !problem.isEmpty())
            .distinct()
            .collect(Collectors.joining("; ")));
  }
}
