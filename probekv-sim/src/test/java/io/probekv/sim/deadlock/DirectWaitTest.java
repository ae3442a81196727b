package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.shard.locking.DirectLocker;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.AttemptIdentity;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An attempt holds a plain key, and requests a held, congested key at that key's leader. */
@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
class DirectWaitTest extends FullPoolFixture {
  private final long age = fixture.allocateAge();
  private final SimServer leader = fixture.cluster.getLeader(2);
  private final SimConnection coordinator =
      fixture.cluster.openConnection(fixture.cluster.getLeaderId(3));
  private final AttemptIdentity attempt =
      ((TxnReply.Values)
              fixture.cluster.awaitReply(
                  coordinator.sendRequest(
                      new TxnRequest.Read(
                          1,
                          new TxnOptions(false, age, 0, "", true, true),
                          true,
                          List.of(plainKey)))))
          .attempt();

  private boolean hasCongestedLock = true;
  private boolean mayTakePermit = true;

  DirectWaitTest() {
    exemptHolder(plainKey);
  }

  @Test
  void requestGetsTheHoldersWrite() {
    CompletableFuture<Reply> request = requestDirectly(keys.get(0));
    assertThat(request).isNotDone();

    holders.get(0).commitWrites(SimTransaction.createPut(keys.get(0), "7"));

    TxnReply.Locked locked = (TxnReply.Locked) fixture.cluster.awaitReply(request);
    assertThat(locked.values().values()).containsExactly(new byte[] {'7'});
    assertThat(locked.values().hasUncommitted()).isTrue();
  }

  @Test
  void waitEndsWithoutTheHoldersProgress() {
    CompletableFuture<Reply> request = requestDirectly(keys.get(0));
    fixture.simulator.runForMs(70);

    assertRefused(request);
  }

  @Test
  void requestWaitsWithoutABacklog() {
    endBacklog();

    assertThat(requestDirectly(keys.get(0))).isNotDone();
  }

  @Test
  void firstCongestedKeyIsRefusedWhileThePoolIsFull() {
    hasCongestedLock = false;

    assertRefused(requestDirectly(keys.get(5)));

    assertRefused(requestDirectly(keys.get(0)));
  }

  @Test
  void firstCongestedKeyTakesAFreePermitIfTheClientAllowsIt() {
    hasCongestedLock = false;
    holders.forEach(holder -> holder.rollBack());
    endBacklog();
    mayTakePermit = false;
    assertThat(requestDirectly(keys.get(5)).getNow(null)).isEqualTo(DirectLocker.REFUSED);

    mayTakePermit = true;
    TxnReply.Locked locked = (TxnReply.Locked) requestDirectly(keys.get(5)).getNow(null);

    assertThat(locked.values().hasCongestedLock()).isTrue();
  }

  @Test
  void callOfTheCoordinatorEndsTheWaitAndKeepsItsOwn() {
    CompletableFuture<Reply> request = requestDirectly(keys.get(0));
    CompletableFuture<Reply> read = requestAtCoordinator(keys.get(1));
    fixture.simulator.runForMs(10);
    assertRefused(request);

    fixture.simulator.runForMs(100);
    holders.get(1).rollBack();
    assertThat(fixture.awaitFirstGrant(List.of(read))).isLessThan(10);
  }

  @Test
  void waiterThatBlocksALockHolderIsAborted() {
    fixture.awaitGrant(requestAtCoordinator(keys.get(5)));
    holders.get(1).lockExclusive(keys.get(5));

    Reply.Failure failure =
        (Reply.Failure) fixture.cluster.awaitReply(requestDirectly(keys.get(0)));

    assertThat(failure.code()).isEqualTo(ErrorCode.ABORTED);
    assertThat(failure.age()).isEqualTo(age);
  }

  @Test
  void cycleThroughADirectWaitEndsInDeadlock() {
    fixture.awaitGrant(requestAtCoordinator(keys.get(5)));
    CompletableFuture<Reply> request = requestDirectly(keys.get(0));
    CompletableFuture<Reply> holderRead = holders.get(0).lockExclusive(keys.get(5));
    fixture.simulator.runForMs(15);
    assertRefused(request);

    Reply reply = fixture.cluster.awaitReply(requestAtCoordinator(keys.get(0)));

    assertThat(SimTransaction.getErrorCode(reply)).isEqualTo(ErrorCode.DEADLOCK);
    fixture.awaitGrant(holderRead);
  }

  private CompletableFuture<Reply> requestDirectly(Key key) {
    CompletableFuture<Reply> reply =
        leader
            .openConnection(2)
            .sendRequest(
                new TxnRequest.TryLock(
                    2, attempt, "", 2, true, List.of(key), hasCongestedLock, mayTakePermit));
    fixture.simulator.runForMs(10);
    return reply;
  }

  private CompletableFuture<Reply> requestAtCoordinator(Key key) {
    return coordinator.sendRequest(new TxnRequest.Read(1, null, true, List.of(key)));
  }

  /** Asserts a failure that leaves the attempt open, and no waiter on the first key. */
  private void assertRefused(CompletableFuture<Reply> request) {
    assertThat(request.getNow(null))
        .isInstanceOfSatisfying(Reply.Failure.class, failure -> assertThat(failure.age()).isZero());
    assertThat(leader.getShard(2).getLockTable().findLock(keys.get(0)).getWaiterCount()).isZero();
  }
}
