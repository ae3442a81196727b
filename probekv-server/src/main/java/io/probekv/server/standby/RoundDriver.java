package io.probekv.server.standby;

import io.probekv.client.internal.ShardControl;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.ShardResult;
import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.control.StandbyRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Advances a standby's control, and brings each version to all shards.
 *
 * <p>A round is a two-phase commit whose decision is the first shard's log. It opens at a timestamp
 * that every puller has staged. Each shard then votes, and delays its reads until it learns the
 * outcome. So a round that lacks a vote for long is aborted, and its changes stay staged.
 */
final class RoundDriver extends StandbyWorker {
  private static final long MIN_ROUND_INTERVAL_MICROS = 100_000;

  /** A round costs this thread two requests for each shard, and delays reads while it lasts. */
  private static final long ROUND_INTERVAL_MICROS_PER_SHARD = 100;

  private static final long POLL_INTERVAL_MICROS = 20_000;
  private static final long MIN_VOTE_TIMEOUT_MICROS = 500_000;

  /** The timeout of a vote is at least this many times the duration of the last broadcast. */
  private static final int VOTE_TIMEOUT_FACTOR = 4;

  private static final long SOURCE_TASK_INTERVAL_MICROS = 50_000;
  private static final long PROBE_INTERVAL_MICROS = 500_000;

  private final SourceTasks sourceTasks = new SourceTasks(this);
  private final PromotionTasks promotion;

  /** Every shard has this version. */
  private long syncedVersion;

  /** Every shard has answered since the control had this version. */
  private long answeredVersion;

  private long broadcastMicros;
  private long roundStartMicros;
  private boolean hasFreshReports;
  private boolean hasStartedSourceTasks;

  RoundDriver(
      ShardControl shards,
      SourceConnection source,
      WorkerAssignment assignment,
      PromotionMonitor promotionMonitor) {
    super(shards, source, assignment);
    roundStartMicros = transport.getNowMicros();
    promotion = new PromotionTasks(this, sourceTasks, promotionMonitor);
  }

  @Override
  @Nullable Throwable findDelayCause() {
    SourceTask reportedTask = promotion.findReportedTask();
    return reportedTask == null ? null : reportedTask.findError();
  }

  @Override
  boolean hasFailingSource() {
    SourceTask reportedTask = promotion.findReportedTask();
    return findDelayCause() != null
        || (isSpare() && (reportedTask == null || !reportedTask.hasEnded()));
  }

  @Override
  CompletableFuture<Long> runStep() {
    if (!hasStartedSourceTasks) {
      hasStartedSourceTasks = true;
      runSourceTasks();
    }
    StandbyControl control = getControl();
    if (!isReportedWorker()) {
      return probeShards(control);
    }
    promotion.trackPromotion(control);
    // A cancellation must not wait for a shard of the standby, because the primary is fenced.
    StandbyControl outcome = promotion.computeFenceOutcome(control);
    if (outcome != null) {
      return sendToFirst(new StandbyRequest.Sync(outcome));
    }
    if (control.version() > syncedVersion) {
      return broadcastControl(control);
    }
    if (!hasFreshReports) {
      hasFreshReports = true;
      return sendReport();
    }
    hasFreshReports = false;
    StandbyControl next = computeNextControl(control);
    clearError();
    return next != null
        ? sendToFirst(new StandbyRequest.Sync(next))
        : CompletableFuture.completedFuture(
            Math.max(POLL_INTERVAL_MICROS, computeNextRoundMicros() - transport.getNowMicros()));
  }

  /** While another server drives the rounds, this one only tests whether it could. */
  private CompletableFuture<Long> probeShards(StandbyControl control) {
    return shards
        .sendToAll(new ShardRequest.GetState(), REQUEST_TIMEOUT)
        .thenApply(
            results -> {
              answeredVersion = control.version();
              clearError();
              return PROBE_INTERVAL_MICROS;
            });
  }

  private void runSourceTasks() {
    if (!isStopped()) {
      transport.schedule(SOURCE_TASK_INTERVAL_MICROS, this::runSourceTasks);
      promotion.startDueTasks(getControl(), answeredVersion);
    }
  }

  private long computeNextRoundMicros() {
    int shardCount = transport.getClusterMap().shards().size();
    return roundStartMicros
        + Math.max(MIN_ROUND_INTERVAL_MICROS, ROUND_INTERVAL_MICROS_PER_SHARD * shardCount);
  }

  private CompletableFuture<Long> broadcastControl(StandbyControl control) {
    long startMicros = transport.getNowMicros();
    CompletableFuture<List<ShardResult>> broadcast =
        shards.sendToAll(new StandbyRequest.Sync(control), REQUEST_TIMEOUT);
    if (control.rounds().isOpen()) {
      transport.schedule(
          Math.max(MIN_VOTE_TIMEOUT_MICROS, VOTE_TIMEOUT_FACTOR * broadcastMicros),
          () -> broadcast.complete(List.of()));
      return broadcast
          .exceptionally(error -> List.of())
          .thenCompose(results -> endRound(control, results));
    }
    return broadcast.thenApply(
        results -> {
          broadcastMicros =
              Math.min(MIN_VOTE_TIMEOUT_MICROS, transport.getNowMicros() - startMicros);
          syncedVersion = control.version();
          answeredVersion = syncedVersion;
          return 0L;
        });
  }

