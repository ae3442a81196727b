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
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.MapDelta;
import io.probekv.protocol.cluster.Release;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.server.storage.DataDirectory;
import io.probekv.server.storage.ServerIdentity;
import io.probekv.transport.ConnectionOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BootstrapperTest {
  private static final ServerInfo SERVER = new ServerInfo(1, "a", "127.0.0.1:7400");

  @TempDir Path directory;
  @TempDir Path stateDirectory;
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
    return new Bootstrapper(
        dataDirectory,
        new JoinSettings(zone, SERVER.address(), List.of(), false, () -> ConnectionOptions.DEFAULT),
        new GrowthRecord(stateDirectory));
  }

  private ClusterRequest.Initialize initializeCluster() throws IOException {
    try (Bootstrapper bootstrapper = createBootstrapper("a")) {
      long nonce =
          ((ClusterReply.Unassigned) bootstrapper.handleRequest(new ClusterRequest.GetIdentity()))
              .nonce();
      ClusterMap map = InitialMap.build(7, List.of(SERVER), 2);
      ClusterRequest.Initialize request =
          new ClusterRequest.Initialize(new BootstrapPlan(map, List.of(nonce)), 1);
      Reply reply = bootstrapper.handleRequest(request);
      BootstrapPlan concurrentPlan =
          new BootstrapPlan(InitialMap.build(8, List.of(SERVER), 2), List.of(nonce));
      assertThat(bootstrapper.handleRequest(new ClusterRequest.Initialize(concurrentPlan, 1)))
          .isEqualTo(reply);
      assertThat(bootstrapper.awaitMembership()).isEqualTo(new Assignment(1, 1, map, true));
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
          .isEqualTo(new Assignment(1, 1, request.plan().map(), false));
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
  void directoryOfANewerClusterVersionIsRefusedUnchangedEvenIfOnlyTheCopyIsLeft()
      throws IOException {
    initializeCluster();
    int newerVersion = Release.getCurrent().newestVersion() + 1;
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
    Release release = Release.getCurrent();
    try (Bootstrapper bootstrapper = createBootstrapper("a")) {
      Reply reply =
          bootstrapper.handleRequest(
              new ClusterRequest.Initialize(plan, release.newestVersion() + 1));
      assertThat(((Reply.Failure) reply).message()).contains("is too old");
      assertThat(bootstrapper.handleRequest(new InspectRequest.GetVersion()))
          .isEqualTo(new InspectReply.Version(release, 0));
    }
  }

  @Test
  void copiedDirectoryIsDetectedUntilItHasElectedALeader() throws IOException {
    ClusterMap map = initializeCluster().plan().map();
    assertThat(restartAndSave(map)).isFalse();
    Path marker = directory.resolve("copy-marker");
    Object originalTime = Files.getAttribute(marker, "unix:ctime");
    Path original = Files.move(marker, directory.resolve("original"));
    // The file system's clock advances in ticks.
    do {
      Files.copy(
          original,
          marker,
          StandardCopyOption.COPY_ATTRIBUTES,
          StandardCopyOption.REPLACE_EXISTING);
    } while (Files.getAttribute(marker, "unix:ctime").equals(originalTime));

    assertThat(restartAndSave(map)).isTrue();
    ShardInfo elected = new ShardInfo(0, 0, 0, List.of(1), 1, List.of(), 1, 9);
    assertThat(restartAndSave(map.mergeGroups(List.of(elected)))).isTrue();
    assertThat(restartAndSave(map)).isFalse();
  }

  @Test
  void mapWithANewServerIsSavedBeforeTheCallReturns() throws IOException {
    ClusterMap map = addServer(initializeCluster().plan().map());
    try (Bootstrapper bootstrapper = createBootstrapper("a")) {
      bootstrapper.awaitMembership();
      bootstrapper.saveMap(map);
      assertThat(MembershipFile.readFrom(directory).map()).isEqualTo(map);
    }
  }

  /** Release 1.0.0 saved no marker time, so its copy is like an image of the volume. */
  @Test
  void directoryFromBeforeTheGrowthIsACopyUntilItHasElectedALeader() throws IOException {
    ClusterMap map = initializeCluster().plan().map();
    MembershipFile oldFile = MembershipFile.readFrom(directory).withMarkerTime(0);
    restartAndSave(addServer(map));
    assertThat(restartAndSave(addServer(map))).isFalse();
    oldFile.writeTo(directory, true);

    assertThat(restartAndSave(map)).isTrue();
    ShardInfo elected = new ShardInfo(0, 0, 0, List.of(1), 1, List.of(), 1, 9);
    assertThat(restartAndSave(map.mergeGroups(List.of(elected)))).isTrue();
    assertThat(restartAndSave(map)).isFalse();
    assertThat(stateDirectory).isEmptyDirectory();
  }

  @Test
  void versionOfTheLatestJoinOutlivesAnImageFromDuringTheGrowth() throws IOException {
    ClusterMap map = addServer(initializeCluster().plan().map());
    restartAndSave(map);
    MembershipFile oldFile = MembershipFile.readFrom(directory);
    ServerInfo third = new ServerInfo(3, "c", "127.0.0.1:7402");
    ClusterMap grownMap =
        map.applyDeltas(List.of(new MapDelta(4, List.of(third), List.of(), List.of())));
    restartAndSave(grownMap);
    restartAndSave(grownMap.withVersion(5));
    oldFile.writeTo(directory, true);
    restartAndSave(map);

    try (Bootstrapper bootstrapper = createBootstrapper("a")) {
      assertThat(bootstrapper.getJoinVersion()).isEqualTo(4);
    }
  }

  @Test
  void clusterGrowsWithoutAWritableStateDirectory() throws IOException {
    stateDirectory = Files.createFile(stateDirectory.resolve("file"));
    ClusterMap map = addServer(initializeCluster().plan().map());
    restartAndSave(map);
    assertThat(MembershipFile.readFrom(directory).map()).isEqualTo(map);
  }

  private static ClusterMap addServer(ClusterMap map) {
    List<ServerInfo> servers = List.of(SERVER, new ServerInfo(2, "b", "127.0.0.1:7401"));
    return new ClusterMap(7, 3, servers, map.shards(), map.placementGroup());
  }

  /** Returns whether the start found a copy. */
  private boolean restartAndSave(ClusterMap map) throws IOException {
    try (Bootstrapper bootstrapper = createBootstrapper("a")) {
      bootstrapper.awaitMembership();
      bootstrapper.saveMap(map);
      return bootstrapper.isDirectoryCopy();
    }
  }

  @Test
  void restartInAnotherZoneIsRefused() throws IOException {
    initializeCluster();
    assertThatThrownBy(() -> createBootstrapper("b"))
        .hasMessageContaining("server 1 with zone a")
        .hasMessageContaining("not zone b");
  }
}
