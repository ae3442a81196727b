package io.probekv.core.expiry;

import static io.probekv.core.storage.StoreKeys.MAIN_PARTITION;
import static io.probekv.core.storage.StoreKeys.PARTITION_COUNT;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreWriter;
import io.probekv.core.storage.StoredValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Assigns the values of one checkpoint to partitions, on the store's writer thread. A checkpoint
 * writes each key at most once.
 *
 * <p>It deletes the stored copies of a key that {@link PartitionedStore} would prefer to the new
 * value. Other copies only take space until their partition is dropped.
 */
final class PartitionWriter implements StoreWriter {
  /** A new partition spans a quarter of its first value's remaining lifetime, or this. */
  private static final long MIN_SPAN_MICROS = 10_000_000;

  /**
   * Looking for a key's shadowed copies costs this much credit, and each key earns 1. Finding one
   * earns as much as this many searches cost, so all keys are searched while overwrites are common.
   */
  private static final int SEARCH_COST = 16;

  private static final int INITIAL_CREDIT = 64 * SEARCH_COST;

  private final Store store;
  private final StoreWriter output;
  private final long shardTime;
  private final boolean usesPartitions;
  private final int droppedMask;
  private final int storedMask;
  private final long[] storedMaxExpiries = new long[PARTITION_COUNT];
  private final long[] expiryLimits = new long[PARTITION_COUNT];
  private final long[] minExpiries = new long[PARTITION_COUNT];
  private final long[] maxExpiries = new long[PARTITION_COUNT];
  private final long[] minStamps = new long[PARTITION_COUNT];
  private final int keptMask;
  private int openMask;
  private int lastOpenedIndex;
  private long searchCredit = INITIAL_CREDIT;
  private long mainExpiringBytes;

  /**
   * @param droppedMask the partitions of {@code table} that the checkpoint deletes
   * @param keptMask the expired partitions that remain, and take no more values
   * @param usesPartitions false writes all values to the main partition
   */
  PartitionWriter(
      Store store,
      StoreWriter output,
      PartitionTable table,
      int droppedMask,
      int keptMask,
      long shardTime,
      boolean usesPartitions) {
    this.store = store;
    this.output = output;
    this.shardTime = shardTime;
    this.usesPartitions = usesPartitions;
    this.droppedMask = droppedMask;
    this.keptMask = keptMask;
    storedMask = table.computeMask() & ~droppedMask;
    openMask = storedMask;
    lastOpenedIndex = table.lastOpenedIndex();
    minExpiries[MAIN_PARTITION] = ExpirySweeper.NEVER;
    for (PartitionTable.Partition partition : table.partitions()) {
      storedMaxExpiries[partition.index()] = partition.maxExpiry();
      expiryLimits[partition.index()] = partition.expiryLimit();
      minExpiries[partition.index()] = partition.minExpiry();
      maxExpiries[partition.index()] = partition.maxExpiry();
      minStamps[partition.index()] = partition.minStamp();
    }
  }

  /** Returns the earliest expiry time that this checkpoint wrote to the main partition. */
  long getEarliestMainExpiry() {
    return minExpiries[MAIN_PARTITION];
  }

  long getMainExpiringBytes() {
    return mainExpiringBytes;
  }

  PartitionTable createTable(long storedEarliestMainExpiry, long expiredTime) {
    List<PartitionTable.Partition> partitions = new ArrayList<>();
    for (int mask = openMask; mask != 0; mask &= mask - 1) {
      int index = Integer.numberOfTrailingZeros(mask);
      partitions.add(
          new PartitionTable.Partition(
              index,
              expiryLimits[index],
              minExpiries[index],
              maxExpiries[index],
              minStamps[index]));
    }
    return new PartitionTable(
        partitions,
        Math.min(storedEarliestMainExpiry, getEarliestMainExpiry()),
        expiredTime,
        lastOpenedIndex);
  }

