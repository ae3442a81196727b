package io.probekv.sim.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.AsyncTransaction;
import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.sim.NetworkConditions;
import io.probekv.sim.SimProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The learned timeouts of servers and clients, under payments that each use two shards. */
class FastFailoverTest extends SimClientFixture {
  /** Includes the window in which the load starts. */
  private static final int LEARNING_MS = 31_000;

  /** Above the learned timeout of a quiet cluster, and below every fixed one. */
  private static final int SHORT_PAUSE_MS = 330;

  private static final int PAYMENT_INTERVAL_MS = 10;

  private final List<Key> accounts =
      IntStream.range(0, 90).mapToObj(i -> cluster.findKey(1 + i % 3, "account" + i)).toList();
  private final List<Key> fees =
      IntStream.range(0, 3).mapToObj(i -> cluster.findKey(1 + i, "fee")).toList();
  private final List<CompletableFuture<?>> payments = new ArrayList<>();
  private long maxLatencyMs;

  FastFailoverTest() {
    super(3, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void pausedServerDelaysNoPaymentByHalfASecond(int serverId) {
    runPayments(LEARNING_MS);
    pauseServer(serverId, 3000);
    runPayments(1000);

    auditPayments();
    assertThat(maxLatencyMs).isLessThan(500);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void serverThatOnlyClientsReachDelaysNoPaymentBy750Ms(int serverId) {
    runPayments(LEARNING_MS);
    cluster.getNetwork().isolateServer(serverId);
    runPayments(3000);
    cluster.getNetwork().healPartitions();
    runPayments(1000);

    auditPayments();
    assertThat(maxLatencyMs).isLessThan(750);
  }

  @Test
  void isolatedServerFailsACommitThatWaitsForASuspectedShard() {
    runPayments(LEARNING_MS);
    CompletableFuture<Long> amount = new CompletableFuture<>();
    Key key = cluster.findKey(3, "held");
    CompletableFuture<?> payment =
        client.runIdempotentAsync(
            key.toString(),
            transaction ->
                transaction
                    .getLongForUpdate(cluster.findKey(3, "balance"))
                    .thenCompose(balance -> amount)
                    .thenAccept(delta -> transaction.add(cluster.findKey(1, "credit"), delta)));
    runPayments(50);
    cluster.getNetwork().isolateServer(cluster.getLeaderId(3));
    runPayments(500);
    amount.complete(1L);
    runPayments(500);

    assertThat(payment).isCompleted();
  }

  @Test
  void shortPauseCausesNoElectionBeforeTheDetectorHasLearned() {
    runPayments(15_000);
    assertShortPauseCausesNoElection();
  }

  @Test
  void shortPauseOfAnIdleServerCausesNoElection() {
    simulator.runForMs(60_000);
    assertShortPauseCausesNoElection();
  }

  @Test
  void shortPauseCausesNoElectionAfterShorterOnes() {
    for (int i = 0; i < 6; i++) {
      pauseServer(cluster.getLeaderId(1), 100);
      runPayments(LEARNING_MS / 6);
    }
    assertShortPauseCausesNoElection();
  }

  @Test
  void falseSuspicionCostsOneFailoverAndNoPayment() {
    runPayments(LEARNING_MS);
    int serverId = cluster.getLeaderId(1);
    pauseServer(serverId, SHORT_PAUSE_MS);
    runPayments(LEARNING_MS);
    assertThat(cluster.getLeaderId(1)).isNotEqualTo(serverId);
    long suspicionCount = countSuspicions();

    pauseServer(serverId, SHORT_PAUSE_MS);
    auditPayments();
    assertThat(countSuspicions()).isPositive().isEqualTo(suspicionCount);
  }

  @Test
  void longRoundTripsLengthenTheTimeout() {
    cluster.getNetwork().setConditions(NetworkConditions.createReliable(25_000));
    runPayments(LEARNING_MS);
    pauseServer(cluster.getLeaderId(1), 250);

    auditPayments();
    assertThat(countSuspicions()).isZero();
  }

  @Test
  void endOfTheLoadCausesNoSuspicionAndReleasesNoLock() {
    runPayments(LEARNING_MS);
    AsyncTransaction holder = client.beginAsyncTransaction();
    for (Key fee : fees) {
      awaitResult(holder.getForUpdate(fee));
    }
    simulator.runForMs(5000);

    awaitResult(holder.commit());
    assertThat(countSuspicions()).isZero();
  }

  @Test
  void transactionThatCannotBeRepeatedOutlastsTheClientsSuspicion() {
    runPayments(LEARNING_MS);
    AsyncTransaction transaction = client.beginAsyncTransaction();
    CompletableFuture<?> read = transaction.getForUpdate(cluster.findKey(1, "other"));
    // No server runs, so none suspects another.
    cluster.getServers().forEach(server -> server.getProcess().pause());
    runPayments(800);
    cluster.getServers().forEach(server -> server.getProcess().resume());

    awaitResult(read);
    awaitResult(transaction.commit());
    auditPayments();
    assertThat(countSuspicions()).isZero();
  }

  private void assertShortPauseCausesNoElection() {
    List<Long> terms = listTerms();
    pauseServer(cluster.getLeaderId(1), SHORT_PAUSE_MS);
    runPayments(1000);

    auditPayments();
    assertThat(listTerms()).isEqualTo(terms);
    assertThat(countSuspicions()).isZero();
  }

  private List<Long> listTerms() {
    return cluster.getMap().shards().stream()
        .map(ShardInfo::id)
        .map(shardId -> cluster.findLeaderStatus(shardId).term())
        .toList();
  }

  private long countSuspicions() {
    return cluster.sumCounters("probekv.peer.suspicions");
  }

  private void pauseServer(int serverId, int durationMs) {
    SimProcess process = cluster.getServer(serverId).getProcess();
    process.pause();
    runPayments(durationMs);
    process.resume();
  }

  private void runPayments(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += PAYMENT_INTERVAL_MS) {
      startPayment(payments.size());
      simulator.runForMs(PAYMENT_INTERVAL_MS);
    }
  }

  private void startPayment(int index) {
    long startMs = simulator.getNowMs();
    Key account = accounts.get(index % accounts.size());
    payments.add(
        client
            .runIdempotentAsync(
                "payment" + index,
                transaction ->
                    transaction
                        .getLongForUpdate(account)
                        .thenApply(
                            balance -> {
                              transaction.putLong(account, balance - 1);
                              transaction.add(fees.get((index + 1) % fees.size()), 1);
                              return balance;
                            }))
            .thenRun(() -> maxLatencyMs = Math.max(maxLatencyMs, simulator.getNowMs() - startMs)));
  }

  private void auditPayments() {
    payments.forEach(this::awaitResult);
    assertThat(sumBalances(fees)).isEqualTo(payments.size());
    assertThat(sumBalances(accounts)).isEqualTo(-payments.size());
  }

  private long sumBalances(List<Key> keys) {
    return keys.stream()
        .mapToLong(key -> awaitResult(client.runTransactionAsync(reader -> reader.getLong(key))))
        .sum();
  }
}
