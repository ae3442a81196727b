package io.probekv.sim.feed;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.client.ScanPage;
import io.probekv.client.TransactionOptions;
import io.probekv.client.feed.CursorExpiredException;
import io.probekv.client.feed.FeedCommit;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.FeedSummary;
import io.probekv.client.feed.Subscription;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.SlotCursor;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The feed's contents, and the faults that other systems' feeds have got wrong. */
final class ChangeFeedTest extends FeedFixture {
  @Test
  void isOffAndStoresNothingUntilARetentionIsSet() {
    commitWrites(createAdd(firstKey, 1));

    assertThatThrownBy(() -> subscribe(FeedOptions.DEFAULT)).hasMessageContaining("feed is off");
    assertThat(fetchSummary().storedBytes()).isZero();
  }

  @Test
  void deliversWholeTransactionWithin500Ms() {
    Subscription subscription = startFeed();
    var unused = startTransfer();

    assertThat(pollText(subscription, 400)).containsExactly(describeTransfer());
  }

  @Test
  void commitSurvivesTheDeletionOfItsOutcomeRecords() {
    String cursor = startFeed().getStartCursor().toString();
    assertThat(cluster.awaitReply(startTransfer())).isEqualTo(OK);
    simulator.runUntil(
        "forgotten outcomes",
        120_000,
        () -> getLeader(1).getShard(1).getStats().retainedOutcomeCount() == 0);

    assertThat(pollText(subscribe(FeedOptions.DEFAULT.withCursor(cursor)), 1000))
        .containsExactly(describeTransfer());
  }

  @Test
  void resolvedTimestampStaysBelowAPrepareThatIsNotReplicated() {
    Subscription subscription = startFeed();
    commitWrites(createAdd(firstKey, 0));
    pollCommits(subscription, 500);
    Runnable resume = holdMessages(RaftMessage.class::isInstance);
    CompletableFuture<Reply> commit = startTransfer();

    assertThat(pollCommits(subscription, 250)).isEmpty();
    assertThat(commit).isNotDone();
    resume.run();
    assertThat(pollText(subscription, 3000)).containsExactly(describeTransfer());
  }

  @Test
  void undecidedTransactionHoldsBackLaterCommits() {
    Subscription subscription = startFeed();
    Runnable resume =
        holdMessages(
            message ->
                message instanceof ShardMessage.Decide
                    || message instanceof ShardMessage.QueryVote);
    assertThat(cluster.awaitReply(startTransfer())).isEqualTo(OK);
    commitWrites(createPut(Key.of("later"), "1"));

    assertThat(pollCommits(subscription, 3000)).isEmpty();
    resume.run();
    assertThat(pollText(subscription, 5000)).containsExactly(describeTransfer(), "put later 1");
  }

  @Test
  void declinedTransactionNeverAppears() {
    Subscription subscription = startFeed();

    assertThatThrownBy(() -> commitWrites(createAdd(firstKey, 1), new Write.Add(secondKey, -1, 0)))
        .hasMessageContaining("CONDITION_FAILED");
    assertThat(pollCommits(subscription, 2000)).isEmpty();
  }

  @Test
  void lagIsBoundedWhenTheCoordinatorDiesAfterThePrepares() {
    Subscription subscription = startFeed();
    holdMessages(CoordinatorMessage.Voted.class::isInstance);
    var unused = startTransfer();
    simulator.runForMs(50);
    coordinator.cutPower();

    assertThat(pollText(subscription, 2900)).containsExactly(describeTransfer());
  }

  @Test
  void advancesWithin3SecondsOfALeadersFailure() {
    Subscription subscription = startFeed();
    assertThat(cluster.awaitReply(startTransfer())).isEqualTo(OK);
    getLeader(1).cutPower();

    assertThat(pollText(subscription, 2900)).containsExactly(describeTransfer());
  }

  @Test
  void newLeaderWithAnEarlierClockCommitsAfterTheResolvedTimestamp() {
    Subscription subscription = startFeed();
    SimServer oldLeader = getLeader(1);
    oldLeader.setClockSkewMs(5000);
    pollCommits(subscription, 300);
    oldLeader.cutPower();
    simulator.runForMs(2000);
    commitWrites(createAdd(firstKey, 1));

    assertThat(pollCommits(subscription, 8000)).hasSize(1);
  }

