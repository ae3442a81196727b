package io.probekv.core.feed;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoreWriter;
import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.WireReader;
import io.probekv.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;

/**
 * A shard's stored feed entries. A chunk is stored under the position of its last entry.
 *
 * <p>Commits are not applied in timestamp order, so chunks overlap. Their bounded span tells a
 * reader where it may stop.
 */
final class FeedChunks {
  private static final Codec<Chunk> CODEC = Codec.of(Chunk.class);

  /** The stored form, which {@link ChunkBuffer} writes and reads without objects. */
  private record Chunk(List<FeedEntry> entries) {}

  private final KeyRange range;

  FeedChunks(int shardId, String directory) {
    range = StoreKeys.getMetadataRange(shardId, directory);
  }

  void writeChunks(StoreWriter writer, List<ChunkBuffer> chunks) {
    WireWriter output = new WireWriter(0);
    for (ChunkBuffer chunk : chunks) {
      output.truncate(0);
      output.writeRaw(range.start(), 0, range.start().length);
      chunk.writeKeySuffix(output);
      int keyBytes = output.size();
      chunk.writeStoredForm(output);
      byte[] buffer = output.getBuffer();
      writer.put(buffer, 0, keyBytes, buffer, keyBytes, output.size() - keyBytes);
    }
  }

  /** Deletes the chunks that have no entry after {@code timestamp}. */
  void deleteChunks(StoreWriter writer, long timestamp) {
    writer.deleteRange(range.withMaxEnd(encodeKey(timestamp + 1)));
  }

  /**
   * Passes the chunks with an entry at or after {@code timestamp} to {@code visitor}, in the order
   * of their last timestamps, until it returns false.
   */
  void scanChunks(StoreView view, long timestamp, Predicate<ChunkBuffer.Slice> visitor) {
    view.scan(
        range.withMinStart(encodeKey(timestamp)),
        (key, value) -> {
          WireReader input = CODEC.openBody(value);
          input.readVarInt(); // entryCount
          return visitor.test(
              new ChunkBuffer.Slice(value, input.getPosition(), input.getRemainingBytes()));
        });
  }

  private byte[] encodeKey(long timestamp) {
    return ByteBuffer.allocate(range.start().length + Long.BYTES)
        .put(range.start())
        .putLong(timestamp)
        .array();
  }
}
