package io.probekv.sim.commit;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Faults while transactions depend on a writer that has released its lock and is still undecided.
 */
final class EarlyReleaseTest extends TwoShardFixture {
  private static final TxnOptions READS_UNCOMMITTED = new TxnOptions(false, 0, 0, "", false, true);

  /** Ends the loss of shard 2's prepares, which keeps the writer undecided. */
  private Runnable resumePrepares;

  private Runnable resumeQueries;
  private CompletableFuture<Reply> writerCommit;

  /** Leaves a writer that changes both keys from 0 to 1 prepared on shard 1 only. */
  @BeforeEach
  void startUndecidedWriter() {
    commitWrite(observer, createPut(firstKey, "0"));
    commitWrite(observer, createPut(secondKey, "0"));
    SimTransaction writer = beginTransaction(coordinator);
    cluster.awaitReply(writer.readForUpdate(firstKey, secondKey));
    resumePrepares =
        holdMessages(
            message ->
                message instanceof ShardMessage.Prepare prepare
                    && prepare.shardId() == 2
                    && prepare.txnId().serverId() == coordinator.getId());
    writerCommit = writer.commit(createPut(firstKey, "1"), createPut(secondKey, "1"));
    waitUntilPrepared(1);
  }

  @Test
  void dependentsAreLoggedAtOnceAndAcknowledgedOnlyAfterTheWriterCommits() {
    List<CompletableFuture<Reply>> commits = startChain();
    assertThat(getStats(1).preparedCount()).isEqualTo(4);
    assertThat(commits).noneMatch(CompletableFuture::isDone);

    commitWriter();
    assertThat(commits).map(cluster::awaitReply).containsOnly(OK);
    assertThat(readBothKeys()).containsExactly("4", "1");
  }

  @Test
  void abortOfTheWriterAbortsEveryDependent() {
    List<CompletableFuture<Reply>> commits = startChain();
    SimTransaction unprepared = readUncommitted("4");
    abortWriter();

    assertThat(commits).map(this::awaitErrorCode).containsOnly(ErrorCode.ABORTED);
    assertThat(awaitErrorCode(unprepared.commit(createPut(firstKey, "5"))))
        .isEqualTo(ErrorCode.ABORTED);
    assertThat(readBothKeys()).containsExactly("0", "0");
  }

