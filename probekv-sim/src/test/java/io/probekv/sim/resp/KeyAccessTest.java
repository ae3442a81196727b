package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.auth.AuditLog;
import io.probekv.core.auth.Grant;
import io.probekv.core.auth.KeyPatterns;
import io.probekv.core.auth.ReportFilter;
import io.probekv.core.auth.Role;
import io.probekv.core.lock.LockInspector;
import io.probekv.core.shard.Shard;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockReport;
import io.probekv.protocol.TransactionReport;
import io.probekv.protocol.Utf8;
import io.probekv.sim.NetworkConditions;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A user with key patterns neither uses nor learns of other keys. */
class KeyAccessTest {
  private static final String DENIED = "-ERR permission denied";

  private final SimRespCluster resp = new SimRespCluster(1);
  private final SimRespCluster.Client owner = resp.connect(1, 0);
  private final SimRespCluster.Client limited = connect(1, "own*,{*}:own:*");

  private SimRespCluster.Client connect(int serverId, String patterns) {
    return resp.connect(
        serverId,
        0,
        new Grant("refunds", Role.READ_WRITE, "", KeyPatterns.parseList(patterns), false));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET secret",
        "MGET own secret",
        "EXISTS secret",
        "TTL secret",
        "SET secret 2",
        "MSET own 2 secret 2",
        "DEL secret",
        "INCR secret",
        "ADD secret 1",
        "EXPIRE secret 1",
        "TXN.OUTCOME secret",
        "TXN.EXEC secret2 SET own 2",
        "TXN.EXEC own:id SET own 2 SET secret 2",
        "TXN.EXEC own:id IFEQ secret 1 SET own 2",
        "TXN.BEGIN GETFORUPDATE own secret",
        "TXN.BEGIN READONLY GET secret",
        "TXN.BEGIN IDEMPOTENCY secret2"
      })
  void commandOnAnotherKeyIsDeniedWhole(String command) {
    owner.runCommand("MSET own 1 secret 1");

    assertThat(limited.runCommand(command)).startsWith(DENIED);
    assertThat(owner.runCommand("MGET own secret secret2 own:id")).isEqualTo("[1, 1, nil, nil]");
    assertThat(limited.runCommand("INCR own")).isEqualTo(":2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TXN.GET %s secret",
        "TXN.COMMIT %s SET secret 1",
        "TXN.COMMIT %s IFABSENT secret"
      })
  void denialThroughAnotherServerEndsTheTransaction(String step) {
    String token = limited.beginTransaction("IDEMPOTENCY own:id GETFORUPDATE own");

    assertThat(connect(2, "own*,{*}:own:*").runCommand(step.formatted(token))).startsWith(DENIED);
    assertThat(owner.runCommand("MSET own 1 own:id 1")).isEqualTo("+OK");
  }

  @Test
  void deniedWriteJoinsNoGroupOfAnotherUser() {
    var first = owner.sendCommand("SET secret 1");
    var second = resp.connect(1, 0).sendCommand("SET secret 2");
    var denied = limited.sendCommand("SET secret 3");

    assertThat(List.of(first, second)).map(resp::awaitReply).containsOnly("+OK");
    assertThat(resp.awaitReply(denied)).startsWith(DENIED);
    assertThat(limited.sendPipeline("SET own1 1", "SET secret 3", "SET own2 1"))
        .map(reply -> resp.awaitReply(reply).substring(0, 3))
        .containsExactly("+OK", "-ER", "+OK");
    assertThat(owner.runCommand("GET secret")).isEqualTo("2");
  }

  @Test
  void eachDeniedCommandIsAuditedOnce() {
    List<AuditLog.Event> events = new ArrayList<>();
    resp.auditLog = events::add;
    String[] commands = {"SET own 1", "SET secret 1", "SET secret 2", "GET secret", "GET own"};
    var replies =
        Stream.of(connect(1, "own*"), connect(1, "own*"), connect(1, "own*"))
            .flatMap(client -> client.sendPipeline(commands).stream())
            .toList();

    assertThat(replies)
        .map(resp::awaitReply)
        .filteredOn(reply -> reply.startsWith(DENIED))
        .hasSize(9);
    assertThat(events).filteredOn(event -> event.result() == AuditLog.Result.DENIED).hasSize(9);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void plainScanPassesAHashTagThatOutlastsItsTimeout(int serverId) {
    storeHiddenKeys("{a}:hidden", 16);
    owner.runCommand("SET {a}:own:1 1");
    resp.cluster.getNetwork().setConditions(NetworkConditions.createReliable(25_000));

    assertThat(scanKeys(connect(serverId, "{*}:own:*"))).containsExactly("{a}:own:1");
  }

  @Test
  void reportsSelectLocksAndTransactionsBeforeTheirLimit() {
    ReportFilter filter = new ReportFilter("refunds", KeyPatterns.parseList("{a}:own:*"));
    IntStream.range(0, 20).forEach(index -> owner.beginTransaction("GETFORUPDATE {a}:" + index));
    limited.beginTransaction("GETFORUPDATE {a}:own:1");
    Key key = Key.of("{a}:own:1");

    assertThat(
            resp.cluster
                .getServer(1)
                .getNode(0)
                .getCoordinator()
                .listOldestTransactions(filter::selectsTransaction, 1))
        .flatMap(TransactionReport::keys)
        .containsExactly(key);
    assertThat(
            resp.cluster.getServers().stream()
                .flatMap(
                    server ->
                        IntStream.range(0, SimRespCluster.LOOP_COUNT).mapToObj(server::getNode))
                .flatMap(node -> node.getShardHost().getShards().stream())
                .map(Shard::getLockTable)
                .filter(Objects::nonNull)
                .flatMap(
                    table -> LockInspector.listLocks(table, 1, 0, filter::selectsKey, 1).stream()))
        .map(LockReport::key)
        .containsExactly(key);
  }

  @Test
  void tokenEndsWithItsPatternsAndKeepsItsOutcome() {
    SimRespCluster.Client earlier = connect(2, "*");
    String commit = "TXN.COMMIT " + earlier.beginTransaction("") + " SET secret 1";
    earlier.runCommand(commit);
    String openToken = earlier.beginTransaction("");

    assertThat(limited.runCommand("TXN.GET " + openToken + " secret")).startsWith("-ABORTED");
    assertThat(limited.runCommand(commit)).isEqualTo("+OK");
  }

  @Test
  void deadlockHidesOtherKeys() {
    SimRespCluster.Client other = resp.connect(2, 0);
    String first = owner.beginTransaction("LABEL cards GETFORUPDATE own1");
    String second = other.beginTransaction("LABEL cards GETFORUPDATE secret");
    String victim = limited.beginTransaction("LABEL refund GETFORUPDATE own2");
    var unused = owner.sendCommand("TXN.GETFORUPDATE " + first + " secret");
    unused = other.sendCommand("TXN.GETFORUPDATE " + second + " own2");

    assertThat(limited.runCommand("TXN.GETFORUPDATE " + victim + " own1"))
        .startsWith("-DEADLOCK")
        .contains("own1", "own2", "(hidden)", "refund")
        .doesNotContain("secret", "cards");
  }

  @ParameterizedTest
  @CsvSource({
    "'', 1, ''",
    "'', 7, ''",
    "'', 1000, ''",
    "{a}, 1, ''",
    "{a}, 2, ' REVERSE'",
    "{, 3, ''"
  })
  void scanReturnsExactlyTheUsersKeys(String prefix, int count, String options) {
    List<String> expected =
        storeMixedKeys().stream().filter(key -> key.startsWith(prefix)).toList();
    String token = limited.beginTransaction("READONLY");
    List<String> keys = new ArrayList<>();
    String cursor = "0";
    do {
      List<String> words =
          splitReply(
              limited.runCommand(
                  "TXN.SCAN %s %s %s COUNT %d%s".formatted(token, prefix, cursor, count, options)));
      cursor = words.get(0);
      assertThat(cursor).doesNotContain(HexFormat.of().formatHex(Utf8.encodeText("secret")));
      assertThat(words.size()).isLessThanOrEqualTo(1 + 2 * count);
      words.stream().skip(1).filter(word -> !word.equals("value")).forEach(keys::add);
    } while (!cursor.equals("0"));

    assertThat(keys).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void scanPassesMoreOtherKeysThanOnePageMayRead() {
    storeHiddenKeys("secret", 8);
    scanReturnsExactlyTheUsersKeys("", 100, "");
  }

  @Test
  void plainScanReturnsOnlyTheUsersKeys() {
    List<String> expected = storeMixedKeys();

    assertThat(scanKeys(limited)).hasSameElementsAs(expected);
  }

  private static List<String> scanKeys(SimRespCluster.Client client) {
    List<String> keys = new ArrayList<>();
    String cursor = "0";
    do {
      List<String> words = splitReply(client.runCommand("SCAN " + cursor + " COUNT 2"));
      cursor = words.get(0);
      keys.addAll(words.subList(1, words.size()));
    } while (!cursor.equals("0"));
    return keys;
  }

  @Test
  void pageDoesNotShowWhetherOtherKeysExist() {
    owner.runCommand("SET {a}:own:1 value");
    Supplier<List<String>> readPages =
        () ->
            Stream.of(
                    "{a} 0 COUNT 1",
                    "{a} 0 COUNT 2",
                    "{a} 0 COUNT 1 FROM {a}:s",
                    "secret 0 COUNT 1")
                .map(
                    options ->
                        limited.runCommand(
                            "TXN.SCAN " + limited.beginTransaction("READONLY") + " " + options))
                .toList();
    List<String> expected = readPages.get();
    owner.runCommand("MSET {a}:secret1 1 {a}:secret2 1 {a}:secret3 1");
    IntStream.range(0, 40).forEach(index -> owner.runCommand("SET secret" + index + " 1"));

    assertThat(readPages.get()).isEqualTo(expected);
  }

  private void storeHiddenKeys(String name, int batchCount) {
    for (int batch = 0; batch < batchCount; batch++) {
      String prefix = " " + name + batch + ":";
      owner.runCommand(
          IntStream.range(0, 5000)
              .mapToObj(index -> prefix + index + " 1")
              .collect(Collectors.joining("", "MSET", "")));
    }
  }

  /** Returns the limited user's keys. In one hash tag, they are between many others. */
  private List<String> storeMixedKeys() {
    List<String> ownKeys = new ArrayList<>();
    StringBuilder command = new StringBuilder("MSET");
    for (int i = 0; i < 1500; i++) {
      command.append(" {a}:a-secret%d value {a}:secret%d value".formatted(i, i));
      if (i < 40) {
        command.append(" secret%d value {t%d}:secret value".formatted(i, i));
      }
      if (i < 5) {
        ownKeys.addAll(List.of("own" + i, "{a}:own:" + i, "{t" + i + "}:own:1"));
      }
    }
    ownKeys.forEach(key -> command.append(' ').append(key).append(" value"));
    assertThat(owner.runCommand(command.toString())).isEqualTo("+OK");
    return ownKeys;
  }

  private static List<String> splitReply(String reply) {
    assertThat(reply).startsWith("[");
    return List.of(reply.replaceAll("[\\[\\],]", "").strip().split(" ", -1));
  }
}
