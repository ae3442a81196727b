package io.probekv.sim.commit;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.AttemptIdentity;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.DirectGrant;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A transaction that writes nothing observes a write of the second key, whose leader's clock leads,
 * and the first key before its next write. No snapshot may have that next write without the other.
 */
final class ReadOrderTest extends TwoShardFixture {
  private static final long SKEW_MS = 60_000;

  private final Write failingDebit = new Write.Add(secondKey, -10, 0);

  /** A lower bound of the commit timestamp of {@link #emptySecondKey}. */
  private long emptyingTimestamp;

  @BeforeEach
  void writeInitialValues() {
    commitWrite(coordinator, createPut(firstKey, "0"));
    commitWrite(coordinator, createPut(secondKey, "10"));
  }

  @Test
  void declineOrdersLaterWritesOfKeysReadOnAnotherShard() {
    SimTransaction declined = readFirstKey();
    emptySecondKey();

    assertThat(awaitErrorCode(declined.commit(failingDebit))).isEqualTo(ErrorCode.CONDITION_FAILED);

    assertNextWriteFollowsEmptying(getLeader(1));
  }

  @Test
  void declineOrdersLaterWritesOfAShardThatWithdrewTheAttempt() {
    Key lockedCounter = cluster.findKey(1, "counter");
    awaitValues(beginTransaction(getLeader(1)).readForUpdate(lockedCounter));
    SimTransaction declined = readFirstKey();
    emptySecondKey();
    assertThat(awaitErrorCode(declined.commit(createAdd(lockedCounter, 1), failingDebit)))
        .isEqualTo(ErrorCode.CONDITION_FAILED);
    assertNextWriteFollowsEmptying(getLeader(1));
  }

  @Test
  void declineOrdersWritesUnderTheNextLeader() {
    SimTransaction declined = readFirstKey();
    emptySecondKey();

    assertThat(awaitErrorCode(declined.commit(failingDebit))).isEqualTo(ErrorCode.CONDITION_FAILED);

    assertNextWriteFollowsEmptying(transferLeadership(1));
  }

