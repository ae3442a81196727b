package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.SnapshotAdmin;
import io.probekv.client.TransactionOptions;
import io.probekv.core.auth.Grant;
import io.probekv.core.auth.KeyPatterns;
import io.probekv.core.auth.Role;
import io.probekv.protocol.Key;
import io.probekv.protocol.SnapshotInfo;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.peer.SnapshotMessage;
import io.probekv.protocol.snapshot.SnapshotCatalog;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.client.SimClusterClients;
import io.probekv.sim.cluster.SimConnection;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The life of a named snapshot, as RESP and Java clients see it. */
class NamedSnapshotTest {
  private static final Duration DAY = Duration.ofDays(1);

  private final SimRespCluster resp = new SimRespCluster(1);
  private final SimRespCluster.Client connection = resp.connect(1, 0);
  private final SimClusterClients clients = new SimClusterClients(resp.cluster);
  private final ProbeKvClient client = clients.createClient(resp.cluster.getMap());
  private final SnapshotAdmin admin = client.getSnapshotAdmin();

  @Test
  void eachSnapshotKeepsItsValuesWhenAnotherIsDeleted() {
    connection.runCommand("MSET a 1 b 1");
    createSnapshot("first");
    connection.runCommand("MSET a 2 c 2");
    createSnapshot("second");
    connection.runCommand("DEL a b");
    assertThat(readSnapshot("second", "a b c")).isEqualTo("2, 1, 2");

    assertThat(clients.awaitResult(admin.deleteAsync("second"))).isTrue();
    resp.simulator.runForMs(5000);

    assertThat(readSnapshot("first", "a b c")).isEqualTo("1, 1, nil");
    assertThat(connection.runCommand("TXN.BEGIN READONLY SNAPSHOT second"))
        .startsWith("-ERR")
        .contains("has no snapshot 'second'");
    assertThat(clients.awaitResult(admin.deleteAsync("second"))).isFalse();
  }

  @Test
  void aScheduledSnapshotIsTakenWithoutThePlacementLeaderAndExpires() {
    Instant time = SnapshotInfo.toInstant(commitValue("1")).plusSeconds(20);
    SnapshotInfo scheduled =
        clients.awaitResult(admin.createAsync("cut-off", time, Duration.ofSeconds(30)));
    assertThat(scheduled.state()).isEqualTo(SnapshotInfo.State.SCHEDULED);
    assertThat(scheduled.getTime()).isEqualTo(time);
    assertThat(connection.runCommand("TXN.BEGIN READONLY SNAPSHOT cut-off"))
        .startsWith("-ERR")
        .contains("only at " + time);

    resp.cluster
        .getNetwork()
        .addFilter(envelope -> !(envelope.message() instanceof SnapshotMessage.SyncCatalog));
    resp.simulator.runForMs(19_000);
    assertThat(commitValue("2")).isLessThan(scheduled.timestamp());
    resp.simulator.runForMs(1000);
    assertThat(commitValue("3")).isGreaterThan(scheduled.timestamp());
    assertThat(readSnapshot("cut-off", "key")).isEqualTo("2");

    resp.simulator.runForMs(31_000);
    assertThat(clients.awaitResult(admin.listAsync())).isEmpty();
  }

  @Test
  void theOldestIsDroppedEverywhereWhenOneFollowerLacksSpace() {
    String value = "x".repeat(10_000);
    for (String name : List.of("old", "new")) {
      connection.runCommand("SET key " + name + value);
      createSnapshot(name);
    }
    connection.runCommand("DEL key");
    resp.simulator.runForMs(3000);
    int shardId = resp.cluster.getMap().findShard(Key.of("key").getSlot()).id();
    int followerId = resp.cluster.getLeaderId(shardId) % SimRespCluster.SERVER_COUNT + 1;

    resp.cluster.getServer(followerId).getDisk().setFreeBytes(30_000);
    resp.simulator.runForMs(5000);

    assertThat(clients.awaitResult(admin.listAsync()))
        .extracting(SnapshotInfo::state)
        .containsExactly(SnapshotInfo.State.DROPPED, SnapshotInfo.State.READY);
    assertThat(connection.runCommand("TXN.BEGIN READONLY SNAPSHOT old GET key"))
        .startsWith("-ERR")
        .contains(
            "dropped the snapshot 'old'",
            "on server " + followerId + ", whose disk had 30000 bytes free");
    assertThat(readSnapshot("new", "key")).isEqualTo("new" + value);
    assertThat(resp.cluster.sumCounters(SnapshotCatalog.DROPPED_METRIC)).isEqualTo(1);
  }

  @Test
  void valuesOnOneLoopDoNotCountForTheOthers() {
    connection.runCommand("SET key " + "x".repeat(10_000));
    createSnapshot("day");
    connection.runCommand("DEL key");

    resp.cluster.getServers().forEach(server -> server.getDisk().setFreeBytes(21_000));
    resp.simulator.runForMs(8000);

    assertThat(clients.awaitResult(admin.listAsync()))
        .extracting(SnapshotInfo::state)
        .containsExactly(SnapshotInfo.State.READY);
  }

