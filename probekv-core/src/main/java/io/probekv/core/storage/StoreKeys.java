package io.probekv.core.storage;

import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The layout of keys in the {@link Store}. */
public final class StoreKeys {
  /** Starts a group's metadata key: this byte, the group id in 4 bytes, then a name. */
  public static final byte METADATA_PREFIX = 0;

  /** Starts a user's key: this byte, the slot in 2 bytes, then the key. */
  public static final byte DATA_PREFIX = 1;

  public static final int DATA_HEADER_BYTES = 3;

  /**
   * A user's current value is stored in one of these partitions, whose index is added to its first
   * byte. All but the main one hold only values with an expiry time.
   */
  public static final int PARTITION_COUNT = 25;

  public static final int MAIN_PARTITION = 0;

  /** The partitions from this one on hold the replaced values of named snapshots. */
  public static final int FIRST_LAYER_PARTITION = PARTITION_COUNT;

  public static final int ALL_PARTITION_COUNT = 64;

  /** No group has this id. */
  private static final int TEMPORARY_GROUP_ID = -1;

  private static final String TEMPORARY_DIRECTORY = "temporary";

  private StoreKeys() {}

  /** Returns a metadata key that is outside every snapshot, and that the next start deletes. */
  public static byte[] encodeTemporaryKey(String name) {
    return encodeMetadataKey(TEMPORARY_GROUP_ID, TEMPORARY_DIRECTORY + "/" + name);
  }

  public static KeyRange getTemporaryRange() {
    return getMetadataRange(TEMPORARY_GROUP_ID, TEMPORARY_DIRECTORY);
  }

  /** Returns the metadata key {@code name} of a group. */
  public static byte[] encodeMetadataKey(int groupId, String name) {
    byte[] suffix = name.getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(5 + suffix.length)
        .put(METADATA_PREFIX)
        .putInt(groupId)
        .put(suffix)
        .array();
  }

  /**
   * Returns the range of a group's metadata keys whose names start with {@code directory + "/"}.
   */
  public static KeyRange getMetadataRange(int groupId, String directory) {
    return new KeyRange(
        encodeMetadataKey(groupId, directory + "/"), encodeMetadataKey(groupId, directory + "0"));
  }

  public static byte[] encodeDataKey(KeyView key) {
    byte[] storeKey = new byte[DATA_HEADER_BYTES + key.getKeyLength()];
    writeDataHeader(key.getSlot(), storeKey, 0);
    System.arraycopy(
        key.getKeyBuffer(), key.getKeyOffset(), storeKey, DATA_HEADER_BYTES, key.getKeyLength());
    return storeKey;
  }

  /**
   * Encodes a position in {@code slot}. {@code Key.SLOT_COUNT} gives a position after every key.
   */
  public static byte[] encodeDataKey(int slot, byte[] suffix) {
    byte[] storeKey = new byte[DATA_HEADER_BYTES + suffix.length];
    writeDataHeader(slot, storeKey, 0);
    System.arraycopy(suffix, 0, storeKey, DATA_HEADER_BYTES, suffix.length);
    return storeKey;
  }

  /**
   * Writes what precedes the bytes of a key in {@code slot}, into {@code output} at {@code offset}.
   */
  public static void writeDataHeader(int slot, byte[] output, int offset) {
    output[offset] = (byte) (DATA_PREFIX + (slot >>> 16));
    output[offset + 1] = (byte) (slot >>> 8);
    output[offset + 2] = (byte) slot;
  }

  /** Moves the user's key {@code storeKey} to the partition {@code index}. */
  public static void setPartition(byte[] storeKey, int index) {
    storeKey[0] = (byte) (DATA_PREFIX + index);
  }

  /** Returns the keys of the partition {@code index} that correspond to {@code mainRange}. */
  public static KeyRange getPartitionRange(KeyRange mainRange, int index) {
    KeyRange range = new KeyRange(mainRange.start().clone(), mainRange.end().clone());
    range.start()[0] = (byte) (range.start()[0] + index);
    range.end()[0] = (byte) (range.end()[0] + index);
    return range;
  }

  /** Returns what a replica with {@code ranges} stores: each range of keys in every partition. */
  public static List<KeyRange> listStoredRanges(List<KeyRange> ranges) {
    List<KeyRange> storedRanges = new ArrayList<>();
    for (KeyRange range : ranges) {
      int partitionCount = range.start()[0] == DATA_PREFIX ? ALL_PARTITION_COUNT : 1;
      for (int index = 0; index < partitionCount; index++) {
        storedRanges.add(getPartitionRange(range, index));
      }
    }
    return storedRanges;
  }

  public static Key decodeDataKey(byte[] storeKey) {
    return Key.wrapInSlot(
        Arrays.copyOfRange(storeKey, DATA_HEADER_BYTES, storeKey.length), decodeSlot(storeKey, 0));
  }

  public static int decodeSlot(byte[] bytes, int keyOffset) {
    return ((bytes[keyOffset + 1] & 0xFF) << 8) | (bytes[keyOffset + 2] & 0xFF);
  }

  /**
   * Returns the range of users' keys from {@code firstSlot} up to, not including, {@code endSlot}.
   */
  public static KeyRange getDataRange(int firstSlot, int endSlot) {
    return new KeyRange(encodeDataKey(firstSlot, new byte[0]), encodeDataKey(endSlot, new byte[0]));
  }
}
