package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupProcessTest {
  private static final int ACCOUNT_COUNT = 50;
  private static final int STATIC_KEY_COUNT = 30_000;
  private final AtomicInteger transferCount = new AtomicInteger();
  private final AtomicBoolean loadStopped = new AtomicBoolean();
  @TempDir Path directory;

  @Test
  void backupUnderLoadRestoresMatchingBalancesAndRecordsIntoAnotherClusterSize() throws Exception {
    Path file = directory.resolve("cluster.backup");
    Map<String, ScanEntry> expected;
    int transfersBeforeBackup;
    long firstScanNanos;
    try (LocalCluster source = LocalCluster.startTemporary(ClusterSettings.createSmall(3, 6));
        ProbeKvClient client = ProbeKvClient.connect(source.getConnectString())) {
      writeStaticKeys(client);
      firstScanNanos = System.nanoTime();
      expected = scanEntries(client, "static:");
      CompletableFuture<Void> load = CompletableFuture.runAsync(() -> runTransfers(client));
      try {
        await().atMost(Duration.ofMinutes(1)).until(() -> transferCount.get() >= 50);
        transfersBeforeBackup = transferCount.get();
        runCommand(0, "backup", "--connect", source.getConnectString(), file.toString());
      } finally {
        loadStopped.set(true);
      }
      load.join();
      assertThat(runCommand(2, "backup", "--connect", source.getConnectString(), file.toString()))
          .contains("already exists");
    }
    try (LocalCluster target = LocalCluster.startTemporary(ClusterSettings.createSmall(1, 2));
        ProbeKvClient client = ProbeKvClient.connect(target.getConnectString())) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length - 100] ^= 1;
      assertThat(
              runCommand(
                  1,
                  "restore",
                  "--connect",
                  target.getConnectString(),
                  Files.write(directory.resolve("damaged"), bytes).toString()))
          .contains("checksum mismatch");
      assertThat(scanEntries(client, "")).isEmpty();
      runCommand(0, "restore", "--connect", target.getConnectString(), file.toString());
      Map<String, ScanEntry> restored = scanEntries(client, "static:");
      assertEntriesEqual(restored, expected, (System.nanoTime() - firstScanNanos) / 1_000_000);
      assertBalancesMatchRecords(client, transfersBeforeBackup);
      assertThat(runCommand(1, "restore", "--connect", target.getConnectString(), file.toString()))
          .contains("not empty");
    }
  }

  private static void writeStaticKeys(ProbeKvClient client) {
    Random random = new Random(1);
    List<Write> writes = new ArrayList<>();
    for (int i = 1; i <= STATIC_KEY_COUNT; i++) {
      byte[] value = new byte[i % 10_000 == 0 ? Limits.MAX_VALUE_BYTES : i % 100];
      random.nextBytes(value);
      writes.add(
          new Write.Put(
              Key.of("static:" + i),
              value,
              i % 2 == 0 ? 0 : 3_600_000,
              i % 3 == 0 ? ValueKind.RECORD : ValueKind.PLAIN));
      if (i % 1000 == 0) {
        client.write(List.copyOf(writes));
        writes.clear();
      }
    }
  }

  private void runTransfers(ProbeKvClient client) {
    Random random = new Random(2);
    while (!loadStopped.get()) {
      byte[] accounts = {
        (byte) random.nextInt(ACCOUNT_COUNT), (byte) random.nextInt(ACCOUNT_COUNT)
      };
      client.runTransaction(
          transaction -> {
            transaction.add("balance:" + accounts[0], -1);
            transaction.add("balance:" + accounts[1], 1);
            transaction.put("transfer:" + transferCount.get(), accounts);
            return null;
          });
      transferCount.incrementAndGet();
    }
  }

  private static void assertBalancesMatchRecords(ProbeKvClient client, int minRecordCount) {
    Map<String, ScanEntry> records = scanEntries(client, "transfer:");
    assertThat(records.size()).isGreaterThanOrEqualTo(minRecordCount);
    long[] expected = new long[ACCOUNT_COUNT];
    for (ScanEntry record : records.values()) {
      expected[record.value()[0]]--;
      expected[record.value()[1]]++;
    }
    for (int account = 0; account < ACCOUNT_COUNT; account++) {
      assertThat(client.getLong("balance:" + account)).isEqualTo(expected[account]);
    }
  }

  private static void assertEntriesEqual(
      Map<String, ScanEntry> actual, Map<String, ScanEntry> expected, long elapsedMs) {
    assertThat(actual.size()).isEqualTo(STATIC_KEY_COUNT).isEqualTo(expected.size());
    expected.forEach(
        (key, entry) -> {
          assertThat(actual.get(key).value()).isEqualTo(entry.value());
          assertThat(actual.get(key).kind()).isEqualTo(entry.kind());
          assertThat(actual.get(key).ttlMs() == 0).isEqualTo(entry.ttlMs() == 0);
          assertThat(actual.get(key).ttlMs() - entry.ttlMs()).isBetween(-elapsedMs - 1000, 60_000L);
        });
  }

  private static Map<String, ScanEntry> scanEntries(ProbeKvClient client, String prefix) {
    return client.runTransaction(
        TransactionOptions.READ_ONLY,
        transaction -> {
          Map<String, ScanEntry> entries = new HashMap<>();
          transaction.scan(
              prefix,
              entry ->
                  entries.put(new String(entry.key().getBytes(), StandardCharsets.UTF_8), entry));
          return entries;
        });
  }

  /** Returns the standard error of the command. */
  private static String runCommand(int expectedExitCode, String... arguments) {
    return CommandResult.runCommand(arguments).assertExitCode(expectedExitCode).errors();
  }
}
