package io.probekv.sim.fault;

import io.probekv.core.node.NodeSettings;
import io.probekv.core.placement.PlacementSettings;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.PlacementMessage.ClockReading;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.load.RestartOrderLoad;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.random.RandomGenerator;

/**
 * One seed of restarts of all servers with wrong wall clocks. Two voters of one shard outlive the
 * other servers, so only they have the latest timestamps. Then one of them may lose its data, and
 * the other may start last. In a last round, one server keeps running with a stale time.
 */
public final class RestartSimulation {
  private static final int ROUND_COUNT = 3;
  private static final long CLOCK_TIMEOUT_MS = 2000;

  private final Simulator simulator;
  private final RandomGenerator random;
  private final Coverage coverage;
  private final SimCluster cluster;
  private final AdminOperations operations;
  private final RestartOrderLoad load;

  private RestartSimulation(Simulator simulator, Coverage coverage) {
    this.simulator = simulator;
    this.coverage = coverage;
    random = simulator.getRandom();
    PlacementSettings placement =
        random.nextBoolean()
            ? PlacementSettings.DEFAULT
            : new PlacementSettings(3000, 1000, 500, random.nextBoolean());
    cluster =
        new SimCluster(
            simulator,
            new SimCluster.Settings(
                random.nextInt(3, 10),
                random.nextInt(2, 6),
                random.nextInt(1, 3),
                NodeSettings.DEFAULT.withPlacement(placement)));
    cluster.waitUntilHealthy();
    operations = new AdminOperations(cluster, "joined");
    load = new RestartOrderLoad(cluster);
  }

  /** Throws if the feed's order is wrong, or if servers wait although every shard has a leader. */
  public static void runSeed(Simulator simulator, Coverage coverage) {
    RestartSimulation simulation = new RestartSimulation(simulator, coverage);
    for (int round = 0; round < ROUND_COUNT; round++) {
      simulation.runRound();
    }
    simulation.runStaleServerRound();
    simulation.load.checkFeedOrder(coverage);
  }

  private void runRound() {
    if (random.nextBoolean()) {
      Fault operation =
          simulator.drawElement(
              operations.listFaults().stream()
                  .filter(fault -> !fault.name().equals("remove"))
                  .toList());
      coverage.addCount(operation.name(), 1);
      operation.injector().injectFault(simulator.drawElement(cluster.getServers()));
      simulator.tryRunUntil(5000, this::isMembershipChanging);
    }
    simulator.runForMs(random.nextLong(4L << random.nextInt(9)));

    List<SimServer> survivors = drawSurvivors();
    SimServer witness = survivors.get(0);
    Runnable restoreCopy = witness.copyDirectory();
    cluster.getServers().stream()
        .filter(server -> !survivors.contains(server))
        .forEach(this::stopServer);
    runSurvivors(survivors);
    stopAllServers();
    damageDisk(witness, restoreCopy);

    do {
      startSomeServers(survivors.get(1));
      if (simulator.drawBoolean(0.3)) {
        stopAllServers();
      }
    } while (cluster.getServers().stream().noneMatch(SimServer::isRunning));
    cluster.getServers().forEach(SimServer::start);
    cluster.waitUntilHealthy();
    simulator.runForMs(2000);
    cluster.waitUntilHealthy();
  }

  private void runStaleServerRound() {
    List<SimServer> voters = drawSurvivors();
    SimServer staleServer = voters.get(0);
    List<SimServer> others =
        cluster.getServers().stream().filter(server -> server != staleServer).toList();
    Runnable reconnect = makeTimeStale(staleServer, others);
    stopServer(voters.get(1));
    simulator.runForMs(random.nextLong(3000, 12_000));
    others.forEach(this::stopServer);
    simulator.runForMs(100);
    load.recordFullStop();

    reconnect.run();
    voters.get(1).start();
    others.stream().filter(server -> simulator.drawBoolean(0.2)).forEach(SimServer::start);
    simulator.runForMs(4000);
    cluster.getServers().forEach(SimServer::start);
    cluster.waitUntilHealthy();
  }

