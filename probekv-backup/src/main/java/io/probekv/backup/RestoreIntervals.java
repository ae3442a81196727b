package io.probekv.backup;

import io.probekv.client.feed.FeedCursor;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.control.WriteMode;
import io.probekv.protocol.feed.FeedEntry;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The times at which a backup's cluster had partial data. Neither the change feed nor a read-only
 * user sees the write mode, so a restore also keeps a <em>marker</em> key until it succeeds.
 */
final class RestoreIntervals {
  static final Key MARKER_PREFIX = WriteMode.RESTORE_MARKER_PREFIX;

  private static final long UNKNOWN_START = 0;
  private static final long UNFINISHED = Long.MAX_VALUE;

  private final Set<Key> markerKeys = new HashSet<>();

  /** A start is inclusive, and an end exclusive. */
  private final NavigableMap<Long, Long> endsByStart = new TreeMap<>();

  static RestoreIntervals readFrom(BackupIndex index) throws IOException {
    RestoreIntervals intervals = new RestoreIntervals();
    for (BackupIndex.ChangeBlock block : index.listChangeBlocks()) {
      block.forEachEntry(intervals::addEntry);
    }
    return intervals;
  }

  /** Adds a marker's {@code key} whose creation may precede the first entry. */
  void addExistingKey(Key key) {
    markerKeys.add(key);
    endsByStart.put(UNKNOWN_START, UNFINISHED);
  }

  /** Entries must be added in timestamp order. */
  void addEntry(FeedEntry entry) {
    if (!(entry.decodeContent() instanceof FeedEntry.Writes part)) {
      return;
    }
    boolean hadMarker = !markerKeys.isEmpty();
    for (Write write : part.writes()) {
      if (write instanceof Write.Delete) {
        markerKeys.remove(write.key());
      } else if (write.key().startsWith(MARKER_PREFIX)) {
        markerKeys.add(write.key());
      }
    }
    if (hadMarker && markerKeys.isEmpty()) {
      endsByStart.put(endsByStart.lastKey(), entry.timestamp());
    } else if (!hadMarker && !markerKeys.isEmpty()) {
      endsByStart.put(entry.timestamp(), UNFINISHED);
    }
  }

  List<String> describeIntervals() {
    return endsByStart.entrySet().stream().map(RestoreIntervals::describeInterval).toList();
  }

  /** Describes the interval that contains {@code timestamp}, or returns null. */
  @Nullable String findInterval(long timestamp) {
    Map.Entry<Long, Long> interval = endsByStart.floorEntry(timestamp);
    return interval != null && timestamp < interval.getValue() ? describeInterval(interval) : null;
  }

  private static String describeInterval(Map.Entry<Long, Long> interval) {
    return "the cluster held an incomplete restore from "
        + (interval.getKey() == UNKNOWN_START
            ? "before this run"
            : FeedCursor.toInstant(interval.getKey()))
        + " until "
        + (interval.getValue() == UNFINISHED
            ? "the backup's end"
            : FeedCursor.toInstant(interval.getValue()));
  }
}