  @Test
  void aScanContinuesFromItsCursorUnderAnotherTokenAndServer() {
    connection.runCommand("MSET {a}:1 1 {a}:2 2");
    createSnapshot("day");
    connection.runCommand("MSET {a}:15 new {a}:2 new");
    String first =
        connection.runCommand(
            "TXN.SCAN " + connection.beginTransaction("READONLY SNAPSHOT day") + " {a}: 0 COUNT 1");
    assertThat(first).endsWith("[{a}:1, 1]]");

    SimRespCluster.Client other = resp.connect(2, 1);
    String cursor = first.substring(1, first.indexOf(','));
    assertThat(
            other.runCommand(
                "TXN.SCAN " + other.beginTransaction("READONLY SNAPSHOT day") + " {a}: " + cursor))
        .isEqualTo("[0, [{a}:2, 2]]");
  }

  @Test
  void aDelayedCopyOfItsRequestDoesNotRecreateADeletedOrExpiredSnapshot() {
    SimConnection delayed = resp.cluster.getServer(1).openConnection(0);
    List<ClusterRequest> requests =
        List.of(
            new ClusterRequest.CreateSnapshot("deleted", 1, 0, DAY.toMillis()),
            new ClusterRequest.CreateSnapshot("expired", 2, 0, 3000));
    for (ClusterRequest request : requests) {
      assertThat(clients.awaitResult(delayed.sendRequest(request)))
          .isInstanceOf(ClusterReply.Snapshots.class);
    }
    assertThat(clients.awaitResult(admin.deleteAsync("deleted"))).isTrue();
    resp.simulator.runForMs(5000);

    for (ClusterRequest request : requests) {
      assertThat(clients.awaitResult(delayed.sendRequest(request)))
          .asString()
          .contains("has been deleted or has expired");
    }

    assertThat(clients.awaitResult(admin.listAsync())).isEmpty();
    assertThat(createSnapshot("deleted").state()).isEqualTo(SnapshotInfo.State.READY);
  }

  @Test
  void aTimestampRefusesALaterSnapshotOfTheSameName() {
    long timestamp = createSnapshot("day").timestamp();
    clients.awaitResult(admin.deleteAsync("day"));
    createSnapshot("day");

    assertThatThrownBy(
            () ->
                clients.awaitResult(
                    client.getAllAsync(
                        TransactionOptions.READ_ONLY.withSnapshot("day", timestamp),
                        List.of(Key.of("key")))))
        .hasMessageContaining("not at " + timestamp);
  }

  @Test
  void aUserWithKeyPatternsReadsOnlyItsKeys() {
    connection.runCommand("MSET own 1 secret 1");
    createSnapshot("day");
    SimRespCluster.Client limited =
        resp.connect(
            1, 0, new Grant("refunds", Role.READ_ONLY, "", KeyPatterns.parseList("own*"), false));

    assertThat(limited.runCommand("TXN.BEGIN READONLY SNAPSHOT day GET own")).endsWith(", 1]");
    assertThat(limited.runCommand("TXN.BEGIN READONLY SNAPSHOT day GET secret"))
        .startsWith("-ERR permission denied");
  }

  @Test
  void invalidRequestsAreRefused() {
    for (int i = 0; i < SnapshotCatalog.MAX_COUNT; i++) {
      createSnapshot("day-" + i);
    }

    assertThatThrownBy(() -> createSnapshot("day-0")).hasMessageContaining("already exists");
    assertThatThrownBy(() -> createSnapshot("one-more")).hasMessageContaining("limit of 32");
    assertThatThrownBy(() -> createSnapshot("two words")).hasMessageContaining("name must have");
    assertThatThrownBy(
            () -> clients.awaitResult(admin.createAsync("past", Instant.ofEpochSecond(1), DAY)))
        .hasMessageContaining("had passed");
    assertThat(connection.runCommand("TXN.BEGIN SNAPSHOT day-0"))
        .contains("SNAPSHOT needs READONLY");
    assertThat(
            new SimRespCluster(1, ClusterVersions.SECOND)
                .connect(1, 0)
                .runCommand("TXN.BEGIN READONLY SNAPSHOT day"))
        .contains("upgrade finalize");
  }

  @Test
  void snapshotsReuseTheLayersOfDeletedOnes() {
    commitValue("first");
    createSnapshot("kept");
    for (int i = 0; i < 100; i++) {
      commitValue("value-" + i);
      createSnapshot("temporary");
      commitValue("later");
      assertThat(readSnapshot("temporary", "key")).isEqualTo("value-" + i);
      clients.awaitResult(admin.deleteAsync("temporary"));
    }
    assertThat(readSnapshot("kept", "key")).isEqualTo("first");
  }

  private SnapshotInfo createSnapshot(String name) {
    return clients.awaitResult(admin.createAsync(name, null, DAY));
  }

  /** Returns the commit's timestamp. */
  private long commitValue(String value) {
    AsyncTransaction transaction = client.beginAsyncTransaction();
    transaction.put("key", value);
    clients.awaitResult(transaction.commit());
    return transaction.getCommitTimestamp();
  }

  private String readSnapshot(String name, String keys) {
    String reply = connection.runCommand("TXN.BEGIN READONLY SNAPSHOT " + name + " GET " + keys);
    assertThat(reply).startsWith("[");
    return reply.substring(reply.indexOf(' ') + 1, reply.length() - 1);
  }
}
