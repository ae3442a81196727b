package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An idempotent commit is handed back to its client early enough for a retry on another server. */
final class IdempotentCommitTest extends TwoShardFixture {
  private static final TxnOptions IDEMPOTENT = new TxnOptions(false, 0, 0, "", true, false);

  @Test
  void isolatedCoordinatorReportsUnknownOutcomeAndRetryCommitsWithinTwoSeconds() {
    SimServer leader = getLeader(1);
    SimTransaction transaction = leader.openConnection(0).beginTransaction(IDEMPOTENT);
    cluster.awaitReply(transaction.readForUpdate(firstKey));
    network.isolateServer(leader.getId());
    long isolatedAtMs = simulator.getNowMs();

    assertThat(awaitErrorCode(transaction.commit(createAdd(firstKey, 1), createAdd(secondKey, 1))))
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    assertThat(simulator.getNowMs() - isolatedAtMs).isLessThan(2000);

    network.healPartitions();
    cluster.waitUntilHealthy();
    assertThat(readBothKeys()).containsExactly("1", "1");
  }

  @Test
  void commitThatWaitsForLockIsNotReportedAsUnknown() {
    SimTransaction holder = beginTransaction(observer);
    cluster.awaitReply(holder.readForUpdate(firstKey));
    CompletableFuture<Reply> commit =
        coordinator
            .openConnection(0)
            .beginTransaction(IDEMPOTENT)
            .commit(createAdd(firstKey, 1), createAdd(secondKey, 1));
    simulator.runForMs(5000);
    cluster.awaitReply(holder.rollback());

    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
  }
}
