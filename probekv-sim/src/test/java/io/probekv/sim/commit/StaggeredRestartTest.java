package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.PlacementMessage.ClockReading;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Timestamps follow real time, whatever the order of restarts and the wall clocks. */
final class StaggeredRestartTest extends TwoShardFixture {
  private static final long HOUR_MS = 3_600_000;

  /** The servers of shard 2, which stop 25 s before the commit on shard 1. */
  private final List<SimServer> earlyServers = List.of(getLeader(2), coordinator, observer);

  private final List<SimServer> lateServers =
      cluster.getServers().stream().filter(server -> !earlyServers.contains(server)).toList();

  StaggeredRestartTest() {
    super(NodeSettings.DEFAULT);
  }

  private void stopEarlyServersAndCommit(boolean hasSavedTime) {
    if (hasSavedTime) {
      simulator.runForMs(1000);
    }
    earlyServers.forEach(SimServer::kill);
    simulator.runForMs(25_000);
    commitWrite(getLeader(1), createAdd(firstKey, 1));
  }

  @ParameterizedTest
  @CsvSource({
    "0, false, true", "-10000, false, true", "-3600000, false, true",
    "0, true, true", "-10000, true, true", "-3600000, true, true",
    "0, false, false", "-10000, false, false", "-3600000, false, false",
    "0, true, false", "-10000, true, false", "-3600000, true, false"
  })
  void snapshotOfServersThatRestartAloneOmitsNoEarlierCommit(
      long skewMs, boolean isPartitioned, boolean hasSavedTime) {
    stopEarlyServersAndCommit(hasSavedTime);
    if (isPartitioned) {
      network.partitionServers(listIds(earlyServers), listIds(lateServers));
    } else {
      lateServers.forEach(SimServer::kill);
    }
    startServers(earlyServers, skewMs);
    CompletableFuture<Reply> commit = beginTransaction(coordinator).commit(createAdd(secondKey, 1));
    simulator.runForMs(500);
    SimTransaction snapshot =
        coordinator.openConnection(0).beginTransaction(new TxnOptions(true, 0, 0, ""));
    CompletableFuture<Reply> firstRead = snapshot.readKeys(secondKey);
    simulator.runForMs(200);

    network.healPartitions();
    lateServers.forEach(SimServer::start);
    cluster.waitUntilHealthy();

    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
    assertThat(awaitValues(firstRead)).hasSize(1);
    assertThat(awaitValues(snapshot.readKeys(firstKey))).containsExactly("1");
    assertThat(readBothKeys()).containsExactly("1", "1");
  }

