package io.probekv.sim.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.replication.host.ReplicaHost;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.sim.NetworkConditions;
import io.probekv.sim.SeedRange;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run of writes, reads, faults, membership changes and splits, followed by a check of
 * convergence.
 */
final class RaftSimulation {
  private static final int STEP_COUNT = 3000;
  private static final long STEP_MS = 10;

  private final RaftCluster cluster;
  private final Simulator simulator;
  private final RandomGenerator random;
  private final Map<Integer, SimDisk.Image> images = new HashMap<>();
  private final Map<Integer, Membership> committedMemberships = new TreeMap<>();
  private int lastGroupId = RaftCluster.GROUP_ID;
  private int lostDiskCount;
  private int duplicateCount;
  private @Nullable RaftServer duplicate;

  /** Whether the process that remains of two may not yet know that it is replaced. */
  private boolean isIdentityUnsettled;

  /** Until then, a delayed claim of the retired process can still replace the one that remains. */
  private long lastClaimArrivalMs;

  private long maxLateMs;

  private int lostGroupId;

  RaftSimulation(Simulator simulator) {
    this.simulator = simulator;
    long seed = simulator.getSeed();
    cluster = new RaftCluster(simulator, 3 + (int) (seed % 3), (16L << 10) << (seed % 4));
    cluster.minQuiescentReplicaCount = isQuiescent() ? 0 : Integer.MAX_VALUE;
    random = simulator.getRandom();
    cluster.servers.forEach(this::restartWhenReplaced);
  }

  /** Returns the number of committed values. */
  int runSeed(Coverage coverage) {
    cluster.awaitConvergence();
    boolean losesQuorum = SeedRange.RAFT_QUORUM_LOSS.containsSeed(simulator.getSeed());
    if (losesQuorum) {
      commitToEachSlot();
    }
    boolean losesAcknowledgements =
        SeedRange.RAFT_LOST_ACKNOWLEDGEMENTS.containsSeed(simulator.getSeed());
    boolean hasOutages = SeedRange.OUTAGES.containsSeed(simulator.getSeed());
    List<Consumer<RaftServer>> faults = selectFaults();
    double faultProbability = 0.003 * (1 << random.nextInt(5));
    double changeProbability = 0.02 * random.nextInt(4);
    double writeProbability = simulator.drawElement(List.of(0.01, 0.3, 1.0));
    for (int step = 0; step < STEP_COUNT; step++) {
      int slot = random.nextInt(ListModel.SLOT_COUNT);
      for (RaftServer server : cluster.servers) {
        if (server.leadsSlot(slot) && simulator.drawBoolean(writeProbability)) {
          server.proposeValue(slot, random.nextInt(100) == 0 ? 20_000 : random.nextInt(200));
        }
        if (server.leadsSlot(slot) && simulator.drawBoolean(0.2)) {
          server.startRead(slot, length -> {});
        }
        if (server.leadsSlot(slot) && simulator.drawBoolean(changeProbability)) {
          reconfigureGroup(server, slot);
        }
      }
      if (isQuiescent() && simulator.drawBoolean(0.02)) {
        injectFaultWhileIdle(faults, coverage);
      }
      if (simulator.drawBoolean(faultProbability)) {
        simulator.drawElement(faults).accept(simulator.drawElement(cluster.servers));
      }
      if (duplicate != null && simulator.drawBoolean(0.03)) {
        rerouteLink(duplicate);
      }
      if (losesAcknowledgements && simulator.drawBoolean(0.02) && isFullyReplicated()) {
        lostDiskCount += new LostAcknowledgementFault(cluster, slot).tryInject() ? 1 : 0;
      }
      if (hasOutages && simulator.drawBoolean(0.01) && isFullyReplicated()) {
        coverage.addCount("outages", 1);
        new OutageFault(cluster, slot).inject();
      }
      if (losesQuorum && step > STEP_COUNT / 2) {
        loseQuorumOfDisks(slot);
      }
      simulator.runForMs(random.nextLong(2 * STEP_MS));
    }
    checkRecovery();
    coverage.addCount("commits", cluster.model.getCommitCount());
    coverage.addCount("lost disks", lostDiskCount);
    coverage.addCount("duplicate processes", duplicateCount);
    coverage.addCount("lost quorums", lostGroupId != 0 ? 1 : 0);
    return cluster.model.getCommitCount();
  }

  private boolean isQuiescent() {
    return SeedRange.RAFT_QUIESCENCE.containsSeed(simulator.getSeed());
  }

  /** The groups must elect leaders again without any request that would wake them. */
  private void injectFaultWhileIdle(List<Consumer<RaftServer>> faults, Coverage coverage) {
    simulator.runForMs(random.nextLong(2000, 4000));
    coverage.addCount(
        "quiescent replicas",
        cluster.servers.stream().mapToInt(RaftServer::countQuiescentReplicas).sum());
    simulator.drawElement(faults).accept(simulator.drawElement(cluster.servers));
    simulator.runForMs(random.nextLong(5000));
  }

