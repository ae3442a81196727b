package io.probekv.sim.load;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.feed.FeedCommit;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.client.SimClusterClients;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes new keys, and checks that the change feed orders every acknowledged write before all
 * writes that started after a later stop of all servers.
 */
public final class RestartOrderLoad {
  private static final long WRITE_INTERVAL_MS = 25;
  private static final long FEED_TIMEOUT_MS = 60_000;

  private final SimCluster cluster;
  private final Simulator simulator;
  private final SimClusterClients clients;
  private final String startCursor;

  /** The numbers of stops before a write's start, and before its acknowledgement. */
  private record StopCounts(int atStart, int atEnd) {}

  private final Map<Key, StopCounts> stopCountsByKey = new HashMap<>();

  private int stopCount;
  private int writeCount;
  private boolean isStopped;

  /** Turns the feed on, and starts the writes. */
  public RestartOrderLoad(SimCluster cluster) {
    this.cluster = cluster;
    simulator = cluster.getSimulator();
    clients = new SimClusterClients(cluster);
    ProbeKvClient client = clients.createClient(cluster.getMap());
    clients.awaitResult(client.getFeedAdmin().setRetentionAsync(Duration.ofDays(1), false));
    try (Subscription subscription =
        clients.awaitResult(client.subscribeAsync(FeedOptions.DEFAULT))) {
      startCursor = subscription.getStartCursor().toString();
    }
    sendWrite();
  }

  /** Call it while no shard has a quorum of running servers. */
  public void recordFullStop() {
    stopCount++;
  }

  private void sendWrite() {
    if (isStopped) {
      return;
    }
    simulator.scheduleMs(WRITE_INTERVAL_MS, this::sendWrite);
    List<SimServer> servers = cluster.getServers().stream().filter(SimServer::isRunning).toList();
    if (servers.isEmpty()) {
      return;
    }
    Key key = Key.of("write:" + writeCount++);
    int startStopCount = stopCount;
    var unused =
        simulator
            .drawElement(servers)
            .openConnection(writeCount)
            .beginTransaction()
            .commit(SimTransaction.createPut(key, ""))
            .thenAccept(
                reply -> {
                  if (reply instanceof Reply.Ok) {
                    stopCountsByKey.put(key, new StopCounts(startStopCount, stopCount));
                  }
                });
  }

  /** Stops the writes, and reads the feed until it has delivered every acknowledged one. */
  public void checkFeedOrder(Coverage coverage) {
    isStopped = true;
    Map<Key, StopCounts> undelivered = new HashMap<>(stopCountsByKey);
    coverage.addCount("acknowledged writes", undelivered.size());
    ProbeKvClient client = clients.createClient(cluster.getMap());
    long deadlineMs = simulator.getNowMs() + FEED_TIMEOUT_MS;
    int maxStopCount = 0;
    try (Subscription subscription =
        clients.awaitResult(client.subscribeAsync(FeedOptions.DEFAULT.withCursor(startCursor)))) {
      while (!undelivered.isEmpty()) {
        if (simulator.getNowMs() > deadlineMs) {
          throw new AssertionError("feed: " + undelivered.size() + " writes are missing");
        }
        for (FeedCommit commit :
            clients.awaitResult(subscription.pollAsync(Duration.ofSeconds(1))).listCommits()) {
          StopCounts stopCounts = undelivered.remove(commit.writes().get(0).key());
          if (stopCounts == null) {
            continue;
          }
          if (stopCounts.atEnd() < maxStopCount) {
            throw new AssertionError(
                "feed order: " + commit + " follows a write from after stop " + maxStopCount);
          }
          maxStopCount = Math.max(maxStopCount, stopCounts.atStart());
        }
      }
    }
  }
}
