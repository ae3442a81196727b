package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One read of a snapshot of RocksDB and of the buffered batches that follow it. */
final class OverlayReader {
  private final StoreView snapshot;
  private final List<BufferedBatch> batches;
  private int skippedDeletionCount;

  /** {@code batches} go from the oldest to the newest. */
  OverlayReader(StoreView snapshot, List<BufferedBatch> batches) {
    this.snapshot = snapshot;
    this.batches = batches;
  }

  /** Returns how many buffered deletions this reader's scan has stepped over. */
  int getSkippedDeletionCount() {
    return skippedDeletionCount;
  }

  byte @Nullable [] get(byte[] key) {
    for (int i = batches.size() - 1; i >= 0; i--) {
      BufferedBatch batch = batches.get(i);
      long[] references = batch.references();
      int index = batch.findCeilingIndex(key);
      if (index < references.length && batch.ring().compareKey(references[index], key) == 0) {
        return batch.ring().copyValue(references[index]);
      }
      for (KeyRange range : batch.deletedRanges()) {
        if (Arrays.compareUnsigned(key, range.start()) >= 0
            && Arrays.compareUnsigned(key, range.end()) < 0) {
          return null;
        }
      }
    }
    return snapshot.get(key);
  }

  /** Visits the key of every buffered put in {@code range}, in no order. Returns their number. */
  int visitBufferedKeys(KeyRange range, Consumer<byte[]> visitor) {
    int keyCount = 0;
    for (BufferedBatch batch : batches) {
      int endIndex = batch.findCeilingIndex(range.end());
      for (int i = batch.findCeilingIndex(range.start()); i < endIndex; i++) {
        if (!batch.ring().isDeletion(batch.references()[i])) {
          visitor.accept(batch.ring().copyKey(batch.references()[i]));
          keyCount++;
        }
      }
    }
    return keyCount;
  }

  /** Scans like {@link StoreView#scan}. Returns false if {@code visitor} did. */
  boolean scan(KeyRange range, boolean isReverse, BiPredicate<byte[], byte[]> visitor) {
    Merge merge = new Merge(isReverse, visitor);
    // What remains of the range below each batch's deletions, in ascending order.
    List<KeyRange> parts = range.isEmpty() ? List.of() : List.of(range);
    for (int i = batches.size() - 1; i >= 0; i--) {
      for (KeyRange part : parts) {
        merge.addCursor(i, part);
      }
      for (KeyRange deleted : batches.get(i).deletedRanges()) {
        parts = subtractRange(parts, deleted);
      }
    }
    if (isReverse) {
      parts = new ArrayList<>(parts);
      Collections.reverse(parts);
    }
    for (int i = 0; i < parts.size() && !merge.isStopped; i++) {
      snapshot.scan(parts.get(i), isReverse, merge::visitStoredEntry);
    }
    while (!merge.isStopped && !merge.cursors.isEmpty()) {
      merge.visitNextBufferedKey();
    }
    return !merge.isStopped;
  }

  private static List<KeyRange> subtractRange(List<KeyRange> parts, KeyRange deleted) {
    if (deleted.isEmpty()) {
      return parts;
    }
    List<KeyRange> remainder = new ArrayList<>();
    for (KeyRange part : parts) {
      remainder.add(part.withMaxEnd(deleted.start()));
      remainder.add(part.withMinStart(deleted.end()));
    }
    remainder.removeIf(KeyRange::isEmpty);
    return remainder;
  }

  /** Steps through the entries of one batch, from {@code index} until {@code endIndex}. */
  private static final class Cursor {
    final BufferedBatch batch;
    final int batchIndex;
    final int endIndex;
    int index;

    Cursor(BufferedBatch batch, int batchIndex, int index, int endIndex) {
      this.batch = batch;
      this.batchIndex = batchIndex;
      this.index = index;
      this.endIndex = endIndex;
    }

    long getReference() {
      return batch.references()[index];
    }
  }

  /** Merges the buffered entries into the snapshot's. */
  private final class Merge {
    final PriorityQueue<Cursor> cursors = new PriorityQueue<>(this::compareCursors);
    boolean isStopped;
    private final int direction;
    private final BiPredicate<byte[], byte[]> visitor;

    Merge(boolean isReverse, BiPredicate<byte[], byte[]> visitor) {
      direction = isReverse ? -1 : 1;
      this.visitor = visitor;
    }

    void addCursor(int batchIndex, KeyRange range) {
      BufferedBatch batch = batches.get(batchIndex);
      int startIndex = batch.findCeilingIndex(range.start());
      int endIndex = batch.findCeilingIndex(range.end());
      if (startIndex < endIndex) {
        cursors.add(
            direction > 0
                ? new Cursor(batch, batchIndex, startIndex, endIndex)
                : new Cursor(batch, batchIndex, endIndex - 1, startIndex - 1));
      }
    }

    boolean visitStoredEntry(byte[] key, byte[] value) {
      for (Cursor next = cursors.peek(); next != null; next = cursors.peek()) {
        int order = direction * next.batch.ring().compareKey(next.getReference(), key);
        if (order > 0) {
          break;
        }
        visitNextBufferedKey();
        if (order == 0 || isStopped) {
          return !isStopped;
        }
      }
      isStopped = !visitor.test(key, value);
      return !isStopped;
    }

    /** Visits the newest entry of the next key, and skips its older ones. */
    void visitNextBufferedKey() {
      EntryRing ring = cursors.element().batch.ring();
      long reference = cursors.element().getReference();
      do {
        Cursor cursor = cursors.remove();
        cursor.index += direction;
        if (cursor.index != cursor.endIndex) {
          cursors.add(cursor);
        }
      } while (!cursors.isEmpty()
          && ring.compareKeys(cursors.element().getReference(), reference) == 0);
      byte[] value = ring.copyValue(reference);
      if (value == null) {
        skippedDeletionCount++;
      } else {
        isStopped = !visitor.test(ring.copyKey(reference), value);
      }
    }

    private int compareCursors(Cursor left, Cursor right) {
      int order = left.batch.ring().compareKeys(left.getReference(), right.getReference());
      return order != 0 ? direction * order : right.batchIndex - left.batchIndex;
    }
  }
}
