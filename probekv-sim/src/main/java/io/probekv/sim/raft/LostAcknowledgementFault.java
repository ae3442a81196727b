package io.probekv.sim.raft;

import static java.util.Objects.requireNonNull;

import io.probekv.sim.Simulator;
import io.probekv.sim.disk.SimDisk;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Gives a follower an old disk while its leader's log is unsynced, and kills the leader at its next
 * commit. Meanwhile only one random pair of the voters is connected at a time, so that the recovery
 * collects its replies from different states of the group.
 */
final class LostAcknowledgementFault {
  private final RaftCluster cluster;
  private final Simulator simulator;
  private final RandomGenerator random;
  private final int slot;
  private List<Integer> voterIds = List.of();
  private List<Integer> connectedIds = List.of();

  LostAcknowledgementFault(RaftCluster cluster, int slot) {
    this.cluster = cluster;
    this.slot = slot;
    simulator = cluster.simulator;
    random = simulator.getRandom();
  }

  /** Requires that no replica is recovering. Returns whether a disk was replaced. */
  boolean tryInject() {
    RaftServer leader = requireNonNull(cluster.findLeader(slot));
    voterIds = leader.getOwnerStatus(slot).membership().voters();
    RaftServer follower = cluster.getServer(simulator.drawElement(voterIds));
    if (follower == leader) {
      return false;
    }
    SimDisk.Image image = follower.disk.copyImage();
    Runnable heal =
        cluster.network.addFilter(
            sent ->
                !voterIds.containsAll(List.of(sent.from(), sent.to()))
                    || connectedIds.containsAll(List.of(sent.from(), sent.to())));
    leader.disk.setExtraLatencyMicros(random.nextLong(500_000, 2_000_000));
    connectedIds = voterIds;
    proposeAndRun(leader);
    connectedIds = List.of(leader.id, follower.id);
    long value = proposeAndRun(leader);

    restartIfRunning(follower, () -> follower.disk.restoreImage(image));
    for (int i = 0; i < 4 && !cluster.model.isCommitted(value); i++) {
      connectRandomPair();
      simulator.tryRunUntil(random.nextLong(300), () -> cluster.model.isCommitted(value));
    }
    leader.disk.setExtraLatencyMicros(0);
    restartIfRunning(leader, () -> {});
    connectRandomPair();
    simulator.runForMs(random.nextLong(3000));
    heal.run();
    return true;
  }

  /** Returns the proposed value, or 0 if {@code leader} no longer leads. */
  private long proposeAndRun(RaftServer leader) {
    long value = leader.leadsSlot(slot) ? leader.proposeValue(slot, 0) : 0;
    simulator.runForMs(random.nextLong(30));
    return value;
  }

  private void connectRandomPair() {
    int firstId = simulator.drawElement(voterIds);
    int secondId = simulator.drawElement(voterIds.stream().filter(id -> id != firstId).toList());
    connectedIds = List.of(firstId, secondId);
  }

  /** A server that has stopped as replaced already has a scheduled restart. */
  private static void restartIfRunning(RaftServer server, Runnable whileStopped) {
    if (server.getProcess().isRunning()) {
      server.killProcess();
      whileStopped.run();
      server.startProcess();
    }
  }
}
