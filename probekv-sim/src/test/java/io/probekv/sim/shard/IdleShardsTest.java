package io.probekv.sim.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Far more shards than a loop's ticks visit, and none in use. */
class IdleShardsTest {
  private static final int SHARD_COUNT = 600;
  private static final Key KEY = Key.of("account");

  private final SimCluster cluster =
      SimCluster.startCluster(1, new SimCluster.Settings(3, SHARD_COUNT).withoutBalancing());

  IdleShardsTest() {
    cluster.awaitReply(beginTransaction(1).commit(SimTransaction.createPut(KEY, "1")));
    cluster.getSimulator().runForMs(15_000);
  }

  @Test
  void serversSendFewerRaftMessagesASecondThanTheyHaveShards() {
    List<Envelope> messages =
        cluster.getNetwork().recordMessages(envelope -> envelope.message() instanceof RaftMessage);
    cluster.getSimulator().runForMs(5000);

    assertThat(messages.size() / 5).isBetween(1, SHARD_COUNT);
  }

  @Test
  void lockTimeoutIsOnTime() {
    cluster.awaitReply(beginTransaction(1).readForUpdate(KEY));
    for (int attempt = 0; attempt < 3; attempt++) {
      long startMs = cluster.getSimulator().getNowMs();
      Reply reply = cluster.awaitReply(beginTransaction(2).readForUpdate(KEY));

      assertThat(((Reply.Failure) reply).code()).isEqualTo(ErrorCode.LOCK_TIMEOUT);
      assertThat(cluster.getSimulator().getNowMs() - startMs).isBetween(50L, 100L);
    }
  }

  @Test
  void everyShardHasALeaderAfterEachServerRestarts() {
    cluster
        .getServers()
        .forEach(
            server -> {
              server.kill();
              cluster.getSimulator().runForMs(5000);
              server.start();
              cluster.waitUntilHealthy();
            });

    Reply reply = cluster.awaitReply(beginTransaction(1).readForUpdate(KEY));
    assertThat(SimTransaction.decodeValues(reply)).containsExactly("1");
  }

  private SimTransaction beginTransaction(int serverId) {
    return cluster.openConnection(serverId).beginTransaction(new TxnOptions(false, 0, 50, ""));
  }
}
