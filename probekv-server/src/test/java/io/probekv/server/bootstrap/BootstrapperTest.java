package io.probekv.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.core.placement.map.InitialMap;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.BootstrapPlan;
import io.probekv.protocol.cluster.ClusterEpoch;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.MapDelta;
import io.probekv.protocol.cluster.ReleaseInfo;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.server.storage.DataDirectory;
import io.probekv.server.storage.ServerIdentity;
import io.probekv.transport.ConnectionOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BootstrapperTest {
  private static final ServerInfo SERVER = new ServerInfo(1, "a", "127.0.0.1:7400");
  private static final ClusterEpoch EPOCH =
      new ClusterEpoch(ClusterEpoch.createId(1, 5), List.of(), 1);

  @TempDir Path directory;
  private DataDirectory dataDirectory;

  @org.junit.jupiter.api.BeforeEach
  void openDirectory() throws IOException {
    dataDirectory = DataDirectory.open(directory);
  }

  @org.junit.jupiter.api.AfterEach
  void closeDirectory() throws IOException {
    dataDirectory.close();
  }

  private Bootstrapper createBootstrapper(String zone) throws IOException {
    return createBootstrapper(zone, true);
  }

  private Bootstrapper createBootstrapper(String zone, boolean isStandalone) throws IOException {
    return new Bootstrapper(
        dataDirectory,
        new JoinSettings(
            zone,
            SERVER.address(),
            List.of(),
            false,
            isStandalone,
            () -> ConnectionOptions.DEFAULT));
  }

  private ClusterRequest.Initialize initializeCluster() throws IOException {
    try (Bootstrapper bootstrapper = createBootstrapper("a")) {
      long nonce =
          ((ClusterReply.Unassigned) bootstrapper.handleRequest(new ClusterRequest.GetIdentity()))
              .nonce();
      ClusterMap map = InitialMap.build(7, List.of(SERVER), 2);
      ClusterRequest.Initialize request =
          new ClusterRequest.Initialize(new BootstrapPlan(map, List.of(nonce)), 2);
      Reply reply = bootstrapper.handleRequest(request);
      BootstrapPlan concurrentPlan =
          new BootstrapPlan(InitialMap.build(8, List.of(SERVER), 2), List.of(nonce));
      assertThat(bootstrapper.handleRequest(new ClusterRequest.Initialize(concurrentPlan, 2)))
          .isEqualTo(reply);
      assertThat(bootstrapper.awaitMembership()).isEqualTo(new Assignment(1, 2, map, true));
      bootstrapper.saveMap(
          map.applyDeltas(List.of(new MapDelta(2, List.of(), List.of(), List.of()))));
      return request;
    }
  }

  @Test
  void restartUsesTheSavedMapAndDoesNotBootstrapAgain() throws IOException {
    initializeCluster();
    try (Bootstrapper bootstrapper = createBootstrapper("a")) {
      Assignment assignment = bootstrapper.awaitMembership();
      assertThat(assignment.isBootstrapping()).isFalse();
      assertThat(assignment.map().version()).isEqualTo(2);
    }
  }

  @Test
  void repeatedInitDoesNotLetAWipedServerBootstrapAgain() throws IOException {
    ClusterRequest.Initialize request = initializeCluster();
    for (String name : List.of("membership", "membership.copy", "identity.properties")) {
      Files.delete(directory.resolve(name));
    }
    try (Bootstrapper bootstrapper = createBootstrapper("a")) {
      assertThat(bootstrapper.handleRequest(request)).isInstanceOf(ClusterReply.Assigned.class);
      assertThat(bootstrapper.awaitMembership())
          .isEqualTo(new Assignment(1, 2, request.plan().map(), false));
    }
  }

  @Test
  void damageToAnyByteOfTheFileLeavesTheServerUnassigned() throws IOException {
    initializeCluster();
    Files.delete(directory.resolve("membership.copy"));
    Path file = directory.resolve("membership");
    byte[] original = Files.readAllBytes(file);
    for (int i = 0; i < original.length; i++) {
      byte[] damaged = original.clone();
      damaged[i] ^= 1;
      Files.write(file, damaged);
      assertThat(MembershipFile.readFrom(directory)).isNull();
    }
  }

  @Test
  void serverWithoutSeedsRestartsFromTheCopyOfADamagedFile() throws IOException {
    initializeCluster();
    Files.writeString(directory.resolve("membership"), "damaged");
    Files.writeString(directory.resolve("identity.properties"), "");
    try (Bootstrapper bootstrapper = createBootstrapper("a")) {
      assertThat(bootstrapper.awaitMembership().isBootstrapping()).isFalse();
    }
    assertThat(dataDirectory.readIdentity()).isEqualTo(new ServerIdentity(7, 1));
    assertThat(directory.resolve("damaged-1.membership")).hasContent("damaged");
  }

  @Test
  void copyOfADamagedFileHasTheLastClusterEpoch() throws IOException {
    initializeCluster();
    try (Bootstrapper bootstrapper = createBootstrapper("a")) {
      bootstrapper.saveMap(bootstrapper.awaitMembership().map().mergeEpochs(List.of(EPOCH)));
    }
    Files.writeString(directory.resolve("membership"), "damaged");
    try (Bootstrapper bootstrapper = createBootstrapper("a")) {
      assertThat(bootstrapper.awaitMembership().map().getEpochId()).isEqualTo(EPOCH.id());
    }
  }

  @Test
  void failedWriteIsAnErrorOnlyForANewClusterEpoch() throws IOException {
    initializeCluster();
    try (Bootstrapper bootstrapper = createBootstrapper("a")) {
      ClusterMap map = bootstrapper.awaitMembership().map();
      Files.createDirectories(directory.resolve("membership.tmp/child"));

      bootstrapper.saveClusterVersion(ReleaseInfo.getCurrent().newestVersion());
      assertThatThrownBy(() -> bootstrapper.saveMap(map.mergeEpochs(List.of(EPOCH))))
          .hasMessageContaining("cannot save cluster epoch 1-");
    }
  }

  @Test
  void directoryOfANewerClusterVersionIsRefusedUnchangedEvenIfOnlyTheCopyIsLeft()
      throws IOException {
    initializeCluster();
    int newerVersion = ReleaseInfo.getCurrent().newestVersion() + 1;
    try (Bootstrapper bootstrapper = createBootstrapper("a")) {
      ClusterMap map = bootstrapper.awaitMembership().map();
      bootstrapper.saveClusterVersion(newerVersion);
      bootstrapper.saveMap(map.withVersion(9));
    }
    String expected = "is too old for cluster version " + newerVersion;
    assertThatThrownBy(() -> createBootstrapper("a")).hasMessageContaining(expected);
    Files.writeString(directory.resolve("membership"), "damaged");
    assertThatThrownBy(() -> createBootstrapper("a")).hasMessageContaining(expected);
    assertThat(directory.resolve("membership")).hasContent("damaged");
  }

  @Test
  void initAtAnUnsupportedClusterVersionLeavesTheServerUnassigned() throws IOException {
    BootstrapPlan plan = new BootstrapPlan(InitialMap.build(7, List.of(SERVER), 2), List.of(1L));
    ReleaseInfo release = ReleaseInfo.getCurrent();
    try (Bootstrapper bootstrapper = createBootstrapper("a")) {
      Reply reply =
          bootstrapper.handleRequest(
              new ClusterRequest.Initialize(plan, release.newestVersion() + 1));
      assertThat(((Reply.Failure) reply).message()).contains("is too old");
      assertThat(bootstrapper.handleRequest(new InspectRequest.GetVersion()))
          .isEqualTo(new InspectReply.Version(release, 0));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, false, restart it with --standalone",
    "2, false, needs at least 3 servers",
    "2, true, restart it without --standalone",
    "3, true, restart it without --standalone"
  })
  void initWithAServerCountThatTheModeExcludesLeavesTheServerUnassigned(
      int serverCount, boolean isStandalone, String expectedError) throws IOException {
    BootstrapPlan plan = new BootstrapPlan(createMap(serverCount), List.of(1L));
    try (Bootstrapper bootstrapper = createBootstrapper("a", isStandalone)) {
      Reply reply =
          bootstrapper.handleRequest(
              new ClusterRequest.Initialize(plan, ReleaseInfo.getCurrent().newestVersion()));
      assertThat(((Reply.Failure) reply).message()).contains(expectedError);
      assertThat(bootstrapper.handleRequest(new ClusterRequest.GetIdentity()))
          .isInstanceOf(ClusterReply.Unassigned.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, add --standalone", "2, without --standalone", "3, without --standalone"})
  void directoryOpensOnlyInTheModeOfItsServerCount(int serverCount, String expectedError)
      throws IOException {
    ClusterMap map = createMap(serverCount);
    saveMembership(map);
    byte[] savedBytes = Files.readAllBytes(directory.resolve("membership"));

    assertThatThrownBy(() -> createBootstrapper("a", serverCount != 1))
        .hasMessageContaining(expectedError);

    assertThat(directory.resolve("membership")).hasBinaryContent(savedBytes);
    try (Bootstrapper bootstrapper = createBootstrapper("a", serverCount == 1)) {
      assertThat(bootstrapper.awaitMembership().map()).isEqualTo(map);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAPlacementMemberSavesANewServerBeforeTheCallReturns(boolean isPlacementMember)
      throws IOException {
    ClusterMap initial = createMap(4);
    ClusterMap map =
        new ClusterMap(
            7, 1, initial.servers(), initial.shards(), List.of(isPlacementMember ? 1 : 4, 2, 3));
    ClusterMap grownMap =
        new ClusterMap(7, 2, createMap(5).servers(), map.shards(), map.placementGroup());
    saveMembership(map);
    try (Bootstrapper bootstrapper = createBootstrapper("a", false)) {
      bootstrapper.awaitMembership();
      // The periodic save needs this monitor.
      synchronized (bootstrapper) {
        bootstrapper.saveMap(grownMap);
        assertThat(MembershipFile.readFrom(directory).map())
            .isEqualTo(isPlacementMember ? grownMap : map);
      }
    }
    assertThat(MembershipFile.readFrom(directory).map()).isEqualTo(grownMap);
  }

  private static ClusterMap createMap(int serverCount) {
    return InitialMap.build(
        7,
        IntStream.range(0, serverCount)
            .mapToObj(index -> new ServerInfo(index + 1, "a", "127.0.0.1:" + (7400 + index)))
            .toList(),
        2);
  }

  private void saveMembership(ClusterMap map) throws IOException {
    new MembershipFile(
            ReleaseInfo.getCurrent().newestVersion(),
            SERVER,
            map,
            new BootstrapPlan(map, List.of()))
        .writeTo(directory, true);
  }

  @Test
  void restartInAnotherZoneIsRefused() throws IOException {
    initializeCluster();
    assertThatThrownBy(() -> createBootstrapper("b"))
        .hasMessageContaining("server 1 with zone a")
        .hasMessageContaining("not zone b");
  }
}
