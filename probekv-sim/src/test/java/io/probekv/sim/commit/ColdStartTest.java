package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.core.replication.host.ReplicaHost;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.PlacementMessage.ClockReading;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.cluster.SimServer;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Shard 1 commits long after the servers of shard 2 have stopped, and no saved time or map shows
 * that. All servers then restart with slow wall clocks, and one of those that committed starts
 * last.
 */
final class ColdStartTest extends TwoShardFixture {
  private static final long OUTAGE_MS = 25_000;

  private final SimServer leader = getLeader(1);
  private final SimServer witness = listFollowers(1).get(0);
  private final SimServer third = listFollowers(1).get(1);
  private final ClusterMap initialMap = cluster.getMap();

  ColdStartTest() {
    super(NodeSettings.DEFAULT, 2);
    simulator.runForMs(2000);
  }

  @Test
  void oldDiskThatRecoversWithoutTheTimeAndRestartsGivesTheTimeOfItsLog() {
    Runnable restoreCopy = witness.copyDirectory();
    killServersExcept(leader, witness);
    long earlierTimestamp = commitAfterOutage(leader, firstKey);
    witness.cutPower();
    restoreCopy.run();
    Runnable resumeReadings = holdMessages(ClockReading.class::isInstance);
    List.of(witness, third).forEach(SimServer::start);
    simulator.runUntil("the recovery", 5000, () -> hasStatus(witness, ReplicaStatus.Role.FOLLOWER));
    simulator.runForMs(100);
    killServersExcept();
    resumeReadings.run();

    assertResumesLaterWithout(leader, earlierTimestamp);
  }

  @Test
  void followerThatAcknowledgesWithoutTheTimeGivesTheTimeOfItsLog() {
    killServersExcept(leader);
    Runnable resumeReadings = holdMessages(ClockReading.class::isInstance);
    witness.start();
    long earlierTimestamp = commitAfterOutage(leader, firstKey);
    killServersExcept();
    resumeReadings.run();

    assertResumesLaterWithout(leader, earlierTimestamp);
  }

  @Test
  void commitBetweenAPauseAndTheNextSavedTimeIsInTheLog() {
    killServersExcept(leader, witness);
    witness.getProcess().pause();
    simulator.runForMs(OUTAGE_MS);
    witness.getProcess().resume();
    simulator.runUntil("a leader", 5000, () -> cluster.getLeaderId(1) != 0);
    commitWrite(getLeader(1), createAdd(firstKey, 1));
    long earlierTimestamp = readSnapshotTimestamp(leader, firstKey);
    killServersExcept();

    assertResumesLaterWithout(leader, earlierTimestamp);
  }

  @Test
  void voterThatIsInNoMapIsAwaitedIfTheOtherServerOfItsQuorumHasLostItsDisk() {
    SimServer newVoter =
        Stream.of(getLeader(2), coordinator, observer)
            .filter(server -> server.getZone().equals(third.getZone()))
            .findFirst()
            .orElseThrow();
    holdMapUpdates();
    changeMembership(host -> host.addLearner(1, newVoter.getId()));
    changeMembership(host -> host.promoteLearner(1, newVoter.getId(), third.getId()));
    changeMembership(host -> host.removeMember(1, third.getId()));
    simulator.runForMs(20);
    killServersExcept(leader, newVoter);
    long earlierTimestamp = commitAfterOutage(leader, firstKey);
    killServersExcept();
    leader.getDisk().wipe();
    leader.deleteSavedTime();
    cluster.getServers().forEach(server -> server.setStartMap(initialMap));

    assertResumesLaterOnlyWith(newVoter, earlierTimestamp);
  }

  @Test
  void childThatIsInNoMapIsAwaitedIfOnlyItsParentHasRecovered() {
    Key childKey = cluster.findKey(1, "child");
    Runnable restoreCopy = witness.copyDirectory();
    third.kill();
    assertThat(
            cluster.awaitReply(
                leader.openConnection(0).sendRequest(new ClusterRequest.Split(childKey.getSlot()))))
        .isEqualTo(OK);
    killServersExcept(leader, witness);
    long earlierTimestamp = commitAfterOutage(leader, childKey);
    witness.cutPower();
    restoreCopy.run();
    holdMapUpdates();
    Runnable resumeMessages =
        holdMessages(
            message ->
                message instanceof ClockReading
                    || (message instanceof RaftMessage raft && raft.groupId() > 2));
    // The child starts only after a checkpoint of the parent.
    List.of(witness, third).forEach(server -> server.getDisk().setStoreStalled(true));
    List.of(witness, third).forEach(SimServer::start);
    simulator.runUntil("the recovery", 5000, () -> hasStatus(witness, ReplicaStatus.Role.FOLLOWER));
    simulator.runForMs(20);
    killServersExcept();
    resumeMessages.run();
    List.of(witness, third).forEach(server -> server.getDisk().setStoreStalled(false));
    cluster.getServers().forEach(server -> server.setStartMap(initialMap));

    assertResumesLaterOnlyWith(leader, earlierTimestamp);
  }

  private void holdMapUpdates() {
    holdMessages(
        message -> message instanceof PlacementMessage && !(message instanceof ClockReading));
  }

  private void changeMembership(Predicate<ReplicaHost> tryChange) {
    simulator.runUntil(
        "a membership change", 5000, () -> tryChange.test(leader.getNode(1).getReplicaHost()));
  }

  private static boolean hasStatus(SimServer server, ReplicaStatus.Role role) {
    ReplicaStatus status = server.findStatus(1);
    return status != null && status.role() == role;
  }

  private void killServersExcept(SimServer... survivors) {
    cluster.getServers().stream()
        .filter(server -> !List.of(survivors).contains(server))
        .forEach(SimServer::kill);
    // The last messages of killed servers are in flight.
    simulator.runForMs(100);
  }

  private long commitAfterOutage(SimServer server, Key key) {
    simulator.runForMs(OUTAGE_MS);
    commitWrite(server, createAdd(key, 1));
    return readSnapshotTimestamp(server, key);
  }

  private void assertResumesLaterWithout(SimServer missing, long earlierTimestamp) {
    preventElection();
    startServersExcept(missing);

    assertThat(readSnapshotTimestamp(getLeader(2), secondKey)).isGreaterThan(earlierTimestamp);
  }

  private void assertResumesLaterOnlyWith(SimServer missing, long earlierTimestamp) {
    Runnable allowElection = preventElection();
    startServersExcept(missing);
    assertThat(getLeader(2).getNode(0).describeClockWait())
        .contains(List.of(missing.getId()).toString());

    allowElection.run();
    missing.start();
    simulator.runForMs(3000);

    assertThat(readSnapshotTimestamp(getLeader(2), secondKey)).isGreaterThan(earlierTimestamp);
  }

  /** An election would apply the log of shard 1, and so reveal its timestamps and splits. */
  private Runnable preventElection() {
    return holdMessages(message -> message instanceof RaftMessage raft && raft.groupId() == 1);
  }

  private void startServersExcept(SimServer missing) {
    cluster.getServers().forEach(server -> server.setClockSkewMs(-3_600_000));
    cluster.getServers().stream().filter(server -> server != missing).forEach(SimServer::start);
    simulator.runForMs(3000);
  }
}
