package io.probekv.sim.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCommit;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.FeedSummary;
import io.probekv.client.feed.Subscription;
import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.client.SimClusterClients;
import io.probekv.sim.commit.TwoShardFixture;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Two shards on disjoint servers with one key each, and a client of their change feed. */
abstract class FeedFixture extends TwoShardFixture {
  final SimClusterClients clients = new SimClusterClients(cluster);
  final ProbeKvClient client = clients.createClient(cluster.getMap());

  /** The last batch of {@link #pollCommits}. */
  FeedBatch lastBatch;

  FeedFixture() {
    this(ClusterVersions.getNewestSupported());
  }

  FeedFixture(int clusterVersion) {
    this(NodeSettings.DEFAULT.withUnsynchronizedClocks(), clusterVersion);
  }

  FeedFixture(NodeSettings settings, int clusterVersion) {
    super(settings, 2, clusterVersion);
  }

  final FeedSummary setRetention(Duration retention) {
    return clients.awaitResult(client.getFeedAdmin().setRetentionAsync(retention, false));
  }

  final FeedSummary fetchSummary() {
    return clients.awaitResult(client.getFeedAdmin().fetchSummaryAsync());
  }

  final Subscription subscribe(FeedOptions options) {
    return clients.awaitResult(client.subscribeAsync(options));
  }

  final Subscription startFeed() {
    setRetention(Duration.ofHours(1));
    return subscribe(FeedOptions.DEFAULT);
  }

  final List<FeedCommit> pollCommits(Subscription subscription, long durationMs) {
    List<FeedCommit> commits = new ArrayList<>();
    for (long endMs = simulator.getNowMs() + durationMs; simulator.getNowMs() < endMs; ) {
      lastBatch = clients.awaitResult(subscription.pollAsync(Duration.ofMillis(100)));
      commits.addAll(lastBatch.listCommits());
    }
    return commits;
  }

  /** Returns each commit's writes as sorted text, such as {@code add first:3 1}. */
  final List<String> pollText(Subscription subscription, long durationMs) {
    return pollCommits(subscription, durationMs).stream()
        .map(
            commit ->
                commit.writes().stream()
                    .map(FeedFixture::describeWrite)
                    .sorted()
                    .collect(Collectors.joining(", ")))
        .toList();
  }

  private static String describeWrite(Write write) {
    if (write instanceof Write.Put put) {
      String value = new String(put.value(), StandardCharsets.UTF_8);
      return "put " + put.key() + " " + value + (put.ttlMs() == 0 ? "" : " with TTL");
    }
    return write instanceof Write.Add add
        ? "add " + add.key() + " " + add.delta()
        : "delete " + write.key();
  }

  final void commitWrites(Write... writes) {
    clients.awaitResult(client.writeAsync(List.of(writes)));
  }

  /** Starts to commit what {@link #describeTransfer} describes. */
  final CompletableFuture<Reply> startTransfer() {
    return coordinator
        .openConnection(0)
        .beginTransaction()
        .commit(createAdd(firstKey, -1), createAdd(secondKey, 1));
  }

  final String describeTransfer() {
    return "add " + firstKey + " -1, add " + secondKey + " 1";
  }

  final void splitAt(Key key) {
    assertThat(
            cluster.awaitReply(
                coordinator.openConnection(0).sendRequest(new ClusterRequest.Split(key.getSlot()))))
        .isEqualTo(OK);
  }
}
