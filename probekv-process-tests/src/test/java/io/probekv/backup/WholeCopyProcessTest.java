package io.probekv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.internal.ShardControl;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.backup.RangeTask;
import io.probekv.protocol.backup.RestoreOptions;
import io.probekv.protocol.cluster.ClusterEpoch;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.WriteMode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backup or restore succeeds only with all keys, of one epoch and one key filter. */
@Timeout(120)
final class WholeCopyProcessTest {
  private static final List<Key> KEYS =
      IntStream.range(0, 100).mapToObj(index -> Key.of("account:" + index)).sorted().toList();
  private static final long OTHER_EPOCH_ID = ClusterEpoch.createId(1, 5);
  private static final PrintWriter SILENT = new PrintWriter(Writer.nullWriter());
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static ProbeKvClient client;
  private static Path backupFile;

  @BeforeAll
  static void takeBackup() throws Exception {
    cluster = LocalCluster.startTemporary(ClusterSettings.createSmall(1, 2));
    client = ProbeKvClient.connect(cluster.getConnectString());
    client.write(KEYS.stream().map(key -> new Write.Add(key, 100, Write.NO_FLOOR)).toList());
    backupFile = directory.resolve("cluster.backup");
    try (FileDestination destination = new FileDestination(backupFile)) {
      BackupRun run = createRun(destination);
      run.openBackup(false);
      run.copyCluster(false);
      destination.writeBlock(new BackupBlock.End());
      destination.publishFile();
    }
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @BeforeEach
  void deleteAllKeys() {
    client.write(KEYS.stream().map(Write.Delete::new).toList());
  }

  @ParameterizedTest
  @CsvSource({"true, 0, has accepted a loss", "false, 7, key patterns"})
  void backupOfAnotherScopeNeitherContinuesNorResumes(
      boolean hasOtherEpoch, long keyFilterId, String cause, @TempDir Path path) throws Exception {
    long startTimestamp = client.getFeedAdmin().setLease(9, true).resolvedTimestamp();
    try (DirectoryDestination destination = new DirectoryDestination(path)) {
      destination.startBackup(
          new BackupBlock.Header(
              client.getClusterMap().clusterId(),
              9,
              startTimestamp,
              hasOtherEpoch ? OTHER_EPOCH_ID : 0,
              keyFilterId));

      assertThatThrownBy(() -> createRun(destination).copyCluster(false))
          .hasMessageContainingAll(cause, "start a new backup");
      assertThat(destination.getState().listMissingRanges()).hasSize(SlotRanges.COUNT);
      assertThat(destination.getState().resolvedTimestamp()).isEqualTo(startTimestamp);
    }
    try (DirectoryDestination destination = new DirectoryDestination(path)) {
      assertThatThrownBy(() -> createRun(destination).openBackup(true))
          .hasMessageContainingAll(cause, "back up to a new directory");
    }
  }

  @Test
  void filteredBackupIsRestoredOnlyOnRequest() throws Exception {
    Path file = directory.resolve("filtered.backup");
    try (BlockReader reader = new BlockReader(backupFile, Files.size(backupFile));
        StreamDestination copy = new StreamDestination("copy", Files.newOutputStream(file))) {
      BackupBlock.Header full = (BackupBlock.Header) reader.readBlock().block();
      copy.startBackup(new BackupBlock.Header(full.clusterId(), 1, full.startTimestamp(), 0, 7));
      for (BlockReader.LocatedBlock next; (next = reader.readBlock()) != null; ) {
        copy.writeBlock(next.block());
      }
    }

    assertThat(BackupIndex.verifyBackup(file).describeBackup()).contains("key patterns");
    assertThatThrownBy(() -> runRestore(createSource(file), false, false))
        .hasMessageContaining("pass --allow-partial");
    assertThat(listBalances()).containsOnly(0L);
    runRestore(createSource(file), false, /* allowsPartialData= */ true);
    assertThat(listBalances()).containsOnly(100L);
  }

  @Test
  void resumedRestoreLoadsOnlyTheShardsThatAnAcceptedLossHasUndone() throws Exception {
    Runnable cancel =
        () -> {
          throw new CancellationException();
        };
    assertThatThrownBy(() -> PausedRestore.runRestore(client, backupFile, "", () -> {}, cancel))
        .isInstanceOf(CancellationException.class);
    // The first shard has its keys. It is given the end of a restore in another epoch.
    ShardControl shards = ShardControl.of(client);
    WriteMode loading = shards.sendToFirst(new ShardRequest.GetState(), TIMEOUT).join().mode();
    RestoreLock.Progress complete =
        RestoreLock.decodeProgress(loading)
            .withPhase(RestoreLock.Phase.COMPLETE)
            .withRanges(OTHER_EPOCH_ID, new BitSet(), 0);
    WriteMode ended =
        new WriteMode(
            WriteMode.Kind.READ_WRITE,
            loading.ownerId(),
            loading.prefix(),
            RestoreLock.encodeProgress(complete),
            true);
    shards
        .sendToFirst(new ShardRequest.SetWriteMode(ended, loading.ownerId(), true), TIMEOUT)
        .join();
    client.write(List.of(new Write.Add(KEYS.get(0), 5, Write.NO_FLOOR)));

    runRestore(createSource(backupFile), /* resumes= */ true, false);

    assertThat(listBalances().get(0)).isEqualTo(105);
    assertThat(listBalances().subList(1, KEYS.size())).containsOnly(100L);
    assertThat(SnapshotScanner.readFirstKeys(client, RestoreIntervals.MARKER_PREFIX).entries())
        .isEmpty();
  }

  @Test
  void restoreThatIsStoppedDuringItsVerificationRestrictsNoShard() {
    RestoreRun.Source stopped =
        new RestoreRun.Source() {
          @Override
          public BackupIndex verifyBackup() throws IOException {
            return BackupIndex.verifyBackup(backupFile);
          }

          @Override
          public void loadRanges(
              RestoreRun.LoadRequest request, Consumer<RangeTask.Result> onLoaded)
              throws IOException {
            requireRunning();
          }

          @Override
          public void requireRunning() throws IOException {
            throw new InterruptedIOException("the job was stopped");
          }
        };

    assertThatThrownBy(() -> runRestore(stopped, false, false)).hasMessage("the job was stopped");
    assertThat(ShardControl.of(client).sendToAll(new ShardRequest.GetState(), TIMEOUT).join())
        .noneMatch(shard -> shard.mode().isRestricted());
  }

  @Test
  void rangeIsScannedAgainAfterItsTransactionHasTimedOut() {
    AtomicInteger attemptCount = new AtomicInteger();

    SnapshotScanner.scanRange(
        client,
        SnapshotScanner.OPTIONS,
        SnapshotScanner.ALL_KEYS,
        0,
        new ProgressReporter(SILENT, "Backing up", 1),
        scanner -> {
          if (attemptCount.incrementAndGet() == 1) {
            throw new ProbeKvException(ErrorCode.TXN_TIMEOUT, "the transaction is no longer open");
          }
          return scanner.readPage();
        });

    assertThat(attemptCount).hasValue(2);
  }

  private static BackupRun createRun(BackupDestination destination) {
    return new BackupRun(
        client,
        destination,
        new BackupLease(client, SILENT),
        new WallClockPoller(client, ClientOptions.DEFAULT),
        4,
        SILENT);
  }

  private static FileSource createSource(Path file) {
    return new FileSource(client, file, 4, directory, SILENT, SILENT);
  }

  private static void runRestore(
      RestoreRun.Source source, boolean resumes, boolean allowsPartialData)
      throws IOException, InterruptedException {
    RestoreOptions options = new RestoreOptions("", Key.of(""), resumes, allowsPartialData);
    new RestoreRun(client, ClientOptions.DEFAULT, options, 0).restoreBackup(source);
  }

  private static List<Long> listBalances() {
    return KEYS.stream().map(key -> client.getLong(key.toString())).toList();
  }
}
