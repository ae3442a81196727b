package io.probekv.cli.backup;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.feed.FeedCursor;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.Write;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Verifies a backup, loads it into a cluster, and checks that the cluster equals it. */
@Command(name = "restore", description = "Load a backup into an empty cluster of any size.")
public final class RestoreCommand implements Callable<Integer> {
  @Mixin ClusterAccess cluster = new ClusterAccess();

  @Parameters(paramLabel = "PATH", description = "The backup file or directory.")
  Path path = Path.of("");

  @Option(
      names = "--time",
      paramLabel = "TIME",
      description =
          "Restore the state at this ISO-8601 time, such as 2027-01-08T14:30:00Z, or at this timestamp of the change feed (default: the latest).")
  @Nullable String time;

  @Option(
      names = "--prefix",
      paramLabel = "P",
      description = "Restore only the keys that start with P. The cluster may have other keys.")
  String prefixText = "";

  @Option(
      names = "--resume",
      description = "Continue an interrupted restore of the same backup. No key is replaced.")
  boolean resume;

  @Option(
      names = "--allow-partial",
      description = "Accept a time at which the backup's cluster held an incomplete restore.")
  boolean allowsPartialData;

  @Option(
      names = "--temp-dir",
      paramLabel = "D",
      description = "Where to sort the backup's changes (default: the system's directory).")
  Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Long requestedTimestamp = time == null ? null : parseTime(time);
    Key prefix = Key.of(prefixText);
    try (ProbeKvClient client = cluster.connectClient();
        ResumedMonitors resumedMonitors = new ResumedMonitors()) {
      if (resume) {
        resumedMonitors.startMonitors(client, prefix, spec.commandLine().getErr());
      } else {
        requireNoKeys(client, prefix);
      }
      BackupIndex index = VerifyBackupCommand.verifyBackup(path, spec.commandLine());
      if (requestedTimestamp != null && !isTimestamp(Objects.requireNonNull(time))) {
        requestedTimestamp = index.getWallClocks().convertToTimestamp(requestedTimestamp);
      }
      Long startedTimestamp =
          !resume
              ? null
              : RestoreMarker.findTimestamp(
                  index.getState().header(),
                  prefix,
                  SnapshotScanner.readAllKeys(client, RestoreMarker.PREFIX));
      long timestamp =
          chooseTimestamp(
              index, requestedTimestamp != null ? requestedTimestamp : startedTimestamp);
      String interval = RestoreIntervals.readFrom(index).findInterval(timestamp);
      if (interval != null && !allowsPartialData) {
        throw new IllegalStateException(
            "in " + path + ", " + interval + "; choose another --time, or pass --allow-partial");
      }
      TargetTime.advancePast(client, cluster.connection.createClientOptions(), prefix, timestamp);
      try (RestorePoint point =
          new RestorePoint(
              index, timestamp, prefix, RestorePoint.MAX_BUFFERED_BYTES, temporaryDirectory)) {
        long keyCount =
            restorePoint(
                client,
                point,
                resumedMonitors,
                Objects.equals(startedTimestamp, timestamp),
                interval != null);
        spec.commandLine()
            .getOut()
            .printf(
                Locale.ROOT,
                "Restored %,d keys as of %s%n",
                keyCount,
                FeedCursor.toInstant(index.getWallClocks().convertToUnixMicros(timestamp)));
      }
    }
    return 0;
  }

  /** Returns the number of keys. */
  private long restorePoint(
      ProbeKvClient client,
      RestorePoint point,
      ResumedMonitors resumedMonitors,
      boolean isStarted,
      boolean isPartial)
      throws IOException, InterruptedException {
    PrintWriter messages = spec.commandLine().getErr();
    int threadCount = cluster.getThreadCount(client, ClusterAccess.RESTORE_THREADS_PER_SERVER);
    if (isStarted) {
      if (client.getLong(new RestoreMarker(point).getRunKey().toString()) == 0) {
        throw new IllegalStateException(
            "release 1.0.0 or earlier began this restore; resume it with that release's command");
      }
    } else {
      requireNoKeys(client, point.prefix);
    }
    ProgressReporter progress =
        new ProgressReporter(messages, "Restoring", point.listRanges().size());
    try (RestoreWriteMonitor monitor = openMonitor(client, point, resumedMonitors, isStarted)) {
      RestoreMarker marker = monitor.getMarker();
      if (isStarted) {
        // The comparison would take the batches of an earlier run for an application's writes.
        writeMarker(client, marker, Objects::nonNull, List.of(marker.createRunWrite()));
        // The monitor has started, so it sees a delete that follows a range's comparison.
        RestoreAudit.checkCluster(
            client, point, /* isLoadComplete= */ false, threadCount, messages);
      }
      List<Write> startWrites =
          new ArrayList<>(
              isStarted ? List.of() : marker.listStartWrites(System.currentTimeMillis()));
      startWrites.add(monitor.createCursorWrite());
      writeMarker(client, marker, runId -> runId == null && !isStarted, startWrites);
      monitor.startCursorWrites();
      // Each thread keeps its loader, so that its ranges' waits for the feed overlap.
      Map<Thread, BackupLoader> loadersByThread = new ConcurrentHashMap<>();
      SlotRanges.processRanges(
          point.listRanges(),
          threadCount,
          index ->
              loadersByThread
                  .computeIfAbsent(
                      Thread.currentThread(),
                      unused ->
                          new BackupLoader(
                              client,
                              marker,
                              progress,
                              monitor::awaitCapacity,
                              monitor::checkDeletes))
                  .loadRange(index, point.openRange(index)));
      loadersByThread.values().forEach(loader -> loader.awaitBatches(0));
      monitor.startComparison();
      RestoreAudit.checkCluster(client, point, /* isLoadComplete= */ true, threadCount, messages);
      monitor.checkComparison();
      List<ScanEntry> markerEntries = SnapshotScanner.readAllKeys(client, RestoreMarker.PREFIX);
      List<Write> finalWrites = new ArrayList<>(marker.listDeletes(markerEntries));
      if (isPartial && !RestoreMarker.PREFIX.startsWith(point.prefix)) {
        // The prefix has excluded the marker of the source's incomplete restore.
        finalWrites.add(
            new Write.Put(Key.of(RestoreMarker.PREFIX + "partial-source"), new byte[] {'1'}, 0));
      }
      // Once the marker is known to be this run's, its absence means that a deletion has committed.
      writeMarker(client, marker, unused -> false, List.of());
      writeMarker(client, marker, Objects::isNull, finalWrites);
      try {
        monitor.checkMarkerDeletion();
      } catch (RuntimeException e) {
        // The marker makes backup refuse the cluster of a failed restore.
        writeMarker(
            client,
            marker,
            Objects::isNull,
            markerEntries.stream()
                .<Write>map(entry -> BackupEntry.fromScanEntry(entry).toWrite())
                .toList());
        throw e;
      }
      monitor.releaseLease();
    }
    return progress.getKeyCount();
  }

  private RestoreWriteMonitor openMonitor(
      ProbeKvClient client,
      RestorePoint point,
      ResumedMonitors resumedMonitors,
      boolean isStarted) {
    RestoreMarker marker = new RestoreMarker(point);
    RestoreWriteMonitor resumed = isStarted ? resumedMonitors.takeMonitor(marker) : null;
    if (resumed != null) {
      return resumed;
    }
    long cursorTimestamp = isStarted ? client.getLong(marker.getCursorKey().toString()) : 0;
    return new RestoreWriteMonitor(
        client, marker, point.prefix, cursorTimestamp, spec.commandLine().getErr());
  }

  /** Damage is never skipped silently: only an explicit time before it is restored. */
  private long chooseTimestamp(BackupIndex index, @Nullable Long requested) throws IOException {
    BackupState state = index.getState();
    IOException damage = index.findDamage();
    if (damage != null && (requested == null || requested > state.resolvedTimestamp())) {
      throw new IOException(
          damage.getMessage() + "; with --time, it is " + index.describeRestorableRange(), damage);
    }
    if (requested == null) {
      return state.resolvedTimestamp();
    }
    if (requested < state.getEarliestTimestamp() || requested > state.resolvedTimestamp()) {
      throw new IllegalStateException(
          "time "
              + FeedCursor.toInstant(index.getWallClocks().convertToUnixMicros(requested))
              + " is not in "
              + path
              + ", which is "
              + index.describeRestorableRange());
    }
    return requested;
  }

  private static boolean isTimestamp(String text) {
    return text.matches("\\d{15,18}");
  }

  private static long parseTime(String text) {
    if (isTimestamp(text)) {
      return Long.parseLong(text);
    }
    try {
      Instant instant = OffsetDateTime.parse(text).toInstant();
      return Math.addExact(
          Math.multiplyExact(instant.getEpochSecond(), 1_000_000L), instant.getNano() / 1000);
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "--time '"
              + text
              + "' is not an ISO-8601 time with a zone offset, such as 2027-01-08T14:30:00Z",
          e);
    }
  }

  /** Throws unless the marker's run id, or null, is this run's or passes {@code isAcceptable}. */
  static void writeMarker(
      ProbeKvClient client,
      RestoreMarker marker,
      Predicate<byte @Nullable []> isAcceptable,
      List<Write> writes) {
    try {
      RestoreTransactions.runTransaction(
              client,
              transaction ->
                  transaction
                      .getForUpdate(marker.getRunKey())
                      .thenApply(
                          runId -> {
                            if (!isAcceptable.test(runId)) {
                              marker.requireOwnRun(runId);
                            }
                            writes.forEach(transaction::write);
                            return true;
                          }))
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void requireNoKeys(ProbeKvClient client, Key prefix) {
    for (Key scanned : List.of(prefix, RestoreMarker.PREFIX)) {
      if (!SnapshotScanner.readFirstKeys(client, scanned).entries().isEmpty()) {
        throw new IllegalStateException(
            "the cluster is not empty"
                + (prefixText.isEmpty() ? "" : ": it has keys that start with " + scanned)
                + "; restore into a new cluster, or use --resume if the same restore was interrupted");
      }
    }
  }
}
