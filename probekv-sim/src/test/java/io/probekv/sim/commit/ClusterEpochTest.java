package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.core.loss.LossPlanner;
import io.probekv.core.replication.LossEpochs;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.EpochMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No message passes between a lost log of shard 2 and the accepted one. */
final class ClusterEpochTest extends LostDiskFixture {
  private final SimServer survivor = observer;
  private final List<SimServer> victims = List.of(coordinator, getLeader(2));

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
  void forgottenVotersAreQuarantinedAtTheFirstContact(int rebootCount, boolean isSurvivorErased) {
    List<SimServer> forgotten = acceptLossWithoutTheNewVoters();
    Runnable allowAll =
        network.addFilter(
            sent ->
                !(sent.message() instanceof RaftMessage.Removed
                    || (sent.to() == survivor.getId()
                        && sent.message() instanceof RaftMessage.SnapshotChunk)));
    if (isSurvivorErased) {
      survivor.cutPower();
      survivor.getDisk().wipe();
    }
    forgotten.subList(0, rebootCount).forEach(server -> server.getDisk().crash(true));

    cluster.getServers().forEach(SimServer::start);
    simulator.runForMs(5000);

    assertThat(forgotten).allMatch(server -> server.findShard(2) == null);
    allowAll.run();
    checkAcceptedLogServesEverywhere();
    assertThat(forgotten).allMatch(server -> server.findStatus(2) == null);
  }

  @Test
  void tombstoneOfTheSurvivorGivesNoLostLogTheNewTerm() {
    List<SimServer> forgotten = acceptLossWithoutTheNewVoters();
    cluster.getServers().stream()
        .filter(server -> !forgotten.contains(server))
        .forEach(SimServer::start);
    simulator.runForMs(5000);
    moveReplica(2, survivor);
    simulator.runUntil("the tombstone", 10_000, () -> survivor.findStatus(2) == null);
    Runnable allowRemovals =
        network.addFilter(sent -> !(sent.message() instanceof RaftMessage.Removed));

    forgotten.forEach(server -> server.getDisk().crash(true));
    forgotten.forEach(SimServer::start);

    assertThat(
            simulator.tryRunUntil(
                5000, () -> forgotten.stream().anyMatch(ClusterEpochTest::hasALogInTheNewTerm)))
        .isFalse();
    allowRemovals.run();
    checkAcceptedLogServesEverywhere();
  }

  /** Until the first contact, they cannot be told from a majority that has suffered no fault. */
  @Test
  void isolatedMajorityOfTheLostLogServesOnlyItsOwnClients() {
    List<SimServer> forgotten = acceptLossWithoutTheNewVoters();
    cluster.getRaftInvariants().allowLostLogLeaders();
    Runnable allowEpochs = holdMessages(message -> message instanceof EpochMessage);
    cluster.getServers().forEach(SimServer::start);
    simulator.runForMs(5000);
    forgotten.forEach(this::trustDisk);

    assertThat(readSecondKey(forgotten.get(0))).isEqualTo("lost");
    assertThat(readSecondKey(survivor)).isEqualTo("accepted");
    assertThat(forgotten).noneMatch(server -> LossEpochs.isAfterLoss(server.findStatus(2).term()));
    allowEpochs.run();
    checkAcceptedLogServesEverywhere();
  }

