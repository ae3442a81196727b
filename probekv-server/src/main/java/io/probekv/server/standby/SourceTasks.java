package io.probekv.server.standby;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.SnapshotAdmin;
import io.probekv.client.feed.FeedSummary;
import io.probekv.client.internal.ShardControl;
import io.probekv.client.internal.ShardFeedAdmin;
import io.probekv.protocol.SnapshotInfo;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.ShardResult;
import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.control.WriteMode;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the {@link RoundDriver} asks of the primary. No round waits for it. */
final class SourceTasks {
  private static final long CLOCK_INTERVAL_MICROS = 1_000_000;
  private static final long LEASE_INTERVAL_MICROS = 60_000_000;

  /** The snapshot is deleted once it is copied. This limit is for an abandoned standby. */
  private static final Duration SNAPSHOT_KEEP = Duration.ofDays(1);

  /** Every shard logs the recorded addresses in each round, so their number is limited. */
  private static final int NEWEST_MEMBER_COUNT = 3;

  private final StandbyWorker worker;
  private final SourceTask leaseRenewal;
  private final SourceTask clockReading;
  private final SourceTask snapshotDeletion;
  private final SourceTask leaseRelease;
  private SourceTask preparation;
  private SourceTask sourceCheck;

  /** The source that {@link #preparation} is for. */
  private String preparedSource = "";

  /** The proposed source that {@link #sourceCheck} is for. */
  private String checkedSource = "";

  private StandbyControl.@Nullable Plan plan;
  private @Nullable SourceTask reportedTask;
  private OptionalLong offsetMicros = OptionalLong.empty();
  private Optional<String> memberAddresses = Optional.empty();

  SourceTasks(StandbyWorker worker) {
    this.worker = worker;
    leaseRenewal = new SourceTask(worker);
    clockReading = new SourceTask(worker);
    snapshotDeletion = new SourceTask(worker);
    leaseRelease = new SourceTask(worker);
    preparation = new SourceTask(worker);
    sourceCheck = new SourceTask(worker);
  }

  /** Returns the plan for the primary at {@code source}, or null. */
  StandbyControl.@Nullable Plan findPlan(String source) {
    return source.equals(preparedSource) ? plan : null;
  }

  OptionalLong getOffsetMicros() {
    return offsetMicros;
  }

  Optional<String> getMemberAddresses() {
    return memberAddresses;
  }

  /** Returns whether the primary has answered at {@code proposedSource}. */
  boolean hasVerifiedSource(String proposedSource) {
    return proposedSource.equals(checkedSource) && sourceCheck.hasSucceeded();
  }

  /** One attempt suffices, because the lease and the snapshot also expire. */
  boolean hasReleasedSource() {
    return leaseRelease.hasEnded();
  }

  /** Returns the task that the current phase depends on, or null. */
  @Nullable SourceTask findReportedTask() {
    return reportedTask;
  }

  /** Starts the due tasks of a standby that is not promoted. */
  void followSource(StandbyControl control) {
    if (control.plan() == null) {
      prepareSource(control.settings().source());
      return;
    }
    reportedTask = clockReading;
    long startMicros = getNowMicros();
    clockReading.startIfDue(
        CLOCK_INTERVAL_MICROS,
        client ->
            readState(client, SourceTask.ATTEMPT_TIMEOUT)
                .thenApply(state -> Map.entry(state, client.getClusterMap())),
        answer -> {
          recordClock(answer.getKey(), startMicros);
          memberAddresses = Optional.of(chooseMemberAddresses(answer.getValue()));
        });
    if (control.getPhase() != StandbyControl.Phase.COPYING) {
      snapshotDeletion.startUnlessDone(this::deleteSnapshot, isDeleted -> {});
    } else if (!worker.isBroken()) {
      leaseRenewal.startIfDue(LEASE_INTERVAL_MICROS, this::takeLease, summary -> {});
    }
    checkProposedSource(control.settings().proposedSource());
  }

  /** A fenced primary keeps the lost commits until the lease expires, and gets no others. */
  void releaseSource(StandbyControl control) {
    reportedTask = null;
    if (control.fencesSource()
        && control.progress().fenceTimestamp() != 0
        && !control.hasAllCommits()) {
      leaseRelease.startUnlessDone(this::deleteSnapshot, isDeleted -> {});
      return;
    }
    leaseRelease.startUnlessDone(
        client ->
            deleteSnapshot(client)
                .thenCompose(
                    isDeleted -> client.getFeedAdmin().setLeaseAsync(worker.standbyId, false)),
        summary -> {});
  }

  private void prepareSource(String source) {
    if (!source.equals(preparedSource)) {
      preparedSource = source;
      preparation = new SourceTask(worker);
      plan = null;
    }
    reportedTask = preparation;
    preparation.startUnlessDone(
        this::createPlan, result -> plan = source.equals(preparedSource) ? result : plan);
  }

  private void checkProposedSource(String proposedSource) {
    if (!proposedSource.equals(checkedSource)) {
      checkedSource = proposedSource;
      sourceCheck = new SourceTask(worker);
    }
    if (!proposedSource.isEmpty()) {
      reportedTask = sourceCheck;
      sourceCheck.runIfDue(
          SourceTask.RETRY_INTERVAL_MICROS,
          () ->
              worker.callProposedSource(
                  client -> readState(client, StandbyWorker.REQUEST_TIMEOUT)));
    }
  }

  /** The placement group spans the zones, and the newest servers are the last to be replaced. */
  private static String chooseMemberAddresses(ClusterMap map) {
    Stream<ServerInfo> newestServers =
        map.servers().stream()
            .filter(server -> server.state() == ServerState.ACTIVE)
            .sorted(Comparator.comparingInt(ServerInfo::id).reversed())
            .limit(NEWEST_MEMBER_COUNT);
    return Stream.concat(
            newestServers,
            map.servers().stream().filter(server -> map.placementReplicas().contains(server.id())))
        .map(ServerInfo::address)
        .distinct()
        .collect(Collectors.joining(","));
  }

  private long getNowMicros() {
    return worker.transport.getNowMicros();
  }

  /** The lease precedes the snapshot, so the feed has every commit after that. */
  private CompletableFuture<StandbyControl.Plan> createPlan(ProbeKvClient client) {
    ClusterMap ownMap = worker.transport.getClusterMap();
    long clusterId = client.getClusterMap().clusterId();
    if (clusterId == ownMap.clusterId()) {
      throw new IllegalArgumentException("the source is the standby itself");
    }
    long epochId = ShardControl.of(client).getTransport().getEpochId();
    return readState(client, StandbyWorker.REQUEST_TIMEOUT)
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

  private static CompletableFuture<ShardResult> readState(ProbeKvClient client, Duration timeout) {
    return ShardControl.of(client).sendToFirst(new ShardRequest.GetState(), timeout);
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
}