  /** The feed's order is that of these timestamps. */
  @ParameterizedTest
  @ValueSource(longs = {0, -10_000, -HOUR_MS})
  void commitsResumeAtALaterTimeOnceAServerOfEveryQuorumHasAnswered(long skewMs) {
    stopEarlyServersAndCommit(/* hasSavedTime= */ true);
    long earlierMicros = readClusterTime(getLeader(1));
    lateServers.forEach(SimServer::kill);
    startServers(earlyServers.subList(0, 2), skewMs);
    startServers(lateServers.subList(0, 1), skewMs);
    assertThat(coordinator.getNode(0).describeClockWait())
        .contains(listIds(lateServers.subList(1, 3)).toString());

    startServers(lateServers.subList(1, 2), skewMs);

    assertThat(coordinator.getNode(0).describeClockWait()).isEmpty();
    assertThat(readClusterTime(coordinator)).isGreaterThan(earlierMicros);
    commitWrite(coordinator, createAdd(secondKey, 1));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -10_000, -HOUR_MS})
  void serversWithoutASavedTimeResumeAtALaterTimeFromTheirLogs(long skewMs) {
    stopEarlyServersAndCommit(/* hasSavedTime= */ false);
    long earlierMicros = readClusterTime(getLeader(1));
    lateServers.forEach(SimServer::kill);
    startServers(earlyServers.subList(0, 2), skewMs);
    startServers(lateServers.subList(0, 2), skewMs);

    assertThat(coordinator.getNode(0).describeClockWait()).isEmpty();
    assertThat(readClusterTime(coordinator)).isGreaterThan(earlierMicros);
    commitWrite(coordinator, createAdd(secondKey, 1));
  }

  @Test
  void serverWithAnOutdatedMapWaitsForTheReplicasThatOthersKnow() {
    stopEarlyServersAndCommit(/* hasSavedTime= */ true);
    lateServers.forEach(SimServer::kill);
    ClusterMap map = coordinator.getMap();
    ShardInfo shard = map.shards().get(0);
    ShardInfo outdatedShard =
        new ShardInfo(1, shard.firstSlot(), shard.endSlot(), listIds(earlyServers), 0);
    coordinator.setStartMap(
        new ClusterMap(
            map.clusterId(),
            map.version(),
            map.servers(),
            List.of(outdatedShard, map.shards().get(1)),
            map.placementGroup()));
    // The other servers' maps would correct it.
    network.addFilter(envelope -> envelope.message() instanceof ClockReading);

    startServers(earlyServers, -HOUR_MS);

    assertThat(coordinator.getNode(0).describeClockWait()).isNotEmpty();
  }

  @Test
  void trustDiskEndsTheWaitOfAllServers() {
    stopEarlyServersAndCommit(/* hasSavedTime= */ true);
    lateServers.forEach(SimServer::kill);
    startServers(earlyServers, 0);
    assertThat(observer.getNode(0).describeClockWait()).isNotEmpty();

    trustDisk(observer);
    simulator.runForMs(500);

    commitWrite(coordinator, createAdd(secondKey, 1));
  }

  @Test
  void refusedTrustDiskDoesNotEndTheWait() {
    stopEarlyServersAndCommit(/* hasSavedTime= */ true);
    lateServers.forEach(SimServer::kill);
    observer.getDisk().wipe();
    startServers(List.of(coordinator, observer), 0);

    trustDisk(observer);
    simulator.runForMs(500);

    assertThat(coordinator.getNode(0).describeClockWait()).isNotEmpty();
  }

  @Test
  void messagesThatAwaitTheTimeAreBoundedInBytes() {
    stopEarlyServersAndCommit(/* hasSavedTime= */ true);
    lateServers.forEach(SimServer::kill);
    startServers(earlyServers, 0);
    List<Key> keys = Collections.nCopies(1000, Key.of("{" + secondKey + "}" + "k".repeat(4000)));
    for (int index = 1; index <= 20; index++) {
      TxnId txnId = new TxnId(observer.getId(), 0, 1, index);
      var read =
          new ShardMessage.ReadSnapshot(
              1, txnId, 1, ShardMessage.SnapshotMode.READ_LATEST, 0, keys);
      network.deliverMessage(new Envelope(observer.getId(), coordinator.getId(), read));
    }
    simulator.runForMs(500);
    List<Envelope> redirects =
        network.recordMessages(sent -> sent.message() instanceof CoordinatorMessage.Redirect);

    trustDisk(coordinator);
    simulator.runForMs(500);

    assertThat(redirects).hasSizeBetween(1, 4);
  }

  private void startServers(List<SimServer> servers, long skewMs) {
    // The last clock readings of killed servers are in flight.
    simulator.runForMs(100);
    for (SimServer server : servers) {
      server.setClockSkewMs(skewMs);
      server.start();
    }
    simulator.runForMs(3000);
  }

  private long readClusterTime(SimServer server) {
    List<Envelope> readings =
        network.recordMessages(
            envelope ->
                envelope.from() == server.getId() && envelope.message() instanceof ClockReading);
    simulator.runUntil("a clock reading", 2000, () -> !readings.isEmpty());
    ClockReading reading = (ClockReading) readings.get(0).message();
    assertThat(reading.isSet()).isTrue();
    return reading.timeMicros();
  }

  private static List<Integer> listIds(List<SimServer> servers) {
    return servers.stream().map(SimServer::getId).toList();
  }
}
