package io.probekv.process;

import static io.probekv.process.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.history.FeedAudit;
import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.cli.common.Subcommands;
import io.probekv.client.ClientOptions;
import io.probekv.client.Operations;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.TransactionOptions;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCommit;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.core.auth.Role;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.server.security.CredentialDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A primary and a standby of three server processes each, with different authorities. */
@Timeout(300)
final class StandbyProcessTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Pattern PRINTED_TIMESTAMP = Pattern.compile("up to timestamp (\\d+)");

  /** The commit timestamp of each acknowledged payment of {@link #sendPayments}, by its key. */
  private final Map<String, Long> timestampsByKey = new ConcurrentHashMap<>();

  @TempDir Path directory;

  @Test
  void promotedStandbyHasExactlyThePaymentsUpToItsTimestamp() throws Exception {
    Path primaryAdmin = createCredentials("primary");
    Path standbyAdmin = createCredentials("standby");
    Files.createSymbolicLink(directory.resolve("standby/server/source"), primaryAdmin);

    try (LocalCluster primary = startCluster("primary", 3);
        LocalCluster standby = startCluster("standby", 4);
        ProbeKvClient primaryClient = connect(primary, primaryAdmin);
        ProbeKvClient standbyClient = connect(standby, standbyAdmin)) {
      long startTimestamp =
          primaryClient.getFeedAdmin().setRetention(Duration.ofHours(1)).startTimestamp();
      Process bench = startBench(primary, primaryAdmin);
      CompletableFuture<?> payments =
          CompletableFuture.runAsync(
              () -> sendPayments(primaryClient, bench), task -> new Thread(task).start());
      try {
        await().atMost(TIMEOUT).until(() -> countBenchRecords(primaryClient) > 0);
        runStandby(standby, standbyAdmin, "start", "--source=" + primary.getConnectString());
        assertThatThrownBy(() -> pay(standbyClient, "refused")).hasMessageContaining("standby");

        standby.killServer(1);
        primary.killServer(2);
        long recordCount = countBenchRecords(primaryClient);
        await()
            .atMost(TIMEOUT)
            .ignoreExceptions()
            .until(() -> countBenchRecords(standbyClient) > recordCount + 100);
        primary.killServers();
      } finally {
        bench.destroyForcibly().waitFor();
      }
      String output = runStandby(standby, standbyAdmin, "promote", "--allow-loss");
      payments.join();

      Matcher printed = PRINTED_TIMESTAMP.matcher(output);
      assertThat(printed.find()).as(output).isTrue();
      assertThat(output).contains("NOT fenced");
      long timestamp = Long.parseLong(printed.group(1));
      Map<Key, byte[]> values = scanKeys(standbyClient);
      checkOwnPayments(standbyClient, values, timestamp);

      primary.startServers();
      await()
          .atMost(TIMEOUT)
          .until(() -> runStandby(standby, standbyAdmin, "status").contains("primary is fenced"));
      Map<Key, byte[]> expected =
          FeedAudit.replayCommits(
              readFeed(primaryClient, startTimestamp, timestamp), Key.of(""), timestamp);
      assertThat(FeedAudit.findDifference(expected, values)).isNull();
      assertThatThrownBy(() -> primaryClient.write(List.of(new Write.Delete(Key.of("k")))))
          .hasMessageContaining("fenced");
    }
  }

  /** Repeats every acknowledged payment, which must apply exactly those that were lost. */
  private void checkOwnPayments(ProbeKvClient client, Map<Key, byte[]> values, long timestamp) {
    Map<String, Long> acknowledged = Map.copyOf(timestampsByKey);
    acknowledged.forEach(
        (key, committed) ->
            assertThat(values.containsKey(Key.of(key))).as(key).isEqualTo(committed <= timestamp));
    long recordCount =
        values.keySet().stream().filter(key -> key.startsWith(Key.of("pay:"))).count();
    assertThat(client.getLong("payee")).isPositive().isEqualTo(recordCount);
    long lostCount = acknowledged.values().stream().filter(time -> time > timestamp).count();

    acknowledged.keySet().stream()
        .map(key -> client.executeAsync(key, createPayment()))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(client.getLong("payee")).isEqualTo(recordCount + lostCount);
    assertThat(client.getLong("payer")).isEqualTo(-recordCount - lostCount);
  }

  private void sendPayments(ProbeKvClient client, Process bench) {
    for (int index = 0; bench.isAlive(); index++) {
      try {
        pay(client, "pay:" + index);
      } catch (ProbeKvException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
      }
      LockSupport.parkNanos(20_000_000);
    }
  }

  private void pay(ProbeKvClient client, String key) {
    client.execute(
        key,
        TransactionOptions.DEFAULT
            .withRetryTimeout(Duration.ofSeconds(4))
            .withCommitListener(timestamp -> timestampsByKey.put(key, timestamp)),
        createPayment());
  }

  private static Operations createPayment() {
    return new Operations().add("payer", -1).add("payee", 1);
  }

  private Path createCredentials(String name) throws IOException {
    return CredentialDirectory.create(directory.resolve(name), List.of("127.0.0.1"))
        .addUser("admin", Role.ADMIN);
  }

  private LocalCluster startCluster(String name, int shardCount) throws IOException {
    return LocalCluster.startTemporary(
        ClusterSettings.createSmall(3, shardCount)
            .withServerArguments("--tls-dir=" + directory.resolve(name).resolve("server")));
  }

  private static ProbeKvClient connect(LocalCluster cluster, Path credentials) {
    return ProbeKvClient.connect(
        cluster.getConnectString(), ClientOptions.DEFAULT.withCredentials(credentials));
  }

  private Process startBench(LocalCluster cluster, Path credentials) throws IOException {
    String arguments =
        "bench --workload payments --customers 1000 --merchants 50 --rate 200 --warmup-seconds 0"
            + " --seconds 240 --connect=%s --tls-dir=%s";
    return Subcommands.createProcess(
            List.of("-Xmx256m"),
            arguments.formatted(cluster.getConnectString(), credentials).split(" ", -1))
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("bench.log").toFile())
        .start();
  }

  private static String runStandby(LocalCluster cluster, Path credentials, String... arguments) {
    List<String> command = new ArrayList<>(List.of("standby"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--connect=" + cluster.getConnectString(), "--tls-dir=" + credentials));
    return runCommand(command.toArray(String[]::new)).assertExitCode(0).output();
  }

  private static long countBenchRecords(ProbeKvClient client) {
    return scanKeys(client).keySet().stream()
        .filter(key -> Accounts.parseRecordNumber(key) != Accounts.NO_MATCH)
        .count();
  }

  private static Map<Key, byte[]> scanKeys(ProbeKvClient client) {
    return client.runTransaction(
        TransactionOptions.READ_ONLY,
        transaction -> {
          Map<Key, byte[]> values = new HashMap<>();
          transaction.scan("", entry -> values.put(entry.key(), entry.value()));
          return values;
        });
  }

  private static List<FeedCommit> readFeed(
      ProbeKvClient client, long startTimestamp, long endTimestamp) {
    FeedCursor cursor = new FeedCursor(client.getClusterMap().clusterId(), startTimestamp);
    List<FeedCommit> commits = new ArrayList<>();
    try (Subscription feed = client.subscribe(FeedOptions.DEFAULT.withCursor(cursor.toString()))) {
      FeedBatch batch;
      do {
        batch = feed.poll(TIMEOUT);
        commits.addAll(batch.listCommits());
      } while (batch.getResolvedTimestamp() < endTimestamp);
    }
    return commits;
  }
}
