package io.probekv.core.expiry;

import static io.probekv.core.expiry.ExpirySweeper.NEVER;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreWriter;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores one replica's values in partitions by expiry time, and frees their space with one range
 * deletion for each partition. See journal/decisions/expiry-partitions.md.
 *
 * <p>The {@link ExpirySweeper} deletes the expiring values of the main partition: those written
 * before cluster version 3, or while all other partitions were in use.
 */
public final class ExpiringKeys {
  private final Store store;
  private final int shardId;
  private final PartitionedStore partitionedStore;
  private final ExpirySweeper sweeper;
  private final Supplier<KeyRange> getRange;
  private PartitionTable table;
  private long earliestPartitionExpiry;
  private long earliestDirtyExpiry = NEVER;
  private @Nullable Checkpoint checkpoint;
  private boolean hasUnstoredFork;

  /**
   * @param getRange returns the replica's keys, which a split may reduce
   * @param earliestExpiry a lower bound on the expiry times of all stored values
   */
  public ExpiringKeys(
      Store store,
      int shardId,
      Supplier<ExpirySweeper.Deleter> createDeleter,
      Supplier<KeyRange> getRange,
      LongSupplier readMonotonicMicros,
      long earliestExpiry) {
    this.store = store;
    this.shardId = shardId;
    this.getRange = getRange;
    PartitionTable stored = PartitionTable.readFrom(store::get, shardId);
    table =
        stored != null
            ? stored
            : new PartitionTable(List.of(), earliestExpiry, 0, StoreKeys.MAIN_PARTITION);
    earliestPartitionExpiry = table.findEarliestExpiry();
    partitionedStore = new PartitionedStore(store, table.computeMask());
    sweeper =
        new ExpirySweeper(
            store, createDeleter, getRange, readMonotonicMicros, table.earliestMainExpiry());
  }

  /** Returns the store from which the replica must read users' keys. */
  public Store getStore() {
    return partitionedStore;
  }

  /** Accounts for an applied write of a value that expires at {@code expiry}. */
  public void recordExpiry(long expiry) {
    earliestDirtyExpiry = Math.min(earliestDirtyExpiry, expiry);
  }

  /** Returns a lower bound on the expiry time of every key. */
  public long getEarliestExpiry() {
    return Math.min(
        Math.min(sweeper.getEarliestExpiry(), earliestPartitionExpiry),
        Math.min(earliestDirtyExpiry, checkpoint == null ? NEVER : checkpoint.earliestExpiry));
  }

  /** See {@link ExpirySweeper#sweepKeys}. */
  public void sweepKeys(ExpiryCutoff cutoff, Runnable onSwept) {
    sweeper.sweepKeys(cutoff, onSwept);
  }

  /** Returns whether the next checkpoint can drop a partition that {@code cutoff} has expired. */
  public boolean canDropPartition(ExpiryCutoff cutoff) {
    // A new shard takes the table after that checkpoint, whose deletions omit its slots.
    return checkpoint == null
        && !hasUnstoredFork
        && table.computeExpiredMask(cutoff.computeExpiredTime()) != 0;
  }

  /** Lists the partitions that the next checkpoint can drop at {@code cutoff}. */
  public List<PartitionTable.Partition> listExpiredPartitions(ExpiryCutoff cutoff) {
    return canDropPartition(cutoff)
        ? table.partitions().stream()
            .filter(partition -> partition.maxExpiry() <= cutoff.computeExpiredTime())
            .toList()
        : List.of();
  }

  public int computePartitionMask() {
    return table.computeMask();
  }

  /** Returns the state of a shard that splits off. It must follow the next checkpoint's changes. */
  public StoreBatch forkState(int childShardId) {
    hasUnstoredFork = true;
    return writer -> writeTable(writer, Objects.requireNonNull(checkpoint).table, childShardId);
  }

  /**
   * Returns {@code changes} with each value in its partition.
   *
   * @param droppedCutoff the partitions that it has expired are deleted
   * @param keptMask exceptions, because a named snapshot still reads them
   * @param latestCutoff the one in force at the checkpoint
   */
  public StoreBatch takeCheckpoint(
      StoreBatch changes,
      ExpiryCutoff droppedCutoff,
      int keptMask,
      ExpiryCutoff latestCutoff,
      long shardTime,
      boolean usesPartitions) {
    int droppedMask =
        canDropPartition(droppedCutoff)
            ? table.computeExpiredMask(droppedCutoff.computeExpiredTime()) & ~keptMask
            : 0;
    PartitionTable storedTable = table;
    long earliestMainExpiry = sweeper.getEarliestExpiry();
    KeyRange range = getRange.get();
    Checkpoint taken = new Checkpoint(earliestDirtyExpiry, table);
    checkpoint = taken;
    earliestDirtyExpiry = NEVER;
    hasUnstoredFork = false;
    return writer -> {
      PartitionWriter partitions =
          new PartitionWriter(
              store, writer, storedTable, droppedMask, keptMask, shardTime, usesPartitions);
      changes.writeTo(partitions);
      for (int mask = droppedMask; mask != 0; mask &= mask - 1) {
        writer.deleteRange(StoreKeys.getPartitionRange(range, Integer.numberOfTrailingZeros(mask)));
      }
      taken.table = partitions.createTable(earliestMainExpiry, latestCutoff.computeExpiredTime());
      taken.earliestMainExpiry = partitions.getEarliestMainExpiry();
      taken.mainExpiringBytes = partitions.getMainExpiringBytes();
      partitionedStore.setPartitionMask(storedTable.computeMask() | taken.table.computeMask());
      writeTable(writer, taken.table, shardId);
    };
  }

  public void onCheckpointWritten() {
    if (checkpoint != null) {
      table = checkpoint.table;
      earliestPartitionExpiry = table.findEarliestExpiry();
      partitionedStore.setPartitionMask(table.computeMask());
      sweeper.recordExpiry(checkpoint.earliestMainExpiry);
      sweeper.recordExpiringWrite(checkpoint.mainExpiringBytes);
      checkpoint = null;
    }
  }

  private static void writeTable(StoreWriter writer, PartitionTable written, int targetShardId) {
    if (written.lastOpenedIndex() != StoreKeys.MAIN_PARTITION) {
      written.writeTo(writer, targetShardId);
    }
  }

  /** The store's writer sets the results, and may repeat that while the disk is full. */
  private static final class Checkpoint {
    final long earliestExpiry;
    PartitionTable table;
    long earliestMainExpiry = NEVER;
    long mainExpiringBytes;

    Checkpoint(long earliestExpiry, PartitionTable table) {
      this.earliestExpiry = earliestExpiry;
      this.table = table;
    }
  }
}
