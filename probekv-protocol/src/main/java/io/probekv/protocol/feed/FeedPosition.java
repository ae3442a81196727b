package io.probekv.protocol.feed;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.wire.Fixed;
import org.jspecify.annotations.Nullable;

/**
 * A position in the order of commits: by timestamp, and then by transaction id.
 *
 * @param txnId null for the position after every commit at {@code timestamp}
 */
public record FeedPosition(@Fixed long timestamp, @Nullable TxnId txnId)
    implements Comparable<FeedPosition> {
  public static FeedPosition createAfter(long timestamp) {
    return new FeedPosition(timestamp, null);
  }

  /** Returns the latest timestamp of which no commit follows this position. */
  public long getCompleteTimestamp() {
    return txnId == null ? timestamp : timestamp - 1;
  }

  @Override
  public int compareTo(FeedPosition other) {
    if (timestamp != other.timestamp) {
      return Long.compare(timestamp, other.timestamp);
    }
    return txnId == null || other.txnId == null
        ? Boolean.compare(txnId == null, other.txnId == null)
        : txnId.compareTo(other.txnId);
  }
}
