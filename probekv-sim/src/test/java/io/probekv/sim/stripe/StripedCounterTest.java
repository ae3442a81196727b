package io.probekv.sim.stripe;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static io.probekv.sim.cluster.SimTransaction.decodeValues;
import static io.probekv.sim.cluster.SimTransaction.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.core.stripe.StripeHints;
import io.probekv.protocol.Condition;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.stripe.EpochSums;
import io.probekv.protocol.stripe.StripedCounter;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A striped counter behaves like a plain key. It starts with 10 in the base value and 100 in stripe
 * 1.
 */
final class StripedCounterTest extends StripeFixture {
  StripedCounterTest() {
    super(12, 4, NodeSettings.DEFAULT.withStripes(MANUAL).withUnsynchronizedClocks());
    assertThat(commit(createAdd(10))).isEqualTo(OK);
    restripe(3);
    sendHint(3);
    assertThat(commit(createPayment(1, 100))).isEqualTo(OK);
  }

  @Test
  void addJoinsTheShardOfItsPayment() {
    List<Envelope> prepares =
        cluster
            .getNetwork()
            .recordMessages(envelope -> envelope.message() instanceof ShardMessage.Prepare);

    assertThat(commit(createPayment(2, 5))).isEqualTo(OK);

    assertThat(prepares).hasSize(1);
    assertThat(readPart(counter.getStripe(2))).asString().isEqualTo("5");
    assertThat(readCounter()).isEqualTo("115");
  }

  @Test
  void negativeAddStaysOnTheBaseKeySoNoDebitCrossesItsFloor() {
    assertThat(commit(createPayment(2, -105))).isEqualTo(OK);

    assertThat(getCommitError(new Write.Add(counter, -10, 0)))
        .isEqualTo(ErrorCode.CONDITION_FAILED);
    assertThat(readCounter()).isEqualTo("5");
  }

  @Test
  void debitIsNotDeclinedFromTheBaseValue() {
    assertThat(getCommitError(new Write.Add(counter, -110, 0))).isNull();

    assertThat(readCounter()).isEqualTo("0");
    assertThat(countStripes()).isEqualTo(3);
  }

  @Test
  void addThatWaitsForMergeDoesNotRecreateItsStripe() {
    SimTransaction deletion = beginTransaction();
    assertThat(decodeValues(cluster.awaitReply(deletion.readForUpdate(counter))))
        .containsExactly("110");
    CompletableFuture<Reply> payment = beginTransaction().commit(createPayment(1, 7));
    simulator.runForMs(20);

    assertThat(cluster.awaitReply(deletion.commit(new Write.Delete(counter)))).isEqualTo(OK);

    assertThat(cluster.awaitReply(payment)).isEqualTo(OK);
    assertThat(countStripes()).isZero();
    assertThat(readCounter()).isEqualTo("7");
  }

  @Test
  void putWithoutHintReplacesTheStripesToo() {
    SimServer joined = cluster.getServer(3);
    joined.kill();
    joined.start();
    cluster.waitUntilHealthy();
    Write put = createPut(counter, "1");

    assertThat(cluster.awaitReply(joined.openConnection(0).beginTransaction().commit(put)))
        .isEqualTo(OK);

    assertThat(readCounter()).isEqualTo("1");
  }

  @Test
  void textOrExpiryRemovesTheStripesAndKeepsThemAway() {
    assertThat(commit(new Write.Put(counter, Decimals.formatLong(5), 60_000))).isEqualTo(OK);
    restripe(3);
    assertThat(countStripes()).isZero();

    assertThat(commit(createPut(counter, "closed"))).isEqualTo(OK);
    restripe(3);
    assertThat(countStripes()).isZero();
    assertThat(getCommitError(createPayment(1, 1))).isEqualTo(ErrorCode.CONDITION_FAILED);
  }

  @Test
  void conditionSeesTheSum() {
    for (long expected : new long[] {10, 110}) {
      TxnRequest commit =
          new TxnRequest.Commit(
              1,
              TxnOptions.DEFAULT,
              List.of(createAdd(1)),
              List.of(new Condition.Equals(counter, Decimals.formatLong(expected))));

      assertThat(getErrorCode(cluster.awaitReply(cluster.openConnection(1).sendRequest(commit))))
          .isEqualTo(expected == 110 ? null : ErrorCode.CONDITION_FAILED);
    }
    assertThat(readCounter()).isEqualTo("111");
  }