  @Override
  public void put(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
    if (key[keyOffset] != StoreKeys.DATA_PREFIX) {
      output.put(key, keyOffset, keyLength, value, valueOffset, valueLength);
      return;
    }
    long expiry = StoredValues.getExpiry(value, valueOffset);
    int index = MAIN_PARTITION;
    if (expiry != StoredValues.NO_EXPIRY) {
      index = usesPartitions ? selectPartition(expiry) : MAIN_PARTITION;
      minExpiries[index] = Math.min(minExpiries[index], expiry);
      maxExpiries[index] = Math.max(maxExpiries[index], expiry);
      minStamps[index] =
          Math.min(minStamps[index], StoredValues.getStamp(value, valueOffset, valueLength));
      mainExpiringBytes += index == MAIN_PARTITION ? keyLength + valueLength : 0;
    }
    boolean searchesAll = storedMask != 0 && ++searchCredit >= SEARCH_COST;
    if (index == MAIN_PARTITION && !searchesAll) {
      output.put(key, keyOffset, keyLength, value, valueOffset, valueLength);
      return;
    }
    byte[] storeKey = Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength);
    int searchedMask = searchesAll ? storedMask : findLaterPartitions(expiry);
    boolean hadCopy = deleteCopies(storeKey, (searchedMask | 1 << MAIN_PARTITION) & ~(1 << index));
    if (searchesAll) {
      searchCredit += hadCopy ? SEARCH_COST * SEARCH_COST : -SEARCH_COST;
    }
    StoreKeys.setPartition(storeKey, index);
    output.put(storeKey, 0, keyLength, value, valueOffset, valueLength);
  }

  @Override
  public void putSeparately(byte[] key, byte[] value) {
    output.putSeparately(key, value);
  }

  @Override
  public void delete(byte[] key) {
    if (storedMask == 0 || key[0] != StoreKeys.DATA_PREFIX) {
      output.delete(key);
    } else {
      deleteCopies(key.clone(), storedMask | 1 << MAIN_PARTITION);
    }
  }

  @Override
  public void deleteRange(KeyRange range) {
    output.deleteRange(range);
  }

  /** Returns the main partition if none fits {@code expiry} and all indexes are in use. */
  private int selectPartition(long expiry) {
    long spanMicros = Math.max(MIN_SPAN_MICROS, (expiry - shardTime) / 4);
    // The excess lets a value that expires just before a partition's first one share it.
    long maxLimit = expiry + spanMicros + spanMicros / 3;
    int selected = MAIN_PARTITION;
    for (int mask = openMask & ~keptMask; mask != 0; mask &= mask - 1) {
      int index = Integer.numberOfTrailingZeros(mask);
      if (expiry <= expiryLimits[index] && expiryLimits[index] <= maxLimit) {
        selected = index;
        maxLimit = expiryLimits[index];
      }
    }
    return selected != MAIN_PARTITION ? selected : openPartition(expiry + spanMicros);
  }

  private int openPartition(long expiryLimit) {
    int unavailableMask = openMask | droppedMask | 1 << MAIN_PARTITION;
    if (Integer.bitCount(unavailableMask) == PARTITION_COUNT) {
      return MAIN_PARTITION;
    }
    do {
      lastOpenedIndex = (lastOpenedIndex + 1) % PARTITION_COUNT;
    } while ((unavailableMask & 1 << lastOpenedIndex) != 0);
    openMask |= 1 << lastOpenedIndex;
    expiryLimits[lastOpenedIndex] = expiryLimit;
    minExpiries[lastOpenedIndex] = ExpirySweeper.NEVER;
    minStamps[lastOpenedIndex] = Long.MAX_VALUE;
    return lastOpenedIndex;
  }

  /** Returns the mask of the stored partitions that may have {@code expiry} or a later time. */
  private int findLaterPartitions(long expiry) {
    int laterMask = 0;
    for (int mask = storedMask; mask != 0; mask &= mask - 1) {
      int index = Integer.numberOfTrailingZeros(mask);
      laterMask |= storedMaxExpiries[index] >= expiry ? 1 << index : 0;
    }
    return laterMask;
  }

  /** Returns whether any partition of {@code partitionMask} may have had {@code storeKey}. */
  private boolean deleteCopies(byte[] storeKey, int partitionMask) {
    boolean hadCopy = false;
    for (int mask = partitionMask; mask != 0; mask &= mask - 1) {
      StoreKeys.setPartition(storeKey, Integer.numberOfTrailingZeros(mask));
      if (store.mayContain(storeKey)) {
        output.delete(storeKey);
        hadCopy = true;
      }
    }
    return hadCopy;
  }
}
