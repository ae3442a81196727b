package io.probekv.cli.backup;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.Write;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The keys that exist in a cluster from the start of a restore until it succeeds: a start time, the
 * id of the only run that may write, the number of written persistent keys, and for each range the
 * number of loaded keys with a TTL. A range loads those in key order, so that number tells an
 * expired key from one that is not loaded yet. All of the marker's keys are in one slot.
 */
final class RestoreMarker {
  static final Key PREFIX = Key.of("{probekv:restore}:");

  private final Key counterKey;
  private final Key startTimeKey;
  private final Key progressPrefix;
  private final Key runKey;
  private final Key hashSumKey;
  private final Key cursorKey;
  private final byte[] runId = Decimals.formatLong(new SecureRandom().nextLong() | 1);

  RestoreMarker(RestorePoint point) {
    this(formatBackupName(point.index.getState().header(), point.prefix) + point.timestamp);
  }

  private RestoreMarker(String name) {
    counterKey = Key.of(name);
    startTimeKey = Key.of(name + ":start-time");
    hashSumKey = Key.of(name + ":hash-sum");
    cursorKey = Key.of(name + ":cursor");
    runKey = Key.of(name + ":run");
    progressPrefix = Key.of(name + ":range-");
  }

  /** Returns the timestamp of an unfinished restore of this backup and {@code prefix}, or null. */
  static @Nullable Long findTimestamp(
      BackupBlock.Header header, Key prefix, List<ScanEntry> markerEntries) {
    Pattern counter =
        Pattern.compile(Pattern.quote(formatBackupName(header, prefix)) + "(\\d{1,18})");
    for (ScanEntry entry : markerEntries) {
      Matcher parts = counter.matcher(entry.key().toString());
      if (parts.matches()) {
        return Long.parseLong(parts.group(1));
      }
    }
    return null;
  }

  /** Lists the unfinished restores of any backup with {@code prefix}. */
  static List<RestoreMarker> listMarkers(Key prefix, List<ScanEntry> markerEntries) {
    Pattern counter = Pattern.compile(".*" + formatPrefixName(prefix) + "\\d{1,18}");
    return markerEntries.stream()
        .map(entry -> entry.key().toString())
        .filter(counter.asMatchPredicate())
        .map(RestoreMarker::new)
        .toList();
  }

  private static String formatBackupName(BackupBlock.Header header, Key prefix) {
    return "%s%016x-%016x%s"
        .formatted(PREFIX, header.clusterId(), header.backupId(), formatPrefixName(prefix));
  }

  private static String formatPrefixName(Key prefix) {
    return "-%08x-".formatted(BlockReader.computeChecksum(prefix.getBytes()));
  }

  boolean isOwnKey(Key key) {
    return key.equals(counterKey)
        || key.equals(runKey)
        || key.equals(cursorKey)
        || key.equals(hashSumKey)
        || key.equals(startTimeKey)
        || key.startsWith(progressPrefix);
  }

  /** All runs of a restore share one lease, so that a killed run leaves none of its own. */
  long getLeaseId() {
    return UUID.nameUUIDFromBytes(counterKey.getBytes()).getMostSignificantBits();
  }

  /**
   * Holds the sum of {@link #hashKey} over the persistent keys, in which a created and a deleted
   * key do not cancel.
   */
  Key getHashSumKey() {
    return hashSumKey;
  }

  /** Has 24 bits, so that no sum overflows. */
  static long hashKey(Key key) {
    return Integer.toUnsignedLong(BlockReader.computeChecksum(key.getBytes())) >>> Byte.SIZE;
  }

  /**
   * Returns the restore's age from the entry of {@link #getStartTimeKey}. Shard time stops while no
   * replica runs, and a wall clock can be set back, so the larger reading counts.
   */
  static long computeAgeMs(BackupEntry startTime, long wallClockMs) {
    return Math.max(
        Limits.MAX_TTL_MS - startTime.ttlMs(),
        wallClockMs - Decimals.parseLong(startTime.value()).orElse(wallClockMs));
  }

  /** Counts the persistent keys. It exists throughout the restore. */
  Key getCounterKey() {
    return counterKey;
  }

  /** Counts a range's loaded keys with a TTL. */
  Key getProgressKey(int rangeIndex) {
    return Key.of(progressPrefix.toString() + rangeIndex);
  }

  /** Until the load ends, it holds a timestamp up to which no application has written a key. */
  Key getCursorKey() {
    return cursorKey;
  }

  Write createCursorWrite(long timestamp) {
    return new Write.Put(cursorKey, Decimals.formatLong(timestamp), 0);
  }

  Key getRunKey() {
    return runKey;
  }

  Write createRunWrite() {
    return new Write.Put(runKey, runId, 0);
  }

  /** Throws unless {@code storedRunId}, the value of {@link #getRunKey}, is this run's. */
  void requireOwnRun(byte @Nullable [] storedRunId) {
    if (!Arrays.equals(storedRunId, runId)) {
      throw new IllegalStateException("another run has resumed or ended this restore");
    }
  }

  Key getStartTimeKey() {
    return startTimeKey;
  }

  List<Write> listStartWrites(long wallClockMs) {
    return List.of(
        createRunWrite(),
        new Write.Add(counterKey, 0, Write.NO_FLOOR),
        new Write.Put(startTimeKey, Decimals.formatLong(wallClockMs), Limits.MAX_TTL_MS));
  }

  List<Write> listDeletes(List<ScanEntry> markerEntries) {
    return markerEntries.stream()
        .map(ScanEntry::key)
        .filter(this::isOwnKey)
        .<Write>map(Write.Delete::new)
        .toList();
  }
}
