package io.probekv.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.Transaction;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanBounds;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.Write;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The Java client, and the Java examples, against real servers. */
abstract class JavaClientScenarios extends ClusterScenarios {
  private ProbeKvClient client;

  JavaClientScenarios(LocalCluster cluster) {
    super(cluster);
  }

  @BeforeEach
  void connectClient() {
    client = ProbeKvClient.connect(cluster.getServer(1).address());
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void deadlockVictimReceivesTheCycle() {
    AsyncTransaction older =
        client.beginAsyncTransaction(TransactionOptions.DEFAULT.withLabel("older").withAge(1));
    AsyncTransaction younger =
        client.beginAsyncTransaction(TransactionOptions.DEFAULT.withLabel("younger"));
    older.getForUpdate("cycle1").join();
    younger.getForUpdate("cycle2").join();
    CompletableFuture<byte[]> survivor = older.getForUpdate("cycle2");
    assertThatThrownBy(younger.getForUpdate("cycle1")::join)
        .cause()
        .isInstanceOfSatisfying(
            ProbeKvException.class,
            failure -> {
              assertThat(failure.getCode()).isEqualTo(ErrorCode.DEADLOCK);
              assertThat(failure.getCycle().members())
                  .extracting(DeadlockCycle.Member::label)
                  .containsExactly("younger", "older");
            });
    survivor.thenCompose(value -> older.commit()).join();
  }

  @Test
  void concurrentCallsWithOneIdempotencyKeyApplyOnce() throws IOException {
    List<CompletableFuture<Integer>> results =
        IntStream.range(0, 10)
            .mapToObj(
                index ->
                    client.runIdempotentAsync(
                        "once",
                        transaction -> {
                          transaction.add("once:count", 1);
                          return CompletableFuture.completedFuture(index);
                        }))
            .toList();
    assertThat(results.stream().map(CompletableFuture::join).distinct()).hasSize(1);
    assertThat(client.getLong("once:count")).isEqualTo(1);
    assertThat(first.runCommand("TXN.BEGIN IDEMPOTENCY once")).startsWith("-DUPLICATE");
  }

  @Test
  void lockUpgradeDeadlocksAreRetriedWithoutALostUpdate() {
    List<CompletableFuture<Void>> workers =
        IntStream.range(0, 4)
            .mapToObj(
                worker ->
                    CompletableFuture.runAsync(
                        () -> {
                          for (int i = 0; i < 15; i++) {
                            client.runTransaction(
                                transaction -> {
                                  transaction.putLong(
                                      "upgraded", transaction.getLong("upgraded") + 1);
                                  return null;
                                });
                          }
                        },
                        task -> new Thread(task).start()))
            .toList();
    workers.forEach(CompletableFuture::join);
    assertThat(client.getLong("upgraded")).isEqualTo(60);
  }

  @Test
  void boundedReverseScanReturnsTheLastPayments() {
    List<Key> keys =
        IntStream.range(10_000, 12_500).mapToObj(i -> Key.of("{statement}:" + i)).toList();
    client.write(keys.stream().<Write>map(key -> new Write.Add(key, 1, Write.NO_FLOOR)).toList());
    List<Key> expected = new ArrayList<>(keys.subList(1000, 2400));
    Collections.reverse(expected);

    try (Transaction transaction = client.beginTransaction(TransactionOptions.READ_ONLY)) {
      ScanBounds bounds = new ScanBounds(keys.get(1000), keys.get(2400), true);

      assertThat(transaction.scan("{statement}:", bounds, 50))
          .map(ScanEntry::key)
          .isEqualTo(expected.subList(0, 50));
      assertThat(transaction.scan("{statement}:", bounds, 5000))
          .map(ScanEntry::key)
          .isEqualTo(expected);
    }
  }

  @Test
  void scanReadsEveryShardAtOneSnapshot() {
    List<Write> writes =
        IntStream.range(0, 2_500)
            .<Write>mapToObj(i -> new Write.Add(Key.of("row:" + i), 1, Write.NO_FLOOR))
            .toList();
    client.write(writes);
    List<ScanEntry> entries = new ArrayList<>();
    try (Transaction transaction = client.beginTransaction(TransactionOptions.READ_ONLY)) {
      transaction.scan(
          "row:",
          entry -> {
            if (entries.isEmpty()) {
              client.write(writes);
            }
            entries.add(entry);
          });
      transaction.commit();
    }
    assertThat(entries)
        .extracting(ScanEntry::key)
        .isEqualTo(writes.stream().map(Write::key).sorted().toList());
    assertThat(entries).allSatisfy(entry -> assertThat(entry.value()).asString().isEqualTo("1"));
  }

  @Test
  void walletExampleRuns() throws Exception {
    assertThat(runExample("WalletExample", cluster.getConnectString()))
        .contains(
            "another payment under the same key: IDEMPOTENCY_MISMATCH",
            "customer balance: 500",
            "merchant balance: 490",
            "refund: CONDITION_FAILED",
            "payment records: 1");
  }

  @Test
  void jedisTransfersReceivesDeadlockAndSurvivesADroppedConnection() throws Exception {
    assertThat(runExample("JedisExample", cluster.getServer(2).respAddress()))
        .contains(Files.readString(Path.of("../examples/expected-output.txt")));
  }

  private static String runExample(String className, String address) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                "../examples/java/src/main/java/example/" + className + ".java",
                address)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