  /** Each run uses a random subset, so that some runs concentrate on a few kinds of fault. */
  private List<Consumer<RaftServer>> selectFaults() {
    List<Consumer<RaftServer>> faults =
        new ArrayList<>(
            List.of(
                this::pauseServer,
                this::partitionServer,
                this::partitionServer,
                this::degradeDisk,
                server -> degradeNetwork(),
                server -> images.put(server.id, server.disk.copyImage())));
    if (SeedRange.RAFT_POWER_LOSS.containsSeed(simulator.getSeed())) {
      faults.add(server -> cutAllPowerAfterCommit());
    }
    if (SeedRange.RAFT_IDENTITY_FAULTS.containsSeed(simulator.getSeed())) {
      faults.add(this::duplicateServer);
      faults.add(this::duplicateServer);
    }
    faults.removeIf(fault -> random.nextInt(3) == 0);
    faults.add(this::restartServer);
    return faults;
  }

  private void scheduleRepair(Runnable repair) {
    simulator.scheduleMs((long) Math.pow(4000, random.nextDouble()), repair);
  }

  private void restartServer(RaftServer server) {
    if (!server.getProcess().isRunning()) {
      return;
    }
    boolean losesDisk = random.nextBoolean() && isFullyReplicated();
    if (random.nextBoolean()) {
      server.losePower();
    } else {
      server.killProcess();
    }
    if (losesDisk) {
      lostDiskCount++;
      simulator.traceEvent(() -> "server " + server.id + " loses its disk");
      if (images.containsKey(server.id) && random.nextInt(4) > 0) {
        server.disk.restoreImage(images.get(server.id));
      } else if (random.nextBoolean()) {
        server.disk.corruptLog();
      } else {
        server.disk.wipe();
      }
    }
    scheduleRestart(server);
  }

  private void scheduleRestart(RaftServer server) {
    scheduleRepair(
        () -> {
          if (cluster.servers.contains(server)) {
            server.startProcess();
          }
        });
  }

  private void restartWhenReplaced(RaftServer server) {
    server.onReplaced = () -> scheduleRestart(server);
  }

  /** Runs two processes with one id for up to 10 s. Either may then be the one that remains. */
  private void duplicateServer(RaftServer original) {
    if (!isFullyReplicated()) {
      return;
    }
    duplicateCount++;
    isIdentityUnsettled = true;
    duplicate =
        original.startDuplicate(
            random.nextBoolean() ? original.disk.copyImage() : images.get(original.id));
    restartWhenReplaced(duplicate);
    simulator.scheduleMs(
        random.nextLong(10_000),
        () -> {
          if (random.nextBoolean()) {
            cluster.retireServer(original, requireNonNull(duplicate));
          } else {
            cluster.retireServer(requireNonNull(duplicate), original);
          }
          duplicate = null;
          lastClaimArrivalMs = simulator.getNowMs() + maxLateMs;
        });
  }

  private void rerouteLink(RaftServer duplicate) {
    RaftServer receiver = random.nextBoolean() ? duplicate : cluster.getServer(duplicate.id);
    cluster.network.routeLink(simulator.drawElement(cluster.servers).id, receiver.getProcess());
  }

  /** Once in a run, wipes a majority of a group's voters after a commit that only they hold. */
  private void loseQuorumOfDisks(int slot) {
    if (!isFullyReplicated()) {
      return;
    }
    RaftServer leader = requireNonNull(cluster.findLeader(slot));
    ReplicaStatus status = leader.getOwnerStatus(slot);
    Membership membership = status.membership();
    if (!membership.equals(status.committedMembership())) {
      return;
    }
    List<RaftServer> lostServers =
        Stream.concat(Stream.of(leader.id), membership.voters().stream())
            .distinct()
            .limit(membership.getQuorumSize())
            .map(cluster::getServer)
            .toList();
    Runnable heal =
        cluster.network.addFilter(sent -> lostServers.contains(cluster.getServer(sent.to())));
    long value = leader.proposeValue(slot, 0);
    simulator.tryRunUntil(500, () -> cluster.model.isCommitted(value));
    heal.run();
    lostGroupId = status.groupId();
    for (RaftServer server : lostServers) {
      // A server that has meanwhile stopped as replaced already has a scheduled restart.
      boolean wasRunning = server.getProcess().isRunning();
      server.losePower();
      server.disk.wipe();
      if (wasRunning) {
        scheduleRestart(server);
      }
    }
  }

  private void cutAllPowerAfterCommit() {
    int commitCount = cluster.model.getCommitCount();
    cluster.servers.forEach(server -> server.disk.setExtraLatencyMicros(random.nextLong(300_000)));
    cluster.servers.stream()
        .filter(server -> server.leadsSlot(0))
        .forEach(RaftServer::proposeValue);
    simulator.tryRunUntil(500, () -> cluster.model.getCommitCount() > commitCount);
    for (RaftServer server : cluster.servers) {
      server.disk.setExtraLatencyMicros(0);
      if (server.getProcess().isRunning()) {
        server.losePower();
        scheduleRestart(server);
      }
    }
  }

