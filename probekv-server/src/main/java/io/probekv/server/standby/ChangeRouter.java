package io.probekv.server.standby;

import io.probekv.client.internal.EntryBatch;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.control.ChangeBatch;
import io.probekv.protocol.feed.FeedEntry;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Divides one batch of the primary's feed among the standby's shards, a chunk at a time. */
final class ChangeRouter {
  // With the largest transaction, a chunk stays within the limits of one request.
  private static final int TARGET_WRITE_COUNT = 20_000;
  private static final long TARGET_BYTES = 2 << 20;

  /** The heap of a staged write, apart from its key and value. */
  private static final int WRITE_OVERHEAD_BYTES = 32;

  /**
   * Consecutive changes.
   *
   * @param completeTimestamp no later chunk has a commit up to it
   */
  record Chunk(
      Map<ShardInfo, ChangeBatch> changesByShard, long sizeBytes, long completeTimestamp) {}

  private static final class ShardChanges {
    final LongArrayList positions = new LongArrayList();
    final WriteList.Builder writes = new WriteList.Builder();
  }

  private final int partitionIndex;
  private final List<FeedEntry> entries;
  private final long resolvedTimestamp;
  private int entryIndex;

  /** Of the entry at {@link #entryIndex}: how many transactions precede it at its timestamp. */
  private int ordinal;

  ChangeRouter(int partitionIndex, EntryBatch batch) {
    this.partitionIndex = partitionIndex;
    entries = batch.getEntries().stream().filter(entry -> !entry.isIdlePeriod()).toList();
    resolvedTimestamp = batch.getResolvedTimestamp();
  }

  boolean hasEntries() {
    return entryIndex < entries.size();
  }

  Chunk takeChunk(ClusterMap map) {
    Int2ObjectOpenHashMap<ShardChanges> changesByFirstSlot = new Int2ObjectOpenHashMap<>();
    WriteCursor cursor = new WriteCursor();
    long sizeBytes = 0;
    int writeCount = 0;
    for (long position = 0; hasEntries(); advanceEntry()) {
      FeedEntry entry = entries.get(entryIndex);
      long nextPosition = ChangeBatch.toPosition(entry.timestamp(), ordinal);
      if (nextPosition != position
          && (writeCount >= TARGET_WRITE_COUNT || sizeBytes >= TARGET_BYTES)) {
        break;
      }
      position = nextPosition;
      for (cursor.reset(((FeedEntry.Writes) entry.decodeContent()).writes()); cursor.next(); ) {
        int firstSlot = map.findShard(cursor.getSlot()).firstSlot();
        ShardChanges changes = changesByFirstSlot.get(firstSlot);
        if (changes == null) {
          changes = new ShardChanges();
          changesByFirstSlot.put(firstSlot, changes);
        }
        changes.positions.add(position);
        changes.writes.appendCopy(cursor);
        sizeBytes += WRITE_OVERHEAD_BYTES + cursor.getSizeBytes();
        writeCount++;
      }
    }
    Map<ShardInfo, ChangeBatch> changesByShard = new LinkedHashMap<>();
    changesByFirstSlot.forEach(
        (firstSlot, changes) ->
            changesByShard.put(
                map.findShard(firstSlot),
                new ChangeBatch(
                    partitionIndex, changes.positions.toLongArray(), changes.writes.build())));
    return new Chunk(
        changesByShard,
        sizeBytes,
        hasEntries() ? entries.get(entryIndex).timestamp() - 1 : resolvedTimestamp);
  }

  private void advanceEntry() {
    FeedEntry previous = entries.get(entryIndex++);
    if (!hasEntries() || entries.get(entryIndex).timestamp() != previous.timestamp()) {
      ordinal = 0;
    } else if (!entries.get(entryIndex).txnId().equals(previous.txnId())) {
      ordinal++;
    }
  }
}
