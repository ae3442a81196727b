package io.probekv.core.snapshot;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreWriter;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import java.util.Arrays;

/** Stamps the users' values of one checkpoint. */
final class StampWriter implements StoreWriter {
  private final StoreWriter output;
  private final long defaultStamp;
  private final Object2LongMap<Key> otherStamps;
  private byte[] buffer = ByteArrays.EMPTY_ARRAY;

  StampWriter(StoreWriter output, long defaultStamp, Object2LongMap<Key> otherStamps) {
    this.output = output;
    this.defaultStamp = defaultStamp;
    this.otherStamps = otherStamps;
  }

  @Override
  public void put(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
    long stamp =
        key[keyOffset] == StoreKeys.DATA_PREFIX
            ? findStamp(key, keyOffset, keyLength)
            : StoredValues.NO_STAMP;
    if (stamp == StoredValues.NO_STAMP) {
      output.put(key, keyOffset, keyLength, value, valueOffset, valueLength);
      return;
    }
    buffer = ByteArrays.grow(buffer, valueLength + StoredValues.STAMP_BYTES, 0);
    System.arraycopy(value, valueOffset, buffer, 0, valueLength);
    StoredValues.appendStamp(buffer, valueLength, stamp);
    output.put(key, keyOffset, keyLength, buffer, 0, valueLength + StoredValues.STAMP_BYTES);
  }

  private long findStamp(byte[] key, int offset, int length) {
    return otherStamps.isEmpty()
        ? defaultStamp
        : otherStamps.getOrDefault(
            StoreKeys.decodeDataKey(Arrays.copyOfRange(key, offset, offset + length)),
            defaultStamp);
  }

  @Override
  public void putSeparately(byte[] key, byte[] value) {
    output.putSeparately(key, value);
  }

  @Override
  public void delete(byte[] key) {
    output.delete(key);
  }

  @Override
  public void deleteRange(KeyRange range) {
    output.deleteRange(range);
  }
}
