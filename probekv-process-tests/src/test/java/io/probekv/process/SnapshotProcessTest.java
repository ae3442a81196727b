package io.probekv.process;

import static io.probekv.process.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.SnapshotInfo;
import io.probekv.protocol.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The commands and the Java client of named snapshots, on real servers and RocksDB. */
final class SnapshotProcessTest {
  private static final int KEY_COUNT = 2000;

  @Test
  void aSnapshotKeepsItsValuesThroughASplitAndARestartOfEveryServer() throws IOException {
    try (LocalCluster cluster = LocalCluster.startTemporary(ClusterSettings.createSmall(3, 3));
        ProbeKvClient client = ProbeKvClient.connect(cluster.getConnectString())) {
      String address = cluster.getConnectString();
      byte[] large = new byte[100 << 10];
      client.write(List.of(new Write.Put(Key.of("large"), large, 0)));
      long firstTimestamp = writeAccounts(client, 0, 1);
      assertThat(
              CommandResult.captureOutput(
                  "snapshot", "create", "--connect", address, "--name", "day-1", "--json"))
          .contains("\"name\":\"day-1\"", "\"state\":\"ready\"");
      long secondTimestamp = writeAccounts(client, KEY_COUNT / 2, 10);
      client.write(List.of(new Write.Delete(Key.of("large"))));
      assertThat(
              runCommand("snapshot", "create", "--connect", address, "--name", "day-1")
                  .assertExitCode(1)
                  .errors())
          .contains("already exists");

      runCommand("split", "--connect", address, "--slot", "1000").assertExitCode(0);
      cluster.killServers();
      cluster.startServers();
      cluster.waitUntilReady();

      SnapshotInfo snapshot = client.getSnapshotAdmin().list().get(0);
      assertThat(snapshot.timestamp()).isBetween(firstTimestamp, secondTimestamp - 1);
      TransactionOptions options = TransactionOptions.READ_ONLY.withSnapshot("day-1");
      List<ScanEntry> entries = new ArrayList<>();
      client.runTransactionWithoutResult(options, txn -> txn.scan("account:", entries::add));
      assertThat(entries)
          .hasSize(KEY_COUNT)
          .allMatch(entry -> Arrays.equals(entry.value(), new byte[] {'1'}));
      assertThat(client.getAllAsync(options, List.of(Key.of("large"))).join())
          .containsExactly(large);

      runCommand("snapshot", "delete", "--connect", address, "--name", "day-1").assertExitCode(0);
      assertThat(runCommand("snapshot", "list", "--connect", address).output())
          .contains("no snapshots");
    }
  }

  private static long writeAccounts(ProbeKvClient client, int firstIndex, long amount) {
    AtomicLong timestamp = new AtomicLong();
    client.runTransactionWithoutResult(
        TransactionOptions.DEFAULT.withCommitListener(timestamp::set),
        txn ->
            IntStream.range(firstIndex, firstIndex + KEY_COUNT)
                .forEach(i -> txn.add("account:" + i, amount)));
    return timestamp.get();
  }
}
