package io.probekv.core.feed;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.feed.EntryCursor;
import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.WireWriter;

/**
 * Encoded feed entries with close timestamps, in the order of their application. The stored form is
 * that of a list of {@link FeedEntry} whose last one has the highest timestamp.
 */
final class ChunkBuffer {
  /** Bounds the difference between the timestamps in one chunk. */
  static final long MAX_SPAN_MICROS = 100_000;

  /** Only a chunk of one entry is larger. */
  private static final int MAX_BYTES = 128 << 10;

  private static final int MAX_ENTRY_HEADER_BYTES = 64;
  private static final int INITIAL_BYTES = 256;
  private static final int OVERHEAD_BYTES = 128;
  private static final Codec<TxnId> TXN_ID_CODEC = Codec.of(TxnId.class);

  /** Entries that another thread may read while the loop appends further ones. */
  record Slice(byte[] buffer, int offset, int length) {
    EntryCursor openCursor() {
      return new EntryCursor(buffer, offset, length);
    }
  }

  private final WireWriter output = new WireWriter(INITIAL_BYTES);
  private int entryCount;
  private long minTimestamp = Long.MAX_VALUE;
  private long maxTimestamp;

  // The offsets of the entry with the highest timestamp.
  private int latestStart;
  private int latestTxnIdEnd;
  private int latestEnd;

  int getHeapBytes() {
    return OVERHEAD_BYTES + output.getBuffer().length;
  }

  boolean canAddEntry(long timestamp, int contentBytes) {
    return output.size() + MAX_ENTRY_HEADER_BYTES + contentBytes <= MAX_BYTES
        && Math.max(maxTimestamp, timestamp) - Math.min(minTimestamp, timestamp) <= MAX_SPAN_MICROS;
  }

  void addEntry(long timestamp, TxnId txnId, byte[] content, int contentBytes) {
    int start = output.size();
    output.writeFixedLong(timestamp);
    TXN_ID_CODEC.write(output, txnId);
    int txnIdEnd = output.size();
    output.writeVarInt(contentBytes);
    output.writeRaw(content, 0, contentBytes);
    entryCount++;
    minTimestamp = Math.min(minTimestamp, timestamp);
    if (timestamp >= maxTimestamp) {
      maxTimestamp = timestamp;
      latestStart = start;
      latestTxnIdEnd = txnIdEnd;
      latestEnd = output.size();
    }
  }

  boolean overlaps(long firstTimestamp, long lastTimestamp) {
    return maxTimestamp >= firstTimestamp && minTimestamp <= lastTimestamp;
  }

  Slice getSlice() {
    return new Slice(output.getBuffer(), 0, output.size());
  }

  /** Appends the timestamp and id of the last stored entry, which no other chunk has. */
  void writeKeySuffix(WireWriter key) {
    key.writeRaw(output.getBuffer(), latestStart, latestTxnIdEnd - latestStart);
  }

  void writeStoredForm(WireWriter value) {
    value.writeVarInt(entryCount);
    value.writeRaw(output.getBuffer(), 0, latestStart);
    value.writeRaw(output.getBuffer(), latestEnd, output.size() - latestEnd);
    value.writeRaw(output.getBuffer(), latestStart, latestEnd - latestStart);
  }
}
