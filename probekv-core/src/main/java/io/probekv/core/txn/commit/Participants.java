package io.probekv.core.txn.commit;

import io.probekv.core.txn.state.LockTokens;
import io.probekv.protocol.Condition;
import io.probekv.protocol.Key;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.cluster.ClusterMap;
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
    // Each element has a shard id in its upper half, and the index of an operation in its lower.
    // Those of locks and conditions follow those of the writes.
    int writeCount = allWrites.size();
    long[] entries = new long[writeCount + allConditions.size() + tokens.size()];
    int entryCount = 0;
    for (cursor.reset(allWrites); cursor.next(); entryCount++) {
      entries[entryCount] = createEntry(map.findShard(cursor.getSlot()).id(), entryCount);
    }
    for (int i = 0; i < allConditions.size(); i++, entryCount++) {
      entries[entryCount] = createEntry(findShardId(allConditions.get(i).key()), entryCount);
    }
    for (int i = 0; i < tokens.size(); i++, entryCount++) {
      entries[entryCount] = createEntry(tokens.getShardId(i), entryCount);
    }
    Arrays.sort(entries);
    shardIds = listDistinctShardIds(entries);
    if (shardIds.length == 1) {
      writes = new WriteList[] {allWrites};
    } else {
      writes = divideWrites(allWrites, entries);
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

  private WriteList[] divideWrites(WriteList allWrites, long[] entries) {
    WriteList[] lists = new WriteList[shardIds.length];
    int[] writeIndexes = new int[allWrites.size()];
    for (int index = 0, i = 0; index < lists.length; index++) {
      int writeCount = 0;
      for (; i < entries.length && getShardId(entries[i]) == shardIds[index]; i++) {
        if ((int) entries[i] < allWrites.size()) {
          writeIndexes[writeCount++] = (int) entries[i];
        }
      }
      lists[index] = allWrites.select(writeIndexes, writeCount);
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
