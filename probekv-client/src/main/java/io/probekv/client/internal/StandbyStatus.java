package io.probekv.client.internal;

import io.probekv.client.feed.FeedCursor;
import io.probekv.protocol.control.ShardResult;
import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.control.StandbyRequest;
import io.probekv.protocol.control.WriteMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's role between regions. The components are the fields of {@code standby status --json}.
 *
 * @param timestamp the primary's timestamp up to which the standby has exactly its commits
 * @param lagMs null before the first copy is complete, and after the promotion
 * @param lossless whether the standby has all commits up to the fence, which held at the promotion
 * @param cursor that of the primary's change feed at {@code timestamp}
 */
public record StandbyStatus(
    State state,
    @Nullable String source,
    int copiedPercent,
    @Nullable Long timestamp,
    @Nullable String cursor,
    @Nullable Long lagMs,
    boolean sourceFenced,
    boolean lossless,
    List<String> problems) {
  /** The role, and a standby's stage. */
  public enum State {
    /** Neither a standby, nor promoted from one. */
    PRIMARY,
    FENCED,
    CONNECTING,
    COPYING,
    FOLLOWING,
    /** It keeps what it has applied, and can never apply more. */
    BROKEN,
    PROMOTING,
    PROMOTED
  }

  /** {@code result} is that of the first shard. */
  static StandbyStatus of(ShardResult result) {
    StandbyControl control = result.standby();
    State state = computeState(result, control);
    if (control == null || state == State.PRIMARY || state == State.FENCED) {
      return new StandbyStatus(state, null, 0, null, null, null, false, false, List.of());
    }
    long timestamp = control.rounds().appliedTimestamp();
    boolean hasData = timestamp != 0;
    return new StandbyStatus(
        state,
        control.settings().source(),
        100 * control.progress().countCopiedRanges() / StandbyControl.RANGE_COUNT,
        hasData ? timestamp : null,
        hasData ? new FeedCursor(control.getPlan().sourceClusterId(), timestamp).toString() : null,
        hasData && !control.isPromoted()
            ? control.computeLagMicros(result.timestamp()) / 1000
            : null,
        control.progress().fenceTimestamp() != 0,
        control.hasAllCommits(),
        result.reports().stream()
            .filter(report -> isRunning(report, control) && !report.problem().isEmpty())
            .map(StandbyRequest.Report::problem)
            .distinct()
            .toList());
  }

  private static boolean isRunning(StandbyRequest.Report report, StandbyControl control) {
    return !control.isPromoted()
        || (report.partitionIndex() == StandbyRequest.Report.DRIVER
            && control.getPhase() == StandbyControl.Phase.PROMOTED);
  }

  private static State computeState(ShardResult result, @Nullable StandbyControl control) {
    WriteMode mode = result.mode();
    if (mode.kind() == WriteMode.Kind.FENCED) {
      return State.FENCED;
    }
    if (mode.kind() != WriteMode.Kind.STANDBY) {
      return control == null || control.plan() == null ? State.PRIMARY : State.PROMOTED;
    }
    if (control == null || control.id() != mode.ownerId() || control.plan() == null) {
      return State.CONNECTING;
    }
    if (result.reports().stream().anyMatch(StandbyRequest.Report::isFatal)) {
      return State.BROKEN;
    }
    if (control.isCopying()) {
      return State.COPYING;
    }
    return control.isPromotionRequested() ? State.PROMOTING : State.FOLLOWING;
  }
}
