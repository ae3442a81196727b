package io.probekv.sim.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A transaction on every stripe of a counter is recovered without its coordinator. */
final class WideCommitTest extends StripeFixture {
  /** Set the property to 1601 for the size of a 400-server cluster. */
  private static final int SHARD_COUNT = Integer.getInteger("probekv.wideCommitShardCount", 128);

  WideCommitTest() {
    super(12, SHARD_COUNT, NodeSettings.DEFAULT.withStripes(MANUAL));
  }

  @Test
  void participantsRecoverCommitAndServeAddsAgain() {
    assertThat(commit(createAdd(10))).isEqualTo(OK);
    restripe(2 * Integer.highestOneBit(SHARD_COUNT - 1) - 1);
    sendHint(countStripes());
    assertThat(commit(createPayment(1, 100))).isEqualTo(OK);
    SimTransaction settlement = beginTransaction();
    cluster.awaitReply(settlement.readForUpdate(counter));
    long[] queryCount = {0};
    cluster
        .getNetwork()
        .addFilter(
            envelope -> {
              queryCount[0] += envelope.message() instanceof ShardMessage.QueryVote ? 1 : 0;
              return !(envelope.message() instanceof ShardMessage.Decide decide
                  && decide.txnId().serverId() == 1);
            });

    assertThat(cluster.awaitReply(settlement.commit(SimTransaction.createPut(counter, "55"))))
        .isEqualTo(OK);
    cluster.getServer(1).cutPower();
    long startMs = simulator.getNowMs();
    cluster.waitUntilResolved(
        "locks remain", 5000, () -> hasPreparedTransaction() ? "in doubt" : null);

    System.out.println(
        "recovered "
            + SHARD_COUNT
            + " participants in "
            + (simulator.getNowMs() - startMs)
            + " ms with "
            + queryCount[0]
            + " queries");
    assertThat(queryCount[0]).isLessThan(20L * SHARD_COUNT);
    assertThat(readCounter()).isEqualTo("55");
  }

  @Test
  void commitOfHealthyShardsIsRecoveredAlthoughManyOthersStayInDoubt() {
    int silentShardId = 20;
    List<Envelope> lostMessages = new ArrayList<>();
    cluster
        .getNetwork()
        .withholdMessages(
            lostMessages,
            envelope ->
                envelope.message() instanceof ShardMessage.Decide
                    || (envelope.message() instanceof ShardMessage.QueryVote query
                        && query.shardId() == silentShardId));
    for (int i = 0; i < 200; i++) {
      commitOnShards(silentShardId, "blocked" + i);
    }
    commitOnShards(silentShardId - 1, "healthy");
    long startMs = simulator.getNowMs();

    Reply values =
        cluster.awaitReply(beginTransaction().readForUpdate(cluster.findKey(2, "healthy")));

    assertThat(SimTransaction.decodeValues(values)).containsExactly("1");
    assertThat(simulator.getNowMs() - startMs).isLessThan(1000);
  }

  private void commitOnShards(int lastShardId, String keyName) {
    Write[] writes =
        IntStream.rangeClosed(1, lastShardId)
            .mapToObj(shardId -> SimTransaction.createPut(cluster.findKey(shardId, keyName), "1"))
            .toArray(Write[]::new);
    assertThat(cluster.awaitReply(beginTransaction().commit(writes))).isEqualTo(OK);
  }

  private boolean hasPreparedTransaction() {
    return cluster.getServers().stream()
        .filter(SimServer::isRunning)
        .flatMap(server -> server.getNode(0).getShardHost().getShards().stream())
        .anyMatch(shard -> shard.getStats().preparedCount() > 0);
  }
}
