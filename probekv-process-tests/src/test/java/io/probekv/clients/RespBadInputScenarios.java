package io.probekv.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.probekv.cli.cluster.LocalCluster;
import io.probekv.protocol.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Limits, malformed input and clients that stop reading. */
abstract class RespBadInputScenarios extends ClusterScenarios {
  private static final String LARGEST_VALUE = "v".repeat(Limits.MAX_VALUE_BYTES);

  RespBadInputScenarios(LocalCluster cluster) {
    super(cluster);
  }

  @Test
  void requestsAtTheLimitsSucceed() throws IOException {
    String largestKey = "k".repeat(Limits.MAX_KEY_BYTES);
    assertThat(first.runPipeline("SET " + largestKey + " " + LARGEST_VALUE, "GET " + largestKey))
        .containsExactly("+OK", LARGEST_VALUE);
    assertThat(first.runCommand(createMultiSet(Limits.MAX_TRANSACTION_KEYS, "1"))).isEqualTo("+OK");
    assertThat(first.runCommand(createMultiSet(8, LARGEST_VALUE))).isEqualTo("+OK");
    first.beginTransaction("");
    assertThat(
            first.runCommand(
                IntStream.range(0, Limits.MAX_TRANSACTION_KEYS)
                    .mapToObj(i -> " ADDMIN counter" + i + " 1 0")
                    .collect(Collectors.joining("", "TXN.COMMIT TOKEN", ""))))
        .isEqualTo("+OK");
  }

  @Test
  void oversizedRequestNamesTheLimitAndKeepsTheConnection() throws IOException {
    assertThat(first.runCommand("GET " + "k".repeat(4097)))
        .startsWith("-ERR key length 4097 exceeds the limit of 4096");
    assertThat(first.runCommand("SET k v" + LARGEST_VALUE))
        .isEqualTo("-ERR value length 1048577 exceeds the limit of 1048576");
    assertThat(first.runCommand(createMultiSet(100_001, "1")))
        .startsWith("-ERR transaction key count 100001 exceeds");
    assertThat(first.runCommand("MGET" + " k".repeat(500_000)))
        .startsWith("-ERR argument count 500001 exceeds");
    assertThat(first.runCommand(createMultiSet(12, LARGEST_VALUE)))
        .startsWith("-ERR transaction size in bytes");
    assertThat(first.runCommand("PING")).isEqualTo("+PONG");
  }

  @Test
  void smallRequestCannotProduceAnUnboundedReply() throws IOException {
    assertThat(
            first.runPipeline("SET wide " + LARGEST_VALUE, "MGET" + " wide".repeat(5_000)).get(1))
        .startsWith("-ERR")
        .contains("16777216");
    first.beginTransaction("");
    assertThat(first.runCommand("TXN.GET TOKEN" + " wide".repeat(5_000)))
        .startsWith("-ERR")
        .contains("16777216");
    assertThat(
            first
                .runPipeline(
                    "MULTI", "SET own " + LARGEST_VALUE, "MGET" + " own".repeat(5_000), "EXEC")
                .get(3))
        .startsWith("-ERR reply size");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "*x\r\n",
        "*-2\r\n",
        "*2147483647\r\n",
        "*1\r\n$2147483647\r\n",
        "*1\r\n$-1\r\n",
        "*1\r\n*1\r\n",
        "*1\r\n$1\r\nabc\r\n",
        "POST / HTTP/1.1\r\n"
      })
  void malformedInputGetsAnErrorAfterEarlierRepliesAndCloses(String malformed) throws IOException {
    first.sendRaw("GET missing\r\n" + malformed + "SET injected 1\r\n");
    assertThat(first.readReply()).isEqualTo("nil");
    assertThat(first.readReply()).startsWith("-ERR Protocol error");
    assertThatThrownBy(first::readReply)
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(java.net.SocketTimeoutException.class);
    assertThat(second.runCommand("GET injected")).isEqualTo("nil");
  }

  @Test
  void lineBreakInAnArgumentCannotForgeAReply() throws IOException {
    assertThat(first.runPipeline("X\r\n+OK", "INCRBY k 1\r\n+OK", "PING"))
        .map(reply -> reply.split(" ", -1)[0])
        .containsExactly("-ERR", "-ERR", "+PONG");
  }

  @Test
  void clientThatStopsReadingIsDisconnectedAndHarmsNoOther() throws IOException {
    first.runCommand("SET unread " + LARGEST_VALUE);
    first.beginTransaction("GETFORUPDATE unread");
    // 2 GB of replies, four times the server's heap.
    first.sendCommands(Collections.nCopies(2_000, "TXN.GET TOKEN unread").toArray(String[]::new));
    try (RespClient neighbour = new RespClient(cluster.getServer(1).respAddress())) {
      assertThat(neighbour.runCommand("SET neighbour 1")).isEqualTo("+OK");
      assertThat(neighbour.beginTransaction("LOCKTIMEOUT 25000 GETFORUPDATE unread")).hasSize(1);
      assertThat(neighbour.runCommand("TXN.COMMIT TOKEN DEL unread")).isEqualTo("+OK");
    }
    // A leader change releases the lock too, so the disconnection may still be due.
    await()
        .atMost(Duration.ofSeconds(25))
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> first.sendCommands("PING"))
                    .isInstanceOf(IOException.class));
  }

  private static String createMultiSet(int keyCount, String value) {
    return IntStream.range(0, keyCount)
        .mapToObj(i -> " limit" + i + " " + value)
        .collect(Collectors.joining("", "MSET", ""));
  }
}
