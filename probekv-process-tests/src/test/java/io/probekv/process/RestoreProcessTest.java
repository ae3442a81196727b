package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.probekv.cli.Main;
import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.Transaction;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.transport.ServerConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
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

/** A restore succeeds only if the cluster then equals the backup, and it replaces no key. */
@Timeout(120)
final class RestoreProcessTest {
  /** In scan order, over two shards: a lock on the last key blocks one of two batches. */
  private static final List<Key> KEYS =
      IntStream.range(0, 100).mapToObj(index -> Key.of("account:" + index)).sorted().toList();

  private static final Key FIRST_KEY = KEYS.get(0);
  private static final Key LAST_KEY = KEYS.get(KEYS.size() - 1);

  /** These share the first batch with {@link #FIRST_KEY}. */
  private static final Key EXPIRING_KEY = Key.of("{" + FIRST_KEY + "}:expiring");

  private static final Key SHORT_LIVED_KEY = Key.of("{" + FIRST_KEY + "}:short-lived");
  private static final long TTL_MS = 3_600_000;
  private static final long SHORT_TTL_MS = 3000;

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

  @Test
  void killedRestoreResumesOnlyWithItsOwnFileAndWithoutOtherWrites() throws Exception {
    killRestoreAfterFirstBatch(backupFile);
    assertThat(runRestore().assertExitCode(1).errors()).contains("--resume");
    String otherFile = "src/test/resources/format-v1/cluster.backup";
    assertThat(runCommand("restore", "--resume", otherFile).assertExitCode(1).errors())
        .contains("not empty");
    Path partialBackup = directory.resolve("partial.backup");
    assertThat(runCommand("backup", partialBackup.toString()).assertExitCode(1).errors())
        .contains("incomplete restore");
    assertThat(Files.exists(partialBackup)).isFalse();

    Write restoreFirstKey = new Write.Put(FIRST_KEY, Decimals.formatLong(100), 0);
    assertResumeRefusedAfter(createAdd(FIRST_KEY, 1), restoreFirstKey);
    assertResumeRefusedAfter(new Write.Delete(FIRST_KEY), restoreFirstKey);
    assertResumeRefusedAfter(createAdd(LAST_KEY, 1), new Write.Delete(LAST_KEY));
    assertResumeRefusedAfter(createAdd(Key.of("new"), 1), new Write.Delete(Key.of("new")));

    assertUndoneDeleteRefusedAndDeleteCursor(backupFile);
    runRestore("--resume").assertExitCode(0);
    assertClusterEqualsBackup();
  }

  @Test
  void writeDuringRestoreIsKeptAndFailsTheRestore() {
    CompletableFuture<CommandResult> restore;
    try (Transaction application = client.beginTransaction()) {
      application.getForUpdate(LAST_KEY);
      restore = CompletableFuture.supplyAsync(RestoreProcessTest::runRestore);
      waitUntilFirstBatchCommits(application);
      application.add(FIRST_KEY, -5);
      application.add(LAST_KEY, 5);
      application.commit();
    }
    assertThat(restore.join().assertExitCode(1).errors()).contains(FIRST_KEY + " was written");
    assertThat(List.of(readBalance(FIRST_KEY), readBalance(LAST_KEY))).containsExactly(95L, 5L);
  }

  @Test
  void deletedKeyOrChangedTtlFailsTheRestore() {
    Path file = takeBackupWith("running.backup", createPut(EXPIRING_KEY, TTL_MS));
    for (Write write : listExpiringKeyChanges()) {
      deleteAllKeys();
      CompletableFuture<CommandResult> restore;
      try (Transaction application = client.beginTransaction()) {
        application.getForUpdate(LAST_KEY);
        restore = CompletableFuture.supplyAsync(() -> runCommand("restore", file.toString()));
        waitUntilFirstBatchCommits(application);
        application.write(write);
        application.commit();
      }
      assertThat(restore.join().assertExitCode(1).errors()).contains(EXPIRING_KEY + " was");
    }
  }

