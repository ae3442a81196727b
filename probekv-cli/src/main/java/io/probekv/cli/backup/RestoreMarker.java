package io.probekv.cli.backup;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The keys that exist in a cluster from the start of a restore until it succeeds: a start time, and
 * one counter of written keys for each TTL class. Class 0 is the persistent keys, and class {@code
 * n} is the TTLs that have {@code n} significant bits. All of them are in one slot.
 */
final class RestoreMarker {
  static final Key PREFIX = Key.of("{probekv:restore}:");
  static final int TTL_CLASS_COUNT = getTtlClass(Limits.MAX_TTL_MS) + 1;

  private final List<Key> counterKeys;
  private final Key startTimeKey;

  RestoreMarker(RestorePoint point) {
    String name = formatBackupName(point.index.getState().header(), point.prefix) + point.timestamp;
    counterKeys =
        IntStream.range(0, TTL_CLASS_COUNT)
            .mapToObj(ttlClass -> Key.of(ttlClass == 0 ? name : name + ":ttl-" + ttlClass))
            .toList();
    startTimeKey = Key.of(name + ":start-time");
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

  private static String formatBackupName(BackupBlock.Header header, Key prefix) {
    return "%s%016x-%016x-%08x-"
        .formatted(
            PREFIX,
            header.clusterId(),
            header.backupId(),
            BlockReader.computeChecksum(prefix.getBytes()));
  }

  boolean isOwnKey(Key key) {
    return findCountedClass(key) >= 0 || key.equals(startTimeKey);
  }

  static int getTtlClass(long ttlMs) {
    return Long.SIZE - Long.numberOfLeadingZeros(ttlMs);
  }

  /** Returns whether a key of {@code ttlClass} may have expired within {@code ageMs}. */
  static boolean mayHaveExpired(int ttlClass, long ageMs) {
    return ttlClass != 0 && ttlClass <= getTtlClass(ageMs);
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

  /** The counter of class 0 exists throughout the restore. */
  Key getCounterKey(int ttlClass) {
    return counterKeys.get(ttlClass);
  }

  /** Returns the class that {@code key} counts, or -1. */
  int findCountedClass(Key key) {
    return key.startsWith(PREFIX) ? counterKeys.indexOf(key) : -1;
  }

  Key getStartTimeKey() {
    return startTimeKey;
  }

  List<Write> listStartWrites(long wallClockMs) {
    return List.of(
        new Write.Add(getCounterKey(0), 0, Write.NO_FLOOR),
        new Write.Put(startTimeKey, Decimals.formatLong(wallClockMs), Limits.MAX_TTL_MS));
  }

  List<Write> listDeletes() {
    List<Write> deletes = new ArrayList<>(List.of(new Write.Delete(startTimeKey)));
    counterKeys.forEach(key -> deletes.add(new Write.Delete(key)));
    return deletes;
  }
}
