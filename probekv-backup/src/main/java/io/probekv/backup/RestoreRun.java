package io.probekv.backup;

import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.TransactionOptions;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.internal.ShardControl;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.backup.RangeTask;
import io.probekv.protocol.backup.RestoreOptions;
import io.probekv.protocol.control.WriteMode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Verifies a backup and loads it into a cluster, in a command or in the servers' job. */
public final class RestoreRun {
  /** A backup, and the processes that read it. */
  public interface Source {
    /** Checks all of the backup, and throws unless some time is restorable. */
    BackupIndex verifyBackup() throws IOException, InterruptedException;

    /** Loads each range of {@code request}, and reports it once. */
    void loadRanges(LoadRequest request, Consumer<RangeTask.Result> onLoaded)
        throws IOException, InterruptedException;

    /** Throws if the operator has stopped the restore. */
    default void requireRunning() throws IOException {}
  }

  /**
   * The ranges of a verified backup to load as of its {@code timestamp}.
   *
   * @param startTimestamp that of {@link RestoreLock.Progress}
   * @param skippedSlots those that must be neither loaded nor compared
   */
  public record LoadRequest(
      BackupIndex index,
      long timestamp,
      Key prefix,
      List<Integer> rangeIndexes,
      long ownerId,
      long startTimestamp,
      List<RangeTask.Slots> skippedSlots) {
    RestorePoint openPoint(Path temporaryDirectory) throws IOException {
      RestorePoint point =
          new RestorePoint(
              index,
              timestamp,
              prefix,
              rangeIndexes,
              RestorePoint.MAX_BUFFERED_BYTES,
              temporaryDirectory);
      point.skipSlots(skippedSlots);
      return point;
    }
  }

  private final ProbeKvClient client;
  private final ClientOptions clientOptions;
  private final RestoreOptions options;
  private final long jobId;

  /** A job resumes its own earlier run without {@code --resume}. A command has the id 0. */
  public RestoreRun(
      ProbeKvClient client, ClientOptions clientOptions, RestoreOptions options, long jobId) {
    this.client = client;
    this.clientOptions = clientOptions;
    this.options = options;
    this.jobId = jobId;
  }

  /** Returns the message of success. */
  public String restoreBackup(Source source) throws IOException, InterruptedException {
    RestoreLock lock = new RestoreLock(client, options.prefix());
    WriteMode unfinished = lock.findUnfinishedMode();
    RestoreLock.Progress earlier =
        unfinished == null ? null : RestoreLock.decodeProgress(unfinished);
    RestoreLock.Progress complete = lock.findCompleteRestore();
    if (earlier == null && complete != null && isOwnJob(complete)) {
      return describeSuccess(complete.keyCount(), complete.timestamp());
    }
    if (earlier == null) {
      requireNoKeys();
    } else if (!options.resumes() && !isOwnJob(earlier)) {
      throw createUnfinishedError();
    }
    BackupIndex index = source.verifyBackup();
    long timestamp = chooseTimestamp(index, earlier);
    if (unfinished != null
        && earlier != null
        && !(earlier.backup().isSameBackup(index.getState().header())
            && earlier.timestamp() == timestamp
            && unfinished.prefix().equals(options.prefix()))) {
      throw createUnfinishedError();
    }
    if (index.getState().header().isFiltered() && !options.allowsPartialData()) {
      throw new IllegalStateException(
          index.getName()
              + " has only the keys that match its user's key patterns, and so only parts of some transactions; to restore those, pass --allow-partial");
    }
    String interval = RestoreIntervals.readFrom(index).findInterval(timestamp);
    if (interval != null && !options.allowsPartialData()) {
      throw new IllegalStateException(
          "in "
              + index.getName()
              + ", "
              + interval
              + "; choose another --time, or pass --allow-partial");
    }
    source.requireRunning();
    TargetTime.advancePast(client, clientOptions, options.prefix(), timestamp);
    source.requireRunning();
    if (earlier == null) {
      startRestore(lock, index, timestamp);
    }
    if (earlier == null || lock.takeOver(earlier, jobId)) {
      loadKeys(lock, source, index, interval != null);
    }
    lock.setPhase(RestoreLock.Phase.COMPLETE);
    if (lock.getEpochId() != lock.getProgress().epochId()) {
      throw new IllegalStateException(
          "the cluster has accepted a loss while the restore ended, and may lack keys; restore into a new cluster");
    }
    return describeSuccess(
        lock.getProgress().keyCount(), index.getWallClocks().convertToUnixMicros(timestamp));
  }

  /** Ends an interrupted restore, and returns the message of success. */
  public static String cancelRestore(ProbeKvClient client) throws IOException {
    if (!new RestoreLock(client, SnapshotScanner.ALL_KEYS).cancel()) {
      throw new IllegalStateException("the cluster has no incomplete restore");
    }
    return "The cluster accepts writes again. It keeps the restored keys, and backup refuses it until you delete those that start with "
        + RestoreIntervals.MARKER_PREFIX;
  }

  private boolean isOwnJob(RestoreLock.Progress progress) {
    return jobId != 0 && progress.jobId() == jobId;
  }