  @Test
  void consumerWithAMapFromBeforeASplitGetsTheChildsFirstCommit() {
    String cursor = startFeed().getStartCursor().toString();
    ClusterMap oldMap = cluster.getMap();
    splitAt(firstKey);
    commitWrites(createAdd(firstKey, 1));
    simulator.runForMs(1000);

    Subscription subscription =
        clients.createClient(oldMap).subscribeAsync(FeedOptions.DEFAULT.withCursor(cursor)).join();
    assertThat(pollCommits(subscription, 1500)).hasSize(1);
  }

  @Test
  void leavesALeaderThatIsCutOffFromItsFollowers() {
    Subscription subscription = startFeed();
    cluster.getNetwork().isolateServer(getLeader(1).getId());
    commitWrites(createAdd(secondKey, 1));

    assertThat(pollCommits(subscription, 2900)).hasSize(1);
  }

  @Test
  void followsASplitAfterRunningLongerThanTheRetention() {
    setRetention(Duration.ofSeconds(5));
    Subscription subscription = subscribe(FeedOptions.DEFAULT);
    for (int i = 0; i < 15; i++) {
      commitWrites(createAdd(firstKey, 1));
      assertThat(pollCommits(subscription, 1000)).hasSize(1);
    }
    commitWrites(createPut(firstKey, "before"));
    splitAt(firstKey);
    commitWrites(createPut(firstKey, "after"));

    assertThat(pollText(subscription, 2000))
        .containsExactly("put " + firstKey + " before", "put " + firstKey + " after");
  }

  @Test
  void cursorBeyondTheRetentionFailsAndItsCommitsAreDropped() {
    setRetention(Duration.ofSeconds(2));
    String cursor = subscribe(FeedOptions.DEFAULT).getStartCursor().toString();
    commitWrites(createAdd(firstKey, 1));
    simulator.runForMs(4000);

    assertThat(fetchSummary().storedBytes()).isZero();
    assertThatThrownBy(() -> pollCommits(subscribe(FeedOptions.DEFAULT.withCursor(cursor)), 1000))
        .isInstanceOf(CursorExpiredException.class);
  }

  @Test
  void consumerThatNeverPollsDelaysNoCommitAndFillsNoDisk() {
    Subscription subscription = startFeed();
    cluster.getServers().forEach(server -> server.getDisk().setFreeBytes(20 << 20));
    long startMs = simulator.getNowMs();
    for (int i = 0; i < 60; i++) {
      commitWrites(new Write.Put(firstKey, new byte[500_000], 0));
    }
    assertThat(simulator.getNowMs() - startMs).isLessThan(3000);
    simulator.runForMs(100);

    assertThat(fetchSummary().storedBytes()).isBetween(1L << 20, 10L << 20);
    assertThatThrownBy(() -> pollCommits(subscription, 1000))
        .isInstanceOf(CursorExpiredException.class);
  }

  @Test
  void slotCursorLimitsAScanToItsRange() {
    commitWrites(createAdd(firstKey, 1), createAdd(secondKey, 1));
    byte[] cursor = SlotCursor.ofRange(firstKey.getSlot(), firstKey.getSlot() + 1);

    ScanPage page =
        clients.awaitResult(
            client.runTransactionAsync(
                TransactionOptions.READ_ONLY,
                transaction -> transaction.scanPage(Key.of(""), cursor, 10)));
    assertThat(page.entries()).extracting(ScanEntry::key).containsExactly(firstKey);
    assertThat(page.nextCursor()).isNull();
  }

  @Test
  void cursorFromBeforeTheFeedWasOffFails() {
    String cursor = startFeed().getStartCursor().toString();
    setRetention(Duration.ZERO);
    commitWrites(createAdd(firstKey, 1));
    setRetention(Duration.ofHours(1));

    assertThatThrownBy(() -> pollCommits(subscribe(FeedOptions.DEFAULT.withCursor(cursor)), 1000))
        .isInstanceOf(CursorExpiredException.class);
  }

