package io.probekv.core.expiry;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Merges the partitions of a view by the rule of {@link PartitionedStore}. */
public final class PartitionedView implements StoreView {
  private static final int MAX_BUFFERED_ENTRIES = 256;
  private static final int MAX_BUFFERED_BYTES = 64 << 10;

  private final StoreView view;
  private final int partitionMask;

  public PartitionedView(StoreView view, int partitionMask) {
    this.view = view;
    this.partitionMask = partitionMask;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return PartitionedStore.readValue(view::get, key, partitionMask);
  }

  @Override
  public void scan(KeyRange range, boolean isReverse, BiPredicate<byte[], byte[]> visitor) {
    if (range.start()[0] != StoreKeys.DATA_PREFIX) {
      view.scan(range, isReverse, visitor);
    } else if (!range.isEmpty()) {
      new Merge(isReverse, visitor).scanRange(range);
    }
  }

  @Override
  public void close() {
    view.close();
  }

  /** Reads one expiry partition in growing steps, because most scans end after a few keys. */
  private final class Cursor {
    final ArrayDeque<Map.Entry<byte[], byte[]>> entries = new ArrayDeque<>();
    private final boolean isReverse;
    private @Nullable KeyRange unreadRange;
    private int maxEntryCount = 1;
    private int bufferedBytes;

    Cursor(KeyRange range, boolean isReverse) {
      unreadRange = range;
      this.isReverse = isReverse;
    }

    byte[] getKey() {
      return entries.element().getKey();
    }

    /** Returns false at the end of the range. */
    boolean fillBuffer() {
      KeyRange range = unreadRange;
      if (!entries.isEmpty() || range == null || range.isEmpty()) {
        return !entries.isEmpty();
      }
      unreadRange = null;
      bufferedBytes = 0;
      view.scan(range, isReverse, (key, value) -> bufferEntry(range, key, value));
      maxEntryCount = Math.min(MAX_BUFFERED_ENTRIES, 4 * maxEntryCount);
      return !entries.isEmpty();
    }

    private boolean bufferEntry(KeyRange range, byte[] key, byte[] value) {
      bufferedBytes += key.length + value.length;
      boolean isFull = entries.size() + 1 == maxEntryCount || bufferedBytes >= MAX_BUFFERED_BYTES;
      if (isFull) {
        unreadRange =
            isReverse
                ? range.withMaxEnd(key)
                : range.withMinStart(Arrays.copyOf(key, key.length + 1));
      }
      byte[] mainKey = key.clone();
      StoreKeys.setPartition(mainKey, StoreKeys.MAIN_PARTITION);
      entries.add(Map.entry(mainKey, value));
      return !isFull;
    }
  }

  /** One scan of the main partition, between whose keys it visits those of the others. */
  private final class Merge {
    private final boolean isReverse;
    private final BiPredicate<byte[], byte[]> visitor;
    private final Comparator<byte[]> keyOrder;
    private final PriorityQueue<Cursor> cursors;
    private boolean continues = true;

    Merge(boolean isReverse, BiPredicate<byte[], byte[]> visitor) {
      this.isReverse = isReverse;
      this.visitor = visitor;
      Comparator<byte[]> ascending = Arrays::compareUnsigned;
      keyOrder = isReverse ? ascending.reversed() : ascending;
      cursors = new PriorityQueue<>(Comparator.comparing(Cursor::getKey, keyOrder));
    }

    void scanRange(KeyRange range) {
      for (int mask = partitionMask; mask != 0; mask &= mask - 1) {
        int index = Integer.numberOfTrailingZeros(mask);
        enqueueCursor(new Cursor(StoreKeys.getPartitionRange(range, index), isReverse));
      }
      view.scan(
          range,
          isReverse,
          (key, value) -> {
            visitKeysBefore(key);
            removeCopies(key);
            continues = continues && visitor.test(key, value);
            return continues;
          });
      visitKeysBefore(null);
    }

    /** Visits the expiry partitions' keys that precede {@code endKey}, or all if it is null. */
    private void visitKeysBefore(byte @Nullable [] endKey) {
      while (continues && !cursors.isEmpty()) {
        byte[] key = cursors.element().getKey();
        if (endKey != null && keyOrder.compare(key, endKey) >= 0) {
          return;
        }
        continues = visitor.test(key, Objects.requireNonNull(removeCopies(key)));
      }
    }

    /** Advances the cursors that are at {@code key}, and returns the copy that expires last. */
    private byte @Nullable [] removeCopies(byte[] key) {
      byte[] value = null;
      while (!cursors.isEmpty() && Arrays.equals(cursors.element().getKey(), key)) {
        Cursor cursor = cursors.remove();
        value = PartitionedStore.selectLater(value, cursor.entries.remove().getValue());
        enqueueCursor(cursor);
      }
      return value;
    }

    private void enqueueCursor(Cursor cursor) {
      if (cursor.fillBuffer()) {
        cursors.add(cursor);
      }
    }
  }
}
