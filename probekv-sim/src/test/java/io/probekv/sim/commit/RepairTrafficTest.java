package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.CpuModel;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Late answers cause few extra messages, and a failure is still noticed. */
class RepairTrafficTest extends TwoShardFixture {
  @ParameterizedTest
  @CsvSource({"0, true", "200, false"})
  void lateVoteCausesSearchesAndResendsUnlessTheShardReportedQueueing(
      int queueingDelayMs, boolean expectsRepair) {
    getFirstLeaderLoop()
        .setCpuModel(
            new CpuModel() {
              @Override
              public int getQueueingDelayMicros() {
                return queueingDelayMs * 1000;
              }
            });
    commitWrite(coordinator, createAdd(firstKey, 1));
    List<Envelope> searches = recordMessages(ShardMessage.FindLeader.class);
    List<Envelope> prepares = recordMessages(ShardMessage.Prepare.class);

    Runnable releaseVotes = holdMessages(message -> message instanceof CoordinatorMessage.Voted);
    CompletableFuture<Reply> commit = beginTransaction(coordinator).commit(createAdd(firstKey, 1));
    simulator.runForMs(1500);

    assertThat(!searches.isEmpty()).as("searched").isEqualTo(expectsRepair);
    assertThat(prepares.size() > 1).as("resent").isEqualTo(expectsRepair);

    // The votes so far are lost, so only a resend can end the commit.
    releaseVotes.run();
    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
  }

  @Test
  void exhaustedBudgetSlowsOwnerChecksWithoutCausingResendsOrKeepingLostLocks() {
    cluster.awaitReply(beginTransaction(coordinator).readForUpdate(firstKey));
    exhaustBudget(getFirstLeaderLoop());
    CompletableFuture<Reply> waiter = beginTransaction(observer).readForUpdate(firstKey);
    simulator.runForMs(3000);
    List<Envelope> checks = recordMessages(CoordinatorMessage.CheckOwners.class);
    List<Envelope> resends = recordMessages(ShardMessage.Acquire.class);

    simulator.runForMs(3000);

    assertThat(checks).filteredOn(check -> check.to() == observer.getId()).hasSizeBetween(2, 3);
    assertThat(resends).isEmpty();
    assertThat(waiter).isNotDone();

    coordinator.cutPower();
    simulator.runUntil("the release of the holder's lock", 2500, waiter::isDone);
    assertThat(awaitValues(waiter)).containsExactly((String) null);
  }

  private SimLoop getFirstLeaderLoop() {
    return getLeader(1).getProcess().getLoop(0);
  }

  private List<Envelope> recordMessages(Class<? extends PeerMessage> type) {
    return network.recordMessages(envelope -> type.isInstance(envelope.message()));
  }

  /** Charges a message to each of 1,000 servers in every tick. */
  private static void exhaustBudget(SimLoop loop) {
    for (int serverId = 1; serverId <= 1000; serverId++) {
      loop.chargeRepair(serverId);
    }
    loop.schedule(25, () -> exhaustBudget(loop));
  }
}
