package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.cli.check.FileDamage;
import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.FileTrees;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.cli.cluster.LocalServer;
import io.probekv.client.ProbeKvClient;
import io.probekv.core.storage.LogStore;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.log.LogSettings;
import io.probekv.protocol.Key;
import io.probekv.server.bootstrap.Bootstrapper;
import io.probekv.server.bootstrap.JoinSettings;
import io.probekv.server.loop.ServerLoop;
import io.probekv.server.storage.DataDirectory;
import io.probekv.server.storage.ServerIdentity;
import io.probekv.server.storage.ServerStorage;
import io.probekv.server.storage.StorageSettings;
import io.probekv.transport.ConnectionOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Damages each file of a killed server in each way. The matrix opens copies in this JVM, with the
 * running cluster as their seed.
 */
@Timeout(120)
final class DamagedFilesTest {
  /** A longer run draws other offsets: {@code -Dprobekv.damage.seeds=30}. */
  private static final int SEED_COUNT = Integer.getInteger("probekv.damage.seeds", 1);

  private static final int SEGMENT_BYTES = 256 << 10;

  /** The log and the store must survive any damage to these. */
  private static final List<String> REPLACEABLE_FILES =
      List.of(
          "data/identity.properties",
          "data/membership",
          "data/membership.*",
          "data/[^/]*",
          "counter/.*",
          ".*/(owner-.*|store-sequence-.*|.*\\.spare)",
          ".*/store/(IDENTITY|LOCK|LOG.*|OPTIONS.*)");

  private static final List<String> STATE_FILES =
      List.of(
          ".*/log/.*\\.log",
          ".*/log/.*\\.log|counter/.*",
          ".*/store/CURRENT",
          ".*/store/MANIFEST.*",
          ".*/store/.*\\.sst",
          ".*/store/.*\\.log",
          ".*/log/.*|.*/store/CURRENT",
          ".*");

  @TempDir static Path original;
  private static LocalCluster cluster;
  private static ProbeKvClient client;
  private static OpenedState intactState;
  private static long counterValue;

  private record OpenedState(
      ServerIdentity identity, long continuityId, int entryCount, int keyCount) {}

