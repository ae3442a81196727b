package io.probekv.core.storage;

/** Receives the changes of a {@link StoreBatch} in order. It copies its arguments. */
public interface StoreWriter {
  void put(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength);

  default void put(byte[] key, byte[] value) {
    put(key, 0, key.length, value, 0, value.length);
  }

  /**
   * Puts a key outside the batch's atomicity, so that the batch's memory stays bounded. Such puts
   * take effect in their order, before all other changes of the batch, and may survive a crash
   * without those.
   */
  default void putSeparately(byte[] key, byte[] value) {
    put(key, value);
  }

  void delete(byte[] key);

  void deleteRange(KeyRange range);
}
