package io.probekv.core.shard.control;

import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.leader.WriteGate;
import io.probekv.core.shard.state.ControlState;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.control.ChangeBatch;
import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.control.StandbyRequest;
import io.probekv.protocol.control.WriteMode;
import io.probekv.protocol.wire.ClusterVersions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Executes the {@link StandbyRequest}s of a shard's leader. Any number of workers may send them at
 * once, late or repeatedly: versions and positions decide which have an effect.
 */
final class StandbyService {
  private final LeaderContext context;
  private final WriteGate gate;
  private final WorkerReports reports = new WorkerReports();

  /** The control after the last proposed command. */
  private @Nullable StandbyControl control;

  /** What runs once the last proposed control is applied, or null if it is. */
  private @Nullable List<Runnable> syncListeners;

  StandbyService(LeaderContext context) {
    this.context = context;
    gate = context.writeGate;
    control = context.state.getControl().findStandby();
  }

  /** Runs {@code onDone} once {@code request} has had its effect, or throws if it is refused. */
  void handleRequest(StandbyRequest request, Runnable onDone) {
    StandbyControl current =
        control != null && control.id() == request.standbyId() ? control : null;
    if (current == null && !isStandby(request.standbyId())) {
      // An accepted loss can remove a shard from the standby. It must not block a broadcast, and
      // its result has no vote. Workers would adopt the first shard's control of another standby.
      if (request instanceof StandbyRequest.Sync && (control == null || !isFirstShard())) {
        context.replica.confirmLeadership(onDone);
        return;
      }
      throw createError("is not part of this standby: " + gate.getMode().describeCluster());
    }
    if (request instanceof StandbyRequest.Configure configure) {
      proposeControl(configureControl(current, configure), onDone);
    } else if (request instanceof StandbyRequest.Promote) {
      proposeControl(requestPromotion(current, StandbyControl.Goal.FOLLOW), onDone);
    } else if (request instanceof StandbyRequest.Sync sync) {
      syncControl(current, sync.control(), onDone);
    } else if (request instanceof StandbyRequest.Stage stage) {
      stageChanges(current, stage.changes(), onDone);
    } else if (request instanceof StandbyRequest.Report report) {
      reports.addReport(report, context.loop.getMonotonicMs());
      context.replica.confirmLeadership(onDone);
    }
  }

  boolean acceptsLoad(long standbyId) {
    return control != null
        && control.id() == standbyId
        && control.getPhase() == StandbyControl.Phase.COPYING;
  }

  List<StandbyRequest.Report> listReports() {
    return control == null
        ? List.of()
        : reports.listReports(control.id(), context.loop.getMonotonicMs());
  }

  private boolean isStandby(long standbyId) {
    return gate.getMode().equals(WriteMode.of(WriteMode.Kind.STANDBY, standbyId));
  }

  private boolean isFirstShard() {
    return context.state.getFirstSlot() == 0;
  }

  private boolean hasFourthVersion() {
    return context.environment.clusterVersion.getAsInt() >= ClusterVersions.FOURTH;
  }

  private void requireFirstShard() {
    if (!isFirstShard()) {
      throw createError("is not the first shard");
    }
  }

  private StandbyControl configureControl(
      @Nullable StandbyControl current, StandbyRequest.Configure request) {
    String requestedSource = request.settings().source();
    StandbyControl.Goal goal = request.settings().goal();
    requireFirstShard();
    if (current == null) {
      // The version continues that of an earlier standby, whose requests may still arrive.
      long version = control == null ? 1 : control.version() + 1;
      return StandbyControl.createInitial(
          request.standbyId(), version, new StandbyControl.Settings(requestedSource, goal));
    }
    if (goal != StandbyControl.Goal.FOLLOW) {
      return requestPromotion(current, goal);
    }
    if (current.isPromotionRequested()) {
      throw new RequestException(ErrorCode.ERR, "the standby's promotion has been requested");
    }
    StandbyControl.Settings settings = current.settings();
    String source = requestedSource.isEmpty() ? settings.source() : requestedSource;
    return current.withSettings(
        current.plan() == null || source.equals(settings.source()) || !hasFourthVersion()
            ? settings.withSource(source, "")
            : settings.withSource(settings.source(), source));
  }

  /** The goal {@code FOLLOW} requests a promotion without a loss. */
  private StandbyControl requestPromotion(
      @Nullable StandbyControl current, StandbyControl.Goal goal) {
    requireFirstShard();
    boolean fences = goal != StandbyControl.Goal.PROMOTE_WITHOUT_FENCE;
    if (current == null || current.isCopying() || (fences && current.plan() == null)) {
      throw new RequestException(
          ErrorCode.ERR, "the standby cannot be promoted, because its first copy is incomplete");
    }
    StandbyControl.Settings settings = current.settings();
    if (fences && current.isPromoted()) {
      return goal == StandbyControl.Goal.FOLLOW && current.hasAllCommits()
          ? current.startFenceCheck()
          : current.withSettings(settings);
    }
    return fences && (goal == StandbyControl.Goal.FOLLOW || hasFourthVersion())
        ? current.startPromotion(goal)
        : current.withSettings(settings.withGoal(goal, settings.promotion()));
  }

  private void syncControl(@Nullable StandbyControl current, StandbyControl next, Runnable onDone) {
    long version = control == null ? 0 : control.version();
    if (isFirstShard()
        ? next.version() == version + 1
        : current == null || next.supersedes(current)) {
      proposeControl(next, onDone);
    } else if (syncListeners != null) {
      syncListeners.add(onDone);
    } else {
      context.replica.confirmLeadership(onDone);
    }
  }

  private void proposeControl(StandbyControl next, Runnable onApplied) {
    StandbyControl.Rounds rounds = next.rounds();
    boolean commitsRound =
        control != null && rounds.committedNumber() != control.rounds().committedNumber();
    // The standby's time stays ahead of the primary's, which the expiries of records count in.
    context.clock.observeTimestamp(Math.max(next.getSourceTimestamp(), rounds.targetTimestamp()));
    context.clock.observeTimestamp(rounds.commitTimestamp());
    long shardTime =
        commitsRound ? context.expiry.readPrepareTime() : ShardCommand.Prepare.NO_SHARD_TIME;
    long timestamp = context.clock.nextTimestamp();
    List<Runnable> listeners = new ArrayList<>(List.of(onApplied));
    control = next;
    syncListeners = listeners;
    boolean mayWrite = gate.isRestricted();
    if (mayWrite) {
      gate.recordProposal(timestamp);
    }
    gate.setMode(ControlState.computeMode(gate.getMode(), next));
    context.log.appendCommand(
        new ShardCommand.SyncStandby(next, timestamp, shardTime),
        () -> {
          if (next.equals(control)) {
            syncListeners = null;
          }
          if (mayWrite) {
            gate.recordApplied();
          }
          listeners.forEach(Runnable::run);
        });
  }

  /** The reply waits for the keys' loads, so that a slow disk slows the puller and not the loop. */
  private void stageChanges(
      @Nullable StandbyControl current, ChangeBatch changes, Runnable onDone) {
    if (current == null || current.isPromoted()) {
      throw createError("does not follow a primary");
    }
    context.log.appendCommand(
        new ShardCommand.StageChanges(changes),
        (int) changes.writes().getSizeBytes(),
        false,
        () -> context.state.loadWrittenKeys(changes.writes(), onDone));
  }

  private RequestException createError(String reason) {
    return new RequestException(ErrorCode.ERR, "shard " + context.shardId + " " + reason);
  }
}
