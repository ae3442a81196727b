package io.probekv.sim.fault;

import io.probekv.core.loss.Loss;
import io.probekv.sim.SeedRange;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.cluster.LossOperator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.load.StripeChurn;
import io.probekv.sim.load.TransferLoad;
import java.util.List;

/**
 * Destroys two disks of one group under load, while the third replica may lag, and accepts the
 * loss. Earlier transactions may then be lost or partly applied, but no later one.
 */
final class AcceptLossScenario {

  private static final long RESUME_TIMEOUT_MS = 120_000;

  private final SimCluster cluster;
  private final Simulator simulator;
  private final Coverage coverage;
  private final TransferLoad load;
  private final AdminOperations operations;
  private long lastRestartMs;

  private AcceptLossScenario(SimCluster cluster, Coverage coverage) {
    this.cluster = cluster;
    this.coverage = coverage;
    simulator = cluster.getSimulator();
    load = new TransferLoad(cluster);
    operations = new AdminOperations(cluster, "early");
  }

  /** Leaves {@code cluster} healthy, and returns a check to repeat after further faults. */
  static Runnable runScenario(SimCluster cluster, Coverage coverage) {
    AcceptLossScenario scenario = new AcceptLossScenario(cluster, coverage);
    scenario.loseDisks();
    scenario.acceptLoss();
    scenario.checkTransfers();
    return scenario.load::checkBalances;
  }

  private void loseDisks() {
    StripeChurn churn =
        SeedRange.STRIPES.containsSeed(simulator.getSeed()) ? new StripeChurn(cluster) : null;
    simulator.runForMs(simulator.getRandom().nextLong(1500));
    List<SimServer> voters =
        simulator.drawElement(cluster.getMap().listGroups()).replicas().stream()
            .map(cluster::getServer)
            .toList();
    SimServer survivor = simulator.drawElement(voters);
    List<SimServer> victims = voters.stream().filter(voter -> voter != survivor).toList();

    // After 35 s, other shards have forgotten the outcomes that the survivor lacks.
    long lagMs = simulator.drawElement(List.of(0, 5, 100, 2000, 2000, 35_000));
    simulator.traceEvent(() -> "server " + survivor.getId() + " lags for " + lagMs + " ms");
    load.setMaxIntervalMs(2);
    simulator.runForMs(100);
    if (simulator.drawBoolean(0.5)) {
      survivor.kill();
    } else {
      cluster.getNetwork().isolateServer(survivor.getId());
    }
    for (int remaining = simulator.getRandom().nextInt(3); remaining > 0; remaining--) {
      Fault operation = simulator.drawElement(operations.listFaults());
      simulator.traceEvent(() -> "operation " + operation.name());
      operation.injector().injectFault(simulator.drawElement(victims));
    }
    load.setMaxIntervalMs(lagMs / 20);
    simulator.runForMs(lagMs);
    load.setMaxIntervalMs(2);
    simulator.runForMs(simulator.getRandom().nextLong(Math.min(lagMs, 100) + 1));

    for (SimServer victim : victims) {
      simulator.traceEvent(() -> "destroy the disk of server " + victim.getId());
      victim.cutPower();
      victim.getDisk().wipe();
    }
    if (churn != null) {
      churn.stop();
    }
    load.setMaxIntervalMs(300);
    simulator.runForMs(simulator.drawElement(List.of(0, 1000, 15_000)));
    cluster.getNetwork().healPartitions();
    voters.forEach(SimServer::start);
    if (isInterrupted()) {
      for (SimServer server : cluster.getServers()) {
        if (!voters.contains(server) && simulator.drawBoolean(0.6)) {
          stopServer(server, 30_000);
        }
      }
    }
    coverage.addCount("double disk losses", 1);
  }

  private boolean isInterrupted() {
    return SeedRange.INTERRUPTED_LOSS.containsSeed(simulator.getSeed());
  }

  private void stopServer(SimServer server, long maxDurationMs) {
    simulator.traceEvent(() -> "stop server " + server.getId() + " around the acceptance");
    if (simulator.drawBoolean(0.5)) {
      server.kill();
    } else {
      server.cutPower();
    }
    long durationMs = simulator.getRandom().nextLong(maxDurationMs);
    lastRestartMs = Math.max(lastRestartMs, simulator.getNowMs() + durationMs);
    simulator.scheduleMs(durationMs, server::start);
  }

  /** Stops a random server within the 3 s in which a plan is executed. */
  private void interruptExecution() {
    long delayMs = (long) Math.pow(3000, simulator.getRandom().nextDouble());
    SimServer server = simulator.drawElement(cluster.getServers());
    lastRestartMs = Math.max(lastRestartMs, simulator.getNowMs() + delayMs);
    simulator.scheduleMs(delayMs, () -> stopServer(server, 3000));
    coverage.addCount("interrupted acceptances", 1);
  }

  private void acceptLoss() {
    cluster.waitUntilResolved(
        "stopped after accept-loss",
        RESUME_TIMEOUT_MS,
        () -> {
          acceptListedLosses();
          if (simulator.getNowMs() <= lastRestartMs) {
            return "a server is down";
          }
          return operations.getPendingJoinCount() > 0
              ? "a join is pending, and " + cluster.findHealthProblem()
              : cluster.findHealthProblem();
        });
  }

  private void checkTransfers() {
    load.startChecking();
    load.setMaxIntervalMs(20);
    load.stopAfterCommits(100);
    load.checkBalances();
  }

  private void acceptListedLosses() {
    if (cluster.getServers().stream().noneMatch(SimServer::isRunning)) {
      return;
    }
    for (Loss loss : new LossOperator(cluster).acceptLosses(groupId -> true)) {
      cluster.allowDiscardedStates();
      if (isInterrupted() && simulator.drawBoolean(0.5)) {
        interruptExecution();
      }
      coverage.addCount("accepted losses", 1);
      coverage.addCount("accepted losses of every copy", loss.isEmpty() ? 1 : 0);
    }
  }
}