  @Test
  void declineIsNotReportedIfRecoveryReleasedItsReadsFirst() {
    SimTransaction declined = readFirstKey();
    emptySecondKey();
    Runnable resume = holdMessages(message -> message instanceof ShardMessage.ConfirmLocks);
    CompletableFuture<Reply> commit = declined.commit(failingDebit);
    simulator.runUntil("the confirmation", 100, () -> !heldMessages.isEmpty());
    replaceLeader(1);
    commitWrite(getLeader(1), createPut(firstKey, "1"));
    resume.run();

    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void twoShardsThatDeclineReportTheEarlierDecline() {
    SimTransaction declined = beginTransaction(coordinator);
    awaitValues(declined.readKeys(firstKey, cluster.findKey(2, "other")));
    emptySecondKey();

    Reply reply = cluster.awaitReply(declined.commit(new Write.Add(firstKey, -1, 0), failingDebit));

    assertThat(((Reply.Failure) reply).message()).startsWith("ADDMIN " + firstKey);
  }

  @Test
  void floorRefusalOrdersLaterAddsAfterTheReads() {
    SimServer creditor = listFollowers(1).get(0);
    commitWrite(creditor, createPut(firstKey, "0"));
    emptySecondKey();
    SimTransaction declined = beginTransaction(coordinator);
    assertThat(awaitValues(declined.readKeys(secondKey))).containsExactly("0");
    List<Envelope> votes =
        network.recordMessages(envelope -> envelope.message() instanceof CoordinatorMessage.Voted);
    // The credit is prepared before the refusal is applied.
    Runnable resume =
        holdMessages(message -> message instanceof RaftMessage raft && raft.getRoutingKey() == 1);
    CompletableFuture<Reply> debit = declined.commit(new Write.Add(firstKey, -1, 0));
    simulator.runForMs(10);
    CompletableFuture<Reply> credit = beginTransaction(creditor).commit(createAdd(firstKey, 1));
    simulator.runForMs(10);
    resume.run();
    heldMessages.forEach(network::deliverMessage);

    assertThat(awaitErrorCode(debit)).isEqualTo(ErrorCode.CONDITION_FAILED);
    assertThat(cluster.awaitReply(credit)).isEqualTo(OK);
    List<Vote> cast =
        votes.stream().map(sent -> ((CoordinatorMessage.Voted) sent.message()).vote()).toList();
    assertThat(cast)
        .filteredOn(Vote.Committed.class::isInstance)
        .singleElement()
        .matches(vote -> ((Vote.Committed) vote).commitTimestamp() > emptyingTimestamp);
  }

  @Test
  void directLockIsRefusedOnWriteAfterTheAttemptBegan() {
    SimConnection connection = coordinator.openConnection(0);
    AttemptIdentity attempt = beginAttempt(connection, TxnOptions.DEFAULT);
    emptySecondKey();

    assertThat(SimTransaction.getErrorCode(lockSecondKeyDirectly(attempt)))
        .isEqualTo(ErrorCode.ABORTED);
  }

  @Test
  void declineIsNotReportedAfterDirectReadAheadOfTheCoordinator() {
    emptySecondKey();
    // A retry keeps the age that another coordinator, here the second key's leader, assigned.
    long age = beginAttempt(getLeader(2).openConnection(0), TxnOptions.DEFAULT).getAge();
    SimConnection connection = coordinator.openConnection(0);
    AttemptIdentity attempt =
        beginAttempt(connection, new TxnOptions(false, age, 0, "", false, false, 0));
    long lockToken = ((TxnReply.Locked) lockSecondKeyDirectly(attempt)).signedLockToken();

    CompletableFuture<Reply> commit =
        connection.sendRequest(
            new TxnRequest.Commit(
                1,
                null,
                List.of(new Write.Add(firstKey, -1, 0)),
                List.of(),
                List.of(new DirectGrant(2, lockToken, false, List.of(secondKey)))));

    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.ABORTED);
  }