  /** {@code results} are those of all shards, or empty. */
  private CompletableFuture<Long> endRound(StandbyControl control, List<ShardResult> results) {
    StandbyControl.Rounds rounds = control.rounds();
    boolean hasAllVotes =
        !results.isEmpty()
            && results.stream()
                .allMatch(
                    result -> result.standby() != null && result.standby().rounds().equals(rounds));
    long commitTimestamp = results.stream().mapToLong(ShardResult::voteTimestamp).max().orElse(0);
    return sendToFirst(
        new StandbyRequest.Sync(
            control.withProgress(
                control.plan(),
                control.progress(),
                hasAllVotes ? rounds.commitAt(commitTimestamp) : rounds.abortOpen())));
  }

  /** Returns null if nothing is to be done. */
  private @Nullable StandbyControl computeNextControl(StandbyControl control) {
    StandbyControl.Settings settings = control.settings();
    requireOwnEpoch(control);
    if (sourceTasks.hasVerifiedSource(settings.proposedSource())) {
      return control.withSettings(settings.withSource(settings.proposedSource(), ""));
    }
    StandbyControl.Plan plan =
        control.plan() != null ? control.plan() : sourceTasks.findPlan(settings.source());
    StandbyControl.Progress previous = control.progress();
    boolean isLossless = promotion.isLossless();
    boolean promotes = !control.isPromoted() && promotion.canPromote(control, isLossless);
    if (promotes && isLossless && control.fencesSource() && settings.promotion() != null) {
      // An unfence can fall between the last check and the commit of this control.
      return control.startFenceCheck();
    }
    StandbyControl.Progress progress =
        new StandbyControl.Progress(
            previous.phase(),
            plan == null ? List.of() : mergeCopiedCounts(previous, plan),
            sourceTasks.getOffsetMicros().orElse(previous.sourceOffsetMicros()),
            promotion.computeFenceTimestamp(control, promotes && !isLossless),
            sourceTasks.getMemberAddresses().orElse(previous.memberAddresses()));
    StandbyControl.Phase phase =
        promotes ? StandbyControl.Phase.PROMOTED : computeNextPhase(control, plan, progress);
    StandbyControl.Rounds rounds =
        phase == StandbyControl.Phase.FOLLOWING ? openRoundIfDue(control) : control.rounds();
    boolean isChanged =
        phase != previous.phase()
            || rounds.isOpen()
            || progress.countCopiedRanges() != previous.countCopiedRanges()
            || progress.fenceTimestamp() != previous.fenceTimestamp();
    return isChanged ? control.withProgress(plan, progress.withPhase(phase), rounds) : null;
  }

  /** After an accepted loss, only a promotion without a fence can proceed. */
  private void requireOwnEpoch(StandbyControl control) {
    if (control.plan() != null
        && transport.getEpochId() != control.getPlan().ownEpochId()
        && !control.isPromoted()
        && control.settings().goal() != StandbyControl.Goal.PROMOTE_WITHOUT_FENCE) {
      throw new StandbyBrokenException("the standby has accepted a loss");
    }
  }

  private List<Integer> mergeCopiedCounts(
      StandbyControl.Progress previous, StandbyControl.Plan plan) {
    List<Integer> counts = new ArrayList<>();
    for (int index = 0; index < plan.pullerSlots().size(); index++) {
      int loggedCount = previous.copiedCounts().isEmpty() ? 0 : previous.copiedCounts().get(index);
      counts.add(
          (int) Math.max(loggedCount, getReported(index, StandbyRequest.Report::copiedCount)));
    }
    return counts;
  }

  private long getReported(int index, ToLongFunction<StandbyRequest.Report> getValue) {
    return getReports().stream()
        .filter(report -> report.partitionIndex() == index)
        .mapToLong(getValue)
        .findAny()
        .orElse(0);
  }

  private StandbyControl.Phase computeNextPhase(
      StandbyControl control,
      StandbyControl.@Nullable Plan plan,
      StandbyControl.Progress progress) {
    StandbyControl.Phase phase = control.getPhase();
    if (control.isPromoted()) {
      return sourceTasks.hasReleasedSource() && !control.checksFence()
          ? StandbyControl.Phase.DETACHED
          : phase;
    }
    if (plan == null) {
      return phase;
    }
    return progress.countCopiedRanges() < StandbyControl.RANGE_COUNT
        ? StandbyControl.Phase.COPYING
        : StandbyControl.Phase.FOLLOWING;
  }

  private StandbyControl.Rounds openRoundIfDue(StandbyControl control) {
    StandbyControl.Rounds rounds = control.rounds();
    long stagedTimestamp =
        IntStream.range(0, control.getPlan().pullerSlots().size())
            .mapToLong(index -> getReported(index, StandbyRequest.Report::stagedTimestamp))
            .min()
            .orElseThrow();
    if (stagedTimestamp <= control.getSourceTimestamp()
        || transport.getNowMicros() < computeNextRoundMicros()) {
      return rounds;
    }
    roundStartMicros = transport.getNowMicros();
    return rounds.openNext(stagedTimestamp);
  }
}
