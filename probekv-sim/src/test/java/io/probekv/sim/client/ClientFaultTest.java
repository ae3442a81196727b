package io.probekv.sim.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.client.AsyncTransaction;
import io.probekv.client.Operations;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.sim.cluster.SimConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The production client against deposed leaders, lost zones and held locks. */
class ClientFaultTest extends SimClientFixture {
  private static final String BALANCE = "{customer}:balance";
  private static final String PAYMENT_ID = "{customer}:payment";
  private static final TransactionOptions SHORT =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofMillis(500));

  /** The ways in which a payment of 60 can be declined. */
  enum Decline {
    EXCEPTION,
    LOCAL_FLOOR,
    SERVER_FLOOR,
    EXECUTE
  }

  ClientFaultTest() {
    super(3, 1);
  }

  @ParameterizedTest
  @EnumSource
  void paymentAfterAnAcknowledgedDepositIsNotDeclinedByADeposedLeader(Decline decline) {
    awaitResult(client.writeAsync(List.of(createDeposit(10))));
    int deposedId = deposeLeader();
    assertThat(cluster.awaitReply(connectToLeader().beginTransaction().commit(createDeposit(90))))
        .isEqualTo(new Reply.Ok());
    requireStillLeading(deposedId);
    awaitResult(pay(client, decline));
    assertThat(readBalance()).isEqualTo("40");
  }

  @ParameterizedTest
  @EnumSource
  void repeatOfAnAcknowledgedPaymentIsNotDeclinedByADeposedLeader(Decline decline) {
    awaitResult(client.writeAsync(List.of(createDeposit(10))));
    int deposedId = deposeLeader();
    ProbeKvClient otherClient = createClientOfLeader();
    assertThat(cluster.awaitReply(connectToLeader().beginTransaction().commit(createDeposit(50))))
        .isEqualTo(new Reply.Ok());
    awaitResult(pay(otherClient, decline));
    requireStillLeading(deposedId);
    awaitResult(pay(client, decline));
    assertThat(readBalance()).isEqualTo("0");
  }

  @ParameterizedTest
  @EnumSource
  void trueDeclineIsReported(Decline decline) {
    awaitResult(client.writeAsync(List.of(createDeposit(10))));
    assertThatThrownBy(() -> awaitResult(pay(client, decline)))
        .hasMessageStartingWith(
            decline == Decline.EXCEPTION ? "insufficient funds" : "CONDITION_FAILED");
    assertThat(readBalance()).isEqualTo("10");
  }

  @Test
  void paymentsOutlastTheLossOfAQuorumForFiveSeconds() {
    cluster.getServer(1).kill();
    cluster.getServer(2).kill();
    List<CompletableFuture<Void>> payments = new ArrayList<>();
    for (int i = 0; i < 2_000; i++) {
      payments.add(client.executeAsync("{customer}:" + i, new Operations().add(BALANCE, 1)));
    }
    simulator.runForMs(5_000);
    cluster.getServer(1).start();
    payments.forEach(this::awaitResult);
    assertThat(readBalance()).isEqualTo("2000");
  }

  @Test
  void callsBehindALockEndAtTheirDeadlineOrCancellationAndNeverCommit() {
    AsyncTransaction holder = client.beginAsyncTransaction();
    awaitResult(holder.getForUpdate(BALANCE));
    Operations deposit = new Operations().add(BALANCE, 1);
    long startMs = simulator.getNowMs();
    List<CompletableFuture<?>> calls =
        List.of(
            client.runTransactionAsync(SHORT, transaction -> transaction.getForUpdate(BALANCE)),
            client.executeAsync("first", SHORT, deposit));
    CompletableFuture<Void> cancelled = client.executeAsync("second", deposit);
    assertThatThrownBy(() -> awaitResult(calls.get(0))).hasMessageStartingWith("TXN_TIMEOUT");
    assertThatThrownBy(() -> awaitResult(calls.get(1)))
        .hasMessageStartingWith("OUTCOME_UNKNOWN")
        .hasMessageContaining("this one failed with TXN_TIMEOUT");
    assertThat(simulator.getNowMs() - startMs).isBetween(500L, 520L);
    cancelled.cancel(false);
    simulator.runForMs(50);
    holder.putLong(BALANCE, 7);
    awaitResult(holder.commit());
    simulator.runForMs(1_000);
    assertThat(readBalance()).isEqualTo("7");
  }

  /** Cuts the leader off, and moves its leadership to a peer without its knowledge. */
  private int deposeLeader() {
    int leaderId = cluster.getLeaderId(1);
    cluster.getNetwork().isolateServer(leaderId);
    simulator.runUntil(
        "a new leader",
        5_000,
        () -> cluster.getLeaderId(1) != leaderId && cluster.getLeaderId(1) != 0);
    return leaderId;
  }

  private void requireStillLeading(int serverId) {
    assertThat(cluster.getServer(serverId).findStatus(1).leaderId()).isEqualTo(serverId);
  }

  /** Returns a client that already knows the current leader. */
  private ProbeKvClient createClientOfLeader() {
    ClusterMap map = cluster.getMap();
    List<Integer> replicas = map.findShard(0).replicas();
    ShardInfo shard = new ShardInfo(1, 0, Key.SLOT_COUNT, replicas, cluster.getLeaderId(1));
    return createClient(
        new ClusterMap(map.clusterId(), map.version(), map.servers(), List.of(shard), replicas));
  }

  private SimConnection connectToLeader() {
    return cluster.openConnection(cluster.getLeaderId(1));
  }

  private static Write createDeposit(long amount) {
    return new Write.Add(Key.of(BALANCE), amount, Write.NO_FLOOR);
  }

  private String readBalance() {
    byte[] value = awaitResult(client.getAllAsync(List.of(Key.of(BALANCE)))).get(0);
    return Long.toString(Decimals.parseLong(value).orElseThrow());
  }

  private static CompletableFuture<?> pay(ProbeKvClient payer, Decline decline) {
    if (decline == Decline.EXECUTE) {
      return payer.executeAsync(PAYMENT_ID, new Operations().add(BALANCE, -60, 0));
    }
    Function<AsyncTransaction, CompletableFuture<Long>> debit =
        transaction -> {
          if (decline == Decline.EXCEPTION) {
            return transaction
                .getLongForUpdate(BALANCE)
                .thenApply(
                    balance -> {
                      if (balance < 60) {
                        throw new AssertionError("insufficient funds");
                      }
                      transaction.putLong(BALANCE, balance - 60);
                      return balance;
                    });
          }
          transaction.add(BALANCE, -60, 0);
          return decline == Decline.LOCAL_FLOOR
              ? transaction.getLong(BALANCE)
              : CompletableFuture.completedFuture(0L);
        };
    return payer.runIdempotentAsync(PAYMENT_ID, debit);
  }
}
