package io.probekv.core.replication;

import io.probekv.core.storage.KeyRange;
import io.probekv.protocol.peer.RaftMessage.SnapshotRange;
import java.util.List;

/** Operations on the lists of key ranges that replicas occupy. */
public final class KeyRanges {
  private KeyRanges() {}

  /** Returns whether each of {@code inner} is inside one of {@code outer}. */
  public static boolean containsAll(List<KeyRange> outer, List<KeyRange> inner) {
    return inner.stream()
        .allMatch(range -> outer.stream().anyMatch(candidate -> candidate.containsRange(range)));
  }

  public static List<SnapshotRange> encodeRanges(List<KeyRange> ranges) {
    return ranges.stream().map(range -> new SnapshotRange(range.start(), range.end())).toList();
  }

  public static List<KeyRange> decodeRanges(List<SnapshotRange> ranges) {
    return ranges.stream().map(range -> new KeyRange(range.start(), range.end())).toList();
  }
}
