package io.probekv.core.feed;

import io.probekv.protocol.TxnId;
import java.util.ArrayList;
import java.util.List;

/** The feed entries of one checkpoint, in the chunks in which it stores them. */
final class UnstoredEntries {
  /** Commits apply only roughly in timestamp order, so a late one may fit an earlier chunk. */
  private static final int MAX_OPEN_CHUNKS = 4;

  private final List<ChunkBuffer> chunks = new ArrayList<>();
  private long heapBytes;

  long getHeapBytes() {
    return heapBytes;
  }

  List<ChunkBuffer> getChunks() {
    return chunks;
  }

  void addEntry(long timestamp, TxnId txnId, byte[] content, int contentBytes) {
    ChunkBuffer chunk = selectChunk(timestamp, contentBytes);
    heapBytes -= chunk.getHeapBytes();
    chunk.addEntry(timestamp, txnId, content, contentBytes);
    heapBytes += chunk.getHeapBytes();
  }

  /** Adds at least the entries from {@code firstTimestamp} to {@code lastTimestamp}. */
  void collectEntries(long firstTimestamp, long lastTimestamp, List<ChunkBuffer.Slice> output) {
    for (ChunkBuffer chunk : chunks) {
      if (chunk.overlaps(firstTimestamp, lastTimestamp)) {
        output.add(chunk.getSlice());
      }
    }
  }

  private ChunkBuffer selectChunk(long timestamp, int contentBytes) {
    for (int i = chunks.size() - 1; i >= Math.max(0, chunks.size() - MAX_OPEN_CHUNKS); i--) {
      if (chunks.get(i).canAddEntry(timestamp, contentBytes)) {
        return chunks.get(i);
      }
    }
    ChunkBuffer chunk = new ChunkBuffer();
    chunks.add(chunk);
    heapBytes += chunk.getHeapBytes();
    return chunk;
  }
}
