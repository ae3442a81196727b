package io.probekv.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.cli.cluster.LocalServer;
import io.probekv.cli.common.ServerReplies;
import io.probekv.client.ClientOptions;
import io.probekv.protocol.LockReport;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.transport.Addresses;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;
import redis.clients.jedis.util.SafeEncoder;

/** Contention, outcomes, scans and large data through Jedis, a stock Redis client. */
abstract class StockClientScenarios {
  private final LocalCluster cluster;
  private Jedis client;
  private Jedis other;

  StockClientScenarios(LocalCluster cluster) {
    this.cluster = cluster;
  }

  @BeforeEach
  void openConnections() {
    client = connect(1);
    other = connect(1);
  }

  @AfterEach
  void closeConnections() {
    client.close();
    other.close();
  }

  @Test
  void executeEndsAtItsTimeoutAndNeitherOptionIsPartOfItsDigest() {
    String token = beginTransaction(other, "GETFORUPDATE deadline:merchant");

    assertThatThrownBy(
            () ->
                runCommand(
                    client,
                    "TXN.EXEC deadline:id EX 60 TIMEOUT 300 LABEL checkout ADD deadline:merchant 1"))
        .hasMessageStartingWith("OUTCOME_UNKNOWN")
        .hasMessageContaining("this one failed with TXN_TIMEOUT");
    assertThat(runCommand(client, "TXN.OUTCOME deadline:id")).isNull();

    runCommand(other, "TXN.ROLLBACK " + token);
    assertThat(
            runCommand(
                client, "TXN.EXEC deadline:id LABEL retry TIMEOUT 20000 ADD deadline:merchant 1"))
        .isEqualTo("OK");
    assertThat(runCommand(client, "TXN.EXEC deadline:id ADD deadline:merchant 1")).isEqualTo("OK");
    assertThat(client.get("deadline:merchant")).isEqualTo("1");
    assertThatThrownBy(() -> runCommand(client, "TXN.EXEC deadline:id TIMEOUT 0 DEL a"))
        .hasMessageStartingWith("ERR TIMEOUT '0'");
  }

  @Test
  void labelOfAnExecuteAppearsAmongTheLockWaiters() throws IOException {
    String token = beginTransaction(other, "GETFORUPDATE label:merchant");
    Pipeline pipeline = client.pipelined();
    pipeline.sendCommand(
        () -> SafeEncoder.encode("TXN.EXEC"),
        "label:id",
        "LABEL",
        "checkout",
        "ADD",
        "label:merchant",
        "1");
    CompletableFuture<Void> reply = CompletableFuture.runAsync(pipeline::sync);

    await()
        .untilAsserted(
            () ->
                assertThat(
                        ServerReplies.queryServers(
                                List.of(cluster.getServer(1).address()),
                                ClientOptions.DEFAULT,
                                new InspectRequest.GetLocks(10),
                                InspectReply.Locks.class)
                            .replies()
                            .values()
                            .stream()
                            .flatMap(locks -> locks.locks().stream())
                            .flatMap(lock -> lock.waiters().stream()))
                    .map(LockReport.Entry::label)
                    .contains("checkout"));

    runCommand(other, "TXN.ROLLBACK " + token);
    reply.join();
  }

  @Test
  void lockedMerchantDoesNotStopTheOtherCheckoutsOfItsConnection() {
    beginTransaction(other, "GETFORUPDATE stall:merchant0");
    Pipeline pipeline = client.pipelined();
    for (int index = 0; index < 300; index++) {
      pipeline.sendCommand(
          () -> SafeEncoder.encode("TXN.EXEC"),
          "stall:id" + index,
          "ADD",
          "stall:merchant" + index % 100,
          "1");
    }

    List<Object> replies = pipeline.syncAndReturnAll();

    assertThat(List.of(replies.get(0), replies.get(100), replies.get(200)))
        .allMatch(reply -> reply.toString().contains("ABORTED"));
    assertThat(replies).filteredOn(byte[].class::isInstance).hasSizeGreaterThan(250);
  }

