package io.probekv.sim.raft;

import static java.util.Objects.requireNonNull;

import io.probekv.core.replication.LossEpochs;
import io.probekv.core.replication.host.ReplicaHost;
import io.probekv.core.storage.log.LogSettings;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.Resumption;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.RaftMessageInvariants;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Simulated servers under {@link RaftMessageInvariants}. Group 1 starts on servers 1 to 3 by
 * default, led by server 1, with every slot.
 */
final class RaftCluster {
  static final int GROUP_ID = 1;
  private static final long TIMEOUT_MS = 20_000;

  final Simulator simulator;
  final SimNetwork network;
  final ListModel model = new ListModel();
  final List<RaftServer> servers = new ArrayList<>();
  final Runnable stopMessageInvariants;
  private final long retainedLogBytes;
  private long lastValue;

  /** Stands in for the map's epochs, which every server knows at once. */
  final Map<Integer, ShardInfo> resumedGroups = new TreeMap<>();

  long epochNumber;
  int minQuiescentReplicaCount = Integer.MAX_VALUE;
  int clusterVersion = ClusterVersions.getNewestSupported();

  RaftCluster(Simulator simulator, int serverCount, long retainedLogBytes) {
    this(simulator, serverCount, retainedLogBytes, List.of(1, 2, 3));
  }

  RaftCluster(Simulator simulator, int serverCount, long retainedLogBytes, List<Integer> voters) {
    this.retainedLogBytes = retainedLogBytes;
    this.simulator = simulator;
    network = new SimNetwork(simulator);
    stopMessageInvariants = network.addFilter(new RaftMessageInvariants());
    for (int serverId = 1; serverId <= serverCount; serverId++) {
      RaftServer server = new RaftServer(this, serverId);
      servers.add(server);
      server.startProcess();
      if (voters.contains(serverId)) {
        server
            .getHost()
            .bootstrapGroup(
                GROUP_ID,
                voters,
                1,
                ListStateMachine.createState(GROUP_ID, 0, ListModel.SLOT_COUNT),
                () -> {});
      }
    }
  }

  /** Returns six servers whose group has converged on one committed value. */
  static RaftCluster startScenario(long retainedLogBytes) {
    RaftCluster cluster = new RaftCluster(new Simulator(1), 6, retainedLogBytes);
    cluster.commitValue();
    cluster.awaitConvergence();
    return cluster;
  }

  static RaftCluster startScenario() {
    return startScenario(64 << 10);
  }

  SimDisk createDisk() {
    return new SimDisk(simulator, new LogSettings(4 << 10, retainedLogBytes, 100_000));
  }

  RaftServer getServer(int serverId) {
    return servers.get(serverId - 1);
  }

  /**
   * Ends the use of {@code retired} for good. Its duplicate {@code survivor} keeps the server id.
   */
  void retireServer(RaftServer retired, RaftServer survivor) {
    retired.killProcess();
    servers.remove(servers.size() - 1);
    servers.set(survivor.id - 1, survivor);
    survivor.takeOverLinks();
  }

  /**
   * Resumes a group that has reported a lost quorum from the log and the voters of {@code source}.
   */
  void acceptLoss(int groupId, RaftServer source) {
    List<RaftServer> running = servers.stream().filter(RaftServer::isActive).toList();
    if (running.stream()
        .flatMap(server -> server.collectInventory().stream())
        .noneMatch(replica -> replica.groupId() == groupId && !replica.lostQuorumIds().isEmpty())) {
      throw new AssertionError("no lost quorum of group " + groupId + describeReplicas());
    }
    ReplicaStatus status = requireNonNull(source.findStatus(groupId));
    long term = ++epochNumber * LossEpochs.TERM_COUNT;
    long index = status.lastIndex() + 1;
    ShardInfo group =
        new ShardInfo(
            groupId,
            0,
            ListModel.SLOT_COUNT,
            status.membership().voters(),
            source.id,
            List.of(),
            LossEpochs.encodeVersion(term, index),
            term);
    resumedGroups.put(groupId, group);
    running.forEach(
        server -> server.startEpoch(new Resumption(group, index, source.id, false, List.of())));
  }

  long drawValue() {
    return ++lastValue;
  }

  void runForMs(long durationMs) {
    simulator.runForMs(durationMs);
  }

  void waitUntil(String description, BooleanSupplier condition) {
    if (!simulator.tryRunUntil(TIMEOUT_MS, condition)) {
      throw new AssertionError("timeout waiting for " + description + describeReplicas());
    }
  }

  private String describeReplicas() {
    StringBuilder text = new StringBuilder();
    for (RaftServer server : servers) {
      for (int loopIndex = 0;
          server.isActive() && loopIndex < server.getProcess().getLoops().size();
          loopIndex++) {
        server.getHost(loopIndex).getStatuses().forEach(status -> text.append('\n').append(status));
      }
    }
    return text.toString();
  }