  /** With the new epoch's term, the added voter would be elected by its lost membership. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 10, 100})
  void forgottenVoterThatIsAddedAgainAndRestartsIsNotElected(int restartDelayMs) {
    List<SimServer> forgotten = acceptLossWithoutTheNewVoters();
    SimServer added = forgotten.get(0);
    assertThat(getLeader(2).getNode(2).getReplicaHost().addLearner(2, added.getId())).isTrue();
    simulator.runForMs(500);
    added.start();
    simulator.runUntil(
        "the new term",
        5000,
        () -> added.findStatus(2) == null || LossEpochs.isAfterLoss(added.findStatus(2).term()));
    simulator.runForMs(restartDelayMs);
    added.kill();
    network.partitionServers(listIds(forgotten), listIds(listResumedServers()));
    cluster.getServers().forEach(SimServer::start);
    simulator.runForMs(5000);

    assertThat(forgotten)
        .noneMatch(server -> server.findShard(2) != null && server.getShard(2).isLeader());
    network.healPartitions();
    checkAcceptedLogServesEverywhere();
  }

  @Test
  void secondLossOfTheResumedVotersStopsTheShardAgain() {
    commitValue(coordinator, "first");
    destroyDisks(victims);
    LossPlanner planner = operator.collectInventories();
    ClusterRequest.StartEpoch plan = planner.createPlan(planner.listLosses(), 1);
    operator.executePlan(plan, planner.listAnsweringServers());
    cluster.waitUntilHealthy();
    survivor.kill();
    simulator.runForMs(2000);
    commitValue(coordinator, "second");

    destroyDisks(victims);
    cluster.getServers().forEach(server -> operator.sendRequest(server, plan));
    simulator.runForMs(10_000);

    assertThat(cluster.getLeaderId(2)).isZero();
    assertThat(operator.findLoss(2)).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 10, 100, 2000, 2020, 2100})
  void powerLossDuringTheExecutionLosesNoCopy(int delayMs) {
    commitValue(coordinator, "accepted");
    simulator.runForMs(500);
    destroyDisks(victims);
    requestAcceptance(2);
    simulator.runForMs(delayMs);

    cluster.getServers().forEach(SimServer::cutPower);
    destroyDisks(List.of());
    acceptLoss(2);

    checkAcceptedLogServesEverywhere();
  }

  @Test
  void olderCopyRemainsUntilTheResumedShardHasALeader() {
    commitValue(coordinator, "accepted");
    simulator.runForMs(500);
    survivor.kill();
    SimServer successor = moveReplica(2, survivor);
    commitValue(coordinator, "lost");
    destroyDisks(victims);
    assertThat(operator.findLoss(2).sourceId()).isEqualTo(successor.getId());
    requestAcceptance(2);

    destroyDisks(List.of(successor));
    acceptLoss(2);

    checkAcceptedLogServesEverywhere();
  }

  /** The child's keys are in transit between two replicas of the survivor too. */
  @Test
  void noLossIsListedWhileTheSourceWritesItsCopies() {
    commitValue(coordinator, "accepted");
    simulator.runForMs(500);
    survivor.kill();
    splitAt(secondKey.getSlot());
    destroyDisks(victims);
    survivor.getDisk().setExtraLatencyMicros(300_000);
    requestAcceptance(2);

    for (int i = 0; i < 100; i++) {
      assertThat(operator.collectInventories().listLosses()).isEmpty();
      simulator.runForMs(50);
    }

    survivor.getDisk().setExtraLatencyMicros(0);
    checkAcceptedLogServesEverywhere();
  }

  @Test
  void firstServerRefusesTheSecondOfTwoConcurrentPlans() {
    destroyDisks(victims);
    LossPlanner planner = operator.collectInventories();
    SimServer first = cluster.getServer(planner.listAnsweringServers().get(0));

    assertThat(operator.sendRequest(first, planner.createPlan(planner.listLosses(), 1)))
        .isEqualTo(OK);
    assertThat(operator.sendRequest(first, planner.createPlan(planner.listLosses(), 2)))
        .isInstanceOf(Reply.Failure.class);
  }

  @Test
  void serversOfTwoEpochsWithOneNumberRefuseEachOtherUntilOneSideIsErased() {
    commitValue(coordinator, "accepted");
    simulator.runForMs(500);
    destroyDisks(victims);
    LossPlanner planner = operator.collectInventories();
    SimServer diverged = getLeader(1);
    network.isolateServer(diverged.getId());
    operator.sendRequest(diverged, planner.createPlan(planner.listLosses(), 1));
    acceptLoss(2);

    network.healPartitions();
    simulator.runForMs(5000);

    assertThat(diverged.findStatus(1).leaderId()).isZero();
    assertThatThrownBy(operator::collectInventories).hasMessageContaining("empty directories");
    diverged.cutPower();
    diverged.setStartMap(survivor.getMap());
    destroyDisks(List.of(diverged));
    checkAcceptedLogServesEverywhere();
  }

