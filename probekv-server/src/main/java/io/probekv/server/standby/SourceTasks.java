package io.probekv.server.standby;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.SnapshotAdmin;
import io.probekv.client.feed.FeedSummary;
import io.probekv.client.internal.ShardControl;
import io.probekv.client.internal.ShardFeedAdmin;
import io.probekv.protocol.SnapshotInfo;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.ShardResult;
import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.control.StandbyRequest;
import io.probekv.protocol.control.WriteMode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the {@link RoundDriver} asks of the primary. No round waits for it. */
final class SourceTasks {
  private static final long RETRY_INTERVAL_MICROS = 500_000;
  private static final long CLOCK_INTERVAL_MICROS = 1_000_000;
  private static final long LEASE_INTERVAL_MICROS = 60_000_000;

  /** Exceeds a failover on the primary, and leaves time for a promotion within 10 s. */
  private static final long FENCE_TIMEOUT_MICROS = 5_000_000;

  /** A longer interval between two calls is a pause of the standby, not of the primary. */
  private static final long MAX_STEP_MICROS = 250_000;

  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(1);

  /** The snapshot is deleted once it is copied. This limit is for an abandoned standby. */
  private static final Duration SNAPSHOT_KEEP = Duration.ofDays(1);

  /** A call of which one runs at a time. */
  private final class Task {
    private @Nullable Throwable error;
    private long nextStartMicros = Long.MIN_VALUE;
    private boolean hasEnded;
    private boolean hasSucceeded;

    /** Starts {@code call}, unless the last one ended less than {@code intervalMicros} ago. */
    <T> void startIfDue(
        long intervalMicros,
        Function<ProbeKvClient, CompletableFuture<T>> call,
        Consumer<T> onResult) {
      runIfDue(intervalMicros, () -> worker.callSource(call).thenAccept(onResult));
    }

    void runIfDue(long intervalMicros, Supplier<CompletableFuture<?>> start) {
      if (getNowMicros() < nextStartMicros) {
        return;
      }
      nextStartMicros = Long.MAX_VALUE;
      var unused =
          start
              .get()
              .whenComplete(
                  (result, failure) -> {
                    error = failure;
                    hasEnded = true;
                    hasSucceeded |= failure == null;
                    nextStartMicros =
                        getNowMicros() + (failure == null ? intervalMicros : RETRY_INTERVAL_MICROS);
                  });
    }

    /** Repeats {@code call} until it succeeds. */
    <T> void startUnlessDone(
        Function<ProbeKvClient, CompletableFuture<T>> call, Consumer<T> onResult) {
      if (!hasSucceeded) {
        startIfDue(RETRY_INTERVAL_MICROS, call, onResult);
      }
    }
  }

  private final StandbyWorker worker;
  private final Task preparation = new Task();
  private final Task leaseRenewal = new Task();
  private final Task clockReading = new Task();
  private final Task snapshotDeletion = new Task();
  private final Task fencing = new Task();
  private final Task leaseRelease = new Task();
  private Task sourceCheck = new Task();

  /** The proposed source that {@link #sourceCheck} is for. */
  private String checkedSource = "";

  private StandbyControl.@Nullable Plan plan;
  private @Nullable Task reportedTask;
  private OptionalLong offsetMicros = OptionalLong.empty();
  private long fenceTimestamp;
  private long replacedOwnerId;
  private boolean wasUnfenced;

  /** How long the fence has been attempted without an answer from every shard. */
  private long unansweredMicros;

  private long lastStepMicros;

  SourceTasks(StandbyWorker worker) {
    this.worker = worker;
  }

  StandbyControl.@Nullable Plan findPlan() {
    return plan;
  }

  OptionalLong getOffsetMicros() {
    return offsetMicros;
  }

  long getFenceTimestamp() {
    return fenceTimestamp;
  }

  /** Returns whether the primary has answered at {@code proposedSource}. */
  boolean hasVerifiedSource(String proposedSource) {
    return proposedSource.equals(checkedSource) && sourceCheck.hasSucceeded;
  }

  boolean isSourceUnreachable() {
    return unansweredMicros >= FENCE_TIMEOUT_MICROS;
  }

  /** One attempt suffices, because the lease and the snapshot also expire. */
  boolean hasReleasedSource() {
    return leaseRelease.hasEnded;
  }

  /** Returns the last error of the task that the current phase depends on, or null. */
  @Nullable Throwable findError() {
    return reportedTask == null ? null : reportedTask.error;
  }

  void startDueTasks() {
    StandbyControl control = worker.getControl();
    reportedTask = null;
    if (control.isPromoted()) {
      releaseSource(control);
    } else if (control.plan() == null) {
      reportedTask = preparation;
      preparation.startUnlessDone(this::prepareSource, result -> plan = result);
    } else {
      long startMicros = getNowMicros();
      clockReading.startIfDue(
          CLOCK_INTERVAL_MICROS, SourceTasks::readState, state -> recordClock(state, startMicros));
      if (control.getPhase() == StandbyControl.Phase.COPYING) {
        leaseRenewal.startIfDue(LEASE_INTERVAL_MICROS, this::takeLease, summary -> {});
      } else {
        snapshotDeletion.startUnlessDone(this::deleteSnapshot, isDeleted -> {});
      }
      boolean isBroken = worker.getReports().stream().anyMatch(StandbyRequest.Report::isFatal);
      if (control.settings().goal() == StandbyControl.Goal.PROMOTE && !isBroken) {
        fenceSource();
      }
      checkProposedSource(control.settings().proposedSource());
    }
  }

