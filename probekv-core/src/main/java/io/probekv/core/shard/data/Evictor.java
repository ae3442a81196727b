package io.probekv.core.shard.data;

import io.probekv.core.collection.HashIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Keeps the three rings of a {@link ValueTable} within one limit, in steps of a few microseconds.
 *
 * <p>Resident entries may take three quarters of it, and the journal and the undo log share the
 * rest equally. The journal cannot be evicted past a change that the store lacks. It then takes
 * space from the undo log, and after that from the resident entries.
 */
final class Evictor {
  private static final int MAX_STEP_BYTES = 32 << 10;
  private static final int MIN_UNDO_DIVISOR = 8;

  /** Bounds how much is copied before anything is freed, if all the oldest entries have credit. */
  private static final int MAX_COPY_BUDGET_BYTES = 256 << 10;

  private final EntryRings rings;
  private final HashIndex index;
  private final UndoLog undoLog;
  private final long limitBytes;
  private final int stepBytes;
  private final List<LongSupplier> evictionLimits = new ArrayList<>();

  /** A lower bound of {@link #computeEvictionLimit}, which never decreases. */
  private long knownEvictionLimit;

  // The records of the current step, and the hashes of those that the index has.
  private final long[] stepPositions;
  private final int[] stepHashes;

  private long lastDroppedWritePosition;
  private long copyBudgetBytes;

  /** Keeps the compiler from dropping the prefetching loads. */
  @SuppressWarnings("UnusedVariable")
  private long touchedSum;

  Evictor(EntryRings rings, HashIndex index, UndoLog undoLog, long limitBytes) {
    this.rings = rings;
    this.index = index;
    this.undoLog = undoLog;
    this.limitBytes = limitBytes;
    stepBytes = (int) Math.min(MAX_STEP_BYTES, limitBytes / 32);
    copyBudgetBytes = getMaxCopyBudgetBytes();
    stepPositions = new long[stepBytes / TableEntry.LINE_BYTES + 1];
    stepHashes = new int[stepPositions.length];
  }

  void addEvictionLimit(LongSupplier limit) {
    evictionLimits.add(limit);
  }

  void removeEvictionLimit(LongSupplier limit) {
    evictionLimits.remove(limit);
  }

  /** Returns the highest journal position of a written entry that has left the table. */
  long getLastDroppedWritePosition() {
    return lastDroppedWritePosition;
  }

  /** Returns the size up to which the journal can grow without exceeding the limit. */
  long getMaxJournalBytes() {
    return limitBytes - limitBytes / MIN_UNDO_DIVISOR;
  }

  boolean isOverLimit() {
    long minPosition = rings.journal.getTail() - getMaxJournalBytes();
    return knownEvictionLimit < minPosition && computeEvictionLimit() < minPosition;
  }

  /** Returns whether the entry at {@code address} will soon be evicted, at the current rates. */
  boolean isNearEviction(int address) {
    SegmentRing ring = rings.getRing(EntryRings.isResident(address));
    return rings.getPosition(address) - ring.getHead() + limitBytes - getUsedBytes()
        < ring.getUsedBytes() / 4;
  }

  /**
   * Evicts if the rings exceed the limit. That invalidates every {@link TableEntry} and address.
   */
  void makeRoom() {
    if (getUsedBytes() > limitBytes) {
      long evictionLimit = computeEvictionLimit();
      boolean hasEvicted = true;
      while (hasEvicted && getUsedBytes() > limitBytes - stepBytes) {
        hasEvicted = evictStep(evictionLimit);
      }
    }
  }

  private boolean evictStep(long evictionLimit) {
    boolean isBlocked = rings.journal.getHead() >= evictionLimit;
    long residentBytes = rings.resident.getUsedBytes();
    long maxUndoBytes =
        Math.max(limitBytes / MIN_UNDO_DIVISOR, isBlocked ? 0 : rings.journal.getUsedBytes());
    if (undoLog.hasObsoleteSegment()) {
      undoLog.evictSegment();
    } else if (residentBytes > limitBytes / 4 * 3
        || rings.residentGarbageBytes > residentBytes / 2) {
      evictEntries(true, Long.MAX_VALUE);
    } else if (undoLog.getUsedBytes() > maxUndoBytes) {
      undoLog.evictSegment();
    } else if (!isBlocked) {
      evictEntries(false, evictionLimit);
    } else if (residentBytes > 0) {
      evictEntries(true, Long.MAX_VALUE);
    } else {
      return false;
    }
    return true;
  }