  @Test
  void feedStartsAfterATransactionThatWasPreparedWhileItWasOff() {
    Runnable resume =
        holdMessages(
            message ->
                message instanceof ShardMessage.Decide
                    || message instanceof ShardMessage.QueryVote);
    assertThat(cluster.awaitReply(startTransfer())).isEqualTo(OK);
    CompletableFuture<FeedSummary> summary =
        client.getFeedAdmin().setRetentionAsync(Duration.ofHours(1), false);
    simulator.runForMs(1000);

    assertThat(summary).isNotDone();
    resume.run();
    clients.awaitResult(summary);
    assertThat(pollCommits(subscribe(FeedOptions.DEFAULT), 1000)).isEmpty();
  }

  @Test
  void refusesDamagedAndForeignCursors() {
    FeedCursor cursor = startFeed().getStartCursor();
    String foreign = new FeedCursor(cursor.clusterId() + 1, cursor.timestamp()).toString();
    String damaged = cursor.toString().replace("-" + cursor.timestamp(), "-1" + cursor.timestamp());

    assertThatThrownBy(() -> subscribe(FeedOptions.DEFAULT.withCursor(foreign)))
        .hasMessageContaining("but this is cluster");
    assertThatThrownBy(() -> FeedOptions.DEFAULT.withCursor(damaged))
        .hasMessageContaining("damaged");
  }

  @Test
  void addIsADeltaUnlessItKeepsATtl() {
    Subscription subscription = startFeed();
    Key expiring = Key.of("expiring");
    commitWrites(new Write.Put(expiring, new byte[] {'5'}, 2000));
    SimTransaction transaction = coordinator.openConnection(0).beginTransaction();
    cluster.awaitReply(transaction.readForUpdate(firstKey));
    cluster.awaitReply(transaction.commit(createAdd(firstKey, 3), createAdd(expiring, 1)));
    simulator.runForMs(3000);
    commitWrites(createAdd(expiring, 2));

    assertThat(pollText(subscription, 1000))
        .containsExactly(
            "put expiring 5 with TTL",
            "add " + firstKey + " 3, put expiring 6 with TTL",
            "add expiring 2");
  }

  @Test
  void prefixSelectsWritesAndSkipsOtherTransactions() {
    setRetention(Duration.ofHours(1));
    Subscription subscription = subscribe(FeedOptions.DEFAULT.withPrefix("second"));
    commitWrites(createAdd(firstKey, 1));
    var unused = startTransfer();

    assertThat(pollText(subscription, 1000)).containsExactly("add " + secondKey + " 1");
  }

  @Test
  void backlogOfManyPagesArrivesInOrderAfterAllServersRestart() {
    String cursor = startFeed().getStartCursor().toString();
    for (int i = 0; i < 40; i++) {
      commitWrites(new Write.Put(firstKey, new byte[300_000], 0), createAdd(secondKey, i));
    }
    cluster.getServers().forEach(SimServer::kill);
    cluster.getServers().forEach(SimServer::start);

    for (String prefix : List.of("", "second")) {
      Subscription subscription =
          subscribe(FeedOptions.DEFAULT.withCursor(cursor).withPrefix(prefix));
      assertThat(pollCommits(subscription, 5000))
          .flatMap(FeedCommit::writes)
          .filteredOn(Write.Add.class::isInstance)
          .containsExactlyElementsOf(
              IntStream.range(0, 40).mapToObj(i -> createAdd(secondKey, i)).toList());
    }
  }

  @Test
  void leaseRecordsOnlyForItsHolderAndEndsWhenReleased() {
    clients.awaitResult(client.getFeedAdmin().setLeaseAsync(7, true));
    Subscription subscription = subscribe(FeedOptions.DEFAULT.withLeaseId(7));
    var unused = startTransfer();

    assertThat(pollText(subscription, 1000)).containsExactly(describeTransfer());
    assertThatThrownBy(() -> subscribe(FeedOptions.DEFAULT)).hasMessageContaining("feed is off");
    FeedSummary summary = clients.awaitResult(client.getFeedAdmin().setLeaseAsync(7, false));
    assertThat(summary.isRecording()).isFalse();
    assertThat(summary.storedBytes()).isZero();
  }
}
