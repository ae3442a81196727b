package io.probekv.core.replication;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.peer.RaftMessage.SnapshotRange;
import java.util.List;
import java.util.stream.Stream;

/** Operations on the lists of key ranges that replicas occupy. */
public final class KeyRanges {
  private KeyRanges() {}

  /** Returns whether each of {@code inner} is inside one of {@code outer}. */
  public static boolean containsAll(List<KeyRange> outer, List<KeyRange> inner) {
    return inner.stream()
        .allMatch(range -> outer.stream().anyMatch(candidate -> candidate.containsRange(range)));
  }

  /** Returns the first slot of the users' keys in {@code ranges}, or 0 without any. */
  public static int getFirstSlot(List<KeyRange> ranges) {
    return streamDataRanges(ranges).mapToInt(range -> decodeSlot(range.start())).min().orElse(0);
  }

  /** Returns the end of the slots of the users' keys in {@code ranges}, or 0 without any. */
  public static int getEndSlot(List<KeyRange> ranges) {
    return streamDataRanges(ranges).mapToInt(range -> decodeSlot(range.end())).max().orElse(0);
  }

  private static Stream<KeyRange> streamDataRanges(List<KeyRange> ranges) {
    return ranges.stream().filter(range -> range.start()[0] == StoreKeys.DATA_PREFIX);
  }

  /** The end of the last slot has the next prefix. */
  private static int decodeSlot(byte[] bound) {
    return (bound[0] - StoreKeys.DATA_PREFIX) << Short.SIZE | StoreKeys.decodeSlot(bound, 0);
  }

  public static List<SnapshotRange> encodeRanges(List<KeyRange> ranges) {
    return ranges.stream().map(range -> new SnapshotRange(range.start(), range.end())).toList();
  }

  public static List<KeyRange> decodeRanges(List<SnapshotRange> ranges) {
    return ranges.stream().map(range -> new KeyRange(range.start(), range.end())).toList();
  }
}
