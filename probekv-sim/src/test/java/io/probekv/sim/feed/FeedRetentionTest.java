package io.probekv.sim.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.client.internal.MergedSubscription;
import io.probekv.protocol.Write;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.sim.cluster.SimServer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The retention and the leases count only the time in which a consumer could read. */
final class FeedRetentionTest extends FeedFixture {
  private static final Duration RETENTION = Duration.ofSeconds(20);
  private static final long LEASE_ID = 7;

  @Test
  void downtimeAndLaterClocksDropNoCommit() {
    setRetention(RETENTION);
    String cursor = subscribe(FeedOptions.DEFAULT).getStartCursor().toString();
    commitWrites(createAdd(firstKey, 1));

    restartWithLaterClocks();

    assertThat(pollCommits(subscribe(FeedOptions.DEFAULT.withCursor(cursor)), 3000)).hasSize(1);
    simulator.runForMs(RETENTION.toMillis() + 2000);
    assertThat(fetchSummary().storedBytes()).isZero();
  }

  @Test
  void leaseLastsAnHourOfRunningTimeThroughARestart() {
    clients.awaitResult(client.getFeedAdmin().setLeaseAsync(LEASE_ID, true));
    Subscription subscription = subscribe(FeedOptions.DEFAULT.withLeaseId(LEASE_ID));
    pollCommits(subscription, 55_000);
    subscription.close();
    simulator.runForMs(FeedRequest.LEASE_DURATION_MS - 40_000);

    restartWithLaterClocks();

    simulator.runForMs(30_000);
    assertThat(fetchSummary().leaseCount()).isOne();
    simulator.runForMs(80_000);
    assertThat(fetchSummary().leaseCount()).isZero();
  }

  @Test
  void leaseKeepsOnlyTheCommitsThatItsHolderHasNotSaved() {
    clients.awaitResult(client.getFeedAdmin().setLeaseAsync(LEASE_ID, true));
    FeedOptions options = FeedOptions.DEFAULT.withLeaseId(LEASE_ID);
    Subscription subscription = subscribe(options);
    commitWrites(new Write.Put(firstKey, new byte[100_000], 0));
    assertThat(pollCommits(subscription, 115_000)).hasSize(1);
    assertThat(fetchSummary().storedBytes()).isGreaterThan(100_000);
    FeedCursor saved = FeedCursor.parseText(lastBatch.getCursor());
    ((MergedSubscription) subscription).confirmSaved(saved.timestamp());
    commitWrites(createAdd(cluster.findKey(1, "unsaved"), 1));

    assertThat(pollCommits(subscription, 70_000)).hasSize(1);
    subscription.close();
    restartWithLaterClocks();
    simulator.runForMs(70_000);

    assertThat(fetchSummary().storedBytes()).isBetween(1L, 1000L);
    assertThat(pollCommits(subscribe(options.withCursor(saved.toString())), 3000)).hasSize(1);
  }

  @Test
  void outageOfAnotherShardDropsNoCommitOfAWaitingConsumer() {
    setRetention(RETENTION);
    Subscription subscription = subscribe(FeedOptions.DEFAULT);
    List<SimServer> stopped =
        cluster.getServers().stream().filter(server -> server.findStatus(2) != null).toList();
    stopped.forEach(SimServer::kill);
    int commitCount = 40;
    for (int i = 0; i < commitCount; i++) {
      commitWrites(new Write.Put(firstKey, new byte[300_000], 0));
      assertThat(pollCommits(subscription, 1000)).isEmpty();
    }

    getLeader(1).kill();
    stopped.forEach(SimServer::start);

    assertThat(pollCommits(subscription, 6000)).hasSize(commitCount);
  }

  @Test
  void consumerThatCannotReachALeaderLosesNoCommit() {
    setRetention(RETENTION);
    String cursor = subscribe(FeedOptions.DEFAULT).getStartCursor().toString();
    clients.setUnreachableServer(getLeader(1).getId());
    Subscription subscription =
        clients.awaitResult(
            clients
                .createClient(cluster.getMap())
                .subscribeAsync(FeedOptions.DEFAULT.withCursor(cursor)));
    commitWrites(createAdd(firstKey, 1));
    assertThat(pollCommits(subscription, 2 * RETENTION.toMillis())).isEmpty();

    clients.setUnreachableServer(0);

    assertThat(pollCommits(subscription, 6000)).hasSize(1);
  }

  private void restartWithLaterClocks() {
    cluster.getServers().forEach(SimServer::kill);
    simulator.runForMs(2 * RETENTION.toMillis());
    cluster.getServers().forEach(server -> server.setClockSkewMs(7_200_000));
    cluster.getServers().forEach(SimServer::start);
    cluster.waitUntilHealthy();
  }
}
