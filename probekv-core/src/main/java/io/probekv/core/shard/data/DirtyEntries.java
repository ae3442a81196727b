package io.probekv.core.shard.data;

import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreWriter;
import io.probekv.protocol.Decimals;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The journal entries that one replica has written since its last checkpoint. Later writes change
 * them in place, until a checkpoint takes them.
 */
final class DirtyEntries {
  static final long NO_POSITION = Long.MAX_VALUE;

  private static final int INITIAL_KEY_BYTES = 64;

  private LongArrayList positions = new LongArrayList();
  private long firstPosition = NO_POSITION;
  private long sizeBytes;

  /** Returns {@link #NO_POSITION} if there is no entry. */
  long getFirstPosition() {
    return firstPosition;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns whether this replica's {@code entry}, or its copy in the journal, is dirty. */
  boolean contains(TableEntry entry) {
    return entry.getJournalPosition() >= firstPosition && entry.isWritten();
  }

  void addEntry(long position, int entryBytes) {
    positions.add(position);
    firstPosition = Math.min(firstPosition, position);
    sizeBytes += entryBytes;
  }

  /** Counts other memory that the next checkpoint frees. */
  void addBytes(int byteCount) {
    sizeBytes += byteCount;
  }

  /** Removes all entries. The journal must retain them until the batch has been written. */
  StoreBatch takeBatch(SegmentRing journal) {
    LongArrayList taken = positions;
    SegmentRing segments = journal.shareSegments();
    positions = new LongArrayList(taken.size() + taken.size() / 8);
    firstPosition = NO_POSITION;
    sizeBytes = 0;
    return writer -> writeEntries(taken, segments, writer);
  }

  /** Runs off the loop, and writes each key once. */
  private static void writeEntries(LongArrayList positions, SegmentRing ring, StoreWriter writer) {
    TableEntry entry = new TableEntry();
    byte[] key = new byte[INITIAL_KEY_BYTES];
    byte[] counter = new byte[1 + Decimals.MAX_LENGTH];
    for (int i = 0; i < positions.size(); i++) {
      if (!entry.moveTo(ring, positions.getLong(i)).isWritten()) {
        continue;
      }
      byte[] bytes = entry.getBytes();
      int keyLength = StoreKeys.DATA_HEADER_BYTES + entry.getKeyLength();
      key = keyLength > key.length ? new byte[2 * keyLength] : key;
      StoreKeys.writeDataHeader(entry.getSlot(), key, 0);
      System.arraycopy(
          bytes, entry.getKeyOffset(), key, StoreKeys.DATA_HEADER_BYTES, entry.getKeyLength());
      int field = entry.getValueField();
      if (ValueFields.isMissing(bytes, field)) {
        writer.delete(Arrays.copyOf(key, keyLength));
      } else if (ValueFields.isCounter(bytes, field)) {
        int length = ValueFields.formatCounter(ValueFields.getCounter(bytes, field), counter);
        writer.put(key, 0, keyLength, counter, 0, length);
      } else {
        int offset = field + ValueFields.STORED_HEADER_BYTES;
        writer.put(key, 0, keyLength, bytes, offset, ValueFields.getStoredLength(bytes, field));
      }
    }
  }
}