  @Test
  void commitWithoutWritesFailsIfTheWriteThatItReadAborts() {
    CompletableFuture<Reply> commit = readUncommitted("1").commit();
    simulator.runForMs(50);
    abortWriter();
    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.ABORTED);
  }

  @Test
  void commitWithoutWritesPassesOnTheWritersCommitTimestamp() {
    getLeader(2).setClockSkewMs(5000);
    List<PeerMessage> sent = new ArrayList<>();
    network.addFilter(envelope -> sent.add(envelope.message()));
    CompletableFuture<Reply> commit = readUncommitted("1").commit();
    commitWriter();
    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);

    assertThat(findMessage(sent, ShardMessage.ConfirmLocks.class).timestamp())
        .isGreaterThan(findMessage(sent, ShardMessage.Decide.class).commitTimestamp());
  }

  @Test
  void otherReadsNeverSeeTheWriteThatAborts() {
    cluster.awaitReply(readUncommitted("1").rollback());
    CompletableFuture<Reply> lockingRead = beginTransaction(observer).readForUpdate(firstKey);
    CompletableFuture<Reply> snapshotRead =
        observer.openConnection(0).sendRequest(new TxnRequest.Get(List.of(firstKey)));
    simulator.runForMs(50);
    assertThat(List.of(lockingRead, snapshotRead)).noneMatch(CompletableFuture::isDone);
    abortWriter();

    assertThat(awaitValues(lockingRead)).containsExactly("0");
    assertThat(awaitValues(snapshotRead)).containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void floorIsCheckedAgainstTheWritersOutcome(boolean writerCommits) {
    cluster.awaitReply(readUncommitted("1").rollback());
    CompletableFuture<Reply> debit =
        beginTransaction(observer).commit(new Write.Add(firstKey, -1, 0));
    simulator.runForMs(50);
    decideWriter(writerCommits);

    assertThat(awaitErrorCode(debit)).isEqualTo(writerCommits ? null : ErrorCode.CONDITION_FAILED);
    assertThat(readBothKeys().get(0)).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newLeaderDerivesTheDependentsVotesFromTheLog(boolean writerCommits) {
    List<CompletableFuture<Reply>> commits = startChain();
    replaceLeader(1);
    simulator.runForMs(200);
    assertThat(commits).noneMatch(CompletableFuture::isDone);
    decideWriter(writerCommits);

    assertThat(commits)
        .map(this::awaitErrorCode)
        .containsOnly(writerCommits ? null : ErrorCode.ABORTED);
    assertThat(readBothKeys().get(0)).isEqualTo(writerCommits ? "4" : "0");
  }

  @Test
  void longChainWithoutItsCoordinatorIsRecoveredAtOneRoundTripForEachMember() {
    int chainLength = 30;
    for (int i = 1; i <= chainLength; i++) {
      Key otherKey = cluster.findKey(2, "other" + i);
      SimTransaction transaction = readUncommitted(Integer.toString(i));
      cluster.awaitReply(transaction.readForUpdate(otherKey));
      var unused =
          transaction.commit(createPut(firstKey, Integer.toString(i + 1)), createPut(otherKey, ""));
    }
    simulator.runForMs(50);
    observer.kill();
    replaceLeader(1);

    commitWriter();

    simulator.runUntil(
        "every outcome",
        2000,
        () -> getStats(1).preparedCount() + getStats(2).preparedCount() == 0);
    assertThat(awaitValues(beginTransaction(coordinator).readForUpdate(firstKey)))
        .containsExactly(Integer.toString(chainLength + 1));
  }

  @Test
  void acknowledgedChainSurvivesLossOfItsOutcomeRecords() {
    // The writer then commits far above its dependents' prepare timestamps.
    getLeader(2).setClockSkewMs(5000);
    List<CompletableFuture<Reply>> commits = startChain();
    int leaderId = getLeader(1).getId();
    network.addFilter(
        envelope -> !(envelope.message() instanceof RaftMessage && envelope.from() == leaderId));
    commitWriter();
    assertThat(commits).map(cluster::awaitReply).containsOnly(OK);
    replaceLeader(1);

    assertThat(
            awaitValues(
                observer
                    .openConnection(0)
                    .sendRequest(new TxnRequest.Get(List.of(firstKey, secondKey)))))
        .containsExactly("4", "1");
    assertThat(readBothKeys()).containsExactly("4", "1");
  }

  @Test
  void acknowledgedSingleShardChainSurvivesWhenOnlyTheWritersOutcomeIsLogged() {
    Runnable resumeAcknowledgements =
        holdMessages(
            message ->
                message instanceof RaftMessage.AppendAccepted accepted && accepted.groupId() == 1);
    List<CompletableFuture<Reply>> commits =
        List.of(
            readUncommitted("1").commit(createPut(firstKey, "2")),
            readUncommitted("2").commit(createPut(firstKey, "3")));
    simulator.runForMs(10);
    commitWriter();
    simulator.runForMs(50);
    int leaderId = getLeader(1).getId();
    network.addFilter(
        envelope -> !(envelope.message() instanceof RaftMessage && envelope.from() == leaderId));
    resumeAcknowledgements.run();
    deliverHeldRaftMessages();
    assertThat(commits).map(cluster::awaitReply).containsOnly(OK);
    replaceLeader(1);
    assertThat(readBothKeys()).containsExactly("3", "1");
  }

  @Test
  void refusalOfADependentSurvivesARaisedFloorBeforeItsOutcomeIsLogged() {
    List<Envelope> prepares = recordPreparesOfShardTwo();
    CompletableFuture<Reply> commit = startChain().get(1);
    ShardMessage.Prepare dependent = (ShardMessage.Prepare) prepares.get(0).message();
    int leaderId = getLeader(1).getId();
    holdAcknowledgementsAndDecisions(leaderId, dependent);
    // The floor reaches a dependent that has waited for 13 s under a new leader.
    sendFromShardTwo(
        leaderId, new ShardMessage.QueryUnresolved(1, 2, dependent.startTimestamp() + 1));
    network.addFilter(
        envelope -> !(envelope.message() instanceof RaftMessage && envelope.from() == leaderId));
    abortWriter();
    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.ABORTED);
    assertRecoveryAborts(leaderId, dependent);
  }

  @Test
  void deposedLeaderDoesNotVoteForADependentThatItsSuccessorRefused() {
    List<Envelope> prepares = recordPreparesOfShardTwo();
    var unused = readUncommitted("1").commit(createPut(firstKey, "2"));
    simulator.runForMs(10);
    int leaderId = getLeader(1).getId();
    CompletableFuture<Reply> commit = incrementOnBothShards();
    simulator.runUntil("the dependent's prepares", 100, () -> !prepares.isEmpty());
    ShardMessage.Prepare dependent = (ShardMessage.Prepare) prepares.get(0).message();
    holdAcknowledgementsAndDecisions(leaderId, dependent);
    simulator.runForMs(10);
    network.addFilter(envelope -> envelope.to() != leaderId);
    cluster.getServer(leaderId).getProcess().pause();
    abortWriter();
    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.ABORTED);
    cluster.getServer(leaderId).getProcess().resume();
    network.deliverMessage(
        new Envelope(
            observer.getId(),
            leaderId,
            new ShardMessage.Decide(
                1, dependent.txnId(), dependent.startTimestamp(), ShardMessage.ABORTED)));
    assertRecoveryAborts(leaderId, dependent);
  }

  @Test
  void writerInDoubtLeavesNoDependentInDoubt() {
    List<CompletableFuture<Reply>> commits = startChain();
    simulator.runForMs(1200);
    assertThat(commits)
        .allMatch(CompletableFuture::isDone)
        .map(this::awaitErrorCode)
        .containsOnly(ErrorCode.ABORTED);
    assertThat(getStats(1).preparedCount()).isEqualTo(1);
    assertThat(getStats(2).preparedCount()).isZero();

    CompletableFuture<Reply> read =
        observer.openConnection(0).beginTransaction(READS_UNCOMMITTED).readForUpdate(firstKey);
    simulator.runForMs(500);
    assertThat(read).isNotDone();
    commitWriter();
    assertThat(awaitValues(read)).containsExactly("1");
  }

  @Test
  void withdrawalOfAStalledWriterRemovesItsWrites() {
    cluster.awaitReply(readUncommitted("1").rollback());
    simulator.runForMs(1200);
    ShardMessage.Prepare prepare = (ShardMessage.Prepare) heldMessages.get(0).message();
    network.deliverMessage(
        new Envelope(
            coordinator.getId(),
            cluster.getLeaderId(1),
            new ShardMessage.Withdraw(1, prepare.txnId(), 1000, prepare.startTimestamp())));
    simulator.runForMs(10);
    SimTransaction reader = observer.openConnection(0).beginTransaction(READS_UNCOMMITTED);
    assertThat(awaitValues(reader.readKeys(firstKey))).containsExactly("0");
  }

  private List<Envelope> recordPreparesOfShardTwo() {
    return network.recordMessages(
        envelope ->
            envelope.message() instanceof ShardMessage.Prepare prepare && prepare.shardId() == 2);
  }

  /**
   * Stops shard 1's leader from applying entries, and shard 2 from learning the outcome of {@code
   * dependent}.
   */
  private void holdAcknowledgementsAndDecisions(int leaderId, ShardMessage.Prepare dependent) {
    network.withholdMessages(
        heldMessages,
        envelope ->
            envelope.to() == leaderId && envelope.message() instanceof RaftMessage.AppendAccepted);
    holdMessages(
        message ->
            message instanceof ShardMessage.Decide decide
                && decide.txnId().equals(dependent.txnId()));
    resumeQueries =
        holdMessages(
            message -> message instanceof ShardMessage.QueryVote query && query.shardId() == 1);
  }

  /**
   * Lets {@code leaderId} apply its held entries, and has it answer shard 2's first query about
   * {@code dependent}.
   */
  private void assertRecoveryAborts(int leaderId, ShardMessage.Prepare dependent) {
    deliverHeldRaftMessages();
    simulator.runForMs(1);
    sendFromShardTwo(
        leaderId, new ShardMessage.QueryVote(1, 2, dependent.txnId(), dependent.startTimestamp()));
    resumeQueries.run();
    assertThat(awaitValues(beginTransaction(observer).readKeys(dependent.writes().get(0).key())))
        .containsOnlyNulls();
  }

  private void deliverHeldRaftMessages() {
    heldMessages.stream()
        .filter(held -> held.message() instanceof RaftMessage)
        .toList()
        .forEach(network::deliverMessage);
  }

  private void sendFromShardTwo(int serverId, ShardMessage.Query query) {
    network.deliverMessage(new Envelope(cluster.getLeaderId(2), serverId, query));
    simulator.runForMs(10);
  }

  /** Starts three increments of the first key, of which the second also writes to shard 2. */
  private List<CompletableFuture<Reply>> startChain() {
    List<CompletableFuture<Reply>> commits =
        List.of(
            readUncommitted("1").commit(createPut(firstKey, "2")),
            incrementOnBothShards(),
            readUncommitted("3").commit(createPut(firstKey, "4")));
    simulator.runForMs(50);
    return commits;
  }

  private CompletableFuture<Reply> incrementOnBothShards() {
    Key otherKey = cluster.findKey(2, "other");
    SimTransaction transaction = readUncommitted("2");
    cluster.awaitReply(transaction.readForUpdate(otherKey));
    return transaction.commit(createPut(firstKey, "3"), createPut(otherKey, "written"));
  }

  private SimTransaction readUncommitted(String expectedValue) {
    SimTransaction transaction = observer.openConnection(0).beginTransaction(READS_UNCOMMITTED);
    assertThat(awaitValues(transaction.readForUpdate(firstKey))).containsExactly(expectedValue);
    return transaction;
  }

  private void decideWriter(boolean commits) {
    if (commits) {
      commitWriter();
    } else {
      abortWriter();
    }
  }

  private void commitWriter() {
    resumePrepares.run();
    network.deliverMessage(heldMessages.get(0));
    assertThat(cluster.awaitReply(writerCommit)).isEqualTo(OK);
  }

  /** Takes the writer's locks on shard 2 away, so that its prepare there is refused. */
  private void abortWriter() {
    resumePrepares.run();
    TxnId writerId = ((ShardMessage.Prepare) heldMessages.get(0).message()).txnId();
    network.deliverMessage(
        new Envelope(
            coordinator.getId(),
            cluster.getLeaderId(2),
            new ShardMessage.ReleaseLocks(2, writerId)));
    simulator.runForMs(5);
    network.deliverMessage(heldMessages.get(0));
    assertThat(awaitErrorCode(writerCommit)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private static <T> T findMessage(List<PeerMessage> messages, Class<T> type) {
    return messages.stream().filter(type::isInstance).map(type::cast).findFirst().orElseThrow();
  }
}