  private void checkProposedSource(String proposedSource) {
    if (!proposedSource.equals(checkedSource)) {
      checkedSource = proposedSource;
      sourceCheck = new Task();
    }
    if (!proposedSource.isEmpty()) {
      reportedTask = sourceCheck;
      sourceCheck.runIfDue(
          RETRY_INTERVAL_MICROS, () -> worker.callProposedSource(SourceTasks::readState));
    }
  }

  private long getNowMicros() {
    return worker.transport.getNowMicros();
  }

  /** The lease precedes the snapshot, so the feed has every commit after that. */
  private CompletableFuture<StandbyControl.Plan> prepareSource(ProbeKvClient client) {
    ClusterMap ownMap = worker.transport.getClusterMap();
    long clusterId = client.getClusterMap().clusterId();
    if (clusterId == ownMap.clusterId()) {
      throw new IllegalArgumentException("the source is the standby itself");
    }
    long epochId = ShardControl.of(client).getTransport().getEpochId();
    return readState(client)
        .thenCompose(
            state -> {
              if (state.mode().isRestricted() && state.mode().kind() != WriteMode.Kind.FENCED) {
                throw new IllegalStateException(
                    "the source cannot be followed: " + state.mode().describeCluster());
              }
              return takeLease(client);
            })
        .thenCompose(summary -> createSnapshot(client))
        .thenApply(
            snapshot ->
                new StandbyControl.Plan(
                    clusterId,
                    epochId,
                    worker.transport.getEpochId(),
                    snapshot.timestamp(),
                    choosePullerSlots(ownMap)));
  }

  /** An earlier driver may have created it, and may yet publish its plan. */
  private CompletableFuture<SnapshotInfo> createSnapshot(ProbeKvClient client) {
    String name = SourceConnection.getSnapshotName(worker.standbyId);
    SnapshotAdmin admin = client.getSnapshotAdmin();
    return admin
        .listAsync()
        .thenCompose(
            snapshots ->
                snapshots.stream()
                    .filter(snapshot -> snapshot.name().equals(name))
                    .findAny()
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> admin.createAsync(name, null, SNAPSHOT_KEEP)));
  }

  /** Returns one shard for each server that leads any, up to the limit. */
  private static List<Integer> choosePullerSlots(ClusterMap map) {
    Map<Integer, Integer> slotsByServer = new LinkedHashMap<>();
    map.shards().forEach(shard -> slotsByServer.putIfAbsent(shard.leaderHint(), shard.firstSlot()));
    return slotsByServer.values().stream().limit(StandbyControl.MAX_PULLER_COUNT).toList();
  }

  private static CompletableFuture<ShardResult> readState(ProbeKvClient client) {
    return ShardControl.of(client)
        .sendToFirst(new ShardRequest.GetState(), StandbyWorker.REQUEST_TIMEOUT);
  }

  private void recordClock(ShardResult state, long startMicros) {
    long durationMicros = getNowMicros() - startMicros;
    if (durationMicros < CLOCK_INTERVAL_MICROS) {
      offsetMicros =
          OptionalLong.of(state.timestamp() - (worker.estimateClusterTime() - durationMicros / 2));
    }
  }

  private CompletableFuture<FeedSummary> takeLease(ProbeKvClient client) {
    return ((ShardFeedAdmin) client.getFeedAdmin()).takeLongLeaseAsync(worker.standbyId);
  }

  private CompletableFuture<Boolean> deleteSnapshot(ProbeKvClient client) {
    return client
        .getSnapshotAdmin()
        .deleteAsync(SourceConnection.getSnapshotName(worker.standbyId));
  }

  /** After the fence, it only checks that the primary can still deliver its last commits. */
  private void fenceSource() {
    long nowMicros = getNowMicros();
    unansweredMicros += Math.max(0, Math.min(MAX_STEP_MICROS, nowMicros - lastStepMicros));
    lastStepMicros = nowMicros;
    reportedTask = fencing;
    ShardRequest request =
        fenceTimestamp != 0
            ? new ShardRequest.GetState()
            : new ShardRequest.SetWriteMode(
                WriteMode.of(WriteMode.Kind.FENCED, worker.standbyId), replacedOwnerId);
    fencing.startIfDue(
        RETRY_INTERVAL_MICROS,
        client -> ShardControl.of(client).sendToAll(request, ATTEMPT_TIMEOUT),
        this::recordFence);
  }

  private void recordFence(List<ShardResult> results) {
    unansweredMicros = 0;
    // A fence would end the restore with partial data. A promoted standby has no other choice.
    if (!worker.getControl().isPromoted()
        && results.stream().allMatch(result -> result.mode().kind() == WriteMode.Kind.RESTORING)) {
      throw new IllegalStateException(
          "the promotion waits for the primary's incomplete restore; finish it, or end it with 'restore --cancel'");
    }
    for (ShardResult result : results) {
      WriteMode mode = result.mode();
      if (mode.kind() != WriteMode.Kind.FENCED) {
        wasUnfenced = !mode.isRestricted();
        replacedOwnerId = mode.ownerId();
        throw new IllegalStateException("the primary is not fenced: " + mode.describeCluster());
      }
    }
    if (fenceTimestamp == 0) {
      fenceTimestamp = results.stream().mapToLong(ShardResult::timestamp).max().orElseThrow();
    }
  }

  /** A primary that was unreachable at the promotion is fenced as soon as it returns. */
  private void releaseSource(StandbyControl control) {
    if (control.settings().goal() == StandbyControl.Goal.PROMOTE
        && control.progress().fenceTimestamp() == 0
        && !wasUnfenced) {
      fenceSource();
    } else {
      leaseRelease.startUnlessDone(
          client ->
              deleteSnapshot(client)
                  .thenCompose(
                      isDeleted -> client.getFeedAdmin().setLeaseAsync(worker.standbyId, false)),
          summary -> {});
    }
  }
}
