package io.probekv.sim.raft;

import io.probekv.core.replication.host.ReplicaHost;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * One seeded run in which groups split and move continuously under a {@link QuorumInvariant}.
 * Servers miss many of those changes, and crash during snapshots and during their starts.
 */
final class MoveSimulation {
  private static final int SERVER_COUNT = 7;
  private static final int STEP_COUNT = 3000;
  private static final long STEP_MS = 30;
  private static final long MAX_ABSENCE_MS = 40_000;

  private enum DiskFaults {
    NONE,
    /** One server gets an old copy of its disk after a reboot, which leaves no local evidence. */
    ONE_OLD_COPY,
    /** Any number of disks are erased, so groups may stop for good. */
    ERASURES
  }

  private final Simulator simulator;
  private final RandomGenerator random;
  private final RaftCluster cluster;
  private final Coverage coverage;
  private final DiskFaults diskFaults;
  private final Map<Integer, QuorumInvariant> invariantsByGroup = new TreeMap<>();
  private final Map<Integer, Integer> outgoingIdsByGroup = new HashMap<>();

  /** The members that the absent server knows. */
  private List<Integer> staleMemberIds = List.of();

  private long absenceEndMs;
  private int restoredServerId;
  private boolean areFaultsEnabled = true;

  MoveSimulation(Simulator simulator, Coverage coverage) {
    this.simulator = simulator;
    this.coverage = coverage;
    random = simulator.getRandom();
    cluster = new RaftCluster(simulator, SERVER_COUNT, 16L << 10, List.of(1, 2, 3));
    diskFaults = simulator.drawElement(List.of(DiskFaults.values()));
    invariantsByGroup.put(RaftCluster.GROUP_ID, new QuorumInvariant());
  }

  void runSeed() {
    cluster.awaitConvergence();
    cluster.network.addFilter(this::crashSnapshotReceiver);
    if (diskFaults == DiskFaults.ONE_OLD_COPY) {
      simulator.scheduleMs(drawDurationMs(MAX_ABSENCE_MS), this::copyDisk);
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      int slot = random.nextInt(ListModel.SLOT_COUNT);
      for (RaftServer server : cluster.servers) {
        if (server.leadsSlot(slot)) {
          runLeaderStep(server, slot);
        }
      }
      if (simulator.drawBoolean(0.01)) {
        injectFault(simulator.drawElement(cluster.servers));
      }
      runAndCheck();
    }
    checkRecovery();
    coverage.addCount("commits", cluster.model.getCommitCount());
  }

  private void runAndCheck() {
    simulator.runForMs(random.nextLong(2 * STEP_MS));
    invariantsByGroup.forEach(
        (groupId, invariant) ->
            invariant.checkReplicas(
                cluster.servers.stream()
                    .map(server -> server.findStatus(groupId))
                    .filter(Objects::nonNull)
                    .toList()));
  }

  private void runLeaderStep(RaftServer leader, int slot) {
    leader.proposeValue(slot, random.nextInt(200));
    leader.startRead(slot, length -> {});
    if (invariantsByGroup.size() < 4 && simulator.drawBoolean(0.005)) {
      int childId = invariantsByGroup.size() + 1;
      invariantsByGroup.put(childId, new QuorumInvariant());
      leader.proposeSplit(slot, childId);
    } else if (simulator.drawBoolean(0.3)) {
      advanceMove(leader, leader.getOwnerStatus(slot));
    }
  }

  /** Takes the next step of a move, as placement does: add, promote, transfer, remove. */
  private void advanceMove(RaftServer leader, ReplicaStatus status) {
    int groupId = status.groupId();
    ReplicaHost host = leader.getHost(groupId);
    Membership membership = status.membership();
    int outgoingId =
        outgoingIdsByGroup.compute(
            groupId,
            (id, previous) ->
                previous != null && membership.isVoter(previous)
                    ? previous
                    : simulator.drawElement(membership.voters()));
    if (membership.voters().size() > ClusterMap.REPLICATION_FACTOR) {
      if (outgoingId == leader.id) {
        host.transferLeadership(groupId, 0);
      } else if (host.removeMember(groupId, outgoingId)) {
        coverage.addCount("moves", 1);
        injectFaultsAfterChange(membership);
      }
    } else if (membership.learners().isEmpty()) {
      host.addLearner(groupId, simulator.drawElement(cluster.servers).id);
    } else {
      int learnerId = membership.learners().get(0);
      if (!cluster.getServer(learnerId).isActive() || simulator.drawBoolean(0.03)) {
        host.removeMember(groupId, learnerId);
      } else if (host.promoteLearner(groupId, learnerId, outgoingId)) {
        injectFaultsAfterChange(membership);
      }
    }
  }

