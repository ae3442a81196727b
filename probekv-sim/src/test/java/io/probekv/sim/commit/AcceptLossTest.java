package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.StripeMessage;
import io.probekv.protocol.stripe.StripeValue;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.LossOperator;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two disks of a group are lost after its third replica has missed some entries. */
final class AcceptLossTest extends TwoShardFixture {
  private final LossOperator operator = new LossOperator(cluster);

  @Test
  void deposedLeaderDiscardsACommitThatItsSuccessorAborted() {
    cluster.allowDiscardedStates();
    SimServer deposed = getLeader(1);
    List<SimServer> victims = stopSurvivor(2, observer);
    Runnable resume = holdMessages(message -> message instanceof ShardMessage.Decide);
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    resume.run();
    listFollowers(1).forEach(follower -> network.blockLink(deposed.getId(), follower.getId()));
    heldMessages.forEach(network::deliverMessage);
    simulator.runForMs(10);
    assertThat(deposed.getShard(1).readAppliedValue(firstKey)).isNotNull();
    network.isolateServer(deposed.getId());

    destroyDisks(victims, observer);
    acceptLosses();
    assertThat(readBothKeys()).containsOnlyNulls();
    network.healPartitions();
    simulator.runForMs(5000);
    assertThat(deposed.getShard(1).readAppliedValue(firstKey)).isNull();
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    simulator.runForMs(1000);
    assertThat(deposed.getShard(1).readAppliedValue(firstKey)).asString().isEqualTo("1");
  }

  @Test
  void creditsCountWhileARestoredMergeOfRecreatedStripesIsInDoubt() {
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    restripeSecondKey(0, 1);
    Runnable resumeDecisions = holdMessages(message -> message instanceof ShardMessage.Decide);
    restripeSecondKey(1, 0);
    waitUntilPrepared(1, 2);
    // The survivor has the merge's prepare, but neither its outcome nor the next stripe.
    List<SimServer> victims = stopSurvivor(2, observer);
    resumeDecisions.run();
    heldMessages.forEach(network::deliverMessage);
    restripeSecondKey(0, 1);
    assertThat(getLeader(1).getShard(1).readAppliedValue(secondKey.getStripe(1))).isNotNull();
    destroyDisks(victims, observer);
    Runnable resumeReports = holdMessages(message -> message instanceof ShardMessage.VoteReport);
    acceptLosses();
    // The coordinator asks for a lease of the stripe.
    network.deliverMessage(
        new Envelope(
            coordinator.getId(),
            getLeader(2).getId(),
            new StripeMessage.QueryStripes(2, 0, secondKey)));
    simulator.runForMs(20);

    List<CompletableFuture<Reply>> credits = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      credits.add(startCommit());
      simulator.runForMs(20);
    }
    resumeReports.run();
    long commitCount = credits.stream().map(cluster::awaitReply).filter(OK::equals).count();
    simulator.runForMs(5000);