  @Test
  void settlementReadsASecondKeyBehindTheCreditsOfItsConnection() {
    String token = beginTransaction(client, "GETFORUPDATE second:merchant");
    Pipeline pipeline = client.pipelined();
    pipeline.sendCommand(
        () -> SafeEncoder.encode("TXN.EXEC"), "second:id", "ADD", "second:merchant", "1");
    Response<Object> read =
        pipeline.sendCommand(() -> SafeEncoder.encode("TXN.GET"), token, "second:bank");
    pipeline.sync();

    assertThat((List<?>) read.get()).hasSize(1);
    assertThat(runCommand(client, "TXN.COMMIT " + token + " SET second:bank 1")).isEqualTo("OK");
  }

  @Test
  void outcomeExecutesNothingAndARecordReadsAsText() {
    assertThat(runCommand(client, "TXN.OUTCOME {outcome}:paid")).isNull();
    runCommand(client, "TXN.EXEC {outcome}:paid ADD {outcome}:balance 5");
    assertThatThrownBy(
            () -> runCommand(client, "TXN.EXEC {outcome}:declined ADDMIN {outcome}:balance -6 0"))
        .hasMessageStartingWith("CONDITION_FAILED");
    runCommand(client, "TXN.COMMIT " + beginTransaction(client, "IDEMPOTENCY {outcome}:token"));

    assertThat(runCommand(other, "TXN.OUTCOME {outcome}:paid")).isEqualTo("COMMITTED");
    assertThat(runCommand(other, "TXN.OUTCOME {outcome}:token")).isEqualTo("COMMITTED");
    assertThat(runCommand(other, "TXN.OUTCOME {outcome}:declined")).isEqualTo("DECLINED");
    assertThatThrownBy(() -> runCommand(other, "TXN.OUTCOME {outcome}:balance"))
        .hasMessageStartingWith("IDEMPOTENCY_MISMATCH");
    assertThat(other.mget("{outcome}:paid", "{outcome}:declined"))
        .containsExactly("COMMITTED", "DECLINED");
    String token = beginTransaction(other, "READONLY");
    assertThat(runCommand(other, "TXN.GET " + token + " {outcome}:paid"))
        .isEqualTo(List.of("COMMITTED"));
    assertThat(
            runCommand(
                other, "TXN.SCAN " + token + " {outcome}: 0 FROM {outcome}:d TO {outcome}:q"))
        .isEqualTo(
            List.of("0", List.of("{outcome}:declined", "DECLINED", "{outcome}:paid", "COMMITTED")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"FROM", "TO"})
  void scanBoundWithoutThePrefixIsRefused(String option) {
    String token = beginTransaction(client, "READONLY");

    assertThatThrownBy(
            () ->
                runCommand(client, "TXN.SCAN " + token + " {bound}:payment: 0 " + option + " 2027"))
        .hasMessageContaining(
            "'2027' must be a whole key that starts with the prefix '{bound}:payment:'");
  }

  @Test
  void scanKeepsItsPositionWhileOtherClientsScan() {
    client.mset(
        IntStream.range(0, 20)
            .boxed()
            .flatMap(index -> Stream.of("{cursor}:" + index, "1"))
            .toArray(String[]::new));
    ScanParams parameters = new ScanParams().match("{cursor}:*").count(10);
    ScanResult<String> first = client.scan("0", parameters);

    IntStream.range(0, 1_100).forEach(index -> other.scan("0", parameters));

    assertThat(client.scan(first.getCursor(), parameters).getResult())
        .hasSize(10)
        .doesNotContainAnyElementsOf(first.getResult());
  }

  @Test
  void scanOfALargeHashTagThatAlternatesBetweenServersEndsWithAnError() {
    IntStream.range(0, 3).forEach(index -> client.set("{restart}:" + index, "v".repeat(600_000)));
    ScanParams parameters = new ScanParams().match("{restart}:*");

    assertThatThrownBy(
            () -> {
              String cursor = "0";
              for (int serverId = 1; serverId <= 6; serverId++) {
                try (Jedis next = connect(serverId)) {
                  cursor = next.scan(cursor, parameters).getCursor();
                }
              }
            })
        .hasMessageContaining("send all its calls to one server");
  }

  @Test
  void longestPatternMatchesLongestKeys() {
    String stem = "{match}" + "a".repeat(4_000);
    IntStream.range(0, 200).forEach(index -> client.set(stem + index, "1"));
    ScanParams parameters =
        new ScanParams().match("{match}*" + "a".repeat(124) + "199").count(1_000);

    assertThat(client.scan("0", parameters).getResult()).containsExactly(stem + 199);
  }

  @Test
  void existsAndDeleteDoNotFetchLargeValues() {
    String[] keys =
        IntStream.range(0, 17).mapToObj(index -> "{large}:" + index).toArray(String[]::new);
    String value = "v".repeat(1 << 20);
    Arrays.stream(keys).forEach(key -> client.setex(key, 600, value));

    assertThat(client.exists(keys)).isEqualTo(17);
    assertThat(client.exists(keys[0], "{large}:missing", keys[0])).isEqualTo(2);
    assertThat(client.ttl(keys[0])).isPositive();
    assertThat(client.del(keys)).isEqualTo(17);
    assertThat(client.exists(keys)).isZero();
  }

  @Test
  void histogramsIncludeTheWaitBehindAnEarlierCommand() throws IOException {
    List<String> names =
        List.of("probekv_transaction_duration_seconds", "probekv_resp_command_duration_seconds");
    long[] earlierCounts = {countSlowSamples(names.get(0)), countSlowSamples(names.get(1))};
    beginTransaction(other, "GETFORUPDATE histogram:merchant");
    Pipeline pipeline = client.pipelined();
    for (int index = 0; index <= 50; index++) {
      pipeline.sendCommand(
          () -> SafeEncoder.encode("TXN.EXEC"),
          "histogram:id" + index,
          "ADD",
          index == 0 ? "histogram:merchant" : "histogram:shop",
          "1");
    }

    long commitCount =
        pipeline.syncAndReturnAll().stream().filter(byte[].class::isInstance).count();

    assertThat(commitCount).isPositive();
    assertThat(countSlowSamples(names.get(0)) - earlierCounts[0])
        .isGreaterThanOrEqualTo(commitCount);
    assertThat(countSlowSamples(names.get(1)) - earlierCounts[1]).isGreaterThanOrEqualTo(51);
  }

  @Test
  void connectionWithAbandonedTransactionsLeavesRoomForOthers() throws IOException {
    try (LocalCluster small =
            LocalCluster.startTemporary(
                ClusterSettings.createSmall(1, 1)
                    .withServerArguments("--max-open-transactions=1000"));
        Jedis leaking = connect(small.getServer(1))) {
      Pipeline pipeline = leaking.pipelined();
      IntStream.range(0, 1_100)
          .forEach(
              index -> pipeline.sendCommand(() -> SafeEncoder.encode("TXN.BEGIN"), new String[0]));

      assertThat(pipeline.syncAndReturnAll().get(1_099).toString())
          .contains("OVERLOADED this connection has");

      // Connections are assigned to the loops in turn.
      for (int index = 0; index < 4; index++) {
        try (Jedis next = connect(small.getServer(1))) {
          assertThat(
                  runCommand(
                      next, "TXN.COMMIT " + beginTransaction(next, "GETFORUPDATE a") + " ADD a 1"))
              .isEqualTo("OK");
        }
      }
    }
  }

  /** Returns how many samples of a histogram of server 1 exceed 100 ms. */
  private long countSlowSamples(String name) throws IOException {
    URL url = URI.create("http://" + cluster.getServer(1).httpAddress() + "/metrics").toURL();
    try (InputStream input = url.openConnection(Proxy.NO_PROXY).getInputStream()) {
      Matcher counts =
          Pattern.compile("(?s)" + name + "_bucket\\{le=\"0.1\"} (\\d+).*" + name + "_count (\\d+)")
              .matcher(new String(input.readAllBytes(), StandardCharsets.UTF_8));
      assertThat(counts.find()).isTrue();
      return Long.parseLong(counts.group(2)) - Long.parseLong(counts.group(1));
    }
  }

  private Jedis connect(int serverId) {
    return connect(cluster.getServer(serverId));
  }

  private static Jedis connect(LocalServer server) {
    InetSocketAddress address = Addresses.parseAddress(server.respAddress());
    return new Jedis(address.getHostString(), address.getPort(), 30_000);
  }

  private static String beginTransaction(Jedis jedis, String options) {
    return (String) ((List<?>) runCommand(jedis, "TXN.BEGIN " + options)).get(0);
  }

  /** Runs {@code command}, whose words are separated by spaces, and decodes the reply as text. */
  private static Object runCommand(Jedis jedis, String command) {
    String[] words = command.split(" ", -1);
    return SafeEncoder.encodeObject(
        jedis.sendCommand(
            () -> SafeEncoder.encode(words[0]), Arrays.copyOfRange(words, 1, words.length)));
  }
}
