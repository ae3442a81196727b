package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreWriter;
import io.probekv.protocol.wire.WireWriter;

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
  private static final int MAX_RETAINED_BUFFER_BYTES = 16 << 20;

  /** Receives a key as a part of an array. */
  interface KeyListener {
    void recordKey(byte[] key, int offset, int length);
  }

  private final int dataFamilyId;
  private final KeyListener onPut;
  private WireWriter output = new WireWriter(INITIAL_BUFFER_BYTES);
  private int recordCount;

  /** Metadata keys go to the default column family, whose id is 0. */
  WriteBatchEncoder(int dataFamilyId, KeyListener onPut) {
    this.onPut = onPut;
    this.dataFamilyId = dataFamilyId;
  }

  byte[] encodeBatch(StoreBatch batch) {
    output.truncate(0);
    output.writeFixedLong(0);
    output.writeFixedInt(0);
    recordCount = 0;
    batch.writeTo(this);
    output.setFixedInt(COUNT_OFFSET, Integer.reverseBytes(recordCount));
    byte[] bytes = output.toByteArray();
    if (bytes.length > MAX_RETAINED_BUFFER_BYTES) {
      output = new WireWriter(INITIAL_BUFFER_BYTES);
    }
    return bytes;
  }

  @Override
  public void put(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
    onPut.recordKey(key, keyOffset, keyLength);
    startRecord(COLUMN_FAMILY_VALUE, key, keyOffset, keyLength);
    output.writeVarInt(valueLength);
    output.writeRaw(value, valueOffset, valueLength);
  }

  @Override
  public void delete(byte[] key) {
    startRecord(COLUMN_FAMILY_DELETION, key, 0, key.length);
  }

  @Override
  public void deleteRange(KeyRange range) {
    startRecord(COLUMN_FAMILY_RANGE_DELETION, range.start(), 0, range.start().length);
    output.writeBytes(range.end());
  }

  private void startRecord(int type, byte[] key, int keyOffset, int keyLength) {
    recordCount++;
    output.writeByte(type);
    output.writeVarInt(key[keyOffset] == StoreKeys.METADATA_PREFIX ? 0 : dataFamilyId);
    output.writeVarInt(keyLength);
    output.writeRaw(key, keyOffset, keyLength);
  }
}
