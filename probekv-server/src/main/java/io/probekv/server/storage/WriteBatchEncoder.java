package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreWriter;
import io.probekv.protocol.wire.WireWriter;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Builds RocksDB's serialized write batch in Java, so that a batch crosses JNI once and not once a
 * key.
 */
final class WriteBatchEncoder implements StoreWriter {
  // The record types of RocksDB's persistent write batch format.
  private static final int COLUMN_FAMILY_DELETION = 0x4;
  private static final int COLUMN_FAMILY_VALUE = 0x5;
  private static final int COLUMN_FAMILY_RANGE_DELETION = 0xE;
  private static final int COUNT_OFFSET = Long.BYTES;
  private static final int INITIAL_BUFFER_BYTES = 64 << 10;

  /** Later records go to native memory, because the heap may have no larger contiguous space. */
  private static final int MAX_BUFFER_BYTES = 6 << 20;

  /** Receives a key as a part of an array. */
  interface KeyListener {
    void recordKey(byte[] key, int offset, int length);
  }

  /** Appends one record to a native batch. */
  private interface NativeAppend {
    void appendRecord(WriteBatch batch, ColumnFamilyHandle family) throws RocksDBException;
  }

  private final ColumnFamilyHandle metadataFamily;
  private final ColumnFamilyHandle dataFamily;
  private final int dataFamilyId;
  private final KeyListener onPut;
  private final Predicate<WriteBatch> writeSeparateBatch;
  private final WireWriter output = new WireWriter(INITIAL_BUFFER_BYTES);
  private final List<KeyRange> deletedDataRanges = new ArrayList<>();
  private @Nullable WriteBatch nativeBatch;
  private @Nullable WriteBatch separatePuts;
  private int recordCount;
  private boolean isDiskFull;

  /**
   * {@code metadataFamily} is the default column family, whose id is 0. {@code writeSeparateBatch}
   * applies and closes a batch, or returns false if the disk is full.
   */
  WriteBatchEncoder(
      ColumnFamilyHandle metadataFamily,
      ColumnFamilyHandle dataFamily,
      KeyListener onPut,
      Predicate<WriteBatch> writeSeparateBatch) {
    this.writeSeparateBatch = writeSeparateBatch;
    this.onPut = onPut;
    this.metadataFamily = metadataFamily;
    this.dataFamily = dataFamily;
    this.dataFamilyId = dataFamily.getID();
  }

  /** Returns a native batch, which the caller must close. */
  WriteBatch encodeBatch(StoreBatch batch) {
    startBatch(null);
    batch.writeTo(this);
    flushSeparatePuts();
    return getNativeBatch();
  }

  /**
   * Returns a native batch with {@code deletedRanges} and then the metadata entries of {@code
   * ring}. It copies each value once, since the feed's chunks can add up to over 100 MB.
   */
  WriteBatch encodeMetadata(List<KeyRange> deletedRanges, EntryRing ring, LongList references) {
    long sizeBytes = references.longStream().map(ring::getSizeBytes).sum();
    startBatch(new WriteBatch((int) sizeBytes + INITIAL_BUFFER_BYTES));
    deletedRanges.forEach(this::deleteRange);
    ByteBuffer keyWindow = ring.createWindow();
    ByteBuffer valueWindow = ring.createWindow();
    for (long reference : references.toLongArray()) {
      byte[] key = ring.copyKey(reference);
      if (ring.isDeletion(reference)) {
        delete(key);
      } else {
        onPut.recordKey(key, 0, key.length);
        appendNatively(
            key,
            (batch, family) ->
                batch.put(
                    family,
                    ring.selectKey(reference, keyWindow),
                    ring.selectValue(reference, valueWindow)));
      }
    }
    return getNativeBatch();
  }

  private void startBatch(@Nullable WriteBatch target) {
    output.truncate(0);
    output.writeFixedLong(0);
    output.writeFixedInt(0);
    recordCount = 0;
    isDiskFull = false;
    nativeBatch = target;
    deletedDataRanges.clear();
  }

  /** Returns the ranges of users' keys that the latest batch deletes. */
  List<KeyRange> getDeletedDataRanges() {
    return deletedDataRanges;
  }

  @Override
  public void put(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
    onPut.recordKey(key, keyOffset, keyLength);
    if (isBufferFull()) {
      byte[] keyCopy = Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength);
      byte[] valueCopy = Arrays.copyOfRange(value, valueOffset, valueOffset + valueLength);
      appendNatively(keyCopy, (batch, family) -> batch.put(family, keyCopy, valueCopy));
      return;
    }
    startRecord(COLUMN_FAMILY_VALUE, key, keyOffset, keyLength);
    output.writeVarInt(valueLength);
    output.writeRaw(value, valueOffset, valueLength);
  }

  /** Returns whether a separate put of the latest batch has failed, so that it must be repeated. */
  boolean isDiskFull() {
    return isDiskFull;
  }

  @Override
  public void putSeparately(byte[] key, byte[] value) {
    if (separatePuts == null) {
      separatePuts = new WriteBatch();
    }
    try {
      separatePuts.put(
          key[0] == StoreKeys.METADATA_PREFIX ? metadataFamily : dataFamily, key, value);
    } catch (RocksDBException e) {
      throw RocksErrors.convertError(e);
    }
    onPut.recordKey(key, 0, key.length);
    if (separatePuts.getDataSize() >= MAX_BUFFER_BYTES) {
      flushSeparatePuts();
    }
  }

  private void flushSeparatePuts() {
    try (WriteBatch batch = separatePuts) {
      separatePuts = null;
      if (batch != null && !isDiskFull) {
        isDiskFull = !writeSeparateBatch.test(batch);
      }
    }
  }

  @Override
  public void delete(byte[] key) {
    if (isBufferFull()) {
      appendNatively(key, (batch, family) -> batch.delete(family, key));
      return;
    }
    startRecord(COLUMN_FAMILY_DELETION, key, 0, key.length);
  }

  @Override
  public void deleteRange(KeyRange range) {
    if (RangeReclaimer.shouldReclaim(range)) {
      deletedDataRanges.add(range);
      RangeReclaimer.writeMarker(this, range);
    }
    if (isBufferFull()) {
      appendNatively(
          range.start(), (batch, family) -> batch.deleteRange(family, range.start(), range.end()));
      return;
    }
    startRecord(COLUMN_FAMILY_RANGE_DELETION, range.start(), 0, range.start().length);
    output.writeBytes(range.end());
  }

  private boolean isBufferFull() {
    return nativeBatch != null || output.size() >= MAX_BUFFER_BYTES;
  }

  private WriteBatch getNativeBatch() {
    if (nativeBatch == null) {
      output.setFixedInt(COUNT_OFFSET, Integer.reverseBytes(recordCount));
      nativeBatch = new WriteBatch(output.toByteArray());
    }
    return nativeBatch;
  }

  private void appendNatively(byte[] key, NativeAppend append) {
    try {
      append.appendRecord(
          getNativeBatch(), key[0] == StoreKeys.METADATA_PREFIX ? metadataFamily : dataFamily);
    } catch (RocksDBException e) {
      throw RocksErrors.convertError(e);
    }
  }

  private void startRecord(int type, byte[] key, int keyOffset, int keyLength) {
    recordCount++;
    output.writeByte(type);
    output.writeVarInt(key[keyOffset] == StoreKeys.METADATA_PREFIX ? 0 : dataFamilyId);
    output.writeVarInt(keyLength);
    output.writeRaw(key, keyOffset, keyLength);
  }
}