  /** Returns the serving leader of {@code slot} with the highest term, or null. */
  @Nullable RaftServer findLeader(int slot) {
    return servers.stream()
        .filter(server -> server.leadsSlot(slot))
        .max(Comparator.comparingLong(server -> server.getOwnerStatus(slot).term()))
        .orElse(null);
  }

  RaftServer awaitLeader(int slot) {
    waitUntil("a leader of slot " + slot, () -> findLeader(slot) != null);
    return requireNonNull(findLeader(slot));
  }

  RaftServer awaitSuccessor(RaftServer deposed) {
    waitUntil(
        "a successor of server " + deposed.id,
        () -> findLeader(0) != null && findLeader(0) != deposed);
    return requireNonNull(findLeader(0));
  }

  void awaitCommit(long value) {
    waitUntil("the commit of value " + value, () -> model.isCommitted(value));
  }

  void commitValue() {
    commitValues(0, 1, 0);
  }

  void commitValues(int slot, int count, int paddingBytes) {
    for (int i = 0; i < count; i++) {
      awaitCommit(awaitLeader(slot).proposeValue(slot, paddingBytes));
    }
  }

  /** Writes until a replica that misses all of it needs a snapshot of several chunks. */
  void overflowLog(int slot) {
    commitValues(slot, 300, 2000);
    runForMs(3000);
    commitValues(slot, 50, 2000);
  }

  /** Waits until every member holds every committed value of each slot. */
  void awaitConvergence() {
    simulator.pollUntilResolved(
        "no convergence", TIMEOUT_MS, 20, () -> hasConverged() ? null : describeReplicas());
  }

  boolean hasConverged() {
    return IntStream.range(0, ListModel.SLOT_COUNT).allMatch(this::hasConverged);
  }

  private boolean hasConverged(int slot) {
    ReplicaStatus status = findLeaderStatus(slot);
    if (status == null
        || status.appliedIndex() < status.lastIndex()
        || !status.followers().stream().allMatch(ReplicaStatus.Follower::isCaughtUp)) {
      return false;
    }
    for (int memberId : status.membership().getMembers()) {
      ListStateMachine owner = getServer(memberId).findOwner(slot);
      if (owner == null
          || owner.groupId != status.groupId()
          || owner.getLength(slot) != model.getLength(slot)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether every member is current, after one of two processes with one id was retired. A
   * leader's view does not suffice, because it may rest on the retired process's replies.
   */
  boolean hasEveryProcessCaughtUp() {
    if (!hasConverged() || !servers.stream().allMatch(RaftServer::isActive)) {
      return false;
    }
    for (int slot = 0; slot < ListModel.SLOT_COUNT; slot++) {
      ReplicaStatus leaderStatus = requireNonNull(findLeaderStatus(slot));
      for (int memberId : leaderStatus.membership().getMembers()) {
        if (getServer(memberId).getOwnerStatus(slot).term() != leaderStatus.term()
            || hasRecordedReplacement(memberId, leaderStatus)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns whether the record of {@code memberId} replaces the process of any member. */
  private boolean hasRecordedReplacement(int memberId, ReplicaStatus leaderStatus) {
    int groupId = leaderStatus.groupId();
    return getServer(memberId).getHost(groupId).listIncarnations(groupId).stream()
        .filter(recorded -> leaderStatus.membership().isMember(recorded.serverId()))
        .anyMatch(recorded -> getServer(recorded.serverId()).isReplacedBy(groupId, recorded));
  }

  @Nullable ReplicaStatus findLeaderStatus(int slot) {
    RaftServer leader = findLeader(slot);
    return leader == null ? null : leader.getOwnerStatus(slot);
  }

  /** Repeats {@code change} on group 1's leader until it is accepted, then waits for its commit. */
  void changeMembership(Predicate<ReplicaHost> change) {
    changeMembership(0, change);
  }

  void changeMembership(int slot, Predicate<ReplicaHost> change) {
    waitUntil(
        "an accepted membership change",
        () -> {
          RaftServer leader = findLeader(slot);
          return leader != null && change.test(leader.getHost(leader.getOwner(slot).groupId));
        });
    commitValues(slot, 1, 0);
  }

  void addVoter(int serverId) {
    changeMembership(host -> host.addLearner(GROUP_ID, serverId));
    changeMembership(host -> host.promoteLearner(GROUP_ID, serverId, 0));
  }

  void removeMember(int serverId) {
    changeMembership(host -> host.removeMember(GROUP_ID, serverId));
  }

  void transferLeadership(int targetId) {
    RaftServer leader = awaitLeader(0);
    waitUntil(
        "an accepted transfer", () -> leader.getHost().transferLeadership(GROUP_ID, targetId));
    waitUntil("the end of the transfer", () -> getServer(targetId).leadsSlot(0));
  }
}
