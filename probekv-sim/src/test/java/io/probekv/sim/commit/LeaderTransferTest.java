package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderTransferTest extends TwoShardFixture {
  private final List<Reply> failures = new ArrayList<>();
  private int commitCount;
  private long maxLatencyMs;

  @Test
  void transfersUnderLoadAbortNothingAndWaitForNoTimeout() {
    commitWrite(coordinator, createAdd(secondKey, 0));
    SimConnection connection = coordinator.openConnection(0);
    for (int i = 0; i < 3000; i++) {
      Key key = cluster.findKey(1, "account" + i % 40);
      simulator.scheduleMs(i, () -> runPayment(connection, key));
    }
    for (int i = 0; i < 10; i++) {
      int targetId = startTransfer();
      simulator.runForMs(310);
      assertThat(cluster.getLeaderId(1)).isEqualTo(targetId);
    }
    assertThat(failures).isEmpty();
    assertThat(commitCount).isEqualTo(3000);
    assertThat(maxLatencyMs).isLessThan(80);
    assertThat(readBothKeys().get(1)).isEqualTo("3000");
  }

  @Test
  void idleLockHolderDelaysTransferOnlyBrieflyAndLosesItsLock() {
    SimTransaction holder = beginTransaction(coordinator);
    awaitValues(holder.readForUpdate(firstKey));
    int targetId = startTransfer();
    simulator.runUntil("the transfer", 200, () -> cluster.getLeaderId(1) == targetId);
    assertThat(awaitErrorCode(holder.commit(createAdd(firstKey, 1))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void leaderServesDeferredCallsAfterTargetIgnoresTransfer() {
    commitWrite(coordinator, createAdd(firstKey, 1));
    int leaderId = cluster.getLeaderId(1);
    holdMessages(message -> message instanceof RaftMessage.TimeoutNow);
    startTransfer();
    simulator.runForMs(10);
    assertThat(awaitValues(beginTransaction(coordinator).readForUpdate(firstKey)))
        .containsExactly("1");
    assertThat(heldMessages).isNotEmpty();
    assertThat(cluster.getLeaderId(1)).isEqualTo(leaderId);
  }

  private int startTransfer() {
    SimServer leader = getLeader(1);
    int targetId = listFollowers(1).get(0).getId();
    leader
        .getProcess()
        .getLoop(0)
        .submitTask(
            () ->
                assertThat(leader.getNode(1).getReplicaHost().transferLeadership(1, targetId))
                    .isTrue());
    return targetId;
  }

  private void runPayment(SimConnection connection, Key key) {
    long startMs = simulator.getNowMs();
    SimTransaction transaction = connection.beginTransaction();
    var unused =
        transaction
            .readForUpdate(key)
            .thenCompose(
                values ->
                    transaction.commit(
                        SimTransaction.createPut(key, "paid"), createAdd(secondKey, 1)))
            .thenAccept(
                reply -> {
                  maxLatencyMs = Math.max(maxLatencyMs, simulator.getNowMs() - startMs);
                  if (reply.equals(OK)) {
                    commitCount++;
                  } else {
                    failures.add(reply);
                  }
                });
  }
}
