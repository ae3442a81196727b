package io.probekv.server.standby;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.internal.ShardControl;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.Shard;
import io.probekv.core.shard.ShardHost;
import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.control.StandbyRequest;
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
 * In a cluster that is no standby, it starts no thread.
 */
public final class StandbyAgent {
  private static final long SCAN_INTERVAL_MS = 200;

  /** Opens a client of the primary. */
  public interface SourceConnector {
    /** {@code clusterId} is the only cluster to accept, or 0 for any. */
    CompletableFuture<ProbeKvClient> connect(String addresses, long clusterId);
  }

  /** {@code partitionIndex} is that of a puller, or {@link StandbyRequest.Report#DRIVER}. */
  private record Assignment(long standbyId, int partitionIndex) {}

  private final Supplier<CompletableFuture<ProbeKvClient>> getLocalClient;
  private final Map<Integer, List<Assignment>> assignmentsByLoop = new ConcurrentSkipListMap<>();

  // These are used on the loop of the local client.
  private final SourceConnection source;
  private final Map<Assignment, StandbyWorker> workers = new LinkedHashMap<>();

  private volatile @Nullable StandbyWorker driver;

  /** {@code getLocalClient} returns a client of the server's own cluster, with one loop. */
  public StandbyAgent(
      Supplier<CompletableFuture<ProbeKvClient>> getLocalClient,
      SourceConnector connector,
      MeterRegistry meters) {
    this.getLocalClient = getLocalClient;
    source = new SourceConnection(connector);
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

  /** Follows the leaderships of {@code host} until its loop stops. Is called on that loop. */
  public void watchShards(Loop loop, ShardHost host) {
    loop.schedule(SCAN_INTERVAL_MS, () -> watchShards(loop, host));
    List<Assignment> assignments = new ArrayList<>(0);
    for (Shard shard : host.getShards()) {
      StandbyControl control = shard.isLeader() ? shard.findStandby() : null;
      if (control != null) {
        addAssignments(shard.getFirstSlot(), control, assignments);
      }
    }
    List<Assignment> previous = assignmentsByLoop.put(loop.getLoopIndex(), assignments);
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
      int firstSlot, StandbyControl control, List<Assignment> assignments) {
    if (firstSlot == 0 && control.getPhase() != StandbyControl.Phase.DETACHED) {
      assignments.add(new Assignment(control.id(), StandbyRequest.Report.DRIVER));
    }
    int partitionIndex =
        control.plan() == null ? -1 : control.getPlan().pullerSlots().indexOf(firstSlot);
    if (partitionIndex >= 0 && !control.isPromoted()) {
      assignments.add(new Assignment(control.id(), partitionIndex));
    }
  }

  private void updateWorkers(ProbeKvClient client) {
    List<Assignment> assignments =
        assignmentsByLoop.values().stream().flatMap(List::stream).toList();
    for (Assignment assignment : List.copyOf(workers.keySet())) {
      if (!assignments.contains(assignment)) {
        Objects.requireNonNull(workers.remove(assignment)).stop();
      }
    }
    StandbyWorker currentDriver = null;
    for (Assignment assignment : assignments) {
      StandbyWorker worker =
          workers.computeIfAbsent(assignment, unused -> startWorker(client, assignment));
      currentDriver = worker instanceof RoundDriver ? worker : currentDriver;
    }
    driver = currentDriver;
    if (workers.isEmpty()) {
      source.close();
    }
  }

  private StandbyWorker startWorker(ProbeKvClient client, Assignment assignment) {
    ShardControl shards = ShardControl.of(client);
    StandbyWorker worker =
        assignment.partitionIndex() == StandbyRequest.Report.DRIVER
            ? new RoundDriver(shards, source, assignment.standbyId())
            : new Puller(shards, source, assignment.standbyId(), assignment.partitionIndex());
    worker.start();
    return worker;
  }

  private double computeLagSeconds() {
    StandbyWorker current = driver;
    return current == null ? 0 : current.computeLagMicros() / 1e6;
  }
}
