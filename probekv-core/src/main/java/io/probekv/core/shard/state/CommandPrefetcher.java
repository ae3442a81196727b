package io.probekv.core.shard.state;

import io.probekv.core.shard.data.KeyPrefetcher;
import io.probekv.core.shard.data.ShardData;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the writes that one batch of commands or decisions will apply, ahead of their application.
 */
public final class CommandPrefetcher {
  private final ShardCommand.Prepare[] prepares;
  private final PreparedTransaction[] decided;
  private int prepareCount;
  private int decidedCount;

  public CommandPrefetcher(int maxCount) {
    prepares = new ShardCommand.Prepare[maxCount];
    decided = new PreparedTransaction[maxCount];
  }

  public void addPrepare(ShardCommand.Prepare prepare) {
    prepares[prepareCount++] = prepare;
  }

  public void addOutcome(ShardState state, TxnId txnId) {
    PreparedTransaction transaction = state.getTransactions().findPrepared(txnId);
    if (transaction != null) {
      decided[decidedCount++] = transaction;
    }
  }

  /** Passes the writes that are not applied yet to {@code keys}. Returns a meaningless sum. */
  public int prefetchPrepares(KeyPrefetcher keys) {
    int loggedCount = prepareCount;
    for (int i = 0; i < decidedCount; i++) {
      if (!decided[i].isDecided()) {
        addPrepare(decided[i].prepare);
      }
    }
    int sum = 0;
    for (int i = 0; i < prepareCount; i++) {
      sum += prepares[i].participants().length + prepares[i].writes().size();
    }
    for (int i = 0; i < prepareCount; i++) {
      sum += prepares[i].writes().prefetchBytes();
    }
    for (int i = 0; i < prepareCount; i++) {
      if (i < loggedCount && !prepares[i].isCommit()) {
        // Until its outcome, only its counters are looked up.
        keys.addCounters(prepares[i].writes());
      } else {
        keys.addWrites(prepares[i].writes());
      }
    }
    return sum;
  }

  /** Returns the uncached keys that the writes of {@link #prefetchPrepares} add to. */
  public List<Key> findUncachedCounters(ShardData data) {
    WriteCursor cursor = new WriteCursor();
    List<Key> counters = new ArrayList<>(0);
    for (int i = 0; i < prepareCount; i++) {
      WriteList writes = prepares[i].writes();
      for (int j = 0; j < writes.size(); j++) {
        if (writes.locksAsAdd(j) && !data.isCached(cursor.moveTo(writes, j))) {
          counters.add(cursor.toKey());
        }
      }
    }
    return data.findUncachedKeys(counters);
  }
}
