package io.probekv.core.storage;

/** Receives the changes of a {@link StoreBatch} in order. It copies its arguments. */
public interface StoreWriter {
  void put(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength);

  default void put(byte[] key, byte[] value) {
    put(key, 0, key.length, value, 0, value.length);
  }

  void delete(byte[] key);

  void deleteRange(KeyRange range);
}
