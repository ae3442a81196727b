package io.probekv.protocol.feed;

import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the writes to keys with {@code prefix}, of the transactions in one partition. A
 * transaction's id determines its partition, so all its entries are in the same one.
 */
public record FeedFilter(Key prefix, int partitionIndex, int partitionCount) {
  public static final FeedFilter ALL = new FeedFilter(Key.of(""), 0, 1);
  public static final int MAX_PARTITION_COUNT = 1024;

  /** Returns a message that names an invalid component, or null. */
  public @Nullable String findProblem() {
    String problem = Limits.checkRange("partition count", partitionCount, 1, MAX_PARTITION_COUNT);
    problem =
        problem != null
            ? problem
            : Limits.checkRange("partition index", partitionIndex, 0, partitionCount - 1);
    return problem != null ? problem : Limits.checkKeys(List.of(prefix));
  }

  /** Returns the selected part of {@code entry}, or null if there is none. */
  public @Nullable FeedEntry filterEntry(FeedEntry entry) {
    TxnId txnId = entry.txnId();
    long hash = (txnId.incarnation() + txnId.sequence()) * 0x9E3779B97F4A7C15L;
    if ((hash >>> Integer.SIZE) % partitionCount != partitionIndex) {
      return null;
    }
    if (prefix.getBytes().length == 0
        || !(entry.decodeContent() instanceof FeedEntry.Writes content)) {
      return entry;
    }
    int[] matches = new int[content.writes().size()];
    int matchCount = 0;
    WriteCursor cursor = new WriteCursor().reset(content.writes());
    while (cursor.next()) {
      if (hasPrefix(cursor)) {
        matches[matchCount++] = cursor.getIndex();
      }
    }
    WriteList writes = content.writes().select(matches, matchCount, cursor);
    if (writes.size() == matches.length) {
      return entry;
    }
    return writes.isEmpty()
        ? null
        : FeedEntry.ofWrites(
            entry.timestamp(),
            txnId,
            new FeedEntry.Writes(writes, content.elapsedTtlMs(), content.uncountedWaitMs()));
  }

  private boolean hasPrefix(WriteCursor write) {
    byte[] bytes = prefix.getBytes();
    int offset = write.getKeyOffset();
    return write.getKeyLength() >= bytes.length
        && Arrays.equals(
            write.getKeyBuffer(), offset, offset + bytes.length, bytes, 0, bytes.length);
  }
}
