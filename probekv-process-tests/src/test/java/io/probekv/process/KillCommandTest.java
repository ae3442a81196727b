package io.probekv.process;

import static io.probekv.process.CommandResult.captureOutput;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.Transaction;
import io.probekv.client.TransactionOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An operator finds the transaction that blocks payments, ends it, and can name it afterwards. */
@Timeout(120)
final class KillCommandTest {
  @Test
  void longBlockerIsNamedListedFirstAndKilled() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.startTemporary(
                ClusterSettings.createSmall(1, 2)
                    .withServerArguments("--lock-timeout-ms=100000", "--idle-timeout-ms=100000"));
        ProbeKvClient client = ProbeKvClient.connect(cluster.getConnectString())) {
      String connect = "--connect=" + cluster.getConnectString();
      client.beginTransaction().getLong("older but harmless");
      Transaction blocker = client.beginTransaction(TransactionOptions.DEFAULT.withLabel("report"));
      blocker.putLong("merchant", blocker.getLongForUpdate("merchant") + 100);
      CompletableFuture<Long> payment =
          CompletableFuture.supplyAsync(
              () -> client.runTransaction(txn -> txn.getLongForUpdate("merchant")));

      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> CommandResult.runCommand("status", "--check", connect).exitCode() == 1);
      JsonNode first =
          new ObjectMapper()
              .readTree(captureOutput("transactions", "--json", connect))
              .at("/transactions/0");
      String id = first.get("id").asText();
      assertThat(first.get("label").asText()).isEqualTo("report");
      assertThat(first.get("client_address").asText()).startsWith("127.0.0.1:");
      assertThat(first.at("/locks/0").asText()).isEqualTo("merchant");
      assertThat(captureOutput("status", connect)).contains(id, "merchant");

      assertThat(CommandResult.runCommand("kill", "--transaction", id, connect).exitCode())
          .isZero();

      assertThat(payment.get()).isZero();
      assertThatThrownBy(blocker::commit).hasMessageStartingWith("KILLED");
      assertThat(CommandResult.runCommand("kill", "--transaction", id, connect).exitCode())
          .isEqualTo(1);
      assertThat(CommandResult.runCommand("kill", "--transaction", "7", connect).errors())
          .contains("is not a transaction id");
      assertThat(Path.of(cluster.getServer(1).dataDir() + ".log"))
          .content()
          .containsPattern("User default at \\S+ requests Kill.*" + id);

      JsonNode contention =
          new ObjectMapper().readTree(captureOutput("contention", "--json", connect)).at("/keys/0");
      assertThat(contention.get("key").asText()).isEqualTo("merchant");
      assertThat(contention.get("max_wait_ms").asLong()).isGreaterThan(1000);
      assertThat(contention.at("/blockers/0/label").asText()).isEqualTo("report");
      assertThat(captureOutput("contention", connect)).contains("merchant", "behind 'report'", id);
    }
  }
}
