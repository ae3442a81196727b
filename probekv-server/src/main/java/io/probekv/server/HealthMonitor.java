package io.probekv.server;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.probekv.core.txn.context.UserMetrics;
import io.probekv.protocol.Printable;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectReply.Replica;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.cluster.ShardSize;
import io.probekv.server.security.Authenticator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives a server's readiness and gauges from its status. Only the HTTP thread reads them. */
final class HealthMonitor {
  /** Bounds the work that unauthenticated requests can cause on the loops. */
  private static final long MAX_STATUS_AGE_NANOS = 50_000_000;

  private static final long LOOP_TIMEOUT_MS = 1000;
  private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);
  private final PrometheusMeterRegistry meters =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final MultiGauge shardKeys = MultiGauge.builder("probekv.shard.keys").register(meters);
  private final MultiGauge shardBytes =
      MultiGauge.builder("probekv.shard.size").baseUnit("bytes").register(meters);
  private volatile @Nullable Inspector inspector;
  private volatile Authenticator authenticator = Authenticator.INSECURE;
  private volatile boolean isRemoved;
  private volatile Set<Integer> mappedVoterGroupIds = Set.of();
  private boolean hasBeenReady;
  private volatile String lifecycleReason =
      "waiting for 'probekv init' or for a seed that is a member";
  private InspectReply.@Nullable Status status;
  private long statusNanos;

  /**
   * An empty server creates a replica only when the shard's other members contact it. Null until it
   * is known, and no longer updated once it is empty, because the map lags behind replica moves.
   */
  private @Nullable List<Integer> missingShardIds;

  /** Without {@code exposesUserMetrics}, no metric has the name of a user or a label. */
  HealthMonitor(boolean exposesUserMetrics) {
    if (!exposesUserMetrics) {
      meters.config().meterFilter(MeterFilter.deny(id -> id.getTag(UserMetrics.USER_TAG) != null));
    }
    meters.config().meterFilter(new MetricDescriptions());
    // Prometheus's naming rules refuse these two of ProcessorMetrics.
    meters
        .config()
        .meterFilter(
            MeterFilter.deny(
                id -> List.of("process.cpu.time", "system.cpu.count").contains(id.getName())));
    Gauge.builder("system.cpus", Runtime.getRuntime()::availableProcessors).register(meters);
    FunctionCounter.builder(
            "process.cpu.seconds",
            Runtime.getRuntime(),
            unused ->
                ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis()
                    / 1e3)
        .register(meters);
    List.of(
            new JvmMemoryMetrics(),
            new JvmGcMetrics(),
            new ProcessorMetrics(),
            new UptimeMetrics(),
            new FileDescriptorMetrics())
        .forEach(binder -> binder.bindTo(meters));

    Gauge.builder("probekv.ready", () -> findUnreadyReason().isEmpty() ? 1 : 0).register(meters);
    registerGauge("probekv.transactions.open", InspectReply.Status::openTransactionCount);

    registerSum(
        "probekv.followers.lagging",
        replica ->
            replica.status().followers().stream()
                .filter(follower -> !follower.isCaughtUp())
                .count());
    registerSum("probekv.lock.waiters", Replica::lockWaiterCount);
    registerGauge(
        "probekv.lock.oldest.blocker.seconds",
        current ->
            current.replicas().stream()
                .map(Replica::findOldestBlocker)
                .filter(Objects::nonNull)
                .mapToLong(blocker -> blocker.ageMs() / 1000)
                .max()
                .orElse(0));
    registerSum(
        "probekv.lock.owners",
        replica -> replica.stats() == null ? 0 : replica.stats().lockOwnerCount());
    registerSum(
        "probekv.transactions.in.doubt",
        replica -> replica.stats() == null ? 0 : replica.stats().inDoubtCount());
  }

  MeterRegistry getMeters() {
    return meters;
  }

  void watchCredentials(Authenticator serverAuthenticator) {
    authenticator = serverAuthenticator;
  }

  /** Makes the server unready with {@code reason}, whatever the state of its replicas. */
  void markUnready(String reason) {
    lifecycleReason = reason;
  }

  void checkMembership(ClusterMap map, int serverId) {
    mappedVoterGroupIds =
        map.shards().stream()
            .filter(shard -> shard.replicas().contains(serverId))
            .map(ShardInfo::id)
            .collect(Collectors.toUnmodifiableSet());
    if (!isRemoved && map.isRemoved(serverId)) {
      isRemoved = true;
      LOG.warn(
          "Server {} was removed from the cluster, and refuses transactions once its replicas have moved. Stop it once 'probekv remove' has finished; it can join again with an empty data directory",
          serverId);
    }
  }

  void markRunning(Inspector runningInspector) {
    inspector = runningInspector;
    lifecycleReason = "";
  }

  String scrapeMetrics() {
    refreshStatus();
    updateShardGauge(shardKeys, ShardSize::keyCount);
    updateShardGauge(shardBytes, ShardSize::sizeBytes);
    return meters.scrape();
  }

  /** Only a shard's leader has a row, so that the sum over all servers counts each shard once. */
  private void updateShardGauge(MultiGauge gauge, ToLongFunction<ShardSize> function) {
    List<MultiGauge.Row<?>> rows = new ArrayList<>();
    for (Replica replica : status == null ? List.<Replica>of() : status.replicas()) {
      if (replica.status().role() == Role.LEADER && replica.size() != null) {
        Tags tags = Tags.of("shard", Integer.toString(replica.status().groupId()));
        rows.add(MultiGauge.Row.of(tags, function.applyAsLong(replica.size())));
      }
    }
    gauge.register(rows, true);
  }

  /** Returns why the server is not ready, or the empty string. */
  String checkReadiness() {
    refreshStatus();
    return findUnreadyReason();
  }

  private String findUnreadyReason() {
    String credentialProblem = authenticator.findProblem();
    if (credentialProblem != null) {
      return Printable.escapeText(credentialProblem);
    }
    String reason = isRemoved ? Server.REMOVED_REASON : lifecycleReason;
    if (!reason.isEmpty()) {
      return reason;
    }
    if (status == null || missingShardIds == null) {
      return "an event loop did not respond within " + LOOP_TIMEOUT_MS + " ms";
    }
    if (status.isDiskFull()) {
      return "the disk is full";
    }
    if (!missingShardIds.isEmpty()) {
      return "shard " + Collections.min(missingShardIds) + " has no replica on this server yet";
    }
    String replicaProblem =
        findReplicaProblem(status.replicas().stream().map(Replica::status).toList());
    return replicaProblem.isEmpty() ? status.startupWait() : replicaProblem;
  }

  /** Returns why one of {@code replicas} makes the server unready, or the empty string. */
  String findReplicaProblem(List<ReplicaStatus> replicas) {
    for (ReplicaStatus replica : replicas) {
      int groupId = replica.groupId();
      // A replica that a move is still copying is in no quorum. At a start, the map may be too old
      // to tell.
      boolean isBeingReceived =
          hasBeenReady
              && !mappedVoterGroupIds.contains(groupId)
              && !replica.membership().isVoter(replica.serverId());
      // Transactions do not depend on the placement group.
      if (groupId == ClusterMap.PLACEMENT_GROUP_ID || isBeingReceived) {
        continue;
      }
      if (replica.role() == Role.RECOVERING) {
        return "shard " + groupId + " is " + replica.waitReason();
      }
      if (replica.leaderId() == 0) {
        return "shard " + groupId + " has no known leader";
      }
      // Its group could not commit without another member, so no other server may stop.
      boolean isLagging = replica.role() == Role.FOLLOWER && !replica.waitReason().isEmpty();
      if (isLagging || replica.isWaitingForClock()) {
        return "shard " + groupId + " reports: " + replica.waitReason();
      }
    }
    hasBeenReady = true;
    return "";
  }

  private void refreshStatus() {
    Inspector current = inspector;
    if (current != null
        && (status == null || System.nanoTime() - statusNanos > MAX_STATUS_AGE_NANOS)) {
      if (missingShardIds == null || !missingShardIds.isEmpty()) {
        missingShardIds = awaitLoops(current.collectMissingShardIds());
      }
      status = awaitLoops(current.collectStatus());
      statusNanos = System.nanoTime();
    }
  }

  /** Returns the result of {@code query}, or null after the timeout. */
  private static <T> @Nullable T awaitLoops(CompletableFuture<T> query) {
    return query.completeOnTimeout(null, LOOP_TIMEOUT_MS, TimeUnit.MILLISECONDS).join();
  }

  private void registerSum(String name, ToLongFunction<Replica> function) {
    registerGauge(name, current -> current.replicas().stream().mapToLong(function).sum());
  }

  private void registerGauge(String name, ToLongFunction<InspectReply.Status> function) {
    Gauge.builder(name, () -> status == null ? Double.NaN : (double) function.applyAsLong(status))
        .register(meters);
  }
}
