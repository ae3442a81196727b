package io.probekv.core.txn.commit;

import io.probekv.core.txn.state.LockTokens;
import io.probekv.protocol.Condition;
import io.probekv.protocol.Key;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shards of one attempt to commit, sorted by id, with their writes, conditions and votes. */
final class Participants {
  /** The prepare timestamp of a shard that has not voted {@code Prepared}. */
  private static final long NO_TIMESTAMP = Long.MAX_VALUE;

  private final ClusterMap map;
  private final int[] shardIds;
  private final WriteList[] writes;

  /** Empty if the commit has no condition. */
  private final List<List<Condition>> conditions;

  /** Null until the first is recorded. */
  private long @Nullable [] prepareTimestamps;

  /** Divides a commit among the shards of {@code map} that it writes, checks or has locked. */
  Participants(
      ClusterMap map,
      LockTokens tokens,
      WriteList allWrites,
      List<Condition> allConditions,
      WriteCursor cursor) {
    this.map = map;
    int onlyShardId = findOnlyShardId(tokens, allWrites, allConditions);
    if (onlyShardId != 0) {
      shardIds = new int[] {onlyShardId};
      writes = new WriteList[] {allWrites};
    } else {
      long[] entries = listSortedEntries(tokens, allWrites, allConditions);
      shardIds = listDistinctShardIds(entries);
      writes = divideWrites(allWrites, entries, cursor);
    }
    conditions = allConditions.isEmpty() ? List.of() : divideConditions(allConditions);
  }

  int size() {
    return shardIds.length;
  }

  /** Returns the backing array, which the caller must not modify. */
  int[] getShardIds() {
    return shardIds;
  }

  /** Returns a negative number unless {@code shardId} is a participant. */
  int findIndex(int shardId) {
    return Arrays.binarySearch(shardIds, shardId);
  }

  /** Returns the shard of {@code key} in the map by which the commit was divided. */
  int findShardId(Key key) {
    return map.findShard(key.getSlot()).id();
  }

  WriteList getWrites(int index) {
    return writes[index];
  }

  List<Condition> getConditions(int index) {
    return conditions.isEmpty() ? List.of() : conditions.get(index);
  }

  void recordPrepareTimestamp(int shardId, long timestamp) {
    if (prepareTimestamps == null) {
      prepareTimestamps = new long[shardIds.length];
      Arrays.fill(prepareTimestamps, NO_TIMESTAMP);
    }
    prepareTimestamps[findIndex(shardId)] = timestamp;
  }

  /** Returns {@link Long#MAX_VALUE} if none is recorded for the participant {@code shardId}. */
  long getPrepareTimestamp(int shardId) {
    return prepareTimestamps == null ? NO_TIMESTAMP : prepareTimestamps[findIndex(shardId)];
  }

  /** Returns 0 if there are several participants. */
  private int findOnlyShardId(
      LockTokens tokens, WriteList allWrites, List<Condition> allConditions) {
    ShardInfo shard =
        map.findShard(
            allWrites.isEmpty() ? allConditions.get(0).key().getSlot() : allWrites.getSlot(0));
    boolean hasAll = tokens.isEmpty() || (tokens.size() == 1 && tokens.getShardId(0) == shard.id());
    for (int i = 1; hasAll && i < allWrites.size(); i++) {
      hasAll = shard.containsSlot(allWrites.getSlot(i));
    }
    for (int i = 0; hasAll && i < allConditions.size(); i++) {
      hasAll = shard.containsSlot(allConditions.get(i).key().getSlot());
    }
    return hasAll ? shard.id() : 0;
  }

  /**
   * Returns an entry for each write, condition and locked shard: a shard id in the upper half, and
   * an index in the lower. Only the writes have indexes below their count.
   */
  private long[] listSortedEntries(
      LockTokens tokens, WriteList allWrites, List<Condition> allConditions) {
    long[] entries = new long[allWrites.size() + allConditions.size() + tokens.size()];
    int index = 0;
    for (; index < allWrites.size(); index++) {
      entries[index] = createEntry(map.findShard(allWrites.getSlot(index)).id(), index);
    }
    for (int i = 0; i < allConditions.size(); i++, index++) {
      entries[index] = createEntry(findShardId(allConditions.get(i).key()), index);
    }
    for (int i = 0; i < tokens.size(); i++, index++) {
      entries[index] = createEntry(tokens.getShardId(i), index);
    }
    Arrays.sort(entries);
    return entries;
  }

  private static long createEntry(int shardId, int operationIndex) {
    return (long) shardId << Integer.SIZE | operationIndex;
  }

  private static int getShardId(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  private static int[] listDistinctShardIds(long[] entries) {
    int shardCount = 1;
    for (int i = 1; i < entries.length; i++) {
      shardCount += getShardId(entries[i]) == getShardId(entries[i - 1]) ? 0 : 1;
    }
    int[] ids = new int[shardCount];
    ids[0] = getShardId(entries[0]);
    for (int i = 1, index = 0; i < entries.length; i++) {
      if (getShardId(entries[i]) != ids[index]) {
        ids[++index] = getShardId(entries[i]);
      }
    }
    return ids;
  }

  private WriteList[] divideWrites(WriteList allWrites, long[] entries, WriteCursor cursor) {
    WriteList[] lists = new WriteList[shardIds.length];
    int[] writeIndexes = new int[allWrites.size()];
    for (int index = 0, i = 0; index < lists.length; index++) {
      int writeCount = 0;
      for (; i < entries.length && getShardId(entries[i]) == shardIds[index]; i++) {
        if ((int) entries[i] < allWrites.size()) {
          writeIndexes[writeCount++] = (int) entries[i];
        }
      }
      lists[index] = allWrites.select(writeIndexes, writeCount, cursor);
    }
    return lists;
  }

  private List<List<Condition>> divideConditions(List<Condition> allConditions) {
    if (shardIds.length == 1) {
      return List.of(allConditions);
    }
    List<List<Condition>> lists = new ArrayList<>(Collections.nCopies(shardIds.length, List.of()));
    for (int i = 0; i < allConditions.size(); i++) {
      int index = findIndex(findShardId(allConditions.get(i).key()));
      if (lists.get(index).isEmpty()) {
        lists.set(index, new ArrayList<>(1));
      }
      lists.get(index).add(allConditions.get(i));
    }
    return lists;
  }
}