  /** Evicts at least one entry, and about one step's, before {@code evictionLimit}. */
  private void evictEntries(boolean isResident, long evictionLimit) {
    SegmentRing ring = rings.getRing(isResident);
    TableEntry entry = new TableEntry();
    long end = Math.min(Math.min(evictionLimit, ring.getTail()), ring.getHead() + stepBytes + 1);
    int sum = ring.touchRange(ring.getHead(), end);
    int recordCount = 0;
    int indexedCount = 0;
    for (long position = ring.getHead(); position < end; ) {
      stepPositions[recordCount++] = position;
      stepHashes[indexedCount] = entry.moveTo(ring, position).getKeyHash();
      indexedCount += entry.getCredit() == TableEntry.UNINDEXED ? 0 : 1;
      position = ring.getNextRecord(position, entry.getSizeBytes());
    }
    // This pass is short and has no branch, so its misses overlap.
    for (int i = 0; i < indexedCount; i++) {
      sum += index.peekId(stepHashes[i]);
    }
    touchedSum = sum;
    int sizeBytes = 0;
    for (int i = 0; i < recordCount; i++) {
      sizeBytes = entry.moveTo(ring, stepPositions[i]).getSizeBytes();
      copyBudgetBytes = Math.min(getMaxCopyBudgetBytes(), copyBudgetBytes + sizeBytes / 4 * 3L);
      if (entry.getCredit() != TableEntry.UNINDEXED) {
        evictEntry(entry, EntryRings.toAddress(isResident, stepPositions[i]), sizeBytes);
      } else if (isResident) {
        rings.residentGarbageBytes -= sizeBytes;
      }
    }
    // The entries that were kept may have moved the tail, and with it what follows the last one.
    ring.advanceHead(ring.getNextRecord(stepPositions[recordCount - 1], sizeBytes));
  }

  private void evictEntry(TableEntry entry, int address, int sizeBytes) {
    int cell = index.getPosition(entry.getKeyHash(), address);
    long journalPosition = entry.getJournalPosition();
    if (entry.getCredit() > 0 && copyBudgetBytes > 0) {
      copyBudgetBytes -= sizeBytes;
      long position = rings.resident.appendRecord(sizeBytes);
      entry.copyTo(rings.resident, position, sizeBytes, entry.getCredit() - 1);
      index.setId(cell, EntryRings.toAddress(true, position));
    } else if (EntryRings.isResident(address)
        && entry.isWritten()
        && journalPosition >= rings.journal.getHead()) {
      // The store may still lack the value, so its copy in the journal takes over.
      int credit = entry.getCredit();
      entry.moveTo(rings.journal, journalPosition).setCredit(credit);
      index.setId(cell, EntryRings.toAddress(false, journalPosition));
    } else {
      index.removePosition(cell);
      undoLog.raiseHorizon(entry.getMaxTimestamp());
      if (entry.isWritten()) {
        lastDroppedWritePosition = Math.max(lastDroppedWritePosition, journalPosition);
      }
    }
  }

  private long computeEvictionLimit() {
    long limit = rings.journal.getTail();
    for (int i = 0; i < evictionLimits.size(); i++) {
      limit = Math.min(limit, evictionLimits.get(i).getAsLong());
    }
    knownEvictionLimit = limit;
    return limit;
  }

  private long getMaxCopyBudgetBytes() {
    return Math.min(MAX_COPY_BUDGET_BYTES, limitBytes / 4);
  }

  private long getUsedBytes() {
    return rings.getUsedBytes() + undoLog.getUsedBytes();
  }
}