  @Test
  void resumeToleratesExpiryButNoDeletedKeyOrChangedTtl() throws Exception {
    Path file =
        takeBackupWith(
            "resumed.backup",
            createPut(EXPIRING_KEY, TTL_MS),
            createPut(SHORT_LIVED_KEY, SHORT_TTL_MS));
    killRestoreAfterFirstBatch(file);
    await().until(() -> client.get(SHORT_LIVED_KEY.toString()) == null);
    client.write(List.of(new Write.Delete(EXPIRING_KEY)));
    client.write(List.of(createPut(EXPIRING_KEY, TTL_MS)));
    // With the cursor, a delete in the feed would cause every later refusal, whatever the TTL.
    assertUndoneDeleteRefusedAndDeleteCursor(file);
    for (Write write : listExpiringKeyChanges()) {
      client.write(List.of(write));
      assertThat(runCommand("restore", "--resume", file.toString()).assertExitCode(1).errors())
          .contains("since the restore started");
    }
    client.write(List.of(createPut(EXPIRING_KEY, TTL_MS)));
    runCommand("restore", "--resume", file.toString()).assertExitCode(0);
    assertThat(scanEntries())
        .extracting(ScanEntry::key)
        .filteredOn(key -> !key.equals(SHORT_LIVED_KEY) && !KEYS.contains(key))
        .containsExactly(EXPIRING_KEY);
  }