  /** Returns the task that lets {@code server} take part again. */
  private Runnable makeTimeStale(SimServer server, List<SimServer> others) {
    if (random.nextBoolean()) {
      coverage.addCount("suspended server", 1);
      return server.getProcess().suspend();
    }
    coverage.addCount("server that misses a cold start", 1);
    cluster.getNetwork().isolateServer(server.getId());
    others.forEach(SimServer::kill);
    simulator.runForMs(100);
    others.forEach(other -> other.setClockSkewMs(3_600_000));
    others.forEach(SimServer::start);
    simulator.runForMs(random.nextLong(3000));
    return cluster.getNetwork()::healPartitions;
  }

  private boolean isMembershipChanging() {
    return listLeaders().stream().anyMatch(leader -> leader.membership().getMembers().size() > 3);
  }

  private List<ReplicaStatus> listLeaders() {
    return cluster.getMap().shards().stream()
        .map(shard -> cluster.findLeaderStatus(shard.id()))
        .filter(Objects::nonNull)
        .toList();
  }

  private List<SimServer> drawSurvivors() {
    simulator.runUntil("a leader", 10_000, () -> !listLeaders().isEmpty());
    List<Integer> voterIds =
        new ArrayList<>(simulator.drawElement(listLeaders()).membership().voters());
    Collections.shuffle(voterIds, new Random(random.nextLong()));
    return voterIds.subList(0, 2).stream().map(cluster::getServer).toList();
  }

  /** Two of the three cases leave the first survivor's saved time behind its log. */
  private void runSurvivors(List<SimServer> survivors) {
    SimServer witness = survivors.get(0);
    long durationMs = random.nextLong(3000, 12_000);
    switch (random.nextInt(3)) {
      case 0 -> simulator.runForMs(durationMs);
      case 1 -> {
        coverage.addCount("commits on a server without the time", 1);
        Runnable removeFilter =
            cluster
                .getNetwork()
                .addFilter(
                    envelope ->
                        envelope.to() != witness.getId()
                            || !(envelope.message() instanceof ClockReading));
        witness.kill();
        witness.start();
        simulator.runForMs(durationMs);
        removeFilter.run();
      }
      default -> {
        coverage.addCount("commits directly after a pause", 1);
        simulator.runForMs(1500);
        survivors.forEach(server -> server.getProcess().pause());
        simulator.runForMs(durationMs);
        survivors.forEach(server -> server.getProcess().resume());
        simulator.runForMs(random.nextLong(500));
      }
    }
  }

  private void damageDisk(SimServer server, Runnable restoreCopy) {
    switch (random.nextInt(5)) {
      case 0 -> {
        coverage.addCount("old disk", 1);
        restoreCopy.run();
      }
      case 1 -> {
        coverage.addCount("empty disk", 1);
        server.getDisk().wipe();
        server.deleteSavedTime();
      }
      case 2 -> {
        coverage.addCount("lost saved time", 1);
        server.deleteSavedTime();
      }
      default -> {}
    }
  }

  private void startSomeServers(SimServer lastServer) {
    long commonSkewMs = simulator.drawElement(List.of(-3_600_000L, -3_600_000L, -20_000L, 0L));
    for (SimServer server : cluster.getServers()) {
      server.setClockSkewMs(
          simulator.drawBoolean(0.9) ? commonSkewMs : random.nextLong(-60_000, 60_000));
      if (simulator.drawBoolean(server == lastServer ? 0.2 : 0.9)) {
        simulator.scheduleMs(random.nextLong(1000), server::start);
      }
    }
    simulator.runForMs(4000);
    if (listLeaders().size() < cluster.getMap().shards().size()) {
      coverage.addCount("starts with a stopped shard", 1);
      return;
    }
    coverage.addCount("starts with all shards", 1);
    cluster.waitUntilResolved(
        "needless wait",
        CLOCK_TIMEOUT_MS,
        () ->
            cluster.getServers().stream()
                .filter(SimServer::isRunning)
                .map(server -> server.getNode(0).describeClockWait())
                .filter(reason -> !reason.isEmpty())
                .findFirst()
                .orElse(null));
  }

  private void stopAllServers() {
    // The second pass stops a server whose join was answered during the first.
    for (int pass = 0; pass < 2; pass++) {
      cluster.getServers().forEach(this::stopServer);
      simulator.runForMs(100);
    }
    load.recordFullStop();
  }

  private void stopServer(SimServer server) {
    if (simulator.drawBoolean(0.8)) {
      server.kill();
    } else {
      server.cutPower();
    }
  }
}
