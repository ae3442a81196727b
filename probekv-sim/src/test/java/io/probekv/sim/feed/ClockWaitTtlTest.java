package io.probekv.sim.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.backup.BackupEntry;
import io.probekv.backup.SimBackup;
import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.cluster.SimServer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard waits 20 s for the other's time after a restart, which counts against its TTLs. */
final class ClockWaitTtlTest extends FeedFixture {
  ClockWaitTtlTest() {
    super(NodeSettings.DEFAULT, ClusterVersions.getNewestSupported());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -3_600_000})
  void restoredKeyHasTheSourcesTtl(long skewMs) {
    SimBackup backup = new SimBackup(cluster, client, startFeed().getStartCursor());
    commitWrites(new Write.Put(firstKey, new byte[1], 600_000));
    simulator.runForMs(6000);
    cluster.getServers().forEach(SimServer::kill);
    cluster.getServers().forEach(server -> server.setClockSkewMs(skewMs));
    simulator.runForMs(5000);
    cluster.getMap().shards().get(0).replicas().forEach(id -> cluster.getServer(id).start());
    simulator.runForMs(20_000);
    cluster.getServers().forEach(SimServer::start);
    cluster.waitUntilHealthy();
    simulator.runForMs(3000);

    long timestamp = fetchSummary().resolvedTimestamp();
    TxnReply.Values stored =
        (TxnReply.Values)
            cluster.awaitReply(
                coordinator
                    .openConnection(0)
                    .sendRequest(new TxnRequest.Get(List.of(firstKey), 0)));
    List<BackupEntry> entries = backup.restoreEntries(timestamp);

    assertThat(entries.get(0).ttlMs() - stored.getTtlMs(0)).isBetween(0L, 1000L);
  }
}
