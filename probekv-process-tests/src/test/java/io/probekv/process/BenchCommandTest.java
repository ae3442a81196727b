package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code probekv bench} against three server processes. */
class BenchCommandTest {
  private static final String USER_KEY = "{customer:7}:balance";
  private static final byte[] USER_VALUE = Decimals.formatLong(123);
  private static LocalCluster cluster;
  private static ProbeKvClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = LocalCluster.startTemporary(ClusterSettings.createSmall(3, 6));
    client = ProbeKvClient.connect(cluster.getConnectString());
    client.write(List.of(new Write.Put(Key.of(USER_KEY), USER_VALUE, 0)));
  }

  @AfterEach
  void checkUserKeysAreUntouched() {
    assertThat(client.get(USER_KEY)).isEqualTo(USER_VALUE);
    assertThat(listKeys())
        .filteredOn(key -> !key.matches("_(bench|check):.*"))
        .containsExactly(USER_KEY);
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void constructedCyclesLoseOneMemberBesidePaymentsAndAHotKey() {
    JsonNode report =
        runBench(
            "--seed 1 --rate 200 --cycle-rate 10 --near-cycle-rate 10 --hot-key-waiters 20 --hot-key-blockers --hot-key-cycles");
    assertThat(report.fieldNames())
        .toIterable()
        .contains(
            "committed_per_s",
            "p50_ms",
            "p99_ms",
            "p999_ms",
            "failed",
            "aborts",
            "server_cpu_us_per_txn",
            "slo_met");
    assertThat(report.at("/latency/cycle_break/count").asLong()).isPositive();
    assertThat(report.at("/counters/near_cycles.without_victim").asLong()).isPositive();
  }

  @Test
  void respPaymentsThatLockEveryAccountPassTheAudit() {
    assertThat(
            runBench(
                    "--seed 2 --rate 50 --workload payments-locking --target resp --connections 30")
                .get("committed")
                .asLong())
        .isPositive();
  }

  @Test
  void respPaymentsOnSharedConnectionsPassTheAudit() {
    JsonNode report = runBench("--seed 5 --rate 500 --wallets 8 --target resp --connections 4");
    assertThat(report.get("committed").asLong()).isPositive();
  }

  @Test
  void orderedLockingWithRollbacksAndTimeoutsHasNoDeadlock() {
    JsonNode report = runBench("--seed 3 --rate 100 --workload ordered-locking --wallets 16");
    assertThat(report.at("/counters/rolled_back").asLong()).isPositive();
    assertThat(report.get("deadlocks").asLong()).isZero();
  }

  @Test
  void twoMachinesShareTheLoadAndPrintOneMergedReport() {
    String arguments =
        "--seed 4 --rate 200 --old-records 2 --machines 2 --run-id test --machine-index ";
    CompletableFuture<JsonNode> secondReport =
        CompletableFuture.supplyAsync(() -> runBench(arguments + 1));
    JsonNode report = runBench(arguments + 0);
    assertThat(report.toString()).isEqualTo(secondReport.join().toString());
    assertThat(report.at("/audit_details/accounts").asLong()).isEqualTo(2_416);
    assertThat(report.at("/load/keys").asLong()).isEqualTo(2_416 + 2 * 2_000);
    assertThat(report.at("/audit_details/payments").asLong()).isPositive();
  }

  @Test
  void summaryOfResultFilesAgreesWithTheMergedReport(@TempDir Path directory) throws IOException {
    IntFunction<JsonNode> runMachine =
        index ->
            runBench(
                "--seed 5 --rate 0:1,0-400:2 --machines 2 --run-id files --machine-index "
                    + index
                    + " --result-file "
                    + directory.resolve("result-" + index));
    CompletableFuture<JsonNode> secondReport =
        CompletableFuture.supplyAsync(() -> runMachine.apply(1));
    JsonNode ramp = runMachine.apply(0).at("/steps/1");
    secondReport.join();
    Process process =
        new ProcessBuilder(
                Path.of("../bin/bench-summary").toAbsolutePath().toString(), "result-0", "result-1")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String summary = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(summary).contains("2 of 2 generators, 2 ended", "Audit: PASS", "| 2 | 0 to 400 |");
    String[] cells =
        summary.substring(summary.indexOf("| 2 | 0")).replace(",", "").split("\\|", -1);
    assertThat(Double.parseDouble(cells[4]))
        .isCloseTo(ramp.get("committed_per_s").asDouble(), within(0.5));
    double p99Ms = ramp.get("p99_ms").asDouble();
    assertThat(p99Ms).isPositive();
    assertThat(Double.parseDouble(cells[6])).isCloseTo(p99Ms, within(0.06 * p99Ms + 0.05));
  }

  @Test
  void upgradeStormCommitsBesidePaymentsAndPassesTheAudit() {
    JsonNode report =
        runBench("--seed 6 --rate 100 --workload upgrade-storm --upgrade-storm-clients 6");

    assertThat(report.at("/counters/upgrade_storm.committed").asLong()).isPositive();
    assertThat(report.get("committed").asLong()).isPositive();
  }

  @Test
  void checkRefusesANamespaceWithAKeyThatItDidNotWrite() {
    String[] command = {
      "check", "--seconds", "2", "--clients", "4", "--connect", cluster.getConnectString()
    };
    for (String name : List.of("_check:{invoice:7}", "_check:owner")) {
      client.write(List.of(new Write.Put(Key.of(name), USER_VALUE, 0)));

      assertThat(CommandResult.runCommand(command).assertExitCode(1).errors())
          .contains("did not write " + name);
      assertThat(listKeys()).filteredOn(key -> key.startsWith("_check:")).containsExactly(name);
      assertThat(client.get(name)).isEqualTo(USER_VALUE);
      client.write(List.of(new Write.Delete(Key.of(name))));
    }
    assertThat(CommandResult.runCommand(command).assertExitCode(0).output()).contains("PASS");
  }

  @ParameterizedTest
  @ValueSource(strings = {"probekv", "resp"})
  void oneShotPaymentsPassTheAudit(String target) {
    JsonNode report =
        runBench(
            "--seed 7 --rate 300 --shares refund=80 --workload payments-one-shot --target "
                + target);

    assertThat(report.get("committed").asLong()).isPositive();
    assertThat(report.get("declined").asLong()).isPositive();
  }

  @Test
  void everyInterferenceRunsBesidePaymentsAndPassesTheAudit() {
    JsonNode report =
        runBench(
            "--seed 8 --rate 50 --interference large_locks=0.001,large_puts=0.001,bulk_puts=0.001,large_gets,random_gets=0.01,scans_after_deletes=0.001,ttl_after_deletes=0.001,ttl_writes=0.02,floor_account=0.02,unread_replies=0.1");

    assertThat(report.get("latency").fieldNames())
        .toIterable()
        .contains(
            "large_locks",
            "large_puts",
            "bulk_puts",
            "large_gets",
            "random_gets",
            "scans_after_deletes",
            "ttl_after_deletes",
            "ttl_writes",
            "floor_account_debit",
            "floor_account_credit");
    assertThat(report.at("/counters/unread_replies.opened").asLong()).isPositive();
  }

  @Test
  void productionSetsUpItsOwnClusterAndItsFeedDeliversEveryPayment() {
    JsonNode report =
        runOnOwnCluster("--workload payments-production --seed 9 --rate 300 --shares refund=80");

    assertThat(report.get("declined").asLong()).isPositive();
    assertThat(report.at("/audit_details/feed_payments").asLong())
        .isPositive()
        .isEqualTo(report.at("/audit_details/payments").asLong());
    assertThat(report.at("/audit_details/sampled_records").asLong()).isPositive();
  }

  @Test
  void stopsOnceAStepHasMissedTheSlo() {
    JsonNode report =
        runBench(
            "--seed 10 --rate 5000:1,5000:600 --stop-on-miss --workload ordered-locking --wallets 5");

    assertThat(report.get("seconds").asInt()).isLessThan(600);
    assertThat(report.get("slo_met").asBoolean()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"payments", "payments-production"})
  void theResponderMeasuresTheGeneratorAndReportsNoPaymentRate(String workload) throws IOException {
    String command =
        "bench --json --target responder --heap-mb 128 --warmup-seconds 1 --rate 500:2 --workload "
            + workload;
    JsonNode report =
        new ObjectMapper()
            .readTree(CommandResult.runCommand(command.split(" ")).assertExitCode(0).output());

    assertThat(report.at("/generator_steps/0/answered_per_s").asDouble()).isPositive();
    assertThat(report.toString()).doesNotContain("committed", "slo_met", "audit");
  }

  @Test
  void sustainedSearchCountsARateOnlyIfItsFifthMinuteMeetsTheSlo(@TempDir Path directory)
      throws IOException {
    Files.writeString(
        directory.resolve("report.json"),
        runBench("--seed 11 --rate 100:1,100:1,100:1,100:1,100:1").toString());
    Path launcher =
        Files.writeString(
            directory.resolve("launcher"),
            """
            #!/usr/bin/env python3
            import json, re, sys
            rate = int(re.search(r"--rate=(\\d+):60", " ".join(sys.argv))[1])
            report = json.load(open("report.json"))
            for index, step in enumerate(report["steps"]):
                step["slo_met"] = index < 4 or rate <= 1400
            print(json.dumps(report))
            """);
    assertThat(launcher.toFile().setExecutable(true)).isTrue();
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of("../bin/bench-sustained").toAbsolutePath().toString(), "--search-from=1000")
            .directory(directory.toFile())
            .redirectErrorStream(true);
    builder.environment().put("PROBEKV", launcher.toString());
    String output =
        new String(builder.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(output)
        .contains("1250/s SUSTAINED", "1560/s MISSED", "1480/s MISSED", "minute 5: MISSED")
        .endsWith("Sustained: 1400 payments/s\n");
  }

  private static List<String> listKeys() {
    return client.runTransaction(
        TransactionOptions.READ_ONLY,
        transaction -> {
          List<String> keys = new ArrayList<>();
          transaction.scan("", entry -> keys.add(entry.key().toString()));
          return keys;
        });
  }

  private static JsonNode runBench(String arguments) {
    return runAndParse("--connect " + cluster.getConnectString() + " " + arguments);
  }

  private static JsonNode runOnOwnCluster(String arguments) {
    return runAndParse("--loops 1 --heap-mb 256 " + arguments);
  }

  private static JsonNode runAndParse(String arguments) {
    String command =
        "bench --json --seconds 2 --warmup-seconds 0 --customers 2000 --merchants 100 --client-threads 1 --machine-timeout-seconds 60 "
            + arguments;
    String output = CommandResult.runCommand(command.split(" ")).assertExitCode(0).output();
    try {
      JsonNode report = new ObjectMapper().readTree(output);
      assertThat(report.get("audit").asText()).isEqualTo("PASS");
      return report;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
