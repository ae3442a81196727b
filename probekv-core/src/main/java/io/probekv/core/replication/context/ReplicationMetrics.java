package io.probekv.core.replication.context;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.cluster.ReplicaStatus;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One loop's replication meters. Gauges are published periodically, since other threads read them.
 */
public final class ReplicationMetrics {
  private static final String PREFIX = "probekv.replication.";
  public final Counter elections;
  public final Counter recoveries;
  public final Counter discardedStates;
  public final Counter installedSnapshots;
  public final Counter sentSnapshotBytes;
  private final AtomicLong replicaCount;
  private final AtomicLong leaderCount;
  private final AtomicLong leaderlessCount;
  private final AtomicLong recoveringCount;
  private final AtomicLong maxLagEntries;

  ReplicationMetrics(Loop loop) {
    MeterRegistry meters = loop.getMeters();
    elections = meters.counter(PREFIX + "elections");
    recoveries = meters.counter(PREFIX + "recoveries");
    discardedStates = meters.counter(PREFIX + "states.discarded");
    installedSnapshots = meters.counter(PREFIX + "snapshots.installed");
    sentSnapshotBytes = meters.counter(PREFIX + "snapshots.sent.bytes");
    replicaCount = registerGauge(loop, "replicas");
    leaderCount = registerGauge(loop, "leaders");
    leaderlessCount = registerGauge(loop, "leaderless");
    recoveringCount = registerGauge(loop, "recovering");
    maxLagEntries = registerGauge(loop, "lag.entries");
  }

  private static AtomicLong registerGauge(Loop loop, String name) {
    AtomicLong value = new AtomicLong();
    Gauge.builder(PREFIX + name, value::get)
        .tag("loop", Integer.toString(loop.getLoopIndex()))
        .register(loop.getMeters());
    return value;
  }

  public void publishGauges(List<ReplicaStatus> statuses) {
    replicaCount.set(statuses.size());
    leaderCount.set(
        statuses.stream().filter(status -> status.role() == ReplicaStatus.Role.LEADER).count());
    leaderlessCount.set(statuses.stream().filter(status -> status.leaderId() == 0).count());
    recoveringCount.set(
        statuses.stream().filter(status -> status.role() == ReplicaStatus.Role.RECOVERING).count());
    maxLagEntries.set(
        statuses.stream()
            .flatMap(status -> status.followers().stream())
            .mapToLong(ReplicaStatus.Follower::lagEntries)
            .max()
            .orElse(0));
  }
}