  /** The second side has accepted one or two losses, so its number may equal the first's. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void commonEpochJoinsServersThatHaveResumedDifferentShards(int secondLossCount) {
    List<SimServer> secondSide = listResumedServers();
    List<SimServer> firstSide =
        cluster.getServers().stream().filter(server -> !secondSide.contains(server)).toList();
    secondSide.forEach(SimServer::kill);
    acceptLossOfTwoDisks(firstSide);
    commitWrite(firstSide.get(0), SimTransaction.createPut(firstKey, "first"));
    firstSide.forEach(SimServer::kill);
    for (int i = 0; i < secondLossCount; i++) {
      acceptLossOfTwoDisks(secondSide);
    }
    commitValue(survivor, "accepted");
    cluster.getServers().forEach(SimServer::start);
    simulator.runForMs(5000);

    LossPlanner planner = operator.collectInventories();
    assertThat(planner.hasIndependentEpochs()).isTrue();
    assertThat(planner.listLosses()).isEmpty();
    operator.executePlan(planner.createPlan(List.of(), 1), planner.listAnsweringServers());

    checkAcceptedLogServesEverywhere();
    restartServers();
    assertThat(readBothKeys()).containsExactly("first", "accepted");
    assertThat(operator.collectInventories().hasIndependentEpochs()).isFalse();
    destroyDisks(victims);
    acceptLoss(2);
    checkAcceptedLogServesEverywhere();
  }

  /** Starts only {@code servers}, of which the first keeps its disk. */
  private void acceptLossOfTwoDisks(List<SimServer> servers) {
    for (SimServer server : servers.subList(1, 3)) {
      server.cutPower();
      server.getDisk().wipe();
    }
    servers.forEach(SimServer::start);
    simulator.runForMs(6000);
    assertThat(operator.acceptLosses(groupId -> true)).isNotEmpty();
    simulator.runForMs(10_000);
    servers.forEach(this::trustDisk);
  }

  @Test
  void acceptanceFinalizesTheUpgradeWithoutThePlacementGroup() {
    new LostDiskFixture(ClusterVersions.SECOND) {
      {
        destroyDisks(List.of(coordinator, getLeader(2)));
        assertThat(cluster.getLeaderId(ClusterMap.PLACEMENT_GROUP_ID)).isZero();
        assertThat(operator.findLoss(2)).isNotNull();
        assertThat(observer.getSavedClusterVersion()).isEqualTo(ClusterVersions.SECOND);

        acceptLoss(2);

        cluster.waitUntilHealthy();
        assertThat(cluster.getServers())
            .allMatch(server -> server.getSavedClusterVersion() == ClusterVersions.THIRD);
      }
    };
  }

  /**
   * Returns the two voters that have replaced {@link #victims} in the lost log. They and a third
   * server are down, so that no running server knows of the moves.
   */
  private List<SimServer> acceptLossWithoutTheNewVoters() {
    commitValue(coordinator, "old");
    simulator.runForMs(500);
    survivor.kill();
    List<SimServer> forgotten = victims.stream().map(victim -> moveReplica(2, victim)).toList();
    for (int i = 0; i < 20; i++) {
      commitValue(coordinator, "lost");
    }
    cluster.getServers().forEach(SimServer::kill);
    simulator.runForMs(1000);
    for (SimServer victim : victims) {
      victim.getDisk().wipe();
      victim.setStartMap(survivor.getMap());
    }
    listResumedServers().forEach(SimServer::start);
    simulator.runForMs(6000);
    trustDisk(survivor);
    acceptLoss(2);
    commitValue(survivor, "accepted");
    return forgotten;
  }

  private static boolean hasALogInTheNewTerm(SimServer server) {
    ReplicaStatus status = server.findStatus(2);
    return status != null && status.lastIndex() > 0 && LossEpochs.isAfterLoss(status.term());
  }

  private List<SimServer> listResumedServers() {
    return List.of(survivor, victims.get(0), victims.get(1));
  }

  private static List<Integer> listIds(List<SimServer> servers) {
    return servers.stream().map(SimServer::getId).toList();
  }

  private void commitValue(SimServer server, String value) {
    commitWrite(server, SimTransaction.createPut(secondKey, value));
  }

  private String readSecondKey(SimServer server) {
    return awaitValues(beginTransaction(server).readKeys(secondKey)).get(0);
  }

  private void checkAcceptedLogServesEverywhere() {
    cluster.waitUntilHealthy();
    simulator.runForMs(10_000);
    assertThat(cluster.getServers()).map(this::readSecondKey).containsOnly("accepted");
  }
}
