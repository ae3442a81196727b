package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.PlacementMessage.ClockReading;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One voter of shard 2, the survivor, keeps running while its time falls behind. Shard 1 commits
 * and stops. Then another voter of shard 2 starts, and reaches only the survivor.
 */
final class StaleTimeTest extends TwoShardFixture {
  private static final long HOUR_MS = 3_600_000;
  private static final long OUTAGE_MS = 25_000;

  private final SimServer survivor = getLeader(2);
  private final SimServer starter = coordinator;
  private final List<SimServer> firstShardServers =
      List.of(getLeader(1), listFollowers(1).get(0), listFollowers(1).get(1));
  private final List<SimServer> otherServers =
      cluster.getServers().stream().filter(server -> server != survivor).toList();

  StaleTimeTest() {
    super(NodeSettings.DEFAULT, 2);
    simulator.runForMs(2000);
  }

  @Test
  void timeOfAServerThatMissedAColdStartIsRefused() {
    network.isolateServer(survivor.getId());
    restartOthersAnHourAhead();
    simulator.runForMs(3000);
    killServers(List.of(starter, observer));
    long earlierTimestamp = commitOnFirstShardAndStop();

    network.healPartitions();
    starter.start();

    assertNextCommitFollows(earlierTimestamp);
  }

  @Test
  void serverThatReportedButNeverLearnedTheNewTimeRefusesTheOldOne() {
    network.isolateServer(survivor.getId());
    Runnable deliverTime =
        network.addFilter(
            envelope ->
                firstShardServers.contains(cluster.getServer(envelope.to())) || !hasTime(envelope));
    restartOthersAnHourAhead();
    recordReading(firstShardServers.get(0));
    killServers(List.of(starter, observer));
    long earlierTimestamp = commitOnFirstShardAndStop();

    deliverTime.run();
    network.healPartitions();
    starter.start();

    assertNextCommitFollows(earlierTimestamp);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timeOfASuspendedServerIsRefused(boolean hasQueuedReadings) {
    killServers(List.of(starter, observer));
    Runnable resumeSurvivor = survivor.getProcess().suspend();
    if (hasQueuedReadings) {
      // Such a reading precedes the commit, but is handled after the suspension.
      ClockReading reading = recordReading(firstShardServers.get(0));
      network.deliverMessage(
          new Envelope(firstShardServers.get(0).getId(), survivor.getId(), reading));
    }
    network.isolateServer(survivor.getId());
    long earlierTimestamp = commitOnFirstShardAndStop();

    network.healPartitions();
    resumeSurvivor.run();
    starter.start();

    assertNextCommitFollows(earlierTimestamp);
  }

  @Test
  void suspendedServerGivesNoTimeToACandidate() {
    List<Envelope> requests =
        network.recordMessages(envelope -> envelope.message() instanceof RaftMessage.VoteRequest);
    cluster.getServers().forEach(SimServer::kill);
    cluster.getServers().forEach(SimServer::start);
    simulator.runForMs(3000);
    Runnable resumeSurvivor = survivor.getProcess().suspend();
    killServers(otherServers);
    simulator.runForMs(3000);
    starter.start();
    List<Envelope> readings = network.recordMessages(StaleTimeTest::hasTime);

    resumeSurvivor.run();
    // The request precedes the survivor's timers.
    survivor.getNode(0).handleMessage(starter.getId(), requests.get(0).message());
    simulator.runForMs(1000);

    assertThat(readings).isEmpty();
  }

  @Test
  void startingServerRefusesAReadingThatWaitedThroughItsPause() {
    killServers(List.of(starter, observer));
    simulator.runForMs(OUTAGE_MS);
    ClockReading reading = recordReading(survivor);
    killServers(List.of(survivor));
    network.isolateServer(starter.getId());
    starter.start();
    simulator.runForMs(100);
    starter.getProcess().pause();
    network.deliverMessage(new Envelope(survivor.getId(), starter.getId(), reading));
    long earlierTimestamp = commitOnFirstShardAndStop();

    network.healPartitions();
    starter.getProcess().resume();
    survivor.start();

    assertNextCommitFollows(earlierTimestamp);
  }

  @Test
  void serverThatMissedAColdStartReportsItsLogsToTheNext() {
    network.isolateServer(survivor.getId());
    restartOthersAnHourAhead();
    simulator.runForMs(3000);
    killServers(List.of(starter, observer));
    long earlierTimestamp = commitOnFirstShardAndStop();

    network.healPartitions();
    List.of(starter, firstShardServers.get(0), firstShardServers.get(1)).forEach(SimServer::start);
    simulator.runForMs(3000);

    assertThat(readSnapshotTimestamp(survivor, secondKey)).isGreaterThan(earlierTimestamp);
  }

  @Test
  void soleSurvivorOfTheCurrentGenerationGivesItsTime() {
    cluster.getServers().forEach(SimServer::kill);
    cluster.getServers().forEach(SimServer::start);
    simulator.runForMs(3000);
    killServers(otherServers);

    starter.start();
    simulator.runForMs(3000);

    commitWrite(survivor, createAdd(secondKey, 1));
  }

  @Test
  void stepOfBothWallClocksStopsNoPairOfVotersAndMovesNoTimestamp() {
    long earlierTimestamp = readSnapshotTimestamp(survivor, secondKey);
    killServers(otherServers.stream().filter(server -> server != starter).toList());

    List.of(survivor, starter).forEach(server -> server.setClockSkewMs(HOUR_MS));
    commitWrite(survivor, createAdd(secondKey, 1));

    assertThat(readSnapshotTimestamp(survivor, secondKey) - earlierTimestamp)
        .isBetween(1L, 1_000_000L);
  }

  @Test
  void stepOfAllWallClocksDuringAPartitionMovesNoTimestamp() {
    long earlierTimestamp = readSnapshotTimestamp(survivor, secondKey);
    cluster.getServers().forEach(server -> network.isolateServer(server.getId()));
    cluster.getServers().forEach(server -> server.setClockSkewMs(HOUR_MS));
    simulator.runForMs(3000);
    // Requests then arrive before any reply.
    Runnable deliverReplies =
        network.addFilter(
            envelope ->
                !(envelope.message() instanceof ClockReading reading) || reading.requestsReply());
    network.healPartitions();
    simulator.runForMs(500);
    deliverReplies.run();
    simulator.runForMs(3000);

    assertThat(readSnapshotTimestamp(survivor, secondKey) - earlierTimestamp)
        .isBetween(1L, 10_000_000L);
  }

  @Test
  void stepOfAllWallClocksMovesNoTimestampIfAMinorityRestarts() {
    long earlierTimestamp = readSnapshotTimestamp(survivor, secondKey);
    cluster.getServers().forEach(server -> network.isolateServer(server.getId()));
    cluster.getServers().forEach(server -> server.setClockSkewMs(HOUR_MS));
    killServers(List.of(cluster.getServer(1)));
    cluster.getServer(1).start();
    simulator.runForMs(3000);
    Runnable connectOthers =
        network.addFilter(envelope -> envelope.from() == 1 || envelope.to() == 1);
    network.healPartitions();
    simulator.runForMs(3000);
    connectOthers.run();
    simulator.runForMs(3000);

    assertThat(readSnapshotTimestamp(survivor, secondKey) - earlierTimestamp)
        .isBetween(1L, 15_000_000L);
  }

  @Test
  void stepOfAllWallClocksMovesNoTimestampAfterTheRunningServersConfirmEachOther() {
    long earlierTimestamp = readSnapshotTimestamp(survivor, secondKey);
    long generation = recordReading(survivor).validity().generation();
    cluster.getServers().forEach(server -> network.isolateServer(server.getId()));
    cluster.getServers().forEach(server -> server.setClockSkewMs(HOUR_MS));
    killServers(List.of(cluster.getServer(1)));
    cluster.getServer(1).start();
    simulator.runForMs(3000);
    // Server 1 has their reports, but its proposal reaches them only once they have the time.
    AtomicBoolean hasProposed = new AtomicBoolean();
    Runnable deliverProposal =
        network.addFilter(
            envelope -> {
              if (envelope.from() == 1
                  && envelope.message() instanceof ClockReading reading
                  && reading.validity() != null
                  && reading.validity().generation() > generation) {
                hasProposed.set(true);
                return false;
              }
              return (envelope.from() == 1 || envelope.to() == 1)
                  ? !hasProposed.get()
                  : hasProposed.get();
            });
    network.healPartitions();
    simulator.runForMs(3000);
    assertThat(hasProposed).isTrue();
    deliverProposal.run();
    simulator.runForMs(3000);

    assertThat(readSnapshotTimestamp(survivor, secondKey) - earlierTimestamp)
        .isBetween(1L, 15_000_000L);
  }

  @Test
  void serverThatCouldNotSendInAColdStartStopsNoShardAtItsReturn() {
    int muteId = 3;
    killServers(cluster.getServers());
    Runnable repairLinks = network.addFilter(envelope -> envelope.from() != muteId);
    // It has all reports first. Servers 4 to 6, whose proposals would be later, never have all.
    Runnable connectOthers = network.addFilter(envelope -> envelope.to() == muteId);
    Runnable connectAll =
        network.addFilter(envelope -> envelope.to() <= muteId || envelope.from() <= muteId);
    cluster.getServers().forEach(SimServer::start);
    simulator.runForMs(3000);
    connectOthers.run();
    simulator.runForMs(5000);
    connectAll.run();
    simulator.runForMs(3000);
    boolean isOnFirstShard = firstShardServers.contains(cluster.getServer(muteId));
    killServers(isOnFirstShard ? List.of(starter, observer) : firstShardServers);

    repairLinks.run();
    simulator.runForMs(3000);

    commitWrite(cluster.getServer(muteId), createAdd(isOnFirstShard ? firstKey : secondKey, 1));
  }

  private void restartOthersAnHourAhead() {
    killServers(otherServers);
    otherServers.forEach(server -> server.setClockSkewMs(HOUR_MS));
    otherServers.forEach(SimServer::start);
  }

  private void killServers(List<SimServer> servers) {
    servers.forEach(SimServer::kill);
    // The last messages of killed servers are in flight.
    simulator.runForMs(100);
  }

  private ClockReading recordReading(SimServer sender) {
    List<Envelope> readings =
        network.recordMessages(envelope -> envelope.from() == sender.getId() && hasTime(envelope));
    simulator.runUntil("a reading", 5000, () -> !readings.isEmpty());
    return (ClockReading) readings.get(0).message();
  }

  private static boolean hasTime(Envelope envelope) {
    return envelope.message() instanceof ClockReading reading && reading.isSet();
  }

  private long commitOnFirstShardAndStop() {
    simulator.runForMs(OUTAGE_MS);
    commitWrite(getLeader(1), createAdd(firstKey, 1));
    long timestamp = readSnapshotTimestamp(getLeader(1), firstKey);
    killServers(firstShardServers);
    return timestamp;
  }

  /** Shard 2 commits nothing until the servers of shard 1 are back, and then at a later time. */
  private void assertNextCommitFollows(long earlierTimestamp) {
    simulator.runForMs(3000);
    CompletableFuture<Reply> commit = beginTransaction(survivor).commit(createAdd(secondKey, 1));
    assertThat(cluster.awaitReply(commit)).isNotEqualTo(OK);
    assertThat(List.of(survivor, starter))
        .allMatch(server -> server.getNode(0).describeClockWait().contains("trust-disk"));

    firstShardServers.forEach(SimServer::start);
    simulator.runForMs(3000);

    assertThat(readSnapshotTimestamp(survivor, secondKey)).isGreaterThan(earlierTimestamp);
  }
}
