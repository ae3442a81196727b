package io.probekv.protocol.feed;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Fixed;
import java.util.List;

/**
 * One shard's part of a committed transaction, or an {@link IdlePeriod}. Shards and backups store
 * this form.
 *
 * @param encodedWrites the client's writes, which most readers only copy
 */
public record FeedEntry(@Fixed long timestamp, TxnId txnId, byte[] encodedWrites) {
  /** About the size of an entry apart from its writes, encoded and in memory. */
  private static final int OVERHEAD_BYTES = 32;

  private static final Codec<Writes> CODEC = Codec.of(Writes.class);

  private record Writes(List<Write> writes) {}

  public static FeedEntry ofWrites(long timestamp, TxnId txnId, List<Write> writes) {
    return new FeedEntry(timestamp, txnId, CODEC.encode(new Writes(writes)));
  }

  public List<Write> decodeWrites() {
    return CODEC.decode(encodedWrites).writes();
  }

  public FeedPosition getPosition() {
    return new FeedPosition(timestamp, txnId);
  }

  public int getSizeBytes() {
    return OVERHEAD_BYTES + encodedWrites.length;
  }

  /** Orders entries as their positions. */
  public static int compareEntries(FeedEntry left, FeedEntry right) {
    return left.timestamp != right.timestamp
        ? Long.compare(left.timestamp, right.timestamp)
        : left.txnId.compareTo(right.txnId);
  }
}
