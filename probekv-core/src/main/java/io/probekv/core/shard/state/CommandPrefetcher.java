package io.probekv.core.shard.state;

import io.probekv.core.shard.data.KeyPrefetcher;
import io.probekv.core.shard.data.ShardData;
import io.probekv.protocol.Key;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import java.util.ArrayList;
import java.util.List;

/** Finds the keys that commands will write, ahead of their application. */
public final class CommandPrefetcher {
  private final ShardData data;
  private final LoggedTransactions transactions;
  private final KeyPrefetcher prefetcher;

  public CommandPrefetcher(ShardState state, KeyPrefetcher prefetcher) {
    this.data = state.getData();
    this.transactions = state.getTransactions();
    this.prefetcher = prefetcher;
  }

  /**
   * Returns the uncached keys that {@code commands} add to. It also loads what they write into the
   * CPU's cache, in short loops whose misses overlap.
   */
  public List<Key> findUncachedCounters(List<ShardCommand> commands) {
    ArrayList<ShardCommand.Prepare> prepares = new ArrayList<>(commands.size());
    for (int i = 0; i < commands.size(); i++) {
      if (commands.get(i) instanceof ShardCommand.Outcome outcome) {
        PreparedTransaction transaction = transactions.findPrepared(outcome.txnId());
        if (transaction != null) {
          prepares.add(transaction.prepare);
        }
      } else if (commands.get(i) instanceof ShardCommand.Prepare prepare) {
        prepares.add(prepare);
      }
    }
    for (int i = 0; i < prepares.size(); i++) {
      prefetcher.addWrites(prepares.get(i).writes());
    }
    prefetcher.prefetchKeys();
    WriteCursor cursor = new WriteCursor();
    List<Key> counters = new ArrayList<>(0);
    for (int i = 0; i < prepares.size(); i++) {
      WriteList writes = prepares.get(i).writes();
      for (int j = 0; j < writes.size(); j++) {
        if (writes.locksAsAdd(j) && !data.isCached(cursor.moveTo(writes, j))) {
          counters.add(cursor.toKey());
        }
      }
    }
    return data.findUncachedKeys(counters);
  }

  /** Loads into the CPU's cache the keys that a leader's own {@code commands} will write. */
  public void prefetchCommits(List<ShardCommand> commands) {
    for (int i = 0; i < commands.size(); i++) {
      if (commands.get(i) instanceof ShardCommand.Prepare prepare && prepare.isCommit()) {
        prefetcher.addWrites(prepare.writes());
      }
    }
    prefetcher.prefetchKeys();
  }
}
