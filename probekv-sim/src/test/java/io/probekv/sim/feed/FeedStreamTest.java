package io.probekv.sim.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Gauge;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.feed.FeedCommit;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.sim.Simulator;
import io.probekv.sim.client.SimClusterClients;
import io.probekv.sim.cluster.SimCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What consumers cost, on three servers with 24 shards. */
final class FeedStreamTest {
  private static final String SENT_BYTES = "probekv.feed.sent";

  private final SimCluster cluster =
      SimCluster.startCluster(
          1, new SimCluster.Settings(3, 24, 2, NodeSettings.DEFAULT).withStaticPlacement());
  private final Simulator simulator = cluster.getSimulator();
  private final SimClusterClients clients = new SimClusterClients(cluster);
  private final ProbeKvClient client = clients.createClient(cluster.getMap());

  @BeforeEach
  void startFeed() {
    clients.awaitResult(client.getFeedAdmin().setRetentionAsync(Duration.ofHours(1), false));
  }

  @Test
  void consumerSendsAboutOneRequestASecondToEachServer() {
    startConsumer(FeedOptions.DEFAULT);
    simulator.runForMs(2000);
    long startCount = clients.getRequestCount();

    simulator.runForMs(10_000);

    assertThat(clients.getRequestCount() - startCount).isBetween(20L, 40L);
  }

  @Test
  void furtherConsumersAddNoLogEntries() {
    startConsumer(FeedOptions.DEFAULT);
    long entryCount = countLogEntriesIn10Seconds();
    for (int i = 0; i < 16; i++) {
      simulator.runForMs(7);
      startConsumer(FeedOptions.DEFAULT.withPartition(i, 16));
    }

    assertThat(countLogEntriesIn10Seconds()).isLessThanOrEqualTo(entryCount + 1);
  }

  @Test
  void partitionsTogetherAreSentEachCommitOnce() {
    List<List<FeedCommit>> shares =
        IntStream.range(0, 4)
            .mapToObj(index -> startConsumer(FeedOptions.DEFAULT.withPartition(index, 4)))
            .toList();
    simulator.runForMs(2000);

    commitValues("key", 400, 1000);
    simulator.runForMs(150);

    assertThat(shares).allMatch(commits -> commits.size() > 50);
    assertThat(shares.stream().mapToInt(List::size).sum()).isEqualTo(400);
    assertThat(cluster.sumCounters(SENT_BYTES)).isBetween(400_000L, 440_000L);
  }

  @Test
  void consumerThatDoesNotPollIsSentOnlyItsCreditAndShowsItsLag() {
    Subscription subscription = clients.awaitResult(client.subscribeAsync(FeedOptions.DEFAULT));

    commitValues("{one shard}", 100, 100_000);
    simulator.runForMs(20_000);

    assertThat(cluster.sumCounters(SENT_BYTES)).isLessThan(5L * FeedRequest.MAX_PAGE_BYTES / 2);
    assertThat(readMaxLagSeconds()).isGreaterThan(18);
    List<FeedCommit> commits = new ArrayList<>();
    pollForever(subscription, commits);
    simulator.runForMs(12_000);
    assertThat(commits).hasSize(100);
    assertThat(readMaxLagSeconds()).isLessThan(0.25);
  }

  @Test
  void severalPrefixesSelectTheWritesOfAny() {
    List<FeedCommit> commits = startConsumer(FeedOptions.DEFAULT.withPrefixes(List.of("a", "c")));

    clients.awaitResult(
        client.writeAsync(
            Stream.of("a{tag}", "b{tag}", "c{tag}").map(Key::of).map(Write.Delete::new).toList()));
    simulator.runForMs(500);

    assertThat(commits)
        .flatMap(FeedCommit::writes)
        .map(write -> write.key().toString())
        .containsExactlyInAnyOrder("a{tag}", "c{tag}");
  }

  private List<FeedCommit> startConsumer(FeedOptions options) {
    List<FeedCommit> commits = new ArrayList<>();
    pollForever(clients.awaitResult(client.subscribeAsync(options)), commits);
    return commits;
  }

  private void pollForever(Subscription subscription, List<FeedCommit> commits) {
    var unused =
        subscription
            .pollAsync(Duration.ofSeconds(1))
            .thenAccept(
                batch -> {
                  commits.addAll(batch.listCommits());
                  simulator.scheduleMs(0, () -> pollForever(subscription, commits));
                });
  }

  private void commitValues(String prefix, int count, int valueBytes) {
    for (int i = 0; i < count; i++) {
      Write put = new Write.Put(Key.of(prefix + i), new byte[valueBytes], 0);
      clients.awaitResult(client.writeAsync(List.of(put)));
    }
  }

  private long countLogEntriesIn10Seconds() {
    simulator.runForMs(1000);
    long startIndex = cluster.findLeaderStatus(1).lastIndex();
    simulator.runForMs(10_000);
    return cluster.findLeaderStatus(1).lastIndex() - startIndex;
  }

  private double readMaxLagSeconds() {
    return cluster.getServers().stream()
        .map(server -> server.getProcess().getMeters().find("probekv.feed.lag.seconds"))
        .flatMap(search -> search.gauges().stream())
        .mapToDouble(Gauge::value)
        .max()
        .orElseThrow();
  }
}
