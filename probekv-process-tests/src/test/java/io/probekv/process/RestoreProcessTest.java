package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.backup.PausedRestore;
import io.probekv.cli.Main;
import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.Transaction;
import io.probekv.client.TransactionOptions;
import io.probekv.client.internal.ShardControl;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.control.ShardRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;

/** A restore succeeds only if the cluster then equals the backup, so it refuses other writers. */
@Timeout(120)
final class RestoreProcessTest {
  /** In scan order, over two shards. */
  private static final List<Key> KEYS =
      IntStream.range(0, 100).mapToObj(index -> Key.of("account:" + index)).sorted().toList();

  private static final Key FIRST_KEY = KEYS.get(0);
  private static final Key LAST_KEY = KEYS.get(KEYS.size() - 1);

  private static final TransactionOptions ONE_ATTEMPT =
      TransactionOptions.DEFAULT.withMaxAttempts(1);

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static ProbeKvClient client;
  private static Path backupFile;

  @BeforeAll
  static void takeBackupThroughStandardOutput() throws Exception {
    cluster = LocalCluster.startTemporary(ClusterSettings.createSmall(1, 2));
    client = ProbeKvClient.connect(cluster.getConnectString());
    client.write(KEYS.stream().map(key -> createAdd(key, 100)).toList());
    backupFile = directory.resolve("cluster.backup");
    assertThat(createProcess("backup", "-").redirectOutput(backupFile.toFile()).start().waitFor())
        .isZero();
    assertThat(directory.resolve("-")).doesNotExist();
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @BeforeEach
  void deleteAllKeys() {
    client.write(scanEntries().stream().map(entry -> new Write.Delete(entry.key())).toList());
  }

  @Test
  void backupThatCannotWriteItsHeaderReleasesItsLease() throws Exception {
    int leaseCount = client.getFeedAdmin().fetchSummary().leaseCount();
    Process backup = createProcess("backup", "-").start();
    backup.getInputStream().close();
    assertThat(backup.waitFor()).isEqualTo(1);
    assertThat(client.getFeedAdmin().fetchSummary().leaseCount()).isEqualTo(leaseCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void blockedStreamBackupReleasesItsLeaseOnSigtermOrBrokenPipe(boolean isTerminated)
      throws Exception {
    byte[] incompressible = new byte[512 << 10];
    new Random(1).nextBytes(incompressible);
    client.write(List.of(new Write.Put(FIRST_KEY, incompressible, 0)));
    int leaseCount = client.getFeedAdmin().fetchSummary().leaseCount();
    Process backup = createProcess("backup", "-").start();
    try {
      // The rest of the value exceeds the pipe's capacity, so its write blocks.
      assertThat(backup.getInputStream().readNBytes(128 << 10)).hasSize(128 << 10);
      assertThat(client.getFeedAdmin().fetchSummary().leaseCount()).isEqualTo(leaseCount + 1);
      if (isTerminated) {
        backup.toHandle().destroy();
      } else {
        backup.getInputStream().close();
      }
      assertThat(backup.waitFor()).isEqualTo(isTerminated ? 143 : 1);
    } finally {
      backup.destroyForcibly();
    }
    assertThat(client.getFeedAdmin().fetchSummary().leaseCount()).isEqualTo(leaseCount);
  }

  @Test
  void resumeRefusesLiveClusterEvenIfItHoldsOnlyKeysOfTheBackup() {
    runRestore().assertExitCode(0);
    assertClusterEqualsBackup();
    client.write(List.of(new Write.Delete(LAST_KEY)));
    assertThat(runRestore("--resume").assertExitCode(1).errors()).contains("not empty");
    client.write(List.of(createAdd(FIRST_KEY, -5), createAdd(Key.of("later"), 5)));
    assertThat(runRestore("--resume").assertExitCode(1).errors()).contains("not empty");
    assertThat(List.of(readBalance(FIRST_KEY), readBalance(LAST_KEY))).containsExactly(95L, 0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void plainDeleteOfAKeyThatIsNotLoadedIsRefused(boolean usesExpire) {
    interruptRestore("");
    try (Jedis jedis = new Jedis(HostAndPort.from(cluster.getServer(1).respAddress()))) {
      String key = LAST_KEY.toString();
      assertThatThrownBy(
              () -> assertThat(usesExpire ? jedis.expire(key, 0) : jedis.del(key)).isZero())
          .hasMessageContaining("a restore is incomplete");
    }

    runRestore("--resume").assertExitCode(0);
    assertClusterEqualsBackup();
  }

  @Test
  void continuousBackupKeepsADirectoryThatItCannotContinue(@TempDir Path copy) throws Exception {
    Path source = Path.of("../probekv-backup/src/test/resources/format-3");
    List<String> fileNames = List.of("manifest", "0000000001.backup");
    for (String name : fileNames) {
      Files.copy(source.resolve(name), copy.resolve(name));
    }
    assertThat(runCommand("backup", "--continuous", copy.toString()).assertExitCode(1).errors())
        .contains("back up to a new directory");
    for (String name : fileNames) {
      assertThat(copy.resolve(name)).hasSameBinaryContentAs(source.resolve(name));
    }
  }

  @Test
  void everyOtherWriteIsRefusedFromTheFirstKeyUntilTheRestoreSucceeds() throws Exception {
    try (Transaction earlier = client.beginTransaction()) {
      earlier.getForUpdate(LAST_KEY);
      earlier.put(LAST_KEY, new byte[1]);
      runPausedRestore(
          "",
          () -> {
            assertThat(List.of(readBalance(FIRST_KEY), readBalance(LAST_KEY)))
                .containsExactly(100L, 0L);
            assertWritesRefused();
            assertThatThrownBy(earlier::commit).isInstanceOf(ProbeKvException.class);
          });
    }

    assertClusterEqualsBackup();
    client.write(List.of(createAdd(LAST_KEY, 1)));
    assertThat(client.getFeedAdmin().fetchSummary().leaseCount()).isZero();
  }

  @Test
  void interruptedRestoreRefusesWritesAndResumesOnlyWithItsOwnBackup() {
    Path otherFile = takeBackupWith("other.backup", createAdd(FIRST_KEY, 1));
    interruptRestore("");

    assertWritesRefused();
    assertThat(runRestore().assertExitCode(1).errors()).contains("not empty", "--resume");
    assertThat(runCommand("restore", "--resume", otherFile.toString()).assertExitCode(1).errors())
        .contains("same backup");
    assertThat(runRestore("--resume", "--prefix", "account:1").assertExitCode(1).errors())
        .contains("same backup");
    assertThat(
            runCommand("backup", directory.resolve("partial.backup").toString())
                .assertExitCode(1)
                .errors())
        .contains("incomplete restore");
    assertThat(directory.resolve("partial.backup")).doesNotExist();

    assertThat(runRestore("--resume").assertExitCode(0).output()).contains("Restored 100 keys");
    assertClusterEqualsBackup();
  }

  @Test
  void resumedRestoreNeitherRecreatesAnExpiredKeyNorRestartsATtl() throws Exception {
    // Only the first finished range is saved at once, so the ranges of these keys are loaded again.
    Key shortLivedKey = KEYS.get(10);
    Key longLivedKey = KEYS.get(11);
    Path file =
        takeBackupWith(
            "ttl.backup", createPut(shortLivedKey, 8000), createPut(longLivedKey, 600_000));
    Runnable interrupt =
        () -> {
          throw new CancellationException();
        };
    assertThatThrownBy(() -> PausedRestore.runRestore(client, file, "", () -> {}, interrupt))
        .isInstanceOf(CancellationException.class);
    assertThat(readBalance(shortLivedKey)).isOne();
    while (readBalance(shortLivedKey) != 0) {
      Thread.sleep(100);
    }
    long ttlMs = readTtlMs(longLivedKey);

    runCommand("restore", "--resume", file.toString()).assertExitCode(0);

    assertThat(readBalance(shortLivedKey)).isZero();
    // A scan computes a TTL from a cutoff, which can be 100 ms old.
    assertThat(readTtlMs(longLivedKey)).isBetween(ttlMs - 60_000, ttlMs + 200);
  }

  @Test
  void keyThatDiffersAfterItsLoadFailsTheRestore() {
    interruptRestore("");
    // Only a bug could write this, so the test uses the interrupted run's ownership.
    ShardControl shards = ShardControl.of(client);
    Duration timeout = Duration.ofSeconds(10);
    long ownerId = shards.sendToFirst(new ShardRequest.GetState(), timeout).join().mode().ownerId();
    Key extraKey = Key.of("{" + LAST_KEY + "}:extra");
    shards.loadWrites(ownerId, WriteList.copyOf(List.of(createPut(extraKey, 0))), timeout).join();

    assertThat(runRestore("--resume").assertExitCode(1).errors())
        .contains(extraKey + " differs from the backup");
    assertWritesRefused();
    runCommand("restore", "--cancel").assertExitCode(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "account:"})
  void supersededRunWritesNothingAfterItsSuccessorHasSucceeded(String prefix) {
    assertThatThrownBy(
            () ->
                runPausedRestore(
                    prefix,
                    () -> {
                      runRestore("--resume", "--prefix", prefix).assertExitCode(0);
                      client.write(List.of(new Write.Delete(LAST_KEY)));
                    }))
        .hasMessageContaining("another run has resumed or ended");

    assertThat(describeEntries()).hasSize(KEYS.size() - 1);
    client.write(List.of(createAdd(LAST_KEY, 100)));
    assertClusterEqualsBackup();
  }

  @Test
  void supersededRunDoesNotDisturbItsRunningSuccessor() throws Exception {
    CompletableFuture<Boolean> successorPause = new CompletableFuture<>();
    CompletableFuture<Boolean> earlierRunEnd = new CompletableFuture<>();
    FutureTask<Boolean> successor =
        new FutureTask<>(
            () -> {
              PausedRestore.resumeRestore(
                  client,
                  backupFile,
                  () -> {
                    successorPause.complete(true);
                    earlierRunEnd.join();
                  });
              return true;
            });
    try {
      assertThatThrownBy(
              () ->
                  runPausedRestore(
                      "",
                      () -> {
                        new Thread(successor).start();
                        successorPause.orTimeout(1, TimeUnit.MINUTES).join();
                      }))
          .hasMessageContaining("another run has resumed or ended");
      assertThat(readBalance(LAST_KEY)).isZero();
      assertWritesRefused();
    } finally {
      earlierRunEnd.complete(true);
    }

    assertThat(successor.get()).isTrue();
    assertClusterEqualsBackup();
  }

  @Test
  void restoreOfAPrefixLeavesOtherKeysWritable() {
    interruptRestore("account:");

    assertWritesRefused();
    client.write(List.of(createAdd(Key.of("other"), 1)));
    runRestore("--resume", "--prefix", "account:").assertExitCode(0);
    assertThat(describeEntries()).hasSize(KEYS.size() + 1).contains("other=1");
  }

  @Test
  void cancelledRestoreAcceptsWritesAndCannotResume() {
    interruptRestore("");

    runCommand("restore", "--cancel").assertExitCode(0);

    client.write(List.of(new Write.Delete(FIRST_KEY)));
    assertThat(runRestore("--resume").assertExitCode(1).errors()).contains("not empty");
    assertThat(
            runCommand("backup", directory.resolve("cancelled.backup").toString())
                .assertExitCode(1)
                .errors())
        .contains("incomplete restore");
    assertThat(runCommand("restore", "--cancel").assertExitCode(1).errors())
        .contains("no incomplete restore");
  }

  @Test
  void keyThatIsWrittenDuringTheVerificationIsKeptAndFailsTheRestore() {
    assertThatThrownBy(
            () ->
                PausedRestore.runRestore(
                    client,
                    backupFile,
                    "",
                    () -> client.write(List.of(createAdd(LAST_KEY, 7))),
                    () -> {}))
        .hasMessageContaining("not empty");

    client.write(List.of(createAdd(LAST_KEY, 1)));
    assertThat(describeEntries()).containsExactly(LAST_KEY + "=8");
  }

  @Test
  void serverWithoutAnEndpointRefusesAnObjectStore() {
    assertThat(runCommand("backup", "s3://bucket/backup").assertExitCode(1).errors())
        .contains("without --s3-endpoint");
  }

  @Test
  void argumentThatTheLocaleCouldNotDecodeIsRefused() {
    assertThat(runRestore("--prefix", "m\uFFFD").assertExitCode(2).errors()).contains("locale");
  }

  /** Returns a backup of {@link #KEYS} and {@code writes}, and leaves the cluster empty. */
  private Path takeBackupWith(String fileName, Write... writes) {
    runRestore().assertExitCode(0);
    client.write(List.of(writes));
    Path file = directory.resolve(fileName);
    runCommand("backup", file.toString()).assertExitCode(0);
    deleteAllKeys();
    return file;
  }

  private static Write createPut(Key key, long ttlMs) {
    return new Write.Put(key, Decimals.formatLong(1), ttlMs);
  }

  private static void assertClusterEqualsBackup() {
    assertThat(describeEntries()).isEqualTo(KEYS.stream().map(key -> key + "=100").toList());
  }

  private static Write createAdd(Key key, long delta) {
    return new Write.Add(key, delta, Write.NO_FLOOR);
  }

  private static long readBalance(Key key) {
    return client.getLong(key.toString());
  }

  private static long readTtlMs(Key key) {
    return scanEntries().stream()
        .filter(entry -> entry.key().equals(key))
        .findAny()
        .orElseThrow()
        .ttlMs();
  }

  private static List<String> describeEntries() {
    return scanEntries().stream()
        .map(entry -> entry.key() + "=" + Decimals.parseLong(entry.value()).orElseThrow())
        .toList();
  }

  private static List<ScanEntry> scanEntries() {
    return client.runTransaction(
        TransactionOptions.READ_ONLY,
        transaction -> {
          List<ScanEntry> entries = new ArrayList<>();
          transaction.scan("", entries::add);
          return entries;
        });
  }

  private static CommandResult runRestore(String... options) {
    List<String> arguments = new ArrayList<>(List.of("restore", backupFile.toString()));
    arguments.addAll(List.of(options));
    return runCommand(arguments.toArray(String[]::new));
  }

  private static CommandResult runCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add("--connect=" + cluster.getConnectString());
    return CommandResult.runCommand(command.toArray(String[]::new));
  }

  private static ProcessBuilder createProcess(String command, String file, String... options)
      throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String connect = "--connect=" + cluster.getConnectString();
    ProcessBuilder builder =
        new ProcessBuilder(java, Main.class.getName(), command, connect, file)
            .directory(directory.toRealPath().toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    builder.command().addAll(List.of(options));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }

  private static void runPausedRestore(String prefix, Runnable whileHalfLoaded) throws Exception {
    PausedRestore.runRestore(client, backupFile, prefix, () -> {}, whileHalfLoaded);
  }

  private static void interruptRestore(String prefix) {
    assertThatThrownBy(
            () ->
                runPausedRestore(
                    prefix,
                    () -> {
                      throw new CancellationException();
                    }))
        .isInstanceOf(CancellationException.class);
  }

  /** The first key is loaded, and the last one is not. */
  private static void assertWritesRefused() {
    for (Key key : List.of(FIRST_KEY, LAST_KEY)) {
      for (Write write :
          List.of(
              createPut(key, 0), createPut(key, 500), createAdd(key, 1), new Write.Delete(key))) {
        assertThatThrownBy(
                () ->
                    client.runTransactionWithoutResult(
                        ONE_ATTEMPT, transaction -> transaction.write(write)))
            .hasMessageContaining("a restore is incomplete");
      }
    }
  }
}