  /** Lets members of {@code previous} miss its successor, which others then commit and may lose. */
  private void injectFaultsAfterChange(Membership previous) {
    if (simulator.getNowMs() < absenceEndMs || !simulator.drawBoolean(0.3)) {
      return;
    }
    coverage.addCount("absences", 1);
    long durationMs = random.nextLong(random.nextBoolean() ? 1000 : MAX_ABSENCE_MS);
    absenceEndMs = simulator.getNowMs() + durationMs;
    staleMemberIds = previous.getMembers();
    List<Integer> memberIds = new ArrayList<>(staleMemberIds);
    crashServer(removeRandomServer(memberIds), durationMs);
    if (memberIds.size() > 2 && random.nextBoolean()) {
      crashServer(removeRandomServer(memberIds), drawDurationMs(2000));
    }
    if (diskFaults == DiskFaults.ERASURES && simulator.drawBoolean(0.3)) {
      simulator.scheduleMs(
          random.nextLong(100), () -> memberIds.forEach(id -> eraseDisk(cluster.getServer(id))));
    }
  }

  private RaftServer removeRandomServer(List<Integer> serverIds) {
    return cluster.getServer(serverIds.remove(random.nextInt(serverIds.size())));
  }

  private boolean crashSnapshotReceiver(Envelope sent) {
    if (sent.message() instanceof RaftMessage.SnapshotChunk chunk
        && chunk.chunkIndex() == 0
        && areFaultsEnabled
        && simulator.drawBoolean(isKnownToAbsentServer(sent.to()) ? 0.95 : 0.2)) {
      coverage.addCount("crashes during snapshots", 1);
      simulator.scheduleMs(
          0, () -> crashServer(cluster.getServer(sent.to()), random.nextLong(1000)));
    }
    return true;
  }

  private boolean isKnownToAbsentServer(int serverId) {
    return simulator.getNowMs() < absenceEndMs && staleMemberIds.contains(serverId);
  }

  private void injectFault(RaftServer server) {
    if (!server.isActive()) {
      return;
    }
    if (diskFaults == DiskFaults.ERASURES && simulator.drawBoolean(0.1)) {
      eraseDisk(server);
    } else if (random.nextBoolean()) {
      crashServer(server, drawDurationMs(2000));
    } else {
      server.losePower();
      scheduleStart(server, drawDurationMs(500));
      simulator.scheduleMs(1500, () -> trustDisk(server));
    }
  }

  /** The declaration is false for an erased disk, which the replicas must detect. */
  private void trustDisk(RaftServer server) {
    if (server.isActive() && server.id != restoredServerId) {
      server
          .getHost()
          .trustDisk(reply -> coverage.addCount("trusted replicas", reply.groupIds().size()));
    }
  }

  private void crashServer(RaftServer server, long durationMs) {
    if (server.isActive()) {
      server.killProcess();
      scheduleStart(server, durationMs);
    }
  }

  private void eraseDisk(RaftServer server) {
    coverage.addCount("lost disks", 1);
    crashServer(server, drawDurationMs(1000));
    server.disk.wipe();
  }

  private void copyDisk() {
    RaftServer server = cluster.getServer(1 + random.nextInt(3));
    SimDisk.Image image = server.disk.copyImage();
    simulator.scheduleMs(drawDurationMs(MAX_ABSENCE_MS), () -> restoreDisk(server, image));
  }

  private void restoreDisk(RaftServer server, SimDisk.Image image) {
    coverage.addCount("old disks", 1);
    restoredServerId = server.id;
    crashServer(server, drawDurationMs(1000));
    server.losePower();
    server.disk.restoreImage(image);
  }

  private void scheduleStart(RaftServer server, long delayMs) {
    server.onReplaced =
        () -> {
          coverage.addCount("exits as replaced", 1);
          scheduleStart(server, drawDurationMs(1000));
        };
    simulator.scheduleMs(
        delayMs,
        () -> {
          server.startProcess();
          if (areFaultsEnabled && simulator.drawBoolean(0.2)) {
            coverage.addCount("crashes during starts", 1);
            simulator.scheduleMicros(
                random.nextLong(5000), () -> crashServer(server, drawDurationMs(200)));
          }
        });
  }

  private long drawDurationMs(long maxMs) {
    return (long) Math.pow((double) maxMs, random.nextDouble());
  }

  private void checkRecovery() {
    areFaultsEnabled = false;
    long endMs = Math.max(absenceEndMs, simulator.getNowMs()) + 10_000;
    while (simulator.getNowMs() < endMs) {
      removeOrphans(random.nextInt(ListModel.SLOT_COUNT));
      runAndCheck();
    }
    if (diskFaults != DiskFaults.ERASURES) {
      cluster.awaitConvergence();
    }
  }

  /** Stands in for placement, which removes the replicas that no former peer can notify. */
  private void removeOrphans(int slot) {
    ReplicaStatus status = cluster.findLeaderStatus(slot);
    for (RaftServer server : cluster.servers) {
      if (status != null && server.isActive()) {
        server.deliverRemoval(status.groupId(), status.committedMembership());
      }
    }
  }
}
