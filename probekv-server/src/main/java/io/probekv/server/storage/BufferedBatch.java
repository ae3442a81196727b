package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreWriter;
import java.util.List;

/**
 * The net effect of one batch in the {@link WriteBuffer}: first its {@code deletedRanges}, then its
 * entries.
 *
 * @param references one entry of {@code ring} for each key, in the order of the keys
 * @param startPosition where the batch starts in {@code ring}
 */
record BufferedBatch(
    EntryRing ring,
    long[] references,
    List<KeyRange> deletedRanges,
    long startPosition,
    long endPosition,
    long createdAtNanos) {

  /** Returns the index of the first entry whose key is at or after {@code key}. */
  int findCeilingIndex(byte[] key) {
    int prefix = EntryRing.encodePrefix(key, 0, key.length);
    int low = 0;
    int high = references.length;
    // Most batches belong to other shards, so a comparison of prefixes ends most searches.
    while (low < high) {
      int middle = (low + high) >>> 1;
      int middlePrefix = EntryRing.getPrefix(references[middle]);
      if (middlePrefix < prefix
          || (middlePrefix == prefix && ring.compareKey(references[middle], key) < 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns how much of the ring the consecutive {@code batches} take. */
  static long sumBytes(List<BufferedBatch> batches) {
    return batches.get(batches.size() - 1).endPosition - batches.get(0).startPosition;
  }

  void writeTo(StoreWriter writer) {
    deletedRanges.forEach(writer::deleteRange);
    for (long reference : references) {
      writeEntry(ring, reference, writer);
    }
  }

  static void writeEntry(EntryRing ring, long reference, StoreWriter writer) {
    byte[] value = ring.copyValue(reference);
    if (value == null) {
      writer.delete(ring.copyKey(reference));
    } else {
      writer.put(ring.copyKey(reference), value);
    }
  }

  static boolean containsKey(KeyRange range, EntryRing ring, long reference) {
    return ring.compareKey(reference, range.start()) >= 0
        && ring.compareKey(reference, range.end()) < 0;
  }
}
