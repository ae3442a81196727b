package io.probekv.core.replication.stream;

import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.flow.MemoryCharge;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.wire.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * A queue of consecutive committed entries outside the log. The newest are in memory, and the
 * others in chunks in the store's temporary range.
 */
final class EntrySpool {
  static final int CHUNK_BYTES = 1 << 20;
  private static final Codec<Chunk> CODEC = Codec.of(Chunk.class);

  private record Chunk(List<LogEntry> entries) {}

  private final Store store;
  private final long spoolId;
  private final MemoryCharge tailCharge;

  /** For each stored chunk, the index after its last entry. */
  private final NavigableSet<Long> chunkEndIndexes = new TreeSet<>();

  private final List<LogEntry> tail = new ArrayList<>();
  private long firstIndex;
  private long tailIndex;
  private boolean isClosed;

  EntrySpool(Store store, MemoryBudget memory, long spoolId, long firstIndex) {
    this.store = store;
    this.spoolId = spoolId;
    this.firstIndex = firstIndex;
    tailIndex = firstIndex;
    tailCharge = new MemoryCharge(memory);
  }

  long getNextIndex() {
    return tailIndex + tail.size();
  }

  boolean hasEntry(long index) {
    return index >= firstIndex && index < getNextIndex();
  }

  /** Appends {@code entries}. The next call must wait for {@code onAdded}. */
  void addEntries(List<LogEntry> entries, Runnable onAdded) {
    tail.addAll(entries);
    tailCharge.addBytes(sumBytes(entries));
    writeExcessEntries(onAdded);
  }

  /** Reads up to a chunk of entries from {@code index}, or none if they are discarded meanwhile. */
  void readEntries(long index, Consumer<List<LogEntry>> onRead) {
    if (index >= tailIndex) {
      onRead.accept(copyChunk((int) (index - tailIndex)));
      return;
    }
    long endIndex = Objects.requireNonNull(chunkEndIndexes.higher(index));
    store.read(
        () -> {
          byte[] value = store.get(encodeKey(endIndex));
          if (value == null) {
            return List.of();
          }
          List<LogEntry> entries = CODEC.decode(value).entries();
          return entries.subList(entries.size() - (int) (endIndex - index), entries.size());
        },
        onRead);
  }

  /** Deletes the stored chunks that end at or before {@code index}. */
  void discardChunks(long index) {
    while (!chunkEndIndexes.isEmpty() && chunkEndIndexes.first() - 1 <= index) {
      firstIndex = chunkEndIndexes.first();
      chunkEndIndexes.remove(firstIndex);
      byte[] key = encodeKey(firstIndex);
      store.write(writer -> writer.delete(key), () -> {});
    }
  }

  void close() {
    isClosed = true;
    tailCharge.setBytes(0);
    discardChunks(Long.MAX_VALUE);
  }

  private void writeExcessEntries(Runnable onWritten) {
    if (tailCharge.getBytes() <= 2 * CHUNK_BYTES) {
      onWritten.run();
      return;
    }
    List<LogEntry> entries = copyChunk(0);
    long endIndex = tailIndex + entries.size();
    chunkEndIndexes.add(endIndex);
    store.write(
        writer -> writer.put(encodeKey(endIndex), CODEC.encode(new Chunk(entries))),
        () -> {
          if (!isClosed) {
            tail.subList(0, entries.size()).clear();
            tailIndex = endIndex;
            tailCharge.addBytes(-sumBytes(entries));
            writeExcessEntries(onWritten);
          }
        });
  }

  /** Returns the entries from {@code offset} in the tail that fit in a chunk, and at least one. */
  private List<LogEntry> copyChunk(int offset) {
    int endOffset = offset + 1;
    for (long bytes = RaftLog.getSizeBytes(tail.get(offset));
        endOffset < tail.size();
        endOffset++) {
      bytes += RaftLog.getSizeBytes(tail.get(endOffset));
      if (bytes > CHUNK_BYTES) {
        break;
      }
    }
    return List.copyOf(tail.subList(offset, endOffset));
  }

  private byte[] encodeKey(long endIndex) {
    return StoreKeys.encodeTemporaryKey(spoolId + "/" + endIndex);
  }

  private static long sumBytes(List<LogEntry> entries) {
    return entries.stream().mapToLong(RaftLog::getSizeBytes).sum();
  }
}