  @Test
  void declineIsNotReportedAfterDirectReadOfALaterWrite() {
    SimConnection connection = coordinator.openConnection(0);
    List<DirectGrant> grants = lockLaterWriteDirectly(connection);

    CompletableFuture<Reply> commit =
        connection.sendRequest(
            new TxnRequest.Commit(
                1, null, List.of(new Write.Add(firstKey, -1, 0)), List.of(), grants));

    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.ABORTED);
  }

  @Test
  void commitWithoutWritesOrdersLaterWritesAfterDirectReadOfALaterWrite() {
    SimConnection connection = coordinator.openConnection(0);
    List<DirectGrant> grants = lockLaterWriteDirectly(connection);

    CompletableFuture<Reply> commit =
        connection.sendRequest(new TxnRequest.Commit(1, null, List.of(), List.of(), grants));

    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
    assertNextWriteFollowsEmptying(getLeader(1));
  }

  @Test
  void commitWithoutWritesOrdersLaterWrites() {
    SimTransaction reader = readFirstKey();
    emptySecondKey();
    assertThat(awaitValues(reader.readKeys(secondKey))).containsExactly("0");

    assertThat(cluster.awaitReply(reader.commit())).isEqualTo(OK);

    assertNextWriteFollowsEmptying(getLeader(1));
  }

  @Test
  void commitWithoutWritesOrdersWritesOnTheChildOfASplit() {
    SimTransaction reader = readFirstKey();
    emptySecondKey();
    assertThat(awaitValues(reader.readKeys(secondKey))).containsExactly("0");
    SimServer parentLeader = getLeader(1);
    List<Envelope> requests =
        network.recordMessages(
            envelope -> envelope.message() instanceof PlacementMessage.SplitShard);
    CompletableFuture<Reply> split =
        cluster
            .openConnection(parentLeader.getId())
            .sendRequest(new ClusterRequest.Split(firstKey.getSlot()));
    simulator.runUntil("the drain", 5000, () -> !requests.isEmpty());
    simulator.runForMs(5);
    // The commit releases the last lock, so the split is proposed while its maximum read timestamp
    // is unapplied.
    Runnable resume =
        holdMessages(message -> message instanceof RaftMessage raft && raft.getRoutingKey() == 1);
    CompletableFuture<Reply> commit = reader.commit();
    simulator.runForMs(30);
    resume.run();
    heldMessages.forEach(network::deliverMessage);
    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
    assertThat(cluster.awaitReply(split)).isEqualTo(OK);
    simulator.runForMs(2000);

    int childId = cluster.getMap().findShard(firstKey.getSlot()).id();
    assertThat(childId).isNotEqualTo(1);
    assertNextWriteFollowsEmptying(transferLeadership(childId));
  }

  private SimTransaction readFirstKey() {
    SimTransaction transaction = beginTransaction(coordinator);
    assertThat(awaitValues(transaction.readKeys(firstKey))).containsExactly("0");
    return transaction;
  }

  private void emptySecondKey() {
    getLeader(2).setClockSkewMs(SKEW_MS);
    emptyingTimestamp = getLeader(2).getProcess().getLoop(0).getWallClockMicros();
    commitWrite(getLeader(2), createPut(secondKey, "0"));
  }

  /** Returns the new leader. The old one's location messages, which carry its clock, are lost. */
  private SimServer transferLeadership(int shardId) {
    SimServer oldLeader = getLeader(shardId);
    network.addFilter(
        envelope ->
            envelope.from() != oldLeader.getId()
                || !(envelope.message() instanceof CoordinatorMessage.ShardLocation));
    int targetId = listFollowers(shardId).get(0).getId();
    oldLeader
        .getProcess()
        .getLoop(0)
        .submitTask(
            () ->
                oldLeader.getNode(shardId).getReplicaHost().transferLeadership(shardId, targetId));
    simulator.runUntil("the transfer", 500, () -> cluster.getLeaderId(shardId) == targetId);
    simulator.runForMs(50);
    return getLeader(shardId);
  }

  private void assertNextWriteFollowsEmptying(SimServer server) {
    commitWrite(server, createPut(firstKey, "1"));
    SimTransaction snapshot = server.openConnection(0).beginTransaction(TxnOptions.READ_ONLY);
    assertThat(awaitValues(snapshot.readKeys(firstKey))).containsExactly("1");
    assertThat(awaitValues(snapshot.readKeys(secondKey))).containsExactly("0");
  }

  private AttemptIdentity beginAttempt(SimConnection connection, TxnOptions options) {
    TxnRequest read = new TxnRequest.Read(1, options, false, List.of(cluster.findKey(1, "other")));
    return ((TxnReply.Values) cluster.awaitReply(connection.sendRequest(read))).attempt();
  }

  /** Reads the first key, and then the emptied second key, in an attempt with uncommitted reads. */
  private List<DirectGrant> lockLaterWriteDirectly(SimConnection connection) {
    TxnOptions options = new TxnOptions(false, 0, 0, "", false, true);
    Reply values =
        cluster.awaitReply(
            connection.sendRequest(new TxnRequest.Read(1, options, false, List.of(firstKey))));
    emptySecondKey();
    TxnReply.Locked locked =
        (TxnReply.Locked) lockSecondKeyDirectly(((TxnReply.Values) values).attempt());
    assertThat(locked.values().hasUncommitted()).isTrue();
    return List.of(new DirectGrant(2, locked.signedLockToken(), false, List.of(secondKey)));
  }

  private Reply lockSecondKeyDirectly(AttemptIdentity attempt) {
    return cluster.awaitReply(
        getLeader(2)
            .openConnection(0)
            .sendRequest(new TxnRequest.TryLock(2, attempt, "", 2, false, List.of(secondKey))));
  }
}
