package io.probekv.sim.commit;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.AttemptIdentity;
import io.probekv.protocol.client.DirectGrant;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An attempt locks the second key at its coordinator, and the first directly at its leader. */
final class DirectLockTest extends TwoShardFixture {
  private final SimConnection connection = coordinator.openConnection(0);
  private final AttemptIdentity attempt =
      ((TxnReply.Values) send(new TxnRequest.Read(1, TxnOptions.DEFAULT, true, List.of(secondKey))))
          .attempt();

  @Test
  void directLockNeedsNoMessageBetweenServersAndExcludesOthers() {
    List<Envelope> calls =
        network.recordMessages(envelope -> envelope.message() instanceof ShardMessage.Acquire);
    DirectGrant grant = lockFirstKey();
    assertThat(calls).isEmpty();
    CompletableFuture<Reply> otherRead = beginTransaction(observer).readKeys(firstKey);
    simulator.runForMs(1000);
    assertThat(otherRead).isNotDone();

    assertThat(commit(grant, createPut(firstKey, "1"))).isEqualTo(OK);

    assertThat(awaitValues(otherRead)).containsExactly("1");
  }

  @Test
  void lockedKeyIsRefusedWithoutWaiting() {
    awaitValues(beginTransaction(observer).readKeys(firstKey));

    assertThat(SimTransaction.getErrorCode(tryLock(attempt))).isEqualTo(ErrorCode.ABORTED);
    assertThat(getLeader(1).getShard(1).getLockTable().findLock(firstKey).getWaiterCount())
        .isZero();
  }

  @Test
  void commitFailsIfDirectLockWasLost() {
    DirectGrant grant = lockFirstKey();
    replaceLeader(1);
    commitWrite(getLeader(1), createPut(firstKey, "other"));

    assertThat(SimTransaction.getErrorCode(commit(grant, createPut(secondKey, "1"))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(readBothKeys()).containsExactly("other", null);
  }

  @Test
  void lockOfEndedAttemptIsReleased() {
    send(new TxnRequest.Rollback(1));
    lockFirstKey();

    simulator.runForMs(500);

    assertThat(getLeader(1).getShard(1).getLockTable().findLock(firstKey)).isNull();
  }

  @Test
  void cycleThroughDirectLockIsBroken() {
    DirectGrant grant = lockFirstKey();
    Key thirdKey = cluster.findKey(2, "third");
    SimTransaction younger = beginTransaction(observer);
    awaitValues(younger.readForUpdate(thirdKey));

    CompletableFuture<Reply> read =
        connection.sendRequest(
            new TxnRequest.Read(1, null, true, List.of(thirdKey), List.of(grant)));

    assertThat(awaitErrorCode(younger.readForUpdate(firstKey))).isEqualTo(ErrorCode.DEADLOCK);
    assertThat(awaitValues(read)).containsOnlyNulls();
  }

  @Test
  void grantOfUnknownShardCommitsNothing() {
    DirectGrant grant = new DirectGrant(99, 1, true, List.of(firstKey));

    assertThat(SimTransaction.getErrorCode(commit(grant, createPut(secondKey, "1"))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(SimTransaction.getErrorCode(tryLock(new AttemptIdentity(new TxnId(-1, 0, 1, 1), 1))))
        .isEqualTo(ErrorCode.ABORTED);
    assertThat(readBothKeys()).containsOnlyNulls();
  }

  private Reply tryLock(AttemptIdentity identity) {
    return cluster.awaitReply(
        getLeader(1)
            .openConnection(0)
            .sendRequest(new TxnRequest.TryLock(1, identity, "", 2, true, List.of(firstKey))));
  }

  private DirectGrant lockFirstKey() {
    return new DirectGrant(
        1, ((TxnReply.Locked) tryLock(attempt)).signedLockToken(), true, List.of(firstKey));
  }

  private Reply commit(DirectGrant grant, Write write) {
    return send(new TxnRequest.Commit(1, null, List.of(write), List.of(), List.of(grant)));
  }

  private Reply send(TxnRequest request) {
    return cluster.awaitReply(connection.sendRequest(request));
  }
}
