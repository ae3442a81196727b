package io.probekv.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.common.ServerReplies;
import io.probekv.core.placement.map.MembershipRules;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReleaseInfo;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.cluster.ShardStats;
import io.probekv.protocol.cluster.SlowServer;
import io.probekv.protocol.control.WriteMode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ClusterReportTest {
  private static final TxnId TXN_ID = TxnId.parseText("2.0-5f3a9c1e7b2d4068-17");
  private static final List<Integer> VOTERS = List.of(1, 2);
  private static final Membership MEMBERSHIP = new Membership(1, VOTERS, List.of());
  private static final ClusterMap MAP =
      new ClusterMap(
          0xab,
          1,
          List.of(new ServerInfo(1, "a", "db1:7400"), new ServerInfo(2, "b", "db2:7400")),
          List.of(new ShardInfo(1, 0, Key.SLOT_COUNT, VOTERS, 1)),
          VOTERS);

  @Test
  void followerWithAFullDiskIsNotReportedAsLagging() {
    assertThat(diagnoseFollower(0, true)).containsExactly("server 2 has a full disk");
  }

  @Test
  void lagIsReportedOnlyIfEntriesAreMissing() {
    assertThat(diagnoseFollower(7, false))
        .containsExactly("server 2 lags by 7 entries and last answered the leader 900 ms ago");
    assertThat(diagnoseFollower(0, false))
        .singleElement()
        .asString()
        .doesNotContain("lags")
        .endsWith("900 ms ago");
  }

  @Test
  void slowServerGetsAWarningAndNoProblem() {
    Map<Integer, InspectReply.Status> replies =
        Map.of(
            1, createStatus(1, ReplicaStatus.Role.LEADER, List.of(), false),
            2, createStatus(2, ReplicaStatus.Role.FOLLOWER, List.of(), false));
    assertThat(ClusterReport.fromReplies(new ServerReplies<>(MAP, replies, Map.of())).servers())
        .allMatch(server -> server.problem().isEmpty())
        .map(ClusterReport.ServerRow::warning)
        .containsExactly("", "slow: its latency is 45.0 ms, and a typical server's 6.0 ms");
  }

  @Test
  void stoppedShardNamesTheServersToRepair() {
    Map<Integer, InspectReply.Status> replies =
        Map.of(1, createStatus(1, ReplicaStatus.Role.RECOVERING, List.of(), false));
    ClusterReport report =
        ClusterReport.fromReplies(new ServerReplies<>(MAP, replies, Map.of(2, "refused")));
    assertThat(report.shards().get(1).remedy())
        .contains("on servers [2]", "'probekv trust-disk' for those of servers [1]");
    assertThat(createReport(ReplicaStatus.Role.CANDIDATE, 2).shards().get(1).remedy())
        .isEqualTo("check the network between servers [1, 2]");
    assertThat(createReport(ReplicaStatus.Role.LEADER, 2).shards().get(1).remedy()).isNull();
  }

  @Test
  void loadThatNeedsEveryZoneGetsAWarning() {
    assertThat(createLoadReport(50, "").warnings()).isEmpty();
    assertThat(createLoadReport(90, "").warnings()).singleElement().asString().contains("90% busy");
  }

  @Test
  void startingServerIsAProblemAndItsLoadIsNotCounted() {
    ClusterReport report = createLoadReport(90, "starting: it is warming up");
    assertThat(report.warnings()).isEmpty();
    assertThat(report.servers())
        .allMatch(server -> server.starting() && server.problem().contains("warming up"));
  }

  private static ClusterReport createLoadReport(int busyPercent, String startupWait) {
    List<ServerInfo> servers =
        IntStream.rangeClosed(1, 3)
            .mapToObj(id -> new ServerInfo(id, "zone" + id, "db" + id + ":7400"))
            .toList();
    InspectReply.Version version = new InspectReply.Version(ReleaseInfo.getCurrent(), 3);
    Map<Integer, InspectReply.Status> replies = new TreeMap<>();
    for (ServerInfo server : servers) {
      replies.put(
          server.id(),
          new InspectReply.Status(
              server.id(),
              version,
              0,
              0,
              List.of(),
              0,
              false,
              List.of(),
              List.of(),
              1,
              false,
              startupWait,
              busyPercent));
    }
    ClusterMap map = new ClusterMap(0xab, 1, servers, MAP.shards(), VOTERS);
    return ClusterReport.fromReplies(new ServerReplies<>(map, replies, Map.of()));
  }

  @Test
  void versionLineNamesMixedReleasesAndAPendingFinalization() {
    ReleaseInfo old = new ReleaseInfo("1.0.0", 1, 1);
    ReleaseInfo next = new ReleaseInfo("1.1.0", 1, 2);
    assertThat(describeVersions(1, old, old)).isEqualTo("Cluster version 1, release 1.0.0");
    assertThat(describeVersions(1, next, old))
        .isEqualTo(
            "Cluster version 1, mixed releases: 1.1.0 (cluster versions 1 to 2) on servers [1];"
                + " 1.0.0 (cluster version 1) on servers [2]");
    assertThat(describeVersions(1, next, next)).endsWith("finalize' raises it to 2");
    assertThat(describeVersions(2, next, next)).isEqualTo("Cluster version 2, release 1.1.0");
  }

  private static String describeVersions(int clusterVersion, ReleaseInfo... releases) {
    Map<Integer, InspectReply.Status> replies = new TreeMap<>();
    for (ReleaseInfo release : releases) {
      int serverId = replies.size() + 1;
      InspectReply.Version version = new InspectReply.Version(release, clusterVersion);
      replies.put(
          serverId,
          new InspectReply.Status(
              serverId, version, 0, 0, List.of(), 0, false, List.of(), List.of(), 1, false, "", 0));
    }
    return ClusterReport.fromReplies(new ServerReplies<>(MAP, replies, Map.of()))
        .describeVersions();
  }

  @Test
  void shardIsUnhealthyOnlyIfNoQueryFoundItHealthy() {
    ClusterReport duringTransfer = createReport(ReplicaStatus.Role.CANDIDATE, 2);
    ClusterReport stable = createReport(ReplicaStatus.Role.LEADER, 2);
    assertThat(duringTransfer.mayShowLeaderChange()).isTrue();
    assertThat(stable.keepHealthyShards(duringTransfer).shards().get(1).isHealthy()).isTrue();
    assertThat(duringTransfer.keepHealthyShards(stable).shards().get(1).isHealthy()).isTrue();
    assertThat(duringTransfer.keepHealthyShards(duringTransfer).shards().get(1).isHealthy())
        .isFalse();
  }

  @Test
  void shardIsDegradedWhileTheActiveServersAllowMoreReplicasOrZones() {
    String tooFewReplicas =
        "has 2 of 3 replicas, and gains no more; " + MembershipRules.MIGRATION_ADVICE;
    assertThat(diagnoseZones("a", "b")).isEmpty();
    assertThat(diagnoseZones("a", "a")).isEmpty();
    assertThat(diagnoseZones("a", "b", "c")).containsExactly(tooFewReplicas);
    assertThat(diagnoseZones("a", "a", "a")).containsExactly(tooFewReplicas);
    assertThat(diagnoseZones("a", "a", "b", "c"))
        .containsExactly(tooFewReplicas, "has too many replicas in one zone");
  }

  /** Returns the causes of the shard on servers 1 and 2, in a cluster with these servers' zones. */
  private static List<String> diagnoseZones(String... zones) {
    List<ServerInfo> servers =
        IntStream.rangeClosed(1, zones.length)
            .mapToObj(id -> new ServerInfo(id, zones[id - 1], "db" + id + ":7400"))
            .toList();
    Map<Integer, InspectReply.Status> replies =
        Map.of(
            1, createStatus(1, ReplicaStatus.Role.LEADER, List.of(), false),
            2, createStatus(2, ReplicaStatus.Role.FOLLOWER, List.of(), false));
    ClusterMap map = new ClusterMap(0xab, 1, servers, MAP.shards(), VOTERS);
    return ClusterReport.fromReplies(new ServerReplies<>(map, replies, Map.of()))
        .shards()
        .get(1)
        .causes();
  }

  @Test
  void memberAtTheAddressOfAnotherIsNamed() {
    assertThat(createReport(ReplicaStatus.Role.LEADER, 1).servers().get(1).problem())
        .isEqualTo("server 1 answers at this address");
  }

  @Test
  void stripedKeyIsListedOnceWithTheSumOfItsRates() {
    Key fees = Key.of("fees");
    ShardStats stats =
        new ShardStats(
            0,
            0,
            0,
            0,
            0,
            0,
            List.of(new ShardStats.HotKey(fees, 310)),
            null,
            List.of(),
            WriteMode.Kind.READ_WRITE);
    Map<Integer, InspectReply.Status> replies =
        Map.of(
            1, createStatus(1, ReplicaStatus.Role.LEADER, List.of(), false, stats),
            2, createStatus(2, ReplicaStatus.Role.LEADER, List.of(), false, stats));

    assertThat(ClusterReport.fromReplies(new ServerReplies<>(MAP, replies, Map.of())).hotKeys())
        .containsExactly(new ClusterReport.HotKeyRow(fees, 1, 620));
  }

  @Test
  void writeModeOfALeaderIsAWarning() {
    assertThat(listWarnings(ReplicaStatus.Role.LEADER, WriteMode.Kind.STANDBY))
        .containsExactly("writes are refused: the cluster is a standby");
    assertThat(listWarnings(ReplicaStatus.Role.LEADER, WriteMode.Kind.READ_WRITE)).isEmpty();
    assertThat(listWarnings(ReplicaStatus.Role.FOLLOWER, WriteMode.Kind.STANDBY)).isEmpty();
  }

  private static List<String> listWarnings(ReplicaStatus.Role role, WriteMode.Kind mode) {
    ShardStats stats = new ShardStats(0, 0, 0, 0, 0, 0, List.of(), null, List.of(), mode);
    Map<Integer, InspectReply.Status> replies =
        Map.of(
            1, createStatus(1, role, List.of(), false, stats),
            2, createStatus(2, role, List.of(), false, stats));
    return ClusterReport.fromReplies(new ServerReplies<>(MAP, replies, Map.of())).warnings();
  }

  @Test
  void longBlockerIsListedOncePerKeyWithTheWaitersOfAllStripes() {
    Key fees = Key.of("fees");
    Key wallet = Key.of("wallet");
    assertThat(listLongBlockers(createBlocker(fees, 8000, 13), createBlocker(fees, 4000, 9)))
        .containsExactly(new ClusterReport.BlockerRow(TXN_ID.toString(), "sweep", fees, 8000, 22));
    assertThat(listLongBlockers(createBlocker(fees, 8000, 13), createBlocker(wallet, 8000, 9)))
        .map(ClusterReport.BlockerRow::key)
        .containsExactly(fees, wallet);
    assertThat(listLongBlockers(createBlocker(fees, 4999, 13), createBlocker(fees, 4000, 9)))
        .isEmpty();
  }

  private static ShardStats.Blocker createBlocker(Key key, long ageMs, int waiterCount) {
    return new ShardStats.Blocker(TXN_ID, "sweep", key, ageMs, waiterCount);
  }

  private static List<ClusterReport.BlockerRow> listLongBlockers(ShardStats.Blocker... blockers) {
    Map<Integer, InspectReply.Status> replies = new TreeMap<>();
    for (ShardStats.Blocker blocker : blockers) {
      int serverId = replies.size() + 1;
      ShardStats stats =
          new ShardStats(
              0, 0, 0, 0, 0, 0, List.of(), blocker, List.of(), WriteMode.Kind.READ_WRITE);
      replies.put(
          serverId, createStatus(serverId, ReplicaStatus.Role.LEADER, List.of(), false, stats));
    }
    return ClusterReport.fromReplies(new ServerReplies<>(MAP, replies, Map.of())).longBlockers();
  }

  private static ClusterReport createReport(ReplicaStatus.Role firstRole, int secondServerId) {
    return ClusterReport.fromReplies(
        new ServerReplies<>(
            MAP,
            Map.of(
                1,
                createStatus(1, firstRole, List.of(), false),
                2,
                createStatus(secondServerId, ReplicaStatus.Role.FOLLOWER, List.of(), false)),
            Map.of()));
  }

  private static List<String> diagnoseFollower(long lagEntries, boolean isDiskFull) {
    ReplicaStatus.Follower follower =
        new ReplicaStatus.Follower(2, lagEntries, 900, false, false, false);
    Map<Integer, InspectReply.Status> replies =
        Map.of(
            1,
            createStatus(1, ReplicaStatus.Role.LEADER, List.of(follower), false),
            2,
            createStatus(2, ReplicaStatus.Role.FOLLOWER, List.of(), isDiskFull));
    return ClusterReport.fromReplies(new ServerReplies<>(MAP, replies, Map.of()))
        .shards()
        .get(1)
        .causes();
  }

  private static InspectReply.Status createStatus(
      int serverId,
      ReplicaStatus.Role role,
      List<ReplicaStatus.Follower> followers,
      boolean isDiskFull) {
    return createStatus(serverId, role, followers, isDiskFull, null);
  }

  private static InspectReply.Status createStatus(
      int serverId,
      ReplicaStatus.Role role,
      List<ReplicaStatus.Follower> followers,
      boolean isDiskFull,
      ShardStats stats) {
    ReplicaStatus replica =
        new ReplicaStatus(
            1, serverId, role, 2, 1, MEMBERSHIP, MEMBERSHIP, 9, 9, 9, followers, "", null);
    return new InspectReply.Status(
        serverId,
        new InspectReply.Version(ReleaseInfo.getCurrent(), 1),
        0,
        0,
        List.of(),
        0,
        isDiskFull,
        List.of(new SlowServer(2, 45_000, 6_000)),
        List.of(new InspectReply.Replica(replica, stats, 0, null)),
        1,
        false,
        "",
        0);
  }
}
