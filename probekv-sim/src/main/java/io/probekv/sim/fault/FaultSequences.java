package io.probekv.sim.fault;

import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.SeedRange;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.load.SimLoad;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;

/**
 * Combines faults around the replicas of one shard. Independent faults rarely line up so that a
 * commit or a read depends on one replica alone; see journal/measurements/planted-bugs.md.
 */
final class FaultSequences {
  /** Starts the named fault now, and undoes it after {@code durationMs}. */
  @FunctionalInterface
  interface Scheduler {
    void startFault(String name, SimServer target, long durationMs);
  }

  private final SimCluster cluster;
  private final Simulator simulator;
  private final RandomGenerator random;
  private final SimLoad load;
  private final Scheduler scheduler;

  FaultSequences(SimCluster cluster, SimLoad load, Scheduler scheduler) {
    this.cluster = cluster;
    this.load = load;
    this.scheduler = scheduler;
    simulator = cluster.getSimulator();
    random = simulator.getRandom();
  }

  /** Runs the simulator through one random sequence. */
  void runSequence() {
    ReplicaStatus leader =
        cluster.findLeaderStatus(simulator.drawElement(cluster.getMap().shards()).id());
    if (leader == null) {
      simulator.runForMs(1500);
      return;
    }
    List<SimServer> voters =
        new ArrayList<>(leader.membership().voters().stream().map(cluster::getServer).toList());
    Collections.shuffle(voters, new Random(random.nextLong()));
    if (SeedRange.OUTAGES.containsSeed(simulator.getSeed())) {
      rebootDuringOutage(voters.get(0), voters.get(1), voters.get(2));
      return;
    }
    switch (random.nextInt(16)) {
      case 0 -> leaveTransactionsInDoubt(leader.groupId());
      case 1, 2, 3 -> cutPowerDuringSlowSyncs(voters);
      case 4, 5, 6 -> readFromDeposedLeader(cluster.getServer(leader.serverId()));
      case 7, 8 -> isolateSuccessiveLeaders(leader.groupId());
      default -> loseDiskOfMinimalQuorum(voters.get(0), voters.get(1), voters.get(2));
    }
  }

  /**
   * Two replicas commit alone. Then one loses data and can reach only the replica that lacks those
   * commits.
   */
  private void loseDiskOfMinimalQuorum(SimServer lagging, SimServer damaged, SimServer intact) {
    long lagMs = random.nextLong(50, 1500);
    scheduler.startFault(MachineFaults.COPY_DISK, damaged, 0);
    scheduler.startFault("isolate-replication", lagging, lagMs);
    runLoad(lagMs);
    scheduler.startFault("isolate-server", intact, random.nextLong(1000, 3000));
    scheduler.startFault(
        simulator.drawElement(
            List.of("old-disk", "old-disk", "empty-disk", "corrupt-disk", "power-loss")),
        damaged,
        random.nextLong(50));
    simulator.runForMs(3000);
  }

  /**
   * Two voters commit without the third. Then one of them restarts without proof of its disk, in
   * half of the runs after it has committed with the third alone.
   */
  private void rebootDuringOutage(SimServer absent, SimServer rebooted, SimServer survivor) {
    long outageMs = random.nextLong(2000, 4000);
    scheduler.startFault("isolate-server", absent, outageMs);
    runLoad(outageMs - 100);
    scheduler.startFault(MachineFaults.COPY_DISK, rebooted, 0);
    if (random.nextBoolean()) {
      long swapMs = random.nextLong(500, 2000);
      scheduler.startFault("isolate-server", survivor, swapMs);
      runLoad(swapMs);
    }
    scheduler.startFault("isolate-server", absent, 4000);
    scheduler.startFault(
        simulator.drawElement(
            List.of("old-disk", "empty-disk", "power-loss", MachineFaults.REBOOT)),
        rebooted,
        random.nextLong(50));
    if (simulator.drawBoolean(0.2)) {
      scheduler.startFault("power-loss", survivor, random.nextLong(50));
    }
    runLoad(4000);
  }

  private void cutPowerDuringSlowSyncs(List<SimServer> voters) {
    long slowMs = random.nextLong(5, 200);
    voters
        .subList(0, random.nextInt(2, 4))
        .forEach(voter -> scheduler.startFault("slow-disk", voter, slowMs));
    runLoad(slowMs);
    scheduler.startFault("power-loss-all", voters.get(0), random.nextLong(50));
    if (random.nextBoolean()) {
      scheduler.startFault("empty-disk", voters.get(2), random.nextLong(50));
    }
    simulator.runForMs(3000);
  }

  /**
   * The leader's wall clock also stands still during its pause, so no timestamp reveals that it is
   * deposed.
   */
  private void readFromDeposedLeader(SimServer leader) {
    long pauseMs = random.nextLong(1000, 2500);
    runLoad(random.nextLong(200));
    scheduler.startFault("pause", leader, pauseMs);
    scheduler.startFault("isolate-replication", leader, pauseMs + 1000);
    runLoad(pauseMs);
    leader.setClockSkewMs(-pauseMs);
    for (int remaining = 4; remaining > 0; remaining--) {
      load.startClient(leader.openConnection(remaining), 3, 1);
    }
    simulator.runForMs(1000);
  }

  private void isolateSuccessiveLeaders(int shardId) {
    for (int remaining = random.nextInt(2, 5); remaining > 0; remaining--) {
      runLoad(random.nextLong(1L << random.nextInt(7)));
      int leaderId = cluster.getLeaderId(shardId);
      if (leaderId != 0) {
        scheduler.startFault(
            simulator.drawElement(List.of("kill", "isolate-replication", "block-inbound")),
            cluster.getServer(leaderId),
            random.nextLong(1200));
      }
      simulator.tryRunUntil(
          2000, () -> !List.of(0, leaderId).contains(cluster.getLeaderId(shardId)));
    }
  }

  /** The shard receives no message for longer than the others retain resolved outcomes. */
  private void leaveTransactionsInDoubt(int shardId) {
    runLoad(random.nextLong(40));
    Runnable removeFilter =
        cluster
            .getNetwork()
            .addFilter(
                envelope ->
                    !(envelope.message() instanceof ShardMessage message
                        && message.shardId() == shardId));
    simulator.runForMs(40_000);
    removeFilter.run();
    scheduler.startFault("replay-messages", cluster.getServer(1), 0);
    simulator.runForMs(1000);
  }

  private void runLoad(long durationMs) {
    for (int remaining = 4; remaining > 0; remaining--) {
      load.startClient(6, 1 + durationMs / 4);
    }
    simulator.runForMs(durationMs);
  }
}