    assertThat(commitCount).isPositive();
    assertThat(readBothKeys()).containsOnly(Long.toString(1 + commitCount));
  }

  @Test
  void hintThatWaitedInAPausedServersSocketEndsWithItsEpoch() {
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    restripeSecondKey(0, 1);
    SimServer paused = listFollowers(1).get(0);
    paused.getProcess().pause();
    network.deliverMessage(
        new Envelope(
            paused.getId(), getLeader(2).getId(), new StripeMessage.QueryStripes(2, 0, secondKey)));
    simulator.runForMs(50);
    destroyDisks(List.of(getLeader(2), coordinator, observer), observer);
    acceptLosses();

    paused.getProcess().resume();
    simulator.runForMs(800);
    for (int i = 0; i < 5; i++) {
      var commit = beginTransaction(paused).commit(createAdd(firstKey, 1), createAdd(secondKey, 1));
      assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
    }
    simulator.runForMs(5000);
    assertThat(readBothKeys()).containsExactly("6", "5");
  }

  @Test
  void creditThatWasRoutedInALostEpochIsNotResentInTheNext() {
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    restripeSecondKey(0, 1);
    SimServer paused = listFollowers(1).get(0);
    network.deliverMessage(
        new Envelope(
            paused.getId(), getLeader(2).getId(), new StripeMessage.QueryStripes(2, 0, secondKey)));
    simulator.runForMs(50);
    Runnable deliverPrepares = holdMessages(ShardMessage.Prepare.class::isInstance);
    var commit = beginTransaction(paused).commit(createAdd(firstKey, 1), createAdd(secondKey, 1));
    simulator.runUntil("a prepare", 100, () -> !heldMessages.isEmpty());
    paused.getProcess().pause();
    deliverPrepares.run();
    destroyDisks(List.of(getLeader(2), coordinator, observer), observer);
    acceptLosses();

    paused.getProcess().resume();

    assertThat(SimTransaction.getErrorCode(cluster.awaitReply(commit)))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    simulator.runForMs(5000);
    assertThat(readBothKeys()).containsExactly("1", null);
  }

  @Test
  void creditsAvoidStripesThatAReplicaOfTheBaseKeyHasNotLogged() {
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    restripeSecondKey(0, 1);
    restripeSecondKey(1, 0);
    observer.kill();
    restripeSecondKey(0, 1);
    assertThat(creditWithLease()).isEqualTo("0");

    observer.start();
    simulator.runForMs(2000);
    assertThat(creditWithLease()).isEqualTo("1");

    restartServers();
    cluster.getServers().stream()
        .filter(server -> server != coordinator && server.findShard(2) != null)
        .findFirst()
        .orElseThrow()
        .kill();
    simulator.runForMs(3000);
    assertThat(creditWithLease()).isEqualTo("2");
  }

  /** Renews the coordinator's lease, commits a credit, and returns the first stripe's value. */
  private String creditWithLease() {
    network.deliverMessage(
        new Envelope(
            coordinator.getId(),
            getLeader(2).getId(),
            new StripeMessage.QueryStripes(2, 0, secondKey)));
    simulator.runForMs(20);
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    simulator.runForMs(20);
    StripeValue stripe =
        StripeValue.decodeValue(getLeader(1).getShard(1).readAppliedValue(secondKey.getStripe(1)));
    assertThat(stripe.isClosed()).isFalse();
    return Long.toString(stripe.creditSum());
  }

  @Test
  void commitWithALostChildDoesNotBlockItsSplitAfterALeaderChange() {
    Key parentKey = findKeyBefore(secondKey);
    Runnable resumeDecisions = holdMessages(message -> message instanceof ShardMessage.Decide);
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    simulator.runForMs(200);
    List<SimServer> victims = stopSurvivor(2, observer);
    resumeDecisions.run();
    heldMessages.forEach(network::deliverMessage);
    splitAt(secondKey.getSlot());
    destroyDisks(victims, observer);
    // The survivor's first prepare stays in doubt, and delays the repeated split.
    Runnable resumeReports = holdMessages(message -> message instanceof ShardMessage.VoteReport);
    acceptLosses();
    var unused =
        beginTransaction(observer).commit(createAdd(parentKey, 1), createAdd(secondKey, 1));
    simulator.runForMs(500);
    SimServer leader = getLeader(2);
    leader.kill();
    leader.start();
    resumeReports.run();
    simulator.runForMs(15_000);

    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    assertThat(readBothKeys()).containsExactly("2", "2");
  }

  @Test
  void parentWhoseMapLacksTheChildLearnsOfItFromThePlan() {
    Key parentKey = findKeyBefore(secondKey);
    List<SimServer> victims = stopSurvivor(2, observer);
    splitAt(secondKey.getSlot());
    Runnable resumeMaps = withholdMapsFromLeader(2, observer);
    destroyDisks(victims, observer);
    acceptLosses();
    assertThat(observer.getMap().shards()).hasSize(3);
    var unused =
        beginTransaction(coordinator).commit(createAdd(parentKey, 1), createAdd(secondKey, 1));
    simulator.runForMs(1000);
    observer.kill();
    observer.start();
    resumeMaps.run();
    simulator.runForMs(20_000);
    assertThat(observer.getShard(2).getEndSlot()).isEqualTo(secondKey.getSlot());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostSplitIsRepeatedIfOnlyTheMapOfANonMemberHasTheChild(boolean isFirstMapLost) {
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    simulator.runForMs(500);
    SimServer survivor = listFollowers(1).get(0);
    ShardInfo parent = cluster.getMap().shards().get(0);
    List<SimServer> victims = stopSurvivor(1, survivor);
    ShardInfo child =
        new ShardInfo(
            3, firstKey.getSlot(), parent.endSlot(), parent.replicas(), parent.leaderHint());
    network.deliverMessage(
        new Envelope(
            victims.get(0).getId(),
            observer.getId(),
            new PlacementMessage.KnownShards(List.of(child))));
    Runnable resume =
        network.addFilter(
            sent ->
                !(isFirstMapLost
                    && sent.from() == observer.getId()
                    && sent.message() instanceof PlacementMessage.FullMap));

    destroyDisks(victims, survivor);
    acceptLosses();
    simulator.runForMs(10_000);
    resume.run();
    assertThat(awaitValues(beginTransaction(observer).readKeys(firstKey))).containsExactly("1");
  }

  /** Lets only {@code leader} win an election of {@code groupId}, and keeps its map unchanged. */
  private Runnable withholdMapsFromLeader(int groupId, SimServer leader) {
    return network.addFilter(
        sent ->
            sent.message() instanceof RaftMessage.VoteRequest request
                ? (request.groupId() == groupId) == (sent.from() == leader.getId())
                : sent.to() != leader.getId()
                    || !(sent.message() instanceof PlacementMessage)
                    || sent.message() instanceof PlacementMessage.ClockReading);
  }

  @Test
  void lostSplitIsRepeatedWithTheSurvivingData() {
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    simulator.runForMs(500);
    List<SimServer> victims = stopSurvivor(2, observer);
    splitAt(secondKey.getSlot());
    destroyDisks(victims, observer);
    acceptLosses();
    cluster.waitUntilHealthy();
    simulator.runForMs(2000);
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    assertThat(readBothKeys()).containsExactly("2", "2");
  }

  @Test
  void lostSplitIsRepeatedIfOnlyTheFollowersMapsHaveTheChild() {
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    simulator.runForMs(500);
    SimServer survivor = listFollowers(1).get(0);
    List<SimServer> victims = stopSurvivor(1, survivor);
    // The placement leader abandons the split, because it gets no report of it.
    Runnable resumeReports =
        network.addFilter(
            sent ->
                !(sent.message() instanceof PlacementMessage
                    && victims.contains(cluster.getServer(sent.from()))
                    && !victims.contains(cluster.getServer(sent.to()))));
    assertThat(sendRequest(new ClusterRequest.Split(firstKey.getSlot())))
        .isInstanceOf(Reply.Failure.class);
    simulator.runForMs(60_000);
    destroyDisks(victims, survivor);
    resumeReports.run();
    assertThat(cluster.getServers())
        .filteredOn(server -> server.getMap().shards().size() == 3)
        .hasSameElementsAs(victims);

    network.addFilter(
        sent ->
            !(sent.message() instanceof RaftMessage.VoteRequest request
                && request.groupId() == 1
                && sent.from() != survivor.getId()));
    acceptLosses();
    assertThat(getLeader(1)).isSameAs(survivor);
    cluster.waitUntilHealthy();
    assertThat(awaitValues(beginTransaction(victims.get(0)).readKeys(firstKey)))
        .containsExactly("1");
  }

  @Test
  void survivingVoteThatIsLaterThanTheCommitTimestampCommits() {
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    simulator.runForMs(500);
    // The leader logs the prepare, but neither that entry nor its clock reaches another server.
    SimServer deposed = getLeader(1);
    Runnable resume = network.addFilter(sent -> sent.from() != deposed.getId());
    deposed.setClockSkewMs(60_000);
    CompletableFuture<Reply> commit = startCommit();
    simulator.runForMs(50);
    List<SimServer> victims = listFollowers(1);
    deposed.kill();
    resume.run();
    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);

    destroyDisks(victims, deposed);
    acceptLosses();
    cluster.waitUntilHealthy();
    assertThat(readBothKeys()).containsExactly("2", "2");
  }

  @Test
  void childWithoutAnyCopyResumesEmptyOnlyAfterItsLossIsAccepted() {
    Key parentKey = findKeyBefore(secondKey);
    commitWrite(coordinator, createAdd(parentKey, 7));
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    List<SimServer> victims = stopSurvivor(2, observer);
    splitAt(secondKey.getSlot());
    int childId = cluster.getMap().findShard(secondKey.getSlot()).id();
    // The survivor receives the parent by snapshot, and nothing of the child.
    Runnable resume =
        holdMessages(
            message ->
                message instanceof RaftMessage.SnapshotOffer offer && offer.groupId() == childId);
    observer.getDisk().wipe();
    observer.start();
    simulator.runForMs(3000);
    observer.kill();
    destroyDisks(victims, observer);
    resume.run();

    checkShardWaitsForAcceptance(childId, victims);
    acceptLosses();
    checkSecondKeyStartsEmpty();
    assertThat(awaitValues(beginTransaction(observer).readForUpdate(parentKey)))
        .containsExactly("7");
  }

  @Test
  void childThatNoMapOrDiskHasIsListedAfterItsParentAndResumesEmpty() {
    Key parentKey = findKeyBefore(secondKey);
    commitWrite(coordinator, createAdd(parentKey, 7));
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    ClusterMap mapWithoutChild = observer.getMap();
    List<SimServer> victims = stopSurvivor(2, observer);
    cluster.getServers().stream()
        .filter(server -> !victims.contains(server))
        .forEach(SimServer::kill);
    splitAt(secondKey.getSlot());
    int childId = getLeader(2).getMap().findShard(secondKey.getSlot()).id();
    Runnable resumeSnapshots =
        holdMessages(
            message ->
                (message instanceof RaftMessage.SnapshotOffer offer && offer.groupId() != 2)
                    || (message instanceof RaftMessage raft && raft.groupId() == childId));
    observer.getDisk().wipe();
    observer.start();
    simulator.runForMs(3000);
    cluster.getServers().forEach(SimServer::kill);
    simulator.runForMs(100);
    resumeSnapshots.run();
    cluster.getServers().forEach(server -> server.setStartMap(mapWithoutChild));
    destroyDisks(victims, observer);
    cluster.getServers().forEach(SimServer::start);
    acceptLosses();

    assertThat(operator.collectInventories().listLosses())
        .singleElement()
        .matches(loss -> loss.isEmpty() && loss.groups().get(0).firstSlot() == secondKey.getSlot());
    acceptLosses();
    checkSecondKeyStartsEmpty();
    assertThat(awaitValues(beginTransaction(observer).readForUpdate(parentKey)))
        .containsExactly("7");
  }

  @Test
  void shardWhoseThreeDisksAreLostResumesEmptyOnceAllMembersAnswer() {
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    List<SimServer> victims = stopSurvivor(2, observer);
    observer.getDisk().wipe();
    network.isolateServer(observer.getId());
    destroyDisks(victims, observer);
    simulator.runForMs(10_000);
    assertThat(operator.findLoss(2)).isNull();

    network.healPartitions();
    checkShardWaitsForAcceptance(2, victims);
    // The placement group was on the same servers.
    checkShardWaitsForAcceptance(0, victims);
    acceptLosses();
    checkSecondKeyStartsEmpty();
    assertThat(joinServer("a", "first:7400")).isEqualTo(107);
  }

  @Test
  void shardDoesNotResumeEmptyWhileAMemberIsDownWithItsOriginalDisk() {
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    simulator.runForMs(1000);
    List<SimServer> victims = stopSurvivor(2, observer);
    // The survivor first starts without its volume.
    SimDisk.Image originalImage = observer.getDisk().copyImage();
    observer.getDisk().wipe();
    destroyDisks(victims, observer);
    checkShardWaitsForAcceptance(2, victims);
    observer.cutPower();
    observer.getDisk().restoreImage(originalImage);
    simulator.runForMs(5000);

    assertThat(operator.acceptLosses(id -> id == 2)).isEmpty();
    simulator.runForMs(10_000);
    observer.start();
    acceptLosses();
    cluster.waitUntilHealthy();
    assertThat(readBothKeys()).containsExactly("1", "1");
  }

  @Test
  void lossIsNotAcceptedWhileAMemberIsDownWithTheMissingCommits() {
    List<SimServer> victims = stopSurvivor(2, observer);
    simulator.runForMs(2000);
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    simulator.runForMs(1000);
    SimServer member = victims.get(0);
    member.cutPower();
    SimDisk.Image originalImage = member.getDisk().copyImage();
    member.start();
    destroyDisks(victims, observer);
    simulator.runForMs(3000);
    assertThat(victims).allMatch(server -> server.findStatus(2).possibleLoss() != null);
    member.cutPower();
    member.getDisk().restoreImage(originalImage);
    simulator.runForMs(5000);

    assertThat(operator.acceptLosses(id -> id == 2)).isEmpty();
    simulator.runForMs(10_000);
    member.start();
    acceptLosses();
    cluster.waitUntilHealthy();
    assertThat(readBothKeys()).containsExactly("1", "1");
  }

  @Test
  void shardDoesNotResumeEmptyIfOnlyAnotherGroupIsNamed() {
    List<SimServer> victims = stopSurvivor(2, observer);
    observer.getDisk().wipe();
    destroyDisks(victims, observer);
    checkShardWaitsForAcceptance(0, victims);

    operator.acceptLosses(id -> id == 0);
    checkShardWaitsForAcceptance(2, victims);
    assertThat(cluster.getLeaderId(0)).isNotZero();
  }

  @Test
  void shardWhoseSurvivorHasAPartialSnapshotResumesEmpty() {
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    List<SimServer> victims = stopSurvivor(2, observer);
    // The log drops the entries that the survivor lacks.
    for (int index = 0; index < 100; index++) {
      commitWrite(coordinator, new Write.Put(findKeyBefore(secondKey), new byte[100_000], 0));
      simulator.runForMs(200);
    }
    Runnable resume = holdMessages(message -> message instanceof RaftMessage.SnapshotChunk);
    observer.start();
    simulator.runForMs(2000);
    assertThat(observer.findStatus(2).waitReason()).isEqualTo("waiting for a complete snapshot");
    destroyDisks(victims, observer);
    resume.run();

    checkShardWaitsForAcceptance(2, victims);
    acceptLosses();
    checkSecondKeyStartsEmpty();
  }

  @Test
  void childIsNotReportedAsLostWhileASurvivingParentHasItsKeys() {
    List<SimServer> victims = stopSurvivor(2, observer);
    splitAt(secondKey.getSlot());
    int childId = cluster.getMap().findShard(secondKey.getSlot()).id();
    destroyDisks(victims, observer);
    simulator.runForMs(10_000);
    assertThat(victims).allMatch(server -> server.findStatus(2).possibleLoss() != null);
    assertThat(operator.findLoss(childId)).isNull();
  }

  @Test
  void placementGroupReusesNoServerIdOrShardId() {
    SimServer survivor = listFollowers(0).get(0);
    List<SimServer> victims = stopSurvivor(0, survivor);
    int firstJoinedId = joinServer("a", "first:7400");
    int otherShardId = cluster.getMap().shards().get(0).hasMember(survivor.getId()) ? 2 : 1;
    Key key = otherShardId == 1 ? firstKey : secondKey;
    splitAt(key.getSlot());
    destroyDisks(victims, survivor);
    acceptLosses();
    cluster.waitUntilHealthy();

    assertThat(joinServer("a", "second:7400")).isEqualTo(firstJoinedId + 101);
    splitAt(key.getSlot() + 1);
    for (SimServer server : cluster.getServers()) {
      assertThat(server.getMap().servers()).hasSize(8);
      assertThat(server.getMap().shards())
          .extracting(ShardInfo::id)
          .hasSize(4)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void placementGroupDoesNotReuseAServerIdThatNoMapHas() {
    SimServer survivor = listFollowers(0).get(0);
    List<SimServer> victims = stopSurvivor(0, survivor);
    int removedId = joinServer("a", "first:7400");
    assertThat(sendRequest(new ClusterRequest.SetServerState(removedId, ServerState.REMOVING)))
        .isEqualTo(OK);
    simulator.runForMs(20_000);
    assertThat(victims).allMatch(server -> server.getMap().findServer(removedId) == null);

    destroyDisks(victims, survivor);
    acceptLosses();
    simulator.runForMs(10_000);

    assertThat(joinServer("a", "second:7400")).isGreaterThan(removedId);
  }

  @Test
  void memberThatTheSurvivorDoesNotKnowKeepsEveryCommit() {
    List<SimServer> victims = stopSurvivor(2, observer);
    ClusterRequest drain =
        new ClusterRequest.SetServerState(coordinator.getId(), ServerState.DRAINING);
    assertThat(sendRequest(drain)).isEqualTo(OK);
    simulator.runUntil(
        "a new voter",
        30_000,
        () ->
            cluster.findLeaderStatus(2) != null
                && !cluster
                    .findLeaderStatus(2)
                    .committedMembership()
                    .isMember(coordinator.getId()));
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    simulator.runForMs(3000);
    SimServer newVoter =
        listFollowers(2).stream()
            .filter(server -> server != observer && !victims.contains(server))
            .findFirst()
            .orElseGet(() -> getLeader(2));
    newVoter.kill();
    destroyDisks(victims, observer);
    simulator.runForMs(5000);
    assertThat(operator.findLoss(2)).isNull();
    newVoter.start();
    cluster.waitUntilHealthy();
    assertThat(readBothKeys()).containsExactly("1", "1");
  }

  private void restripeSecondKey(int currentCount, int targetCount) {
    network.deliverMessage(
        new Envelope(
            coordinator.getId(),
            coordinator.getId(),
            new StripeMessage.Restripe(0, secondKey, currentCount, targetCount)));
    simulator.runForMs(200);
  }

  /** Returns a key of shard 2 whose slot is below that of {@code key}. */
  private Key findKeyBefore(Key key) {
    return IntStream.range(0, 100_000)
        .mapToObj(index -> cluster.findKey(2, "parent" + index))
        .filter(candidate -> candidate.getSlot() < key.getSlot())
        .findFirst()
        .orElseThrow();
  }

  private void checkShardWaitsForAcceptance(int shardId, List<SimServer> victims) {
    simulator.runForMs(15_000);
    assertThat(cluster.getLeaderId(shardId)).isZero();
    for (SimServer victim : victims) {
      assertThat(victim.findStatus(shardId).possibleLoss()).contains("no member has a copy");
    }
    assertThat(operator.findLoss(shardId).isEmpty()).isTrue();
  }

  private void checkSecondKeyStartsEmpty() {
    cluster.waitUntilHealthy();
    assertThat(readBothKeys()).containsExactly("1", null);
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    cluster.getServers().forEach(SimServer::cutPower);
    cluster.getServers().forEach(SimServer::start);
    cluster.waitUntilHealthy();
    assertThat(readBothKeys()).containsExactly("2", "1");
  }

  /** Stops {@code survivor}, and returns the other voters of {@code groupId}. */
  private List<SimServer> stopSurvivor(int groupId, SimServer survivor) {
    survivor.kill();
    return cluster.findLeaderStatus(groupId).membership().voters().stream()
        .map(cluster::getServer)
        .filter(server -> server != survivor)
        .toList();
  }

  private void destroyDisks(List<SimServer> victims, SimServer survivor) {
    victims.forEach(SimServer::cutPower);
    victims.forEach(server -> server.getDisk().wipe());
    victims.forEach(SimServer::start);
    survivor.start();
  }

  private void acceptLosses() {
    simulator.runForMs(3000);
    operator.acceptLosses(groupId -> true);
    simulator.runForMs(5000);
  }

  private void splitAt(int slot) {
    assertThat(sendRequest(new ClusterRequest.Split(slot))).isEqualTo(OK);
    simulator.runForMs(3000);
  }

  private int joinServer(String zone, String address) {
    Reply reply = sendRequest(new ClusterRequest.Join(zone, address));
    return cluster.addServer((ClusterReply.Joined) reply).getId();
  }

  private Reply sendRequest(ClusterRequest request) {
    return cluster.awaitReply(getLeader(0).openConnection(0).sendRequest(request));
  }
}