  @Test
  void settlementFailsAfterStripeLostItsLock() {
    SimServer stripeLeader = getLeader(counter.getStripe(2));
    SimTransaction settlement = getLeader(counter).openConnection(0).beginTransaction();
    cluster.awaitReply(settlement.readForUpdate(counter));
    stripeLeader.kill();
    stripeLeader.start();
    cluster.waitUntilHealthy();
    sendHint(3);
    assertThat(getCommitError(createPayment(2, 5))).isNull();

    assertThat(getErrorCode(cluster.awaitReply(settlement.commit(createPut(counter, "55")))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(readCounter()).isEqualTo("115");
  }

  @Test
  void readAndScanIncludeAddAcknowledgedByShardWithFastClock() {
    SimServer stripeLeader = getLeader(counter.getStripe(2));
    stripeLeader.setClockSkewMs(60_000);
    assertThat(
            cluster.awaitReply(
                stripeLeader.openConnection(0).beginTransaction().commit(createPayment(2, 5))))
        .isEqualTo(OK);
    assertThat(scanKeys(getLeader(counter).openConnection(0), "{merchant}")).containsExactly("115");

    stripeLeader.setClockSkewMs(120_000);
    assertThat(
            cluster.awaitReply(
                stripeLeader.openConnection(0).beginTransaction().commit(createPayment(2, 5))))
        .isEqualTo(OK);
    assertThat(
            decodeValues(
                cluster.awaitReply(
                    getLeader(counter)
                        .openConnection(0)
                        .sendRequest(new TxnRequest.Get(List.of(counter))))))
        .containsExactly("120");
  }

  @Test
  void snapshotReadsTheStripesOfItsOwnTimestamp() {
    SimConnection connection = cluster.openConnection(1);
    SimTransaction snapshot = connection.beginTransaction(TxnOptions.READ_ONLY);
    cluster.awaitReply(
        snapshot.readKeys(cluster.findKey(getShardId(counter.getStripe(1)), "other")));
    assertThat(commit(createPayment(2, 5))).isEqualTo(OK);

    restripe(0);

    assertThat(countStripes()).isZero();
    assertThat(decodeValues(cluster.awaitReply(snapshot.readKeys(counter)))).containsExactly("110");
    assertThat(scanKeys(connection, "{merchant}")).containsExactly("110");
    assertThat(readCounter()).isEqualTo("115");
  }

  @Test
  void scanOfAllKeysHasOneEntryPerCounterAfterRestartAndSplit() {
    cluster.awaitReply(
        cluster.openConnection(1).sendRequest(new ClusterRequest.Split(counter.getSlot())));
    simulator.runForMs(5000);
    assertThat(cluster.getMap().shards()).hasSize(5);
    cluster.getServers().forEach(SimServer::cutPower);
    cluster.getServers().forEach(SimServer::start);
    cluster.waitUntilHealthy();

    assertThat(scanKeys(cluster.openConnection(1), "")).containsExactlyInAnyOrder("110", "paid");
  }

  @Test
  void sumCannotOverflow() {
    assertThat(getCommitError(createPut(counter, Long.toString(StripedCounter.MAX_BASE_MAGNITUDE))))
        .isNull();
    assertThat(commit(createPayment(1, 100))).isEqualTo(OK);
    long remainder = Long.MAX_VALUE - StripedCounter.MAX_BASE_MAGNITUDE - 100;

    assertThat(getCommitError(createPayment(1, remainder + 1)))
        .isEqualTo(ErrorCode.CONDITION_FAILED);
    assertThat(getCommitError(createPayment(1, remainder))).isNull();

    assertThat(getCommitError(createPayment(1, 1))).isEqualTo(ErrorCode.CONDITION_FAILED);
    assertThat(readCounter()).isEqualTo(Long.toString(Long.MAX_VALUE));
  }

  @Test
  void fullStripeRefusesFurtherAdds() {
    long addCount = Write.AddStripes.MAX_STRIPE_VALUE / StripedCounter.MAX_DELTA_MAGNITUDE;
    Write[] payment = createPayment(2, StripedCounter.MAX_DELTA_MAGNITUDE);
    SimConnection connection = cluster.openConnection(1);
    for (int i = 0; i < addCount; i++) {
      assertThat(cluster.awaitReply(connection.beginTransaction().commit(payment))).isEqualTo(OK);
    }

    assertThat(commit(createPayment(2, 1))).isEqualTo(OK);
    assertThat(readPart(counter.getStripe(2)))
        .asString()
        .isEqualTo(Long.toString(Write.AddStripes.MAX_STRIPE_VALUE));
    assertThat(readCounter()).isEqualTo(Long.toString(Write.AddStripes.MAX_STRIPE_VALUE + 111));
  }

  @Test
  void restripeOverShardWithoutQuorumDoesNotBlockAdds() {
    restripe(0);
    sendHint(0);
    int lostShardId = getShardId(counter.getStripe(2));
    cluster
        .getNetwork()
        .addFilter(
            envelope ->
                !(envelope.message() instanceof RaftMessage raft
                    && raft.getRoutingKey() == lostShardId));

    restripe(3);
    long startMs = simulator.getNowMs();

    assertThat(commit(createAdd(1))).isEqualTo(OK);
    assertThat(simulator.getNowMs() - startMs).isLessThan(50);
  }

  @Test
  void settlementPassesPaymentThatWaitsForAnotherKey() {
    Write[] stalledPayment = createPayment(1, 1);
    SimTransaction holder = beginTransaction();
    cluster.awaitReply(holder.readForUpdate(stalledPayment[0].key()));
    CompletableFuture<Reply> stalled = beginTransaction().commit(stalledPayment);
    simulator.runForMs(5);
    long startMs = simulator.getNowMs();
    SimTransaction settlement = beginTransaction();
    assertThat(decodeValues(cluster.awaitReply(settlement.readForUpdate(counter))))
        .containsExactly("110");
    assertThat(cluster.awaitReply(settlement.commit(createPut(counter, "50")))).isEqualTo(OK);
    assertThat(commit(createPayment(2, 5))).isEqualTo(OK);
    assertThat(simulator.getNowMs() - startMs).isLessThan(100);
    cluster.awaitReply(holder.rollback());
    assertThat(cluster.awaitReply(stalled)).isEqualTo(OK);
    assertThat(readCounter()).isEqualTo("56");
  }

  @Test
  void stripesAreAddedWhileAnAddIsUndecided() {
    Runnable resume = withholdDecisions();
    Key payer = createPayment(1, 0)[0].key();
    assertThat(commit(createPut(payer, "1"), new Write.Add(counter, -1, Write.NO_FLOOR)))
        .isEqualTo(OK);
    resume.run();
    restripe(7);
    assertThat(countStripes()).isEqualTo(7);
    assertThat(readCounter()).isEqualTo("109");
  }

  @Test
  void debitIsNotDeclinedBeforeItsBaseShardLearnsOfNewStripes() {
    restripe(0);
    int baseShardId = getShardId(counter);
    Runnable resume =
        cluster
            .getNetwork()
            .addFilter(
                envelope ->
                    !(envelope.message() instanceof ShardMessage.Decide decide
                        && decide.shardId() == baseShardId));
    restripe(3);
    resume.run();
    sendHint(3);
    assertThat(commit(createPayment(2, 50))).isEqualTo(OK);
    assertThat(readPart(counter)).asString().isEqualTo("110");
    assertThat(getCommitError(new Write.Add(counter, -160, 0))).isNull();
    assertThat(readCounter()).isEqualTo("0");
  }

  @Test
  void nextBaseLeaderDeclinesNoDebitWhileNewStripesAreUndecided() {
    restripe(0);
    Runnable resume = withholdOutcomes(getShardId(counter));
    restripe(3);
    sendHint(3);
    assertThat(commit(createPayment(2, 50))).isEqualTo(OK);
    getLeader(counter).kill();
    simulator.runUntil("a new leader", 5000, () -> cluster.getLeaderId(getShardId(counter)) != 0);

    CompletableFuture<Reply> debit =
        getLeader(counter)
            .openConnection(0)
            .beginTransaction()
            .commit(new Write.Add(counter, -160, 0));
    simulator.runForMs(100);
    resume.run();

    assertThat(cluster.awaitReply(debit)).isEqualTo(OK);
  }

  @Test
  void fundingTakesNoMoreThanAStripeHasAtItsCommit() {
    List<Envelope> held = new ArrayList<>();
    Runnable resume =
        cluster
            .getNetwork()
            .withholdMessages(held, envelope -> envelope.message() instanceof ShardMessage.Prepare);
    restripe(3);
    resume.run();
    assertThat(held).isNotEmpty();
    assertThat(commit(createPut(counter, "0"))).isEqualTo(OK);

    held.forEach(cluster.getNetwork()::deliverMessage);
    simulator.runForMs(200);

    assertThat(getCommitError(new Write.Add(counter, -1, 0))).isEqualTo(ErrorCode.CONDITION_FAILED);
    assertThat(readCounter()).isEqualTo("0");
  }

  @Test
  void settlementBehindAnUndecidedAddReleasesTheOtherStripes() {
    Runnable resume = commitUndecidedAdd();
    SimTransaction settlement = beginTransaction();
    CompletableFuture<Reply> read = settlement.readForUpdate(counter);
    simulator.runForMs(20);
    long startMs = simulator.getNowMs();
    assertThat(commit(createPayment(2, 5))).isEqualTo(OK);

    assertThat(simulator.getNowMs() - startMs).isLessThan(350);
    resume.run();
    assertThat(SimTransaction.decodeValues(cluster.awaitReply(read))).containsExactly("116");
    assertThat(cluster.awaitReply(settlement.commit(createPut(counter, "0")))).isEqualTo(OK);
    assertThat(readCounter()).isEqualTo("0");
  }

  @Test
  void settlementOnSlowLinksKeepsItsStripesForSeveralRoundTrips() {
    Runnable resume = commitUndecidedAdd();
    List<Envelope> stripeRequests = new ArrayList<>();
    Runnable resumeRequests =
        cluster
            .getNetwork()
            .withholdMessages(
                stripeRequests,
                envelope ->
                    envelope.message() instanceof ShardMessage.Acquire acquire
                        && acquire.keys().get(0).isStripe());
    List<?> releases =
        cluster
            .getNetwork()
            .recordMessages(envelope -> envelope.message() instanceof ShardMessage.ReleaseLocks);
    CompletableFuture<Reply> read = beginTransaction().readForUpdate(counter);
    simulator.runForMs(60);
    resumeRequests.run();
    assertThat(stripeRequests).hasSize(3);
    stripeRequests.forEach(cluster.getNetwork()::deliverMessage);

    simulator.runForMs(600);
    assertThat(releases).isEmpty();
    simulator.runForMs(200);
    assertThat(releases).hasSize(2);
    resume.run();
    assertThat(SimTransaction.decodeValues(cluster.awaitReply(read))).containsExactly("111");
  }

  @Test
  void blockedSettlementKeepsTheLocksOfItsEarlierReads() {
    Runnable resume = commitUndecidedAdd();
    Key earlierKey = cluster.findKey(getShardId(counter.getStripe(2)), "earlier");
    SimTransaction settlement = beginTransaction();
    cluster.awaitReply(settlement.readForUpdate(earlierKey));
    CompletableFuture<Reply> read = settlement.readForUpdate(counter);
    CompletableFuture<Reply> write = beginTransaction().commit(createPut(earlierKey, "other"));
    simulator.runForMs(300);

    assertThat(write).isNotDone();
    resume.run();
    assertThat(SimTransaction.decodeValues(cluster.awaitReply(read))).containsExactly("111");
  }

  @Test
  void lateReleaseOfStripesFailsTheSettlementAndLosesNoCredit() {
    Runnable resume = commitUndecidedAdd();
    List<Envelope> held = new ArrayList<>();
    cluster
        .getNetwork()
        .withholdMessages(
            held, envelope -> envelope.message() instanceof ShardMessage.ReleaseLocks);
    SimTransaction settlement = beginTransaction();
    CompletableFuture<Reply> read = settlement.readForUpdate(counter);
    simulator.runForMs(300);
    resume.run();
    assertThat(SimTransaction.decodeValues(cluster.awaitReply(read))).containsExactly("111");
    assertThat(held).isNotEmpty();

    List.copyOf(held).forEach(cluster.getNetwork()::deliverMessage);
    assertThat(commit(createPayment(2, 5))).isEqualTo(OK);

    assertThat(getErrorCode(cluster.awaitReply(settlement.commit(createPut(counter, "0")))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(readCounter()).isEqualTo("116");
  }

  /** Commits an add of 1 to stripe 1, whose shard learns the outcome once the result is run. */
  private Runnable commitUndecidedAdd() {
    Runnable resume = withholdOutcomes(getShardId(counter.getStripe(1)));
    assertThat(commit(createPayment(1, 1)[0], createPayment(3, 1)[0], createAdd(1))).isEqualTo(OK);
    return resume;
  }

  /** Keeps {@code shardId} from learning outcomes, from coordinators or by recovery. */
  private Runnable withholdOutcomes(int shardId) {
    return cluster
        .getNetwork()
        .addFilter(
            envelope ->
                envelope.message().getRoutingKey() != shardId
                    || !(envelope.message() instanceof ShardMessage.Decide
                        || envelope.message() instanceof ShardMessage.VoteReport));
  }

  @Test
  void moveToTheBaseKeyKeepsTheSum() {
    restripe(3);
    assertThat(readPart(counter.getStripe(1))).asString().isEqualTo("0");
    assertThat(StripedCounter.decodeValue(readPart(counter)).baseValue()).isEqualTo(110);
    assertThat(readCounter()).isEqualTo("110");
  }

  @Test
  void addsAvoidAShardWithoutQuorumAndADebitFailsQuickly() {
    int lostShardId = getShardId(counter.getStripe(2));
    cluster
        .getNetwork()
        .addFilter(
            envelope ->
                !(envelope.message() instanceof RaftMessage raft
                    && raft.getRoutingKey() == lostShardId));
    simulator.runForMs(3000);
    sendHint(3);
    long startMs = simulator.getNowMs();
    assertThat(getCommitError(new Write.Add(counter, -50, 0))).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(simulator.getNowMs() - startMs).isLessThan(2500);
    startMs = simulator.getNowMs();
    assertThat(getCommitError(new Write.Add(counter, -50, 0))).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(simulator.getNowMs() - startMs).isLessThan(50);
    for (int i = 0; i < 100; i++) {
      assertThat(commit(createAdd(1))).isEqualTo(OK);
    }
  }

  @Test
  void hintExpiresUnlessItsBaseLeaderRenewsIt() {
    simulator.runForMs(StripeHints.computeLeaseMs(cluster.getMap()));
    assertThat(commit(createPayment(2, 5))).isEqualTo(OK);
    assertThat(readPart(counter.getStripe(2))).asString().isEqualTo("0");
    assertThat(commit(createPayment(2, 7))).isEqualTo(OK);
    assertThat(readPart(counter.getStripe(2))).asString().isEqualTo("7");
  }

  private Runnable withholdDecisions() {
    return cluster
        .getNetwork()
        .addFilter(envelope -> !(envelope.message() instanceof ShardMessage.Decide));
  }

  @Test
  void clientCannotNameStripes() {
    assertThat(getErrorCode(commit(createPut(counter.getStripe(1), "0")))).isEqualTo(ErrorCode.ERR);
    assertThat(getErrorCode(commit(new Write.AddStripes(counter, 3, 7)))).isEqualTo(ErrorCode.ERR);
    EpochSums sums = EpochSums.of(1, 0, 1);
    assertThat(getErrorCode(commit(sums.createMove(counter, 1)))).isEqualTo(ErrorCode.ERR);
    assertThat(getErrorCode(commit(new StripedCounter(0, 1, sums).toWrite(counter))))
        .isEqualTo(ErrorCode.ERR);
    assertThat(getErrorCode(commit(new StripedCounter(0, 1).toWrite(counter))))
        .isEqualTo(ErrorCode.ERR);
    assertThat(getErrorCode(cluster.awaitReply(beginTransaction().readKeys(counter.getStripe(1)))))
        .isEqualTo(ErrorCode.ERR);
  }

  @Test
  void deadlockThroughStripeNamesTheCounter() {
    Key payer = createPayment(1, 0)[0].key();
    SimTransaction payment = beginTransaction();
    cluster.awaitReply(payment.readForUpdate(payer));
    SimTransaction settlement = beginTransaction();
    cluster.awaitReply(settlement.readForUpdate(counter));

    CompletableFuture<Reply> commit = payment.commit(createPayment(1, 1));
    Reply.Failure failure = (Reply.Failure) cluster.awaitReply(settlement.readForUpdate(payer));

    assertThat(failure.cycle().members())
        .map(DeadlockCycle.Member::key)
        .containsExactly(payer, counter);
    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
  }

  /** Scans in the transaction with handle 1, which it begins unless it is open. */
  private List<String> scanKeys(SimConnection connection, String prefix) {
    List<String> values = new ArrayList<>();
    byte[] cursor = new byte[0];
    while (cursor != null) {
      TxnReply.Page page =
          (TxnReply.Page)
              cluster.awaitReply(
                  connection.sendRequest(
                      new TxnRequest.Scan(1, TxnOptions.READ_ONLY, Key.of(prefix), cursor, 100)));
      page.entries()
          .forEach(entry -> values.add(new String(entry.value(), StandardCharsets.UTF_8)));
      cursor = page.nextCursor();
    }
    return values;
  }
}
