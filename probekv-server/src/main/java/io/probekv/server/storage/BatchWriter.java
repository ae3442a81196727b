package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreWriter;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.WriteBatch;

/**
 * Makes batches visible, through the {@link WriteBuffer} or directly in RocksDB, and keeps the key
 * filter and the estimate of garbage current. It belongs to one thread.
 */
final class BatchWriter {
  /** Bounds the cost of a read while no batch can leave the buffer. */
  private static final int MAX_BUFFERED_BATCH_COUNT = 4 * BufferDrainer.TARGET_BATCH_COUNT;

  private final RocksDatabase database;
  private final WriteBuffer buffer;
  private final int bufferBytes;
  private final KeyFilter.Adder filterAdder;

  // A few deletions of large values must not be lost among many puts.
  private final ReplacedSizeSampler putSampler;
  private final ReplacedSizeSampler deletionSampler;

  private final WriteBatchEncoder encoder;
  private final Consumer<KeyRange> onRangeDeleted;
  private @Nullable BatchBuilder builder;
  private @Nullable BufferedBatch builtBatch;
  private long deletedBytes;
  private long tombstoneBytes;

  /** {@code onRangeDeleted} receives the ranges to reclaim of a batch that bypasses the buffer. */
  BatchWriter(
      RocksDatabase database,
      WriteBuffer buffer,
      int bufferBytes,
      KeyFilter filter,
      Consumer<KeyRange> onRangeDeleted) {
    this.database = database;
    this.buffer = buffer;
    this.bufferBytes = bufferBytes;
    this.onRangeDeleted = onRangeDeleted;
    filterAdder = filter.new Adder();
    Function<byte[], byte @Nullable []> readValue =
        key -> filter.mayContain(key, 0, key.length) ? buffer.get(key) : null;
    putSampler = new ReplacedSizeSampler(readValue);
    deletionSampler = new ReplacedSizeSampler(readValue);
    encoder = database.createEncoder(() -> buffer.removeBatches(0));
  }

  /** From now on, only a batch that exceeds the whole buffer bypasses it. */
  void enableBuffer() {
    if (builder == null) {
      builder = new BatchBuilder(bufferBytes, buffer);
    }
  }

  /**
   * Waits while the buffer is full. Returns false if RocksDB refuses the batch for lack of space.
   */
  boolean writeBatch(StoreBatch batch) {
    buffer.awaitBatchCountBelow(MAX_BUFFERED_BATCH_COUNT);
    StoreBatch observedBatch =
        writer -> {
          ObservingWriter observer = new ObservingWriter(writer);
          batch.writeTo(observer);
          database.getLimiter().recordWrite(observer.writtenBytes, observer.dataBytes);
        };
    WriteBatch encoded = encoder.encodeBatch(writer -> expandBatch(observedBatch, writer));
    filterAdder.flushKeys();
    BufferedBatch buffered = builtBatch;
    if (buffered != null) {
      encoded.close();
      buffer.addBatch(buffered);
      if (buffered.deletedRanges().stream().anyMatch(RangeReclaimer::shouldReclaim)) {
        buffer.requestDrain();
      }
      return true;
    }
    if (encoder.isDiskFull()) {
      encoded.close();
      return false;
    }
    if (!database.writeBatch(encoded)) {
      return false;
    }
    buffer.removeBatches(0);
    encoder.getDeletedDataRanges().forEach(onRangeDeleted);
    return true;
  }

  /** Returns whether a range of stored keys was deleted since {@link #takeGarbageBytes}. */
  boolean hasDeletedRange() {
    return deletedBytes > 0;
  }

  /** Returns and resets the estimated size of the entries that writes have replaced. */
  long takeGarbageBytes() {
    long byteCount =
        deletedBytes
            + tombstoneBytes
            + putSampler.takeReplacedBytes()
            + deletionSampler.takeReplacedBytes();
    deletedBytes = 0;
    tombstoneBytes = 0;
    return byteCount;
  }

  private void expandBatch(StoreBatch batch, StoreWriter directWriter) {
    if (builder == null) {
      batch.writeTo(directWriter);
    } else {
      builtBatch = builder.buildBatch(batch, directWriter);
    }
  }

  private final class ObservingWriter implements StoreWriter {
    long writtenBytes;
    long dataBytes;
    private final StoreWriter target;

    ObservingWriter(StoreWriter target) {
      this.target = target;
    }

    @Override
    public void put(
        byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
      if (key[keyOffset] != StoreKeys.METADATA_PREFIX) {
        recordPut(key, keyOffset, keyLength);
        dataBytes += keyLength + valueLength;
      }
      writtenBytes += keyLength + valueLength;
      target.put(key, keyOffset, keyLength, value, valueOffset, valueLength);
    }

    @Override
    public void putSeparately(byte[] key, byte[] value) {
      if (key[0] != StoreKeys.METADATA_PREFIX) {
        recordPut(key, 0, key.length);
      }
      writtenBytes += key.length + value.length;
      target.putSeparately(key, value);
    }

    private void recordPut(byte[] key, int offset, int length) {
      putSampler.recordWrite(key, offset, length);
      filterAdder.addKey(key, offset, length);
    }

    @Override
    public void delete(byte[] key) {
      if (key[0] != StoreKeys.METADATA_PREFIX) {
        deletionSampler.recordWrite(key, 0, key.length);
        tombstoneBytes += RocksFileSet.KEY_TRAILER_BYTES + key.length;
      }
      writtenBytes += key.length;
      target.delete(key);
    }

    @Override
    public void deleteRange(KeyRange range) {
      if (range.start()[0] != StoreKeys.METADATA_PREFIX
          && !range.isEmpty()
          && !RangeReclaimer.shouldReclaim(range)) {
        deletedBytes += database.getFileSet().estimateFileBytes(range);
      }
      target.deleteRange(range);
    }
  }
}
