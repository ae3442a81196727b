package io.probekv.sim.oracle;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.sim.NetworkConditions;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.load.StripeChurn;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One seed: production nodes under contention and faults, checked against the true wait-for graph.
 */
final class OracleSimulation {
  private static final long LOAD_DURATION_MS = 10_000;

  /**
   * Less than the long lock timeout, so a transaction that is stuck cannot finish by timing out.
   */
  private static final long DRAIN_TIMEOUT_MS = 100_000;

  private static final int CLIENTS_PER_DRAIN_TIMEOUT = 48;
  private static final long IDLE_HOLDER_INTERVAL_MS = 1500;

  private final Simulator simulator;
  private final SimCluster cluster;
  private final RandomWorkload workload;
  private final boolean isLarge;
  private final int taskMicros;
  private long nextIdleHolderMs = Long.MAX_VALUE;

  OracleSimulation(long seed) {
    this(seed, false);
  }

  OracleSimulation(long seed, boolean isLarge) {
    this(seed, isLarge, false);
  }

  /**
   * A large seed has hundreds of clients, shard splits, striped counters, and CPUs of finite speed.
   * A wide one has transactions with dozens of holds and waits.
   */
  OracleSimulation(long seed, boolean isLarge, boolean isWide) {
    this(new Simulator(seed), isLarge, isWide);
  }

  OracleSimulation(Simulator simulator, boolean isLarge, boolean isWide) {
    this.simulator = simulator;
    this.isLarge = isLarge;
    cluster =
        new SimCluster(
            simulator,
            new SimCluster.Settings(
                simulator.drawElement(List.of(3, 3, 6)),
                simulator.getRandom().nextInt(2, 7),
                simulator.drawElement(List.of(1, 1, 2)),
                NodeSettings.DEFAULT));
    workload = RandomWorkload.drawWorkload(simulator, isLarge, isWide);
    taskMicros = isLarge ? simulator.drawElement(List.of(5, 20, 50)) : 0;
    long delayMicros = workload.linkDelayMs() * 1000L;
    NetworkConditions conditions =
        new NetworkConditions(
            delayMicros,
            1000,
            simulator.drawElement(List.of(0.0, 0.0, 0.001, 0.01)),
            simulator.drawElement(List.of(0.0, 0.01)),
            simulator.drawElement(List.of(0.0, 0.05, 0.3)),
            simulator.drawElement(List.of(5, 20, 100)));
    cluster.waitUntilHealthy();
    cluster.getNetwork().setConditions(conditions);
  }

  SimCluster getCluster() {
    return cluster;
  }

  /** Adds transactions that stay idle with a lock, so that others wait without being deadlocked. */
  void enableIdleHolders() {
    nextIdleHolderMs = simulator.getNowMs() + IDLE_HOLDER_INTERVAL_MS;
  }

  private LockPlan drawPlan() {
    if (simulator.getNowMs() < nextIdleHolderMs) {
      return workload.drawPlan(simulator);
    }
    nextIdleHolderMs += IDLE_HOLDER_INTERVAL_MS;
    return workload.drawIdlePlan(simulator);
  }

  Findings runChecks() {
    Findings findings = new Findings();
    ClusterObserver observer = new ClusterObserver(cluster, taskMicros);
    VictimChecker victims = new VictimChecker(observer, findings);
    LeaderFaults faults = new LeaderFaults(cluster, observer);
    new CycleAgeChecker(simulator, observer, faults::isReachable, findings, workload).sampleGraph();
    RequestCycleChecker requests = new RequestCycleChecker(cluster, faults::isReachable, findings);
    requests.sampleGraph();
    ClientPool clients =
        new ClientPool(
            cluster,
            this::drawPlan,
            (label, reply) -> {
              victims.checkOutcome(label, reply);
              requests.checkOutcome(label, reply);
            });
    clients.setRequestListener(requests);
    long initialTermSum = sumTerms();
    if (simulator.drawBoolean(0.7)) {
      faults.scheduleFaults(simulator.getNowMs() + LOAD_DURATION_MS);
    }
    int initialShardCount = cluster.getMap().shards().size();
    for (int i = isLarge ? simulator.getRandom().nextInt(4) : 0; i > 0; i--) {
      simulator.scheduleMs(simulator.getRandom().nextLong(LOAD_DURATION_MS), faults::splitShard);
    }
    if (isLarge && simulator.drawBoolean(0.5)) {
      simulator.scheduleMs(LOAD_DURATION_MS, new StripeChurn(cluster)::stop);
    }
    clients.startClients(workload.clientCount());
    simulator.runForMs(LOAD_DURATION_MS);
    clients.stopClients();
    if (!tryDrainClients(clients)) {
      findings.recordViolation(
          "unfinished attempts at " + simulator.getNowMs() + " ms: " + clients.getOpenLabels());
    }
    findings.addCount(Findings.Count.SPLITS, cluster.getMap().shards().size() - initialShardCount);
    findings.addCount(Findings.Count.TERM_CHANGES, sumTerms() - initialTermSum);
    findings.addCount(
        Findings.Count.QUEUE_REORDERS, cluster.sumCounters("probekv.deadlock.reorders"));
    findings.addCount(
        Findings.Count.FAILED_VALIDATIONS,
        cluster.sumCounters("probekv.deadlock.validations.failed"));
    return findings;
  }

  /** Each {@link #DRAIN_TIMEOUT_MS} must finish another {@link #CLIENTS_PER_DRAIN_TIMEOUT}. */
  private boolean tryDrainClients(ClientPool clients) {
    while (clients.getRunningClientCount() > 0) {
      int targetCount = Math.max(0, clients.getRunningClientCount() - CLIENTS_PER_DRAIN_TIMEOUT);
      if (!simulator.tryRunUntil(
          DRAIN_TIMEOUT_MS, () -> clients.getRunningClientCount() <= targetCount)) {
        return false;
      }
    }
    return true;
  }

  private long sumTerms() {
    Map<Integer, Long> termsByShard = new HashMap<>();
    cluster
        .getServers()
        .forEach(
            server ->
                server
                    .getStatuses()
                    .forEach(
                        status -> termsByShard.merge(status.groupId(), status.term(), Math::max)));
    termsByShard.remove(ClusterMap.PLACEMENT_GROUP_ID);
    return termsByShard.values().stream().mapToLong(Long::longValue).sum();
  }

  @Override
  public String toString() {
    return "seed "
        + simulator.getSeed()
        + " "
        + workload
        + " taskMicros="
        + taskMicros
        + " "
        + cluster.getNetwork().getConditions();
  }
}
