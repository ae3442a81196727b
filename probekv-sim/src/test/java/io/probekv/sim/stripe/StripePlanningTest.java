package io.probekv.sim.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.StripeMessage;
import io.probekv.protocol.stripe.StripedCounter;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With default settings, the store stripes and merges a counter by itself and fails nothing. */
final class StripePlanningTest extends StripeFixture {
  StripePlanningTest() {
    super(3, 8, NodeSettings.DEFAULT);
  }

  @Test
  void addsStripeCounterAndReadsMergeIt() {
    int addCount = runLoad(4000, false);
    assertThat(countStripes()).isEqualTo(7);

    addCount += runLoad(6000, true);

    assertThat(countStripes()).isZero();
    assertThat(readCounter()).isEqualTo(Integer.toString(addCount));
  }

  @Test
  void debitsOfManyPayersDoNotFillTheTableOfTrackedCounters() {
    for (int batch = 0; batch < 20; batch++) {
      Write[] debits =
          IntStream.range(batch * 1000, (batch + 1) * 1000)
              .mapToObj(payer -> new Write.Add(Key.of("{merchant}:payer:" + payer), -1, -1))
              .toArray(Write[]::new);
      assertThat(commit(debits)).isEqualTo(OK);
    }

    runLoad(1500, false);

    assertThat(countStripes()).isEqualTo(7);
  }

  @Test
  void idleTimeMergesNothingAndLocksMergeWithinASecond() {
    runLoad(4000, false);
    simulator.runForMs(300_000);
    assertThat(countStripes()).isEqualTo(7);

    lockRepeatedly(20);
    assertThat(countStripes()).isZero();
  }

  @Test
  void mergeWaitsForEveryReplicaOfTheBaseKey() {
    runLoad(4000, false);
    SimServer follower = killBaseFollower();
    lockRepeatedly(60);
    assertThat(countStripes()).isEqualTo(7);

    follower.start();
    lockRepeatedly(60);
    assertThat(countStripes()).isZero();
  }

  private void lockRepeatedly(int count) {
    for (int i = 0; i < count; i++) {
      SimTransaction settlement = beginTransaction();
      cluster.awaitReply(settlement.readForUpdate(counter));
      assertThat(cluster.awaitReply(settlement.commit())).isEqualTo(OK);
      simulator.runForMs(45);
    }
  }

  @Test
  void creditsMoveToTheBaseKeyAheadOfItsDebits() {
    runLoad(4000, false);
    List<Envelope> locks =
        cluster
            .getNetwork()
            .recordMessages(envelope -> envelope.message() instanceof ShardMessage.Acquire);
    long baseValue = StripedCounter.decodeValue(readPart(counter)).baseValue();
    long debitSum = 0;
    for (; debitSum < 3 * baseValue; debitSum += 2) {
      runLoad(20, false);
      assertThat(commit(new Write.Add(counter, -2, 0))).isEqualTo(OK);
    }
    assertThat(locks).isEmpty();
    assertThat(countStripes()).isEqualTo(7);
  }

  @Test
  void counterThatIsReadAsOftenAsAddedToStaysPlain() {
    runLoad(4000, true);

    assertThat(countStripes()).isZero();
  }

  @Test
  void plannerStopsLockingKeyThatCannotBeStriped() {
    assertThat(commit(new Write.Put(counter, Decimals.formatLong(0), 3_600_000))).isEqualTo(OK);
    runLoad(4000, false);
    simulator.runForMs(5000);
    List<Envelope> requests =
        cluster
            .getNetwork()
            .recordMessages(envelope -> envelope.message() instanceof StripeMessage.Restripe);

    simulator.runForMs(5000);

    assertThat(requests).isEmpty();
  }

  @Test
  void counterThatAlwaysHasAddHoldersIsStriped() {
    SimConnection connection = cluster.openConnection(1);
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int i = 0; i < 4000; i++) {
      replies.add(connection.beginTransaction().commit(createAdd(1)));
      simulator.runForMs(1);
    }

    assertThat(countStripes()).isEqualTo(7);
    assertThat(replies).map(cluster::awaitReply).containsOnly(OK);
  }

  @Test
  void hotCounterIsStripedWhileItsShardHasTransactionInDoubt() {
    int baseShardId = getShardId(counter);
    Runnable resume =
        cluster
            .getNetwork()
            .addFilter(
                envelope ->
                    !(envelope.message() instanceof ShardMessage.Decide
                        || envelope.message() instanceof ShardMessage.QueryVote));
    assertThat(
            commit(
                SimTransaction.createPut(cluster.findKey(baseShardId, "a"), "1"),
                SimTransaction.createPut(cluster.findKey(baseShardId % 8 + 1, "b"), "1")))
        .isEqualTo(OK);
    simulator.runForMs(2000);
    resume.run();
    cluster
        .getNetwork()
        .addFilter(envelope -> !(envelope.message() instanceof ShardMessage.QueryVote));

    SimConnection connection = cluster.openConnection(1);
    for (int i = 0; i < 4000; i++) {
      var unused = connection.beginTransaction().commit(createAdd(1));
      simulator.runForMs(1);
    }

    assertThat(getLeader(counter).getShard(baseShardId).getStats().inDoubtCount()).isOne();
    assertThat(countStripes()).isPositive();
  }

  private int runLoad(long durationMs, boolean reads) {
    int addCount = 0;
    for (long endMs = simulator.getNowMs() + durationMs; simulator.getNowMs() < endMs; addCount++) {
      assertThat(commit(createAdd(1))).isEqualTo(OK);
      if (reads) {
        assertThat(readCounter()).isNotNull();
      }
    }
    return addCount;
  }
}