  @Test
  void deleteOfAKeyThatIsNotLoadedIsKeptByARunAndItsResumption() throws Exception {
    CompletableFuture<CommandResult> restore;
    try (Transaction application = client.beginTransaction()) {
      application.getForUpdate(LAST_KEY);
      restore = CompletableFuture.supplyAsync(RestoreProcessTest::runRestore);
      waitUntilFirstBatchCommits(application);
      application.write(new Write.Delete(LAST_KEY));
      application.commit();
    }
    assertThat(restore.join().assertExitCode(1).errors()).contains(LAST_KEY + " was written");
    assertThat(runRestore("--resume").assertExitCode(1).errors())
        .contains(LAST_KEY + " was written");
    assertThat(client.get(LAST_KEY.toString())).isNull();

    client.getFeedAdmin().setRetention(Duration.ZERO, /* endsLeases= */ true);
    assertThat(runRestore("--resume").assertExitCode(1).errors())
        .contains("no longer shows", ":cursor");
    assertThat(client.get(LAST_KEY.toString())).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "account:"})
  void expiredWriteToAKeyThatIsNotLoadedFailsTheResumption(String prefix) throws Exception {
    killRestoreAfterFirstBatch(backupFile, "--prefix", prefix);
    client.write(List.of(createPut(LAST_KEY, 1)));
    await().until(() -> client.get(LAST_KEY.toString()) == null);

    assertThat(runRestore("--resume", "--prefix", prefix).assertExitCode(1).errors())
        .contains(LAST_KEY + " was written");
    assertThat(client.get(LAST_KEY.toString())).isNull();
  }

  @Test
  void resumptionWithAPrefixAcceptsTheEarlierRunsCommitsAndWritesToOtherKeys() throws Exception {
    killRestoreAfterFirstBatch(backupFile, "--prefix", "account:");
    client.write(List.of(createPut(Key.of("other"), 0)));
    client.write(List.of(new Write.Delete(Key.of("other"))));

    runRestore("--resume", "--prefix", "account:").assertExitCode(0);
    assertClusterEqualsBackup();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void plainDeleteOfAKeyThatIsNotLoadedFailsTheResumption(boolean usesExpire) throws Exception {
    killRestoreAfterFirstBatch(backupFile);
    try (Jedis jedis = new Jedis(HostAndPort.from(cluster.getServer(1).respAddress()))) {
      String key = LAST_KEY.toString();
      assertThat(usesExpire ? jedis.expire(key, 0) : jedis.del(key)).isZero();
    }

    assertThat(runRestore("--resume").assertExitCode(1).errors())
        .contains(LAST_KEY + " was written");
    assertThat(client.get(LAST_KEY.toString())).isNull();
  }

  @Test
  void resumptionHoldsTheLeaseWhileItVerifiesTheBackup(@TempDir Path copy) throws Exception {
    killRestoreAfterFirstBatch(backupFile);
    client.getFeedAdmin().setRetention(Duration.ofHours(1), /* endsLeases= */ true);
    Files.copy(backupFile, copy.resolve("0000000001.backup"));
    // The verification blocks until this FIFO has had a writer.
    Path manifest = copy.resolve("manifest");
    assertThat(new ProcessBuilder("mkfifo", manifest.toString()).start().waitFor()).isZero();
    CompletableFuture<CommandResult> restore =
        CompletableFuture.supplyAsync(() -> runCommand("restore", "--resume", copy.toString()));
    try {
      await().atMost(Duration.ofSeconds(25)).until(() -> countLeases() == 1);
    } finally {
      Files.newOutputStream(manifest).close();
      restore.join();
      client.getFeedAdmin().setRetention(Duration.ZERO);
    }
    restore.join().assertExitCode(0);
    assertClusterEqualsBackup();
  }

  @Test
  void killedResumptionLeavesNoLeaseOfItsOwn() throws Exception {
    client.getFeedAdmin().setRetention(Duration.ZERO, /* endsLeases= */ true);
    killRestoreAfterFirstBatch(backupFile);
    Key runKey = findMarkerKey(":run");
    try (Transaction blocker = client.beginTransaction()) {
      // The run has taken the lease, and has not stored its id.
      blocker.getForUpdate(runKey);
      Process restore = createProcess("restore", backupFile.toString(), "--resume").start();
      try {
        waitUntilLockHasWaiter(blocker, runKey);
      } finally {
        restore.destroyForcibly().waitFor();
      }
    }

    runRestore("--resume").assertExitCode(0);
    assertThat(countLeases()).isZero();
  }

  private static int countLeases() {
    return client.getFeedAdmin().fetchSummary().leaseCount();
  }

  private static Key findMarkerKey(String suffix) {
    return scanEntries().stream()
        .map(ScanEntry::key)
        .filter(key -> key.toString().endsWith(suffix))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void lockedKeyDelaysNoOtherRange() {
    CompletableFuture<CommandResult> restore;
    try (Transaction blocker = client.beginTransaction()) {
      blocker.getForUpdate(LAST_KEY);
      restore = CompletableFuture.supplyAsync(RestoreProcessTest::runRestore);
      await()
          .atMost(Duration.ofSeconds(25))
          .until(
              () ->
                  KEYS.stream()
                      .filter(key -> key.getSlot() >> 8 != LAST_KEY.getSlot() >> 8)
                      .allMatch(key -> readBalance(key) == 100));
    }
    restore.join().assertExitCode(0);
  }

  @Test
  void resumeDoesNotWriteALoadedKeyAgain() throws Exception {
    Path file = takeBackupWith("deleted.backup", createPut(SHORT_LIVED_KEY, 4 * SHORT_TTL_MS));
    killRestoreAfterFirstBatch(file);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> client.get(SHORT_LIVED_KEY.toString()) == null);
    runCommand("restore", "--resume", file.toString()).assertExitCode(0);
    assertClusterEqualsBackup();
  }

  @Test
  void writeAfterTheComparisonFailsTheRestore() throws Exception {
    killRestoreAfterFirstBatch(backupFile);
    Key startTimeKey = findMarkerKey(":start-time");
    CompletableFuture<CommandResult> restore;
    try (Transaction application = client.beginTransaction()) {
      // Only the deletion of the marker, which follows the comparison, waits for this lock.
      application.getForUpdate(startTimeKey);
      restore = CompletableFuture.supplyAsync(() -> runRestore("--resume"));
      waitUntilLockHasWaiter(application, startTimeKey);
      application.add(FIRST_KEY, -5);
      application.commit();
    }
    assertThat(restore.join().assertExitCode(1).errors()).contains(FIRST_KEY + " was written");
    assertThat(readBalance(FIRST_KEY)).isEqualTo(95);
    String file = directory.resolve("failed.backup").toString();
    assertThat(runCommand("backup", file).assertExitCode(1).errors())
        .contains("incomplete restore");
  }

  private static void waitUntilLockHasWaiter(Transaction holder, Key key) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              holder.getForUpdate(key);
              return hasLockWaiter(key);
            });
  }

  private static boolean hasLockWaiter(Key key) {
    try (ServerConnection connection = ServerConnection.open(cluster.getServer(1).address())) {
      return connection
          .call(new InspectRequest.GetLocks(1), InspectReply.Locks.class)
          .locks()
          .stream()
          .anyMatch(lock -> lock.key().equals(key) && lock.waiterCount() > 0);
    }
  }

  @Test
  void continuousBackupKeepsADirectoryThatItCannotContinue(@TempDir Path copy) throws Exception {
    Path source = Path.of("../probekv-cli/src/test/resources/format-3");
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
  void resumeNamesTheReleaseOfAMarkerWithoutARunId() throws Exception {
    killRestoreAfterFirstBatch(backupFile);
    deleteMarkerKey(":run");
    assertThat(runRestore("--resume").assertExitCode(1).errors()).contains("release 1.0.0");
  }

  @Test
  void argumentThatTheLocaleCouldNotDecodeIsRefused() {
    assertThat(runRestore("--prefix", "m\uFFFD").assertExitCode(2).errors()).contains("locale");
  }

  private static List<Write> listExpiringKeyChanges() {
    return List.of(
        new Write.Delete(EXPIRING_KEY),
        createPut(EXPIRING_KEY, TTL_MS / 2),
        createPut(EXPIRING_KEY, TTL_MS * 2),
        createPut(EXPIRING_KEY, 0));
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

  private static void killRestoreAfterFirstBatch(Path file, String... options) throws Exception {
    try (Transaction blocker = client.beginTransaction()) {
      blocker.getForUpdate(LAST_KEY);
      Process restore = createProcess("restore", file.toString(), options).start();
      try {
        waitUntilFirstBatchCommits(blocker);
      } finally {
        restore.destroyForcibly().waitFor();
      }
    }
  }

  private static Write createPut(Key key, long ttlMs) {
    return new Write.Put(key, Decimals.formatLong(1), ttlMs);
  }

  private static void assertResumeRefusedAfter(Write write, Write undo) {
    client.write(List.of(write));
    String runKey = findMarkerKey(":run").toString();
    long earlierRunId = client.getLong(runKey);
    List<String> expected = new ArrayList<>(describeEntries());
    assertThat(runRestore("--resume").assertExitCode(1).errors())
        .contains("since the restore started");
    // It has stopped the earlier run before its comparison, and written nothing else.
    long runId = client.getLong(runKey);
    assertThat(runId).isNotEqualTo(earlierRunId);
    expected.set(expected.indexOf(runKey + "=" + earlierRunId), runKey + "=" + runId);
    assertThat(describeEntries()).isEqualTo(expected);
    client.write(List.of(undo));
  }

  private static void assertUndoneDeleteRefusedAndDeleteCursor(Path file) {
    assertThat(runCommand("restore", "--resume", file.toString()).assertExitCode(1).errors())
        .contains("was written since the restore started");
    deleteMarkerKey(":cursor");
  }

  private static void deleteMarkerKey(String suffix) {
    client.write(
        scanEntries().stream()
            .map(ScanEntry::key)
            .filter(key -> key.toString().endsWith(suffix))
            .map(Write.Delete::new)
            .toList());
  }

  private static void assertClusterEqualsBackup() {
    assertThat(describeEntries()).isEqualTo(KEYS.stream().map(key -> key + "=100").toList());
  }

  private static void waitUntilFirstBatchCommits(Transaction blocker) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              // The read resets the blocker's idle timeout.
              blocker.getForUpdate(LAST_KEY);
              return readBalance(FIRST_KEY) == 100;
            });
  }

  private static Write createAdd(Key key, long delta) {
    return new Write.Add(key, delta, Write.NO_FLOOR);
  }

  private static long readBalance(Key key) {
    return client.getLong(key.toString());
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
}