  private void startRestore(RestoreLock lock, BackupIndex index, long timestamp)
      throws IOException {
    lock.acquire(
        new RestoreLock.Progress(
            index.getState().header(),
            timestamp,
            Math.min(
                SnapshotScanner.readFirstKeys(client, options.prefix()).snapshotTimestamp(),
                1000 * System.currentTimeMillis()),
            jobId,
            RestoreLock.Phase.CHECKING,
            lock.getEpochId(),
            new byte[0],
            0));
    try {
      // An application may have written since the first check.
      requireNoKeys();
    } catch (RuntimeException e) {
      lock.setPhase(RestoreLock.Phase.CANCELLED);
      throw e;
    }
    lock.setPhase(RestoreLock.Phase.LOADING);
  }

  private void loadKeys(RestoreLock lock, Source source, BackupIndex index, boolean isPartial)
      throws IOException, InterruptedException {
    long timestamp = lock.getProgress().timestamp();
    Key marker =
        Key.of(
            RestoreIntervals.MARKER_PREFIX
                + "%016x-%s".formatted(index.getState().header().backupId(), timestamp));
    try {
      writeMarker(lock, new Write.Put(marker, new byte[] {'1'}, 0));
      boolean isLoaded = false;
      while (!isLoaded) {
        isLoaded = tryLoadMissingRanges(lock, source, index);
      }
      // The prefix may have excluded the marker of the source's incomplete restore.
      if (!isPartial || RestoreIntervals.MARKER_PREFIX.startsWith(options.prefix())) {
        writeMarker(lock, new Write.Delete(marker));
      }
    } catch (IOException | ProbeKvException e) {
      lock.checkOwner();
      throw new IOException(
          "the restore is incomplete, and the cluster refuses writes to its keys; run it again with --resume, or with --cancel: "
              + e.getMessage(),
          e);
    }
  }

  /** Returns false if the cluster has accepted a loss, so that every range must be loaded again. */
  private boolean tryLoadMissingRanges(RestoreLock lock, Source source, BackupIndex index)
      throws IOException, InterruptedException {
    RestoreLock.Progress progress = lock.getProgress();
    BitSet loaded = BitSet.valueOf(progress.loadedRanges());
    try {
      source.loadRanges(
          new LoadRequest(
              index,
              progress.timestamp(),
              options.prefix(),
              SlotRanges.listIndexes(options.prefix()).stream()
                  .filter(i -> !loaded.get(i))
                  .toList(),
              lock.getOwnerId(),
              progress.startTimestamp(),
              lock.getSkippedSlots()),
          lock::recordRange);
    } catch (IOException e) {
      // A loss between a range's load and its comparison fails that.
      if (lock.confirmRanges()) {
        throw e;
      }
      return false;
    }
    return lock.confirmRanges();
  }

  private void writeMarker(RestoreLock lock, Write write) throws IOException {
    if (!lock.coversKey(write.key())) {
      // The marker's shard is complete, or has a mode of cluster version 3 with a prefix.
      client.runTransactionWithoutResult(
          TransactionOptions.DEFAULT.withIdempotent(true), transaction -> transaction.write(write));
      return;
    }
    SlotRanges.awaitValue(
        ShardControl.of(client)
            .loadWrites(
                lock.getOwnerId(), WriteList.copyOf(List.of(write)), Duration.ofMinutes(2)));
  }

  /** Damage is never skipped silently: only an explicit time before it is restored. */
  private long chooseTimestamp(BackupIndex index, RestoreLock.@Nullable Progress earlier)
      throws IOException {
    BackupState state = index.getState();
    Long requested =
        earlier != null && earlier.backup().isSameBackup(state.header())
            ? Long.valueOf(earlier.timestamp())
            : null;
    if (!options.time().isEmpty()) {
      long time = parseTime(options.time());
      requested =
          isTimestamp(options.time()) ? time : index.getWallClocks().convertToTimestamp(time);
    }
    if (requested == null || requested > state.resolvedTimestamp()) {
      index.requireUndamaged();
    }
    if (requested == null) {
      return state.resolvedTimestamp();
    }
    if (requested < state.getEarliestTimestamp() || requested > state.resolvedTimestamp()) {
      throw new IllegalStateException(
          "time "
              + FeedCursor.toInstant(index.getWallClocks().convertToUnixMicros(requested))
              + " is not in "
              + index.getName()
              + ", which is "
              + index.describeRestorableRange());
    }
    return requested;
  }

  private static boolean isTimestamp(String text) {
    return text.matches("\\d{15,18}");
  }

  /** Returns a timestamp, or a Unix time in microseconds. */
  public static long parseTime(String text) {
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

  private void requireNoKeys() {
    for (Key scanned : List.of(options.prefix(), RestoreIntervals.MARKER_PREFIX)) {
      if (!SnapshotScanner.readFirstKeys(client, scanned).entries().isEmpty()) {
        throw new IllegalStateException(
            "the cluster is not empty"
                + (options.prefix().getKeyLength() == 0
                    ? ""
                    : ": it has keys that start with " + scanned)
                + "; restore into a new cluster");
      }
    }
  }

  private static IllegalStateException createUnfinishedError() {
    return new IllegalStateException(
        "the cluster is not empty: it holds an incomplete restore; continue that with --resume and the same backup, --time"
            + " and --prefix, or end it with --cancel");
  }

  private static String describeSuccess(long keyCount, long unixMicros) {
    return String.format(
        Locale.ROOT, "Restored %,d keys as of %s", keyCount, FeedCursor.toInstant(unixMicros));
  }
}
