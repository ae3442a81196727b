package io.probekv.server.standby;

import io.probekv.client.internal.ShardControl;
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

  /** A promotion that cannot fence the primary still waits while rounds are this recent. */
  private static final long MIN_IDLE_MICROS = 1_000_000;

  private final SourceTasks sourceTasks = new SourceTasks(this);

  /** Every shard has this version. */
  private long syncedVersion;

  private long broadcastMicros;
  private long roundStartMicros;
  private boolean hasFreshReports;

  RoundDriver(ShardControl shards, SourceConnection source, long standbyId) {
    super(shards, source, standbyId, StandbyRequest.Report.DRIVER);
    roundStartMicros = transport.getNowMicros();
  }

  @Override
  @Nullable Throwable findDelayCause() {
    return sourceTasks.findError();
  }

  @Override
  CompletableFuture<Long> runStep() {
    StandbyControl control = getControl();
    if (control.version() > syncedVersion) {
      return broadcastControl(control);
    }
    if (!hasFreshReports) {
      hasFreshReports = true;
      return sendReport();
    }
    hasFreshReports = false;
    sourceTasks.startDueTasks();
    StandbyControl next = computeNextControl(control);
    clearError();
    return next != null
        ? sendToFirst(new StandbyRequest.Sync(next))
        : CompletableFuture.completedFuture(
            Math.max(POLL_INTERVAL_MICROS, computeNextRoundMicros() - transport.getNowMicros()));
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
    if (sourceTasks.hasVerifiedSource(settings.proposedSource())) {
      return control.withSettings(
          new StandbyControl.Settings(settings.proposedSource(), settings.goal()));
    }
    StandbyControl.Plan plan = control.plan() != null ? control.plan() : sourceTasks.findPlan();
    StandbyControl.Progress previous = control.progress();
    StandbyControl.Progress progress =
        new StandbyControl.Progress(
            previous.phase(),
            plan == null ? List.of() : mergeCopiedCounts(previous, plan),
            sourceTasks.getOffsetMicros().orElse(previous.sourceOffsetMicros()),
            previous.fenceTimestamp() != 0
                ? previous.fenceTimestamp()
                : sourceTasks.getFenceTimestamp());
    StandbyControl.Phase phase = computeNextPhase(control, plan, progress);
    StandbyControl.Rounds rounds =
        phase == StandbyControl.Phase.FOLLOWING ? openRoundIfDue(control) : control.rounds();
    boolean isChanged =
        phase != previous.phase()
            || rounds.isOpen()
            || progress.countCopiedRanges() != previous.countCopiedRanges()
            || progress.fenceTimestamp() != previous.fenceTimestamp();
    return isChanged ? control.withProgress(plan, progress.withPhase(phase), rounds) : null;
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
      return sourceTasks.hasReleasedSource() ? StandbyControl.Phase.DETACHED : phase;
    }
    if (canPromote(control)) {
      return StandbyControl.Phase.PROMOTED;
    }
    if (plan == null) {
      return phase;
    }
    return progress.countCopiedRanges() < StandbyControl.RANGE_COUNT
        ? StandbyControl.Phase.COPYING
        : StandbyControl.Phase.FOLLOWING;
  }

  private boolean canPromote(StandbyControl control) {
    return switch (control.settings().goal()) {
      case FOLLOW -> false;
      case PROMOTE ->
          control.hasAllCommits()
              || (sourceTasks.isSourceUnreachable()
                  && transport.getNowMicros() - roundStartMicros > MIN_IDLE_MICROS);
      case PROMOTE_WITHOUT_FENCE -> true;
    };
  }

  private StandbyControl.Rounds openRoundIfDue(StandbyControl control) {
    StandbyControl.Rounds rounds = control.rounds();
    if (transport.getEpochId() != control.getPlan().ownEpochId()) {
      throw new StandbyBrokenException("the standby has accepted a loss");
    }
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
