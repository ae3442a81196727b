package io.probekv.sim.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.AsyncTransaction;
import io.probekv.client.ScanPage;
import io.probekv.client.TransactionOptions;
import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.client.SimClusterClients;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A shard cannot retain the snapshot that a scan has chosen for its first page. */
final class RetentionRetryTest extends StripeFixture {
  private static final Key PREFIX = Key.of("key:");

  private final SimClusterClients clients = new SimClusterClients(cluster);
  private final AsyncTransaction transaction =
      clients.createClient(cluster.getMap()).beginAsyncTransaction(TransactionOptions.READ_ONLY);
  private final List<Key> keys = IntStream.range(0, 100).mapToObj(i -> Key.of("key:" + i)).toList();
  private final int stableShardId;
  private final Runnable removeFilter;
  private final CompletableFuture<ScanPage> firstPage;

  RetentionRetryTest() {
    super(3, 4, NodeSettings.DEFAULT.withStripes(MANUAL));
    writeKeys("old");
    List<Envelope> retentions = new ArrayList<>();
    removeFilter =
        cluster
            .getNetwork()
            .withholdMessages(
                retentions, sent -> sent.message() instanceof ShardMessage.RetainSnapshot);
    firstPage = transaction.scanPage(PREFIX, new byte[0], 5);
    simulator.runUntil("the retention", 2000, () -> !retentions.isEmpty());
    writeKeys("new");
    // A follower does not know what a key that it has not cached was before a write.
    cluster
        .getMap()
        .shards()
        .forEach(
            shard ->
                assertThat(
                        commit(
                            SimTransaction.createPut(cluster.findKey(shard.id(), "other"), "new")))
                    .isEqualTo(OK));
    SimServer leader =
        cluster.getMap().shards().stream()
            .map(shard -> cluster.getLeader(shard.id()))
            .filter(server -> server.getId() != retentions.get(0).from())
            .reduce((first, second) -> second)
            .orElseThrow();
    stableShardId =
        cluster.getMap().shards().stream()
            .filter(shard -> cluster.getLeaderId(shard.id()) != leader.getId())
            .findFirst()
            .orElseThrow()
            .id();
    simulator.runForMs(100);
    leader.kill();
    leader.start();
  }

  @Test
  void scanChoosesAnotherSnapshotThatSurvivesAPowerLoss() {
    removeFilter.run();
    ScanPage page = clients.awaitResult(firstPage);
    cluster.waitUntilHealthy();
    writeKeys("newest");
    cluster.getServers().forEach(SimServer::cutPower);
    cluster.getServers().forEach(SimServer::start);

    List<ScanEntry> entries = new ArrayList<>(page.entries());
    while (page.nextCursor() != null) {
      page = clients.awaitResult(transaction.scanPage(PREFIX, page.nextCursor(), 50));
      entries.addAll(page.entries());
    }

    assertThat(decodeValues(entries)).hasSameSizeAs(keys).containsOnly("new");
  }

  @Test
  void scanKeepsASnapshotThatAnotherReadHasUsed() {
    Key key =
        keys.stream()
            .filter(candidate -> getShardId(candidate) == stableShardId)
            .findFirst()
            .orElseThrow();
    assertThat(clients.awaitResult(transaction.get(key)))
        .asString(StandardCharsets.UTF_8)
        .isEqualTo("old");
    removeFilter.run();

    assertThat(decodeValues(clients.awaitResult(firstPage).entries())).containsOnly("old");
  }

  private static List<String> decodeValues(List<ScanEntry> entries) {
    return entries.stream()
        .map(entry -> new String(entry.value(), StandardCharsets.UTF_8))
        .toList();
  }

  private void writeKeys(String value) {
    Write[] puts =
        keys.stream().map(key -> SimTransaction.createPut(key, value)).toArray(Write[]::new);
    assertThat(commit(puts)).isEqualTo(OK);
  }
}
