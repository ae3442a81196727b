package io.probekv.sim.flow;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static io.probekv.sim.cluster.SimTransaction.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.flow.MemoryBudget;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Large requests wait or are refused before small ones, and every charge is released. */
final class BulkWorkTest {
  private static final byte[] LARGE_VALUE = new byte[Limits.MAX_VALUE_BYTES];

  private final SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(3, 3));
  private final Simulator simulator = cluster.getSimulator();
  private final List<SimConnection> connections =
      List.of(cluster.openConnection(1), cluster.openConnection(2), cluster.openConnection(3));

  @AfterEach
  void checkAllMemoryIsReleased() {
    connections.forEach(SimConnection::close);
    simulator.runForMs(5000);
    // A leader keeps its last entries until it applies another.
    for (int shardId = 1; shardId <= 3; shardId++) {
      Write write = createPut(cluster.findKey(shardId, "last"), "1");
      cluster.awaitReply(cluster.openConnection(1).beginTransaction().commit(write));
    }
    for (SimServer server : cluster.getServers()) {
      assertThat(getMemory(server).getUsedBytes()).isBetween(0L, 1000L);
    }
  }

  @Test
  void excessOfLargePutsIsRefusedAndPaymentsPassTheRest() {
    List<CompletableFuture<Reply>> puts = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      puts.add(connections.get(0).beginTransaction().commit(createLargePut("large")));
    }
    simulator.runForMs(1);
    assertPaymentCommits(connections.get(0));
    assertThat(puts).filteredOn(put -> !put.isDone()).hasSizeGreaterThan(20);
    assertLessThanShareIsUsed(0.5);
    assertThat(puts.stream().map(put -> getErrorCode(cluster.awaitReply(put))).distinct())
        .containsExactlyInAnyOrder(null, ErrorCode.OVERLOADED);
  }

  @Test
  void locksOfLargeTransactionsLeaveMemoryForPayments() {
    assertThat(openTransactionsUntilRefusal(2000, 4000)).isBetween(2, 20);
    assertLessThanShareIsUsed(0.7);
    assertThat(openTransactionsUntilRefusal(10, 4000)).isGreaterThan(100);
    assertLessThanShareIsUsed(0.9);
    connections.forEach(this::assertPaymentCommits);
  }

  @Test
  void shardRefusesLocksThatSeveralCoordinatorsSendIt() {
    int leaderId = cluster.getLeaderId(1);
    String tag = "{" + cluster.findKey(1, "tag") + "}";
    Reply reply = new Reply.Ok();
    for (int index = 0; index < 20 && getErrorCode(reply) == null; index++) {
      SimConnection connection = connections.get((leaderId + index % 2) % 3);
      reply = lockKeys(connection.beginTransaction(), tag + index, 2000, 4000);
    }
    assertThat(((Reply.Failure) reply).message()).startsWith("shard 1 has no memory");
    cluster.getServer(leaderId).getProcess().pause();
    simulator.runForMs(3000);
    cluster.getServer(leaderId).getProcess().resume();
    cluster.waitUntilHealthy();
  }

  @Test
  void bulkWriteThatWaitsForALockDoesNotStopTheHoldersBulkCommit() {
    SimConnection connection = connections.get(0);
    SimTransaction holder = connection.beginTransaction();
    cluster.awaitReply(holder.readForUpdate(Key.of("locked")));
    CompletableFuture<Reply> waiter =
        connection.beginTransaction().commit(createLargePut("locked"));
    simulator.runForMs(10);
    assertThat(cluster.awaitReply(holder.commit(createLargePut("locked"))))
        .isInstanceOf(Reply.Ok.class);
    assertThat(cluster.awaitReply(waiter)).isInstanceOf(Reply.Ok.class);
  }

  @Test
  void bulkTransactionsPauseForManyPaymentsButNotForOneOrForTheirOwnSmallSteps() {
    SimConnection connection = connections.get(0);
    long unpausedMs = measureLockedLargePutsMs(connection);
    assertPaymentCommits(connection);
    assertThat(measureLockedLargePutsMs(connection)).isLessThan(unpausedMs + 30);
    for (int index = 0; index < 200; index++) {
      assertPaymentCommits(connection);
    }
    assertThat(measureLockedLargePutsMs(connection)).isGreaterThan(5 * unpausedMs);
  }

  @Test
  void pauseAfterASlowBulkReadDoesNotRefuseItsCommit() {
    SimConnection connection = connections.get(0);
    for (int index = 0; index < 200; index++) {
      assertPaymentCommits(connection);
    }
    Key[] keys = IntStream.range(0, 50_000).mapToObj(i -> Key.of("key" + i)).toArray(Key[]::new);
    SimTransaction blocker = connection.beginTransaction();
    cluster.awaitReply(blocker.readForUpdate(keys[0]));
    SimTransaction payroll = connection.beginTransaction();
    CompletableFuture<Reply> read = payroll.readForUpdate(keys);
    simulator.runForMs(200);
    cluster.awaitReply(blocker.commit());
    assertThat(getErrorCode(cluster.awaitReply(read))).isNull();

    assertThat(cluster.awaitReply(payroll.commit(createLargePut("key0"))))
        .isInstanceOf(Reply.Ok.class);
  }

  private long measureLockedLargePutsMs(SimConnection connection) {
    long startMs = simulator.getNowMs();
    for (int index = 0; index < 10; index++) {
      SimTransaction transaction = connection.beginTransaction();
      cluster.awaitReply(transaction.readForUpdate(Key.of("large")));
      assertThat(cluster.awaitReply(transaction.commit(createLargePut("large"))))
          .isInstanceOf(Reply.Ok.class);
    }
    return simulator.getNowMs() - startMs;
  }

  /** Returns how many transactions, each with {@code keyCount} locks, stay open. */
  private int openTransactionsUntilRefusal(int keyCount, int keyBytes) {
    for (int index = 0; ; index++) {
      SimTransaction transaction = connections.get(index % 3).beginTransaction();
      ErrorCode code =
          getErrorCode(lockKeys(transaction, keyCount + ":" + index, keyCount, keyBytes));
      if (code != null) {
        assertThat(code).isEqualTo(ErrorCode.OVERLOADED);
        return index;
      }
    }
  }

  private Reply lockKeys(SimTransaction transaction, String prefix, int keyCount, int keyBytes) {
    String padding = "x".repeat(keyBytes);
    return cluster.awaitReply(
        transaction.readForUpdate(
            IntStream.range(0, keyCount)
                .mapToObj(index -> Key.of(prefix + ":" + index + padding))
                .toArray(Key[]::new)));
  }

  private void assertPaymentCommits(SimConnection connection) {
    Key payer = cluster.findKey(1, "payer");
    SimTransaction payment = connection.beginTransaction();
    assertThat(getErrorCode(cluster.awaitReply(payment.readForUpdate(payer)))).isNull();
    Write credit = new Write.Add(cluster.findKey(2, "merchant"), 1, Write.NO_FLOOR);
    assertThat(cluster.awaitReply(payment.commit(createPut(payer, "1"), credit)))
        .isInstanceOf(Reply.Ok.class);
  }

  private void assertLessThanShareIsUsed(double share) {
    for (SimServer server : cluster.getServers()) {
      MemoryBudget memory = getMemory(server);
      assertThat((double) memory.getUsedBytes() / memory.getLimitBytes()).isLessThan(share);
    }
  }

  private static MemoryBudget getMemory(SimServer server) {
    return server.getProcess().getLoop(0).getMemory();
  }

  private static Write createLargePut(String key) {
    return new Write.Put(Key.of(key), LARGE_VALUE, 0);
  }
}
