package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreWriter;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Copies batches into the ring of a {@link WriteBuffer}, and sorts them. It has one thread. */
final class BatchBuilder implements StoreWriter {
  /** A range deletion that followed {@code entryCount} of the batch's entries. */
  private record RangeDeletion(KeyRange range, int entryCount) {}

  private final EntryRing ring;
  private final WriteBuffer buffer;
  private final EntrySorter sorter;
  private final LongArrayList separatePuts = new LongArrayList();
  private final LongArrayList entries = new LongArrayList();
  private final List<RangeDeletion> deletions = new ArrayList<>();
  private long startPosition;
  private long firstUsedPosition;
  private @Nullable StoreWriter overflowWriter;
  private boolean hasOverflowed;

  BatchBuilder(int capacityBytes, WriteBuffer buffer) {
    this.buffer = buffer;
    ring = new EntryRing(capacityBytes);
    sorter = new EntrySorter(ring);
  }

  /**
   * Expands {@code batch}, and waits while the ring is full. If the batch exceeds the whole ring,
   * it goes to {@code overflowWriter} once the buffer is empty, and the result is null.
   */
  @Nullable BufferedBatch buildBatch(StoreBatch batch, StoreWriter overflowWriter) {
    this.overflowWriter = overflowWriter;
    hasOverflowed = false;
    startPosition = ring.getEndPosition();
    separatePuts.clear();
    entries.clear();
    deletions.clear();
    batch.writeTo(this);
    return hasOverflowed ? null : sortBatch();
  }

  @Override
  public void put(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
    if (reserveSpace(keyLength, valueLength)) {
      entries.add(ring.appendEntry(key, keyOffset, keyLength, value, valueOffset, valueLength));
    } else {
      getOverflowWriter().put(key, keyOffset, keyLength, value, valueOffset, valueLength);
    }
  }

  @Override
  public void putSeparately(byte[] key, byte[] value) {
    if (reserveSpace(key.length, value.length)) {
      separatePuts.add(ring.appendEntry(key, 0, key.length, value, 0, value.length));
    } else {
      getOverflowWriter().putSeparately(key, value);
    }
  }

  @Override
  public void delete(byte[] key) {
    if (reserveSpace(key.length, 0)) {
      entries.add(
          ring.appendEntry(key, 0, key.length, ByteArrays.EMPTY_ARRAY, 0, EntryRing.DELETION));
    } else {
      getOverflowWriter().delete(key);
    }
  }

  @Override
  public void deleteRange(KeyRange range) {
    if (hasOverflowed) {
      getOverflowWriter().deleteRange(range);
    } else {
      KeyRange copy = new KeyRange(range.start().clone(), range.end().clone());
      deletions.add(new RangeDeletion(copy, entries.size()));
    }
  }

  /** Returns false if the batch has moved to the overflow writer. */
  private boolean reserveSpace(int keyLength, int valueLength) {
    while (!hasOverflowed && !ring.hasSpace(keyLength, valueLength, firstUsedPosition)) {
      if (firstUsedPosition == startPosition) {
        moveToOverflowWriter();
      } else {
        firstUsedPosition = buffer.awaitFirstUsedPositionAbove(firstUsedPosition);
      }
    }
    return !hasOverflowed;
  }

  private void moveToOverflowWriter() {
    // Batches that only delete ranges use no part of the ring.
    buffer.awaitBatchCountBelow(1);
    hasOverflowed = true;
    StoreWriter writer = getOverflowWriter();
    separatePuts.forEach(
        reference ->
            writer.putSeparately(
                ring.copyKey(reference), Objects.requireNonNull(ring.copyValue(reference))));
    removeDeletedEntries(entries, false);
    deletions.forEach(deletion -> writer.deleteRange(deletion.range()));
    entries.forEach(reference -> BufferedBatch.writeEntry(ring, reference, writer));
    ring.truncate(startPosition);
  }

  private BufferedBatch sortBatch() {
    removeDeletedEntries(separatePuts, true);
    removeDeletedEntries(entries, false);
    entries.addAll(0, separatePuts);
    LongArrayList sorted = new LongArrayList(entries.size());
    sorter.visitNewestEntries(entries, sorted::add);
    sorted.trim();
    return new BufferedBatch(
        ring,
        sorted.elements(),
        deletions.stream().map(RangeDeletion::range).toList(),
        startPosition,
        ring.getEndPosition(),
        System.nanoTime());
  }

  /** Removes those of {@code references} that a later range deletion of the batch covers. */
  private void removeDeletedEntries(LongArrayList references, boolean precedeAllDeletions) {
    if (deletions.isEmpty()) {
      return;
    }
    int keptCount = 0;
    for (int i = 0; i < references.size(); i++) {
      long reference = references.getLong(i);
      if (!isDeleted(reference, precedeAllDeletions ? -1 : i)) {
        references.set(keptCount++, reference);
      }
    }
    references.size(keptCount);
  }

  private boolean isDeleted(long reference, int entryIndex) {
    for (int i = deletions.size() - 1; i >= 0 && deletions.get(i).entryCount() > entryIndex; i--) {
      if (BufferedBatch.containsKey(deletions.get(i).range(), ring, reference)) {
        return true;
      }
    }
    return false;
  }

  private StoreWriter getOverflowWriter() {
    return Objects.requireNonNull(overflowWriter);
  }
}
