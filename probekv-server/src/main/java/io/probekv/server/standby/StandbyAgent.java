package io.probekv.server.standby;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.internal.ShardControl;
import io.probekv.core.node.Node;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.Shard;
import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.control.StandbyRequest;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.server.client.LocalClient;
import io.probekv.server.security.SourceCredentials;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the workers of one server. The leader of the first shard runs the {@link RoundDriver}, and
 * the leaders of the plan's shards each run a {@link Puller}, so they fail over with their shards.
 * The followers of those shards each run a {@link SpareWorker}. In a cluster that is no standby, it
 * starts no thread.
 */
public final class StandbyAgent {
  private static final long SCAN_INTERVAL_MS = 200;

  /** Opens a client of the primary. */
  public interface SourceConnector {
    /** {@code clusterId} is the only cluster to accept, or 0 for any. */
    CompletableFuture<ProbeKvClient> connect(String addresses, long clusterId);
  }

  private final Supplier<CompletableFuture<ProbeKvClient>> getLocalClient;
  private final Map<Integer, List<WorkerAssignment>> assignmentsByLoop =
      new ConcurrentSkipListMap<>();

  // These are used on the loop of the local client.
  private final Map<WorkerAssignment, Runnable> stopTasksByAssignment = new LinkedHashMap<>();
  private final PromotionMonitor promotionMonitor = new PromotionMonitor();
  private final SourceConnection pullerSource;

  /** On the pullers' connections, the replies to a fence would wait behind pages of the feed. */
  private final SourceConnection driverSource;

  private long epochId;
  private int pullerCount;

  private volatile @Nullable StandbyWorker driver;

  /** {@code getLocalClient} returns a client of the server's own cluster, with one loop. */
  public StandbyAgent(
      Supplier<CompletableFuture<ProbeKvClient>> getLocalClient,
      SourceConnector connector,
      MeterRegistry meters) {
    this.getLocalClient = getLocalClient;
    pullerSource = new SourceConnection(connector);
    driverSource = new SourceConnection(connector);
    Gauge.builder("probekv.standby.lag.seconds", this, StandbyAgent::computeLagSeconds)
        .register(meters);
  }

  /** Creates the agent of a process. */
  public static StandbyAgent createForServer(
      LocalClient localClient, SourceCredentials credentials, MeterRegistry meters) {
    return new StandbyAgent(
        localClient::getClientAsync,
        (addresses, clusterId) ->
            LocalClient.connectAsync(addresses, clusterId, credentials::loadContext),
        meters);
  }

  /** Follows the replicas of {@code node} until its loop stops. Is called on that loop. */
  public void watchShards(Loop loop, Node node) {
    loop.schedule(SCAN_INTERVAL_MS, () -> watchShards(loop, node));
    List<WorkerAssignment> assignments = new ArrayList<>(0);
    // An earlier cluster version cannot distinguish the reports of spare workers.
    boolean hasSpares = node.getClusterVersion() >= ClusterVersions.FOURTH;
    for (Shard shard : node.getShardHost().getShards()) {
      StandbyControl control = shard.findStandby();
      if (control != null && (shard.isLeader() || (hasSpares && control.plan() != null))) {
        int spareServerId = shard.isLeader() ? 0 : loop.getServerId();
        addAssignments(shard.getFirstSlot(), control, spareServerId, assignments);
      }
    }
    List<WorkerAssignment> previous = assignmentsByLoop.put(loop.getLoopIndex(), assignments);
    if (!assignments.isEmpty() || (previous != null && !previous.isEmpty())) {
      var unused =
          getLocalClient
              .get()
              .thenAccept(
                  client ->
                      ShardControl.of(client).getTransport().execute(() -> updateWorkers(client)));
    }
  }

  private static void addAssignments(
      int firstSlot,
      StandbyControl control,
      int spareServerId,
      List<WorkerAssignment> assignments) {
    if (firstSlot == 0 && control.getPhase() != StandbyControl.Phase.DETACHED) {
      assignments.add(
          new WorkerAssignment(control.id(), StandbyRequest.Report.DRIVER, spareServerId));
    }
    int partitionIndex =
        control.plan() == null ? -1 : control.getPlan().pullerSlots().indexOf(firstSlot);
    if (partitionIndex >= 0 && !control.isPromoted()) {
      assignments.add(new WorkerAssignment(control.id(), partitionIndex, spareServerId));
    }
  }

  private void updateWorkers(ProbeKvClient client) {
    List<WorkerAssignment> assignments =
        assignmentsByLoop.values().stream().flatMap(List::stream).toList();
    // An accepted loss can set the control back, and a worker ignores earlier versions.
    long previousEpochId = epochId;
    epochId = ShardControl.of(client).getTransport().getEpochId();
    for (WorkerAssignment assignment : List.copyOf(stopTasksByAssignment.keySet())) {
      if (epochId != previousEpochId || !assignments.contains(assignment)) {
        Objects.requireNonNull(stopTasksByAssignment.remove(assignment)).run();
      }
    }
    if (assignments.stream().noneMatch(WorkerAssignment::isDriver)) {
      driverSource.close();
    }
    pullerCount = (int) assignments.stream().filter(assignment -> !assignment.isDriver()).count();
    if (pullerCount == 0) {
      pullerSource.close();
    }
    for (WorkerAssignment assignment : assignments) {
      stopTasksByAssignment.computeIfAbsent(assignment, unused -> startWorker(client, assignment));
    }
  }

  /** Returns the task that stops the worker. */
  private Runnable startWorker(ProbeKvClient client, WorkerAssignment assignment) {
    ShardControl shards = ShardControl.of(client);
    Supplier<StandbyWorker> createWorker =
        () ->
            assignment.isDriver()
                ? new RoundDriver(shards, driverSource, assignment, promotionMonitor)
                : new Puller(shards, pullerSource, assignment, () -> pullerCount);
    if (assignment.isSpare()) {
      return new SpareWorker(shards, assignment, createWorker)::stop;
    }
    StandbyWorker worker = createWorker.get();
    worker.start();
    driver = assignment.isDriver() ? worker : driver;
    return () -> {
      driver = assignment.isDriver() ? null : driver;
      worker.stop();
    };
  }

  private double computeLagSeconds() {
    StandbyWorker current = driver;
    return current == null ? 0 : current.computeLagMicros() / 1e6;
  }
}
