package io.probekv.sim.feed;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.ScanPage;
import io.probekv.client.TransactionOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit is prepared on shard 1, and waits for a lock on shard 2. */
final class QueuedCommitTest extends FeedFixture {
  private final SimTransaction holder = coordinator.openConnection(0).beginTransaction();
  private final Key otherKey = cluster.findKey(1, "other");
  private CompletableFuture<Reply> commit;

  @Test
  void feedDeliversLaterCommitsFirst() {
    Subscription subscription = startFeed();
    queueCommit();

    assertFeedPassesQueuedCommit(subscription);
  }

  @Test
  void feedStartsDuringTheWait() {
    queueCommit();

    assertFeedPassesQueuedCommit(startFeed());
  }

  @Test
  void newLeaderWithAnEarlierClockPreparesAfterTheResolvedTimestamp() {
    Subscription subscription = startFeed();
    queueCommit();
    getLeader(1).setClockSkewMs(5000);
    SimTransaction reader = beginReader();
    assertThat(readValues(reader, firstKey)).containsOnlyNulls();

    getLeader(2).cutPower();

    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
    assertThat(readValues(reader, firstKey, secondKey)).containsOnlyNulls();
    assertThat(pollText(subscription, 1000)).containsExactly(describeCommit());
  }

  @Test
  void feedStartsDuringTheWaitAfterALeaderChange() {
    queueCommit();
    killFirstLeader();

    assertFeedPassesQueuedCommit(startFeed());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scanPrecedesTheCommit(boolean changesLeader) {
    commitWrites(createPut(otherKey, "1"));
    queueCommit();
    if (changesLeader) {
      killFirstLeader();
    }
    long startMs = simulator.getNowMs();

    ScanPage page =
        clients.awaitResult(
            client.runTransactionAsync(
                TransactionOptions.READ_ONLY,
                transaction -> transaction.scanPage(Key.of(""), new byte[0], 10)));

    assertThat(page.entries()).extracting(ScanEntry::key).containsExactly(otherKey);
    assertThat(simulator.getNowMs() - startMs).isLessThan(500);
  }

  @Test
  void readAfterTheAcknowledgementIgnoresAnEarlierReport() {
    queueCommit();
    assertThat(readValues(beginReader(), firstKey)).containsOnlyNulls();
    holdMessages(ShardMessage.Decide.class::isInstance);
    finishCommit();

    assertThat(readValues(beginReader(), firstKey)).containsExactly("1");
  }

  @Test
  void readPassesTheCommitWhileTheMapNamesADeadLeader() {
    holdMessages(PlacementMessage.class::isInstance);
    getLeader(2).kill();
    simulator.runForMs(3000);
    queueCommit();
    long startMs = simulator.getNowMs();

    assertThat(readValues(beginReader(), firstKey)).containsOnlyNulls();
    assertThat(simulator.getNowMs() - startMs).isLessThan(500);
  }

  private void assertFeedPassesQueuedCommit(Subscription subscription) {
    for (int i = 0; i < 5; i++) {
      commitWrites(createAdd(otherKey, i));
      assertThat(pollText(subscription, 300)).containsExactly("add " + otherKey + " " + i);
    }
    finishCommit();
    assertThat(pollText(subscription, 300)).containsExactly(describeCommit());
  }

  private void queueCommit() {
    cluster.awaitReply(holder.readForUpdate(secondKey));
    commit =
        coordinator
            .openConnection(0)
            .beginTransaction()
            .commit(createPut(firstKey, "1"), createPut(secondKey, "1"));
    simulator.runForMs(200);
  }

  private void killFirstLeader() {
    getLeader(1).kill();
    simulator.runForMs(3000);
  }

  private void finishCommit() {
    assertThat(commit).isNotDone();
    cluster.awaitReply(holder.rollback());
    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
  }

  private String describeCommit() {
    return "put " + firstKey + " 1, put " + secondKey + " 1";
  }

  private SimTransaction beginReader() {
    return getLeader(1).openConnection(0).beginTransaction(TxnOptions.READ_ONLY);
  }

  private List<String> readValues(SimTransaction reader, Key... keys) {
    return SimTransaction.decodeValues(cluster.awaitReply(reader.readKeys(keys)));
  }
}