  /** A group tolerates one lost disk at a time. */
  private boolean isFullyReplicated() {
    if (lostGroupId != 0
        || duplicate != null
        || simulator.getNowMs() < lastClaimArrivalMs
        || (isIdentityUnsettled && !cluster.hasEveryProcessCaughtUp())) {
      return false;
    }
    isIdentityUnsettled = false;
    for (int slot = 0; slot < ListModel.SLOT_COUNT; slot++) {
      ReplicaStatus leaderStatus = cluster.findLeaderStatus(slot);
      if (leaderStatus == null) {
        return false;
      }
      for (RaftServer server : cluster.servers) {
        ReplicaStatus status = server.findStatus(leaderStatus.groupId());
        boolean isVoter =
            leaderStatus.membership().isVoter(server.id)
                || leaderStatus.committedMembership().isVoter(server.id);
        if (!server.getProcess().isRunning()
            || (status == null ? isVoter : status.role() == ReplicaStatus.Role.RECOVERING)) {
          return false;
        }
      }
    }
    return true;
  }

  private void pauseServer(RaftServer server) {
    server.getProcess().pause();
    scheduleRepair(server.getProcess()::resume);
  }

  private void partitionServer(RaftServer server) {
    long durationMs = random.nextLong(4000);
    for (RaftServer peer : cluster.servers) {
      blockLinkRandomly(server.id, peer.id, durationMs);
      blockLinkRandomly(peer.id, server.id, durationMs);
    }
  }

  private void blockLinkRandomly(int from, int to, long durationMs) {
    if (simulator.drawBoolean(0.7)) {
      cluster.network.blockLink(from, to);
      simulator.scheduleMs(durationMs, () -> cluster.network.unblockLink(from, to));
    }
  }

  private void degradeDisk(RaftServer server) {
    if (random.nextBoolean()) {
      server.disk.setFull(true);
    } else {
      server.disk.setExtraLatencyMicros(random.nextLong(1_500_000));
    }
    scheduleRepair(
        () -> {
          server.disk.setFull(false);
          server.disk.setExtraLatencyMicros(0);
        });
  }

  private void degradeNetwork() {
    double probability = simulator.drawElement(List.of(0.0, 0.02, 0.2));
    cluster.network.setConditions(
        new NetworkConditions(
            simulator.drawElement(List.of(100, 1000, 50_000)),
            2000,
            probability / 2,
            probability,
            probability,
            simulator.drawElement(List.of(20, 1000, 10_000))));
    maxLateMs = Math.max(maxLateMs, cluster.network.getConditions().maxLateMs());
  }

  private void reconfigureGroup(RaftServer leader, int slot) {
    int groupId = leader.getOwner(slot).groupId;
    ReplicaHost host = leader.getHost(groupId);
    Membership membership = requireNonNull(host.findStatus(groupId)).membership();
    int serverId = simulator.drawElement(cluster.servers).id;
    if (random.nextInt(20) == 0) {
      leader.proposeSplit(slot, ++lastGroupId);
    } else if (random.nextInt(10) == 0) {
      removeOrphans();
    } else if (random.nextInt(4) == 0) {
      host.transferLeadership(groupId, serverId);
    } else if (!membership.isMember(serverId)) {
      host.addLearner(groupId, serverId);
    } else if (!membership.isVoter(serverId) && random.nextInt(5) > 0) {
      // Derived without a random draw, so that it does not shift the seed's faults.
      int outgoingIndex = (int) (membership.index() % (membership.voters().size() + 1));
      host.promoteLearner(
          groupId,
          serverId,
          outgoingIndex < membership.voters().size() ? membership.voters().get(outgoingIndex) : 0);
    } else if (!membership.isVoter(serverId) || membership.voters().size() > 3) {
      host.removeMember(groupId, serverId);
    }
  }

  /** Stands in for placement, with a view that is deliberately one call out of date. */
  private void removeOrphans() {
    for (RaftServer server : cluster.servers) {
      if (server.isActive()) {
        committedMemberships.forEach(
            (groupId, membership) -> server.deliverRemoval(groupId, membership));
      }
    }
    for (int slot = 0; slot < ListModel.SLOT_COUNT; slot++) {
      ReplicaStatus status = cluster.findLeaderStatus(slot);
      if (status != null) {
        committedMemberships.put(status.groupId(), status.committedMembership());
      }
    }
  }

  private void commitToEachSlot() {
    for (int slot = 0; slot < ListModel.SLOT_COUNT; slot++) {
      cluster.commitValues(slot, 1, 0);
    }
  }

  private void checkRecovery() {
    cluster.network.setConditions(NetworkConditions.DEFAULT);
    simulator.runForMs(11_000);
    if (lostGroupId != 0) {
      assertThat(cluster.servers)
          .map(server -> server.findStatus(lostGroupId))
          .as("replicas of group %d, which has lost a quorum of disks", lostGroupId)
          .noneMatch(status -> status != null && status.role() == ReplicaStatus.Role.LEADER);
      return;
    }
    cluster.awaitConvergence();
    commitToEachSlot();
    // Reopening checks the stored state of every replica.
    cluster.servers.forEach(RaftServer::losePower);
    cluster.servers.forEach(RaftServer::startProcess);
    cluster.awaitConvergence();
  }
}