  @BeforeAll
  static void copyKilledServer(@TempDir Path scratch) throws IOException {
    cluster = LocalCluster.startTemporary(ClusterSettings.createSmall(3, 3));
    client = ProbeKvClient.connect(cluster.getConnectString());
    StorageProcessTest.advanceCounters(client, ++counterValue);
    // A split flushes the store of every replica.
    CommandResult.runCommand("split", "--connect", cluster.getConnectString(), "--shard", "1")
        .assertExitCode(0);
    cluster.stopServer(1);
    cluster.startServers();
    StorageProcessTest.advanceCounters(client, ++counterValue);
    cluster.killServer(1);
    FileTrees.copyTree(Path.of(cluster.getServer(1).dataDir()), original.resolve("data"));
    try (DataDirectory directory = DataDirectory.open(original.resolve("data"))) {
      Path counter = StorageSettings.resolveSyncCounterFile(directory.readIdentity());
      Files.copy(
          counter,
          Files.createDirectory(original.resolve("counter")).resolve(counter.getFileName()));
    }
    // Only zeros are removed, which each case would otherwise copy and scan.
    for (Path segment : findFiles(original, ".*/log/.*")) {
      byte[] bytes = Files.readAllBytes(segment);
      byte[] prefix = Arrays.copyOf(bytes, SEGMENT_BYTES);
      assertThat(Arrays.mismatch(bytes, Arrays.copyOf(prefix, bytes.length))).isEqualTo(-1);
      Files.write(segment, prefix);
    }
    cluster.startServers();
    intactState = openServerFiles(copyOriginal(scratch), cluster.getServer(1));
    assertThat(intactState.keyCount()).isPositive();
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  static Stream<Arguments> listCases() {
    List<Arguments> cases = new ArrayList<>();
    for (String pattern :
        Stream.concat(REPLACEABLE_FILES.stream(), STATE_FILES.stream()).toList()) {
      for (FileDamage damage : FileDamage.values()) {
        boolean isRandom = damage == FileDamage.TRUNCATED || damage == FileDamage.BIT_FLIPPED;
        for (int seed = 1; seed <= (isRandom ? SEED_COUNT : 1); seed++) {
          cases.add(Arguments.of(pattern, damage, seed));
        }
      }
    }
    return cases.stream();
  }

  @ParameterizedTest(name = "{0} {1}, seed {2}")
  @MethodSource("listCases")
  void serverKeepsItsIdentityAndTrustsOnlyACompleteLog(
      String pattern, FileDamage damage, int seed, @TempDir Path scratch) throws IOException {
    Path root = copyOriginal(scratch);
    damageFiles(root, pattern, damage, seed);
    Map<Path, Integer> fileHashes = hashDataFiles(root.resolve("data/state"));
    OpenedState state = openServerFiles(root, cluster.getServer(1));
    assertThat(state.identity()).isEqualTo(intactState.identity());
    if (REPLACEABLE_FILES.contains(pattern) || state.continuityId() == intactState.continuityId()) {
      assertThat(state.entryCount()).isEqualTo(intactState.entryCount());
    }
    if (REPLACEABLE_FILES.contains(pattern)) {
      assertThat(state.keyCount()).isEqualTo(intactState.keyCount());
    } else if (state.keyCount() == 0) {
      assertThat(state.continuityId()).isNotEqualTo(intactState.continuityId());
      assertThat(hashDataFiles(root.resolve("data/damaged-1")))
          .as("quarantined files")
          .isEqualTo(fileHashes);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"EMPTIED", "BIT_FLIPPED"})
  void processWithEveryFileDamagedRejoinsAndFormsAQuorum(FileDamage damage) throws IOException {
    cluster.killServer(1);
    damageFiles(Path.of(cluster.getServer(1).dataDir()), ".*", damage, 1);
    cluster.startServers();
    cluster.pauseServer(3);
    try {
      StorageProcessTest.advanceCounters(client, ++counterValue);
    } finally {
      cluster.resumeServer(3);
    }
  }

  @Test
  void damagedDirectoryAtAnotherServersAddressIsRefused(@TempDir Path scratch) throws IOException {
    Path root = copyOriginal(scratch);
    damageFiles(root, "data/[^/]*", FileDamage.EMPTIED, 1);
    assertThatThrownBy(() -> openServerFiles(root, cluster.getServer(3)))
        .hasMessageContaining("belongs to server 1");
    assertThat(openServerFiles(root, cluster.getServer(1))).isEqualTo(intactState);
  }

  @Test
  void directoryOfAnotherClusterIsRefusedBeforeItJoins(@TempDir Path root) throws IOException {
    try (DataDirectory directory = DataDirectory.open(root.resolve("data"))) {
      directory.writeIdentity(new ServerIdentity(7, 1));
    }
    assertThatThrownBy(() -> openServerFiles(root, cluster.getServer(1)))
        .hasMessageContaining("not to cluster");
    assertThat(root.resolve("data/membership")).doesNotExist();
  }

  private static Path copyOriginal(Path scratch) throws IOException {
    FileTrees.copyTree(original, scratch.resolve("copy"));
    return scratch.resolve("copy");
  }

  private static void damageFiles(Path root, String pattern, FileDamage damage, int seed)
      throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    List<Path> files = findFiles(root, pattern);
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      damage.damageFile(file, random);
    }
  }

  private static Map<Path, Integer> hashDataFiles(Path state) throws IOException {
    Map<Path, Integer> hashes = new TreeMap<>();
    for (Path file : findFiles(state, "log/.*\\.log|store/(.*\\.sst|MANIFEST.*)")) {
      hashes.put(state.relativize(file), Arrays.hashCode(Files.readAllBytes(file)));
    }
    return hashes;
  }

  private static List<Path> findFiles(Path root, String pattern) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths
          .filter(
              path ->
                  Files.isRegularFile(path) && root.relativize(path).toString().matches(pattern))
          .sorted()
          .toList();
    }
  }

  /** Runs a server's start-up to the point where it would open its replicas. */
  private static OpenedState openServerFiles(Path root, LocalServer server) throws IOException {
    StorageSettings settings =
        new StorageSettings(
            16 << 20, new LogSettings(SEGMENT_BYTES, 1 << 30, 100_000), 0, root.resolve("counter"));
    List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    ServerLoop loop = ServerLoop.startLoops(1, new SimpleMeterRegistry()).get(0);
    try (DataDirectory directory = DataDirectory.open(root.resolve("data"));
        Bootstrapper bootstrapper =
            new Bootstrapper(
                directory,
                new JoinSettings(
                    server.zone(),
                    server.address(),
                    List.of(cluster.getServer(2).address()),
                    false,
                    false,
                    () -> ConnectionOptions.DEFAULT))) {
      assertThat(bootstrapper.awaitMembership().isBootstrapping()).isFalse();
      try (ServerStorage storage =
              ServerStorage.open(
                  directory,
                  /* isClockIntact= */ true,
                  1,
                  settings,
                  new SimpleMeterRegistry(),
                  fatalErrors::add);
          StoreView view = storage.openStore(Runnable::run).openView()) {
        LogStore log = storage.openLogStore(loop, task -> {});
        List<byte[]> keys = new ArrayList<>();
        view.scan(StoreKeys.getDataRange(0, Key.SLOT_COUNT), (key, value) -> keys.add(key));
        assertThat(fatalErrors).isEmpty();
        return new OpenedState(
            directory.readIdentity(),
            log.getContinuityId(),
            log.takeRecoveredLogs().values().stream().mapToInt(group -> group.terms().length).sum(),
            keys.size());
      }
    } finally {
      loop.stopLoop(10_000);
    }
  }
}
