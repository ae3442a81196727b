package io.probekv.sim.commit;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Condition;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Conditions, the validation of declines, deadlines and the cancellation of commits. */
final class DeclineTest extends TwoShardFixture {
  private static final long CUT_OFF_MS = 900;

  @Test
  void declineAfterReadFromDeposedLeaderIsNotReported() {
    SimServer deposed = getLeader(1);
    SimTransaction repeat = beginTransaction(coordinator);
    assertThat(awaitValues(repeat.readForUpdate(firstKey))).containsOnlyNulls();
    Runnable reconnect =
        network.withholdMessages(
            heldMessages,
            envelope ->
                envelope.message() instanceof RaftMessage
                    && (envelope.from() == deposed.getId() || envelope.to() == deposed.getId()));
    simulator.runForMs(CUT_OFF_MS);
    commitWrite(getLeader(1), createPut(firstKey, "paid"));

    CompletableFuture<Reply> commit = repeat.commit(new Write.Add(secondKey, -5, 0));

    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.UNAVAILABLE);
    reconnect.run();
    assertThat(readBothKeys()).containsExactly("paid", null);
  }

  @Test
  void declineWithValidReadsNamesItsOperationAndReleasesLocks() {
    SimTransaction transaction = beginTransaction(coordinator);
    awaitValues(transaction.readForUpdate(firstKey));

    Reply reply =
        cluster.awaitReply(
            transaction.commit(createPut(firstKey, "1"), new Write.Add(secondKey, -5, 0)));

    assertThat(SimTransaction.getErrorCode(reply)).isEqualTo(ErrorCode.CONDITION_FAILED);
    assertThat(((Reply.Failure) reply).message())
        .startsWith("ADDMIN " + secondKey + " -5 0 failed");
    assertThat(readBothKeys()).containsOnlyNulls();
  }

  @Test
  void conditionsSeeTheStateBeforeTheWrites() {
    commitWrite(observer, createPut(firstKey, "7"));
    List<Write> writes = List.of(createAdd(firstKey, 1), createPut(secondKey, "new"));
    List<Condition> conditions =
        List.of(
            new Condition.Equals(firstKey, Decimals.formatLong(7)),
            new Condition.Exists(firstKey),
            new Condition.Absent(secondKey));

    assertThat(cluster.awaitReply(commitIf(writes, conditions))).isEqualTo(OK);
    assertThat(awaitErrorCode(commitIf(writes, conditions))).isEqualTo(ErrorCode.CONDITION_FAILED);
    assertThat(readBothKeys()).containsExactly("8", "new");
  }

  @Test
  void conditionKeepsItsLockThroughLeaderChange() {
    Runnable release =
        holdMessages(
            message ->
                message instanceof CoordinatorMessage.Voted
                    || message instanceof ShardMessage.QueryVote);
    CompletableFuture<Reply> commit =
        commitIf(List.of(createPut(secondKey, "1")), List.of(new Condition.Absent(firstKey)));
    waitUntilPrepared(1, 2);
    replaceLeader(1);
    simulator.runForMs(100);

    assertThat(getLeader(1).getShard(1).getLockTable().findLock(firstKey)).isNotNull();
    release.run();
    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
  }

  @Test
  void closedConnectionDropsItsWaitingCommit() {
    SimTransaction holder = lockFirstKey();
    SimConnection connection = coordinator.openConnection(0);
    CompletableFuture<Reply> commit =
        connection.beginTransaction().commit(createAdd(firstKey, 100), createAdd(secondKey, 100));
    simulator.runForMs(500);

    connection.close();
    simulator.runForMs(50);
    cluster.awaitReply(holder.rollback());

    assertThat(commit).isDone();
    assertThat(readBothKeys()).containsOnlyNulls();
  }

  @Test
  void deadlineEndsWaitingCommitWithoutEffect() {
    SimTransaction holder = lockFirstKey();
    long startMs = simulator.getNowMs();

    CompletableFuture<Reply> commit =
        beginWithTimeout(500).commit(createAdd(firstKey, 1), createAdd(secondKey, 1));

    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.TXN_TIMEOUT);
    assertThat(simulator.getNowMs() - startMs).isBetween(500L, 560L);
    cluster.awaitReply(holder.rollback());
    assertThat(readBothKeys()).containsOnlyNulls();
  }

  @Test
  void deadlineWithoutVotesGivesUnknownOutcome() {
    commitWrite(coordinator, createAdd(secondKey, 0));
    Runnable release = holdMessages(message -> message instanceof CoordinatorMessage.Voted);
    long startMs = simulator.getNowMs();

    CompletableFuture<Reply> commit =
        beginWithTimeout(500).commit(createAdd(firstKey, 1), createAdd(secondKey, 1));

    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(simulator.getNowMs() - startMs).isLessThan(800);
    release.run();
    assertThat(readBothKeys()).containsExactly("1", "1");
  }

  private SimTransaction lockFirstKey() {
    SimTransaction holder = beginTransaction(observer);
    awaitValues(holder.readForUpdate(firstKey));
    return holder;
  }

  private SimTransaction beginWithTimeout(int timeoutMs) {
    return coordinator
        .openConnection(0)
        .beginTransaction(new TxnOptions(false, 0, 0, "", false, false, timeoutMs));
  }

  private CompletableFuture<Reply> commitIf(List<Write> writes, List<Condition> conditions) {
    return coordinator
        .openConnection(0)
        .sendRequest(new TxnRequest.Commit(1, TxnOptions.DEFAULT, writes, conditions));
  }
}
