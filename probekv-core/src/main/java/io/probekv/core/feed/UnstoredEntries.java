package io.probekv.core.feed;

import io.probekv.protocol.feed.FeedEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Feed entries in the order of their application, which is only roughly that of their timestamps.
 */
final class UnstoredEntries {
  private static final int ENTRY_OVERHEAD_BYTES = 100;

  private final List<FeedEntry> entries = new ArrayList<>();

  /** The highest timestamp up to each index, so that a reader visits only the newest entries. */
  private final LongArrayList maxTimestamps = new LongArrayList();

  private long heapBytes;

  long getHeapBytes() {
    return heapBytes;
  }

  List<FeedEntry> getEntries() {
    return entries;
  }

  void addEntry(FeedEntry entry) {
    long previousMax = maxTimestamps.isEmpty() ? 0 : maxTimestamps.topLong();
    entries.add(entry);
    heapBytes += ENTRY_OVERHEAD_BYTES + entry.getSizeBytes();
    maxTimestamps.add(Math.max(previousMax, entry.timestamp()));
  }

  /** Adds the entries from {@code firstTimestamp} to {@code lastTimestamp} to {@code output}. */
  void collectEntries(long firstTimestamp, long lastTimestamp, List<FeedEntry> output) {
    for (int i = entries.size() - 1; i >= 0 && maxTimestamps.getLong(i) >= firstTimestamp; i--) {
      FeedEntry entry = entries.get(i);
      if (entry.timestamp() >= firstTimestamp && entry.timestamp() <= lastTimestamp) {
        output.add(entry);
      }
    }
  }
}
