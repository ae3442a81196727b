package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Ranges of users' keys that hold only tombstones, which scans skip. Without them, each poll of a
 * queue would step over every key that was ever taken from it. See
 * journal/decisions/deleted-keys.md.
 *
 * <p>A range lies within one slot, and has been empty from its sequence number until now: the
 * writer shortens it before a put into it becomes visible. Thread-safe.
 */
final class EmptyRanges {
  private static final int MAX_SLOT_COUNT = 512;

  /** A scan whose snapshot is older than the newest range of a slot still has the earlier ones. */
  private static final int MAX_RANGES_PER_SLOT = 4;

  /** A range that every put shortens. It serves scans once {@link #confirm} has been called. */
  static final class Candidate {
    private KeyRange range;
    private long firstSequence = Long.MAX_VALUE;

    private Candidate(KeyRange range) {
      this.range = range;
    }

    /**
     * Records that a read at or before {@code sequence}, begun after this candidate, found no key
     * below {@code end}.
     */
    synchronized void confirm(byte[] end, long sequence) {
      range = range.withMaxEnd(end);
      firstSequence = sequence;
    }

    private synchronized void excludeKey(byte[] key, int offset, int end) {
      if (Arrays.compareUnsigned(key, offset, end, range.start(), 0, range.start().length) >= 0
          && Arrays.compareUnsigned(key, offset, end, range.end(), 0, range.end().length) < 0) {
        range = new KeyRange(range.start(), Arrays.copyOfRange(key, offset, end));
      }
    }

    private synchronized @Nullable KeyRange findRange(long sequence) {
      return sequence >= firstSequence && !range.isEmpty() ? range : null;
    }
  }

  private final Map<Integer, List<Candidate>> candidatesBySlot = new ConcurrentHashMap<>();
  private final Set<Integer> slotsByAge = new LinkedHashSet<>();
  private volatile boolean isBatchOpen;
  private volatile boolean hasCandidates;

  /** Returns whether {@code range} has only users' keys of one slot. */
  static boolean isWithinSlot(KeyRange range) {
    int length = StoreKeys.DATA_HEADER_BYTES;
    return range.start()[0] != StoreKeys.METADATA_PREFIX
        && range.end().length >= length
        && Arrays.equals(range.start(), 0, length, range.end(), 0, length);
  }

  /** The writer calls it for each put of a batch, and {@link #closeBatch} once that is visible. */
  void recordPut(byte[] key, int offset, int length) {
    if (!isBatchOpen) {
      isBatchOpen = true;
    }
    if (key[offset] != StoreKeys.METADATA_PREFIX && hasCandidates) {
      List<Candidate> candidates = candidatesBySlot.get(StoreKeys.decodeSlot(key, offset));
      if (candidates != null) {
        candidates.forEach(candidate -> candidate.excludeKey(key, offset, offset + length));
      }
    }
  }

  /** Starts a batch that calls {@link #recordPut} only if the result is true. */
  boolean openBatch() {
    isBatchOpen = true;
    return hasCandidates;
  }

  void closeBatch() {
    isBatchOpen = false;
  }

  /**
   * Starts to track the puts into {@code range}. Returns null if a batch in progress may have
   * missed it.
   */
  synchronized @Nullable Candidate tryAddCandidate(KeyRange range) {
    int slot = StoreKeys.decodeSlot(range.start(), 0);
    Candidate candidate = new Candidate(range);
    List<Candidate> candidates =
        candidatesBySlot.computeIfAbsent(slot, unused -> new CopyOnWriteArrayList<>());
    slotsByAge.remove(slot);
    slotsByAge.add(slot);
    if (slotsByAge.size() > MAX_SLOT_COUNT) {
      Integer oldestSlot = slotsByAge.iterator().next();
      slotsByAge.remove(oldestSlot);
      candidatesBySlot.remove(oldestSlot);
    }
    // The writer sets the flag and then reads the list, so this order lets one see the other.
    hasCandidates = true;
    candidates.add(candidate);
    if (isBatchOpen) {
      candidates.remove(candidate);
      return null;
    }
    if (candidates.size() > MAX_RANGES_PER_SLOT) {
      candidates.remove(0);
    }
    return candidate;
  }

  /**
   * Returns, in ascending order, the parts of {@code range} that may have keys in the open snapshot
   * at {@code sequence}.
   */
  List<KeyRange> subtractFrom(KeyRange range, long sequence) {
    List<KeyRange> emptyRanges =
        candidatesBySlot.getOrDefault(StoreKeys.decodeSlot(range.start(), 0), List.of()).stream()
            .map(candidate -> candidate.findRange(sequence))
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(KeyRange::start, Arrays::compareUnsigned))
            .toList();
    List<KeyRange> parts = new ArrayList<>();
    KeyRange remainder = range;
    for (KeyRange empty : emptyRanges) {
      parts.add(remainder.withMaxEnd(empty.start()));
      remainder = remainder.withMinStart(empty.end());
    }
    parts.add(remainder);
    parts.removeIf(KeyRange::isEmpty);
    return parts;
  }
}
