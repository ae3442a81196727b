package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.cli.cluster.LocalServer;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The membership commands on server processes, while a client commits to every shard. */
@Timeout(180)
final class MembershipCommandsTest {
  private static final List<Key> COUNTERS =
      IntStream.range(0, 32).mapToObj(i -> Key.of("counter:" + i)).toList();

  @Test
  void commitsSurviveWipeRepeatedInitSplitRemovalAndJoin() throws IOException {
    try (LocalCluster cluster = LocalCluster.startTemporary(ClusterSettings.createSmall(4, 4));
        ProbeKvClient client = ProbeKvClient.connect(cluster.getConnectString())) {
      AtomicBoolean isStopped = new AtomicBoolean();
      CompletableFuture<Long> commitCount =
          CompletableFuture.supplyAsync(() -> incrementCounters(client, isStopped));
      try {
        changeMembership(cluster);
      } finally {
        isStopped.set(true);
      }
      long expected = commitCount.join();
      assertThat(expected).isPositive();
      assertThat(client.getAll(COUNTERS))
          .allSatisfy(value -> assertThat(Decimals.parseLong(value)).hasValue(expected));
    }
  }

  @Test
  void splitOutlastsAPartitionOfItsOnlyServer() throws Exception {
    try (LocalCluster cluster = LocalCluster.startTemporary(ClusterSettings.createSmall(3, 1))) {
      cluster.partitionServers(List.of(1));
      // Servers poll their lists of blocked peers.
      Thread.sleep(300);
      CompletableFuture<CommandResult> split =
          CompletableFuture.supplyAsync(
              () ->
                  CommandResult.runCommand(
                      "split", "--slot=100", "--connect=" + cluster.getServer(1).address()));
      // Longer than the server's own timeout for the request.
      Thread.sleep(11_000);
      assertThat(split).isNotDone();
      cluster.healPartition();
      split.join().assertExitCode(0);
    }
  }

  @Test
  void removedServerIsUnreadyEvenAfterARestart() throws Exception {
    try (LocalCluster cluster = LocalCluster.startTemporary(ClusterSettings.createSmall(4, 4))) {
      assertThat(runCommand(cluster, "remove --server 4")).isZero();
      assertRemoved(cluster.getServer(4));
      cluster.killServer(4);
      cluster.startServer(4);
      cluster.waitUntilReady();
      assertRemoved(cluster.getServer(4));
    }
  }

  /** The server learns of its removal with its next report to the placement leader. */
  private static void assertRemoved(LocalServer server) throws Exception {
    java.net.http.HttpRequest request =
        java.net.http.HttpRequest.newBuilder(
                java.net.URI.create("http://" + server.httpAddress() + "/ready"))
            .build();
    java.net.http.HttpClient client = java.net.http.HttpClient.newHttpClient();
    java.net.http.HttpResponse<String> response;
    do {
      Thread.sleep(100);
      response = client.send(request, java.net.http.HttpResponse.BodyHandlers.ofString());
    } while (!response.body().contains("removed from the cluster"));
    assertThat(response.statusCode()).isEqualTo(503);
  }

  private static void changeMembership(LocalCluster cluster) throws IOException {
    replaceDisk(cluster, 1);
    assertThat(runCommand(cluster, "init")).isZero();
    assertThat(runCommand(cluster, "split --shard 1")).isZero();
    assertThat(runCommand(cluster, "transfer-leader --shards 0,1 --server 2")).isZero();
    assertThat(runCommand(cluster, "transfer-leader --shards 1 --server 9")).isOne();
    assertThat(runCommand(cluster, "drain --server 2")).as("the only server of zone b").isOne();
    assertThat(runCommand(cluster, "remove --server 4")).isZero();
    replaceDisk(cluster, 4);
    assertThat(runCommand(cluster, "drain --server 1")).as("to the joined server 5").isZero();
    cluster.killServer(1);
    cluster.killServer(2);
  }

  private static void replaceDisk(LocalCluster cluster, int serverId) throws IOException {
    cluster.killServer(serverId);
    cluster.wipeServer(serverId);
    cluster.startServer(serverId);
    cluster.waitUntilReady();
  }

  private static long incrementCounters(ProbeKvClient client, AtomicBoolean isStopped) {
    long commitCount = 0;
    while (!isStopped.get()) {
      client.runIdempotent(
          "increment:" + commitCount++,
          txn -> {
            COUNTERS.forEach(key -> txn.add(key, 1));
            return null;
          });
    }
    return commitCount;
  }

  private static int runCommand(LocalCluster cluster, String command) {
    return CommandResult.runCommand(
            (command + " --connect " + cluster.getConnectString()).split(" "))
        .exitCode();
  }
}
