package io.probekv.core.feed;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoreWriter;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.wire.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The stored form of a shard's feed entries. A chunk is a sorted run of one checkpoint's entries,
 * stored under the position of its last one.
 *
 * <p>Commits are not applied in timestamp order, so chunks overlap. Their bounded span tells a
 * reader where it may stop.
 */
final class FeedChunks {
  /** Bounds the difference between the timestamps in one chunk. */
  static final long MAX_SPAN_MICROS = 100_000;

  private static final int TARGET_CHUNK_BYTES = 128 << 10;
  private static final Codec<Chunk> CODEC = Codec.of(Chunk.class);
  private static final Codec<TxnId> TXN_ID_CODEC = Codec.of(TxnId.class);

  private record Chunk(List<FeedEntry> entries) {}

  private final byte[] keyPrefix;
  private final KeyRange range;

  FeedChunks(int shardId, String directory) {
    range = StoreKeys.getMetadataRange(shardId, directory);
    keyPrefix = range.start();
  }

  void writeEntries(StoreWriter writer, List<FeedEntry> unsorted) {
    List<FeedEntry> entries = new ArrayList<>(unsorted);
    entries.sort(FeedEntry::compareEntries);
    for (int end = 0; end < entries.size(); ) {
      int start = end;
      long maxTimestamp = entries.get(start).timestamp() + MAX_SPAN_MICROS;
      for (int sizeBytes = 0;
          end < entries.size()
              && sizeBytes < TARGET_CHUNK_BYTES
              && entries.get(end).timestamp() <= maxTimestamp;
          end++) {
        sizeBytes += entries.get(end).getSizeBytes();
      }
      FeedEntry last = entries.get(end - 1);
      writer.put(
          encodeKey(last.timestamp(), TXN_ID_CODEC.encode(last.txnId())),
          CODEC.encode(new Chunk(entries.subList(start, end))));
    }
  }

  /** Deletes the chunks that have no entry after {@code timestamp}. */
  void deleteChunks(StoreWriter writer, long timestamp) {
    writer.deleteRange(range.withMaxEnd(encodeKey(timestamp + 1, new byte[0])));
  }

  /**
   * Passes the chunks with an entry at or after {@code timestamp} to {@code visitor}, in the order
   * of their last timestamps, until it returns false.
   */
  void scanChunks(StoreView view, long timestamp, Predicate<List<FeedEntry>> visitor) {
    view.scan(
        range.withMinStart(encodeKey(timestamp, new byte[0])),
        (key, value) -> visitor.test(CODEC.decode(value).entries()));
  }

  private byte[] encodeKey(long timestamp, byte[] suffix) {
    return ByteBuffer.allocate(keyPrefix.length + Long.BYTES + suffix.length)
        .put(keyPrefix)
        .putLong(timestamp)
        .put(suffix)
        .array();
  }
}
