package io.probekv.core.shard;

import io.probekv.core.lock.LockTable;
import io.probekv.core.shard.data.KeyLoader;
import io.probekv.core.shard.data.KeyPrefetcher;
import io.probekv.core.shard.locking.TransactionPrefetcher;
import io.probekv.core.shard.state.CommandPrefetcher;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardState;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.stripe.StripePlanner;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Loads what a batch of messages or commands will access into the CPU's cache, just before the
 * batch is handled. It has no other effect. A miss takes as long as 500 instructions, and a
 * transaction's state leaves the cache between two of its steps.
 */
final class ShardPrefetcher {
  private final Store store;
  private final KeyPrefetcher keys;
  private final IntFunction<@Nullable Shard> findShard;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private int touchedSum;

  ShardPrefetcher(KeyLoader keyLoader, IntFunction<@Nullable Shard> findShard) {
    store = keyLoader.getStore();
    keys = keyLoader.getPrefetcher();
    this.findShard = findShard;
  }

  /** Ignores the {@code items} that are no frequent messages to shards. */
  void prefetchMessages(List<?> items) {
    MessageBatch batch = null;
    for (int i = 0; i < items.size(); i++) {
      Object item = items.get(i);
      if (item instanceof ShardMessage.Acquire
          || item instanceof ShardMessage.Prepare
          || item instanceof ShardMessage.Decide
          || item instanceof ShardMessage.ReadSnapshot) {
        batch = batch == null ? new MessageBatch(items.size() - i) : batch;
        batch.addMessage(item);
      }
    }
    if (batch != null) {
      touchedSum = batch.prefetchMessages();
    }
  }

  /** {@code commands} are those of an entry that {@code leader} has proposed. */
  void prefetchProposal(ShardLeader leader, ShardState state, List<ShardCommand> commands) {
    int sum = 0;
    // This pass is shorter than the next one, so more of its misses overlap.
    for (int i = 0; i < commands.size(); i++) {
      sum +=
          commands.get(i) instanceof ShardCommand.Prepare prepare
              ? prepare.participants().length
              : 0;
    }
    TransactionPrefetcher transactions = new TransactionPrefetcher(commands.size());
    CommandPrefetcher prepares = new CommandPrefetcher(commands.size());
    for (int i = 0; i < commands.size(); i++) {
      if (commands.get(i) instanceof ShardCommand.Prepare prepare) {
        transactions.addTransaction(leader.getLocks(), prepare.txnId());
        if (prepare.isCommit()) {
          prepares.addPrepare(prepare);
        }
      } else if (commands.get(i) instanceof ShardCommand.Outcome outcome) {
        prepares.addOutcome(state, outcome.txnId());
      }
    }
    sum += transactions.prefetchTransactions() + prepares.prefetchPrepares(keys);
    touchedSum = sum + prefetchLocks(leader, 0, keys.getKeyCount()) + keys.prefetchKeys();
  }

  /**
   * Prefetches the {@code commands} of a follower, and returns the uncached keys that they add to.
   */
  List<Key> findUncachedCounters(ShardState state, List<ShardCommand> commands) {
    CommandPrefetcher prepares = new CommandPrefetcher(commands.size());
    for (int i = 0; i < commands.size(); i++) {
      if (commands.get(i) instanceof ShardCommand.Prepare prepare) {
        prepares.addPrepare(prepare);
      } else if (commands.get(i) instanceof ShardCommand.Outcome outcome) {
        prepares.addOutcome(state, outcome.txnId());
      }
    }
    touchedSum = prepares.prefetchPrepares(keys) + keys.prefetchKeys();
    return prepares.findUncachedCounters(state.getData());
  }

  /** Loads where the lock table and the stripe planner look for a range of the batch's keys. */
  private int prefetchLocks(ShardLeader leader, int startIndex, int endIndex) {
    LockTable<?> table = leader.getLocks().getTable();
    StripePlanner planner = leader.getLocks().getStripes().getPlanner();
    int sum = 0;
    for (int i = startIndex; i < endIndex; i++) {
      sum += table.prefetchKey(keys.getKeyHash(i)) + planner.prefetchKey(keys.getKeyHash(i));
    }
    return sum;
  }

  private final class MessageBatch {
    private final TransactionPrefetcher transactions;
    private final CommandPrefetcher prepares;

    // For each message: its shard's leader, its transaction, and its keys or writes.
    private final @Nullable ShardLeader[] leaders;
    private final TxnId[] txnIds;
    private final Object[] keyLists;

    /** Each message's first index in {@link #keys}, followed by the end of the last. */
    private final int[] keyIndexes;

    private int count;
    private @Nullable ShardLeader decidingLeader;

    MessageBatch(int maxCount) {
      transactions = new TransactionPrefetcher(maxCount);
      prepares = new CommandPrefetcher(maxCount);
      leaders = new ShardLeader[maxCount];
      txnIds = new TxnId[maxCount];
      keyLists = new Object[maxCount];
      keyIndexes = new int[maxCount + 1];
    }

    void addMessage(Object message) {
      if (message instanceof ShardMessage.Acquire acquire) {
        keys.addKeys(acquire.keys());
        endMessage(acquire.shardId(), acquire.txnId(), acquire.keys());
      } else if (message instanceof ShardMessage.Prepare prepare) {
        keys.addWrites(prepare.writes());
        endMessage(prepare.shardId(), prepare.txnId(), prepare.writes());
      } else if (message instanceof ShardMessage.Decide decide) {
        Shard shard = endMessage(decide.shardId(), decide.txnId(), WriteList.EMPTY);
        if (shard != null) {
          decidingLeader = shard.getLeader();
          prepares.addOutcome(shard.getState(), decide.txnId());
        }
      } else if (message instanceof ShardMessage.ReadSnapshot read) {
        keys.addKeys(read.keys());
        endMessage(read.shardId(), read.txnId(), read.keys());
      }
    }

    int prefetchMessages() {
      int sum = 0;
      for (int start = 0, end = 0; start < count; start = end) {
        ShardLeader leader = leaders[start];
        while (end < count && leaders[end] == leader) {
          end++;
        }
        if (leader != null) {
          sum += prefetchLocks(leader, keyIndexes[start], keyIndexes[end]);
          for (int i = start; i < end; i++) {
            transactions.addTransaction(leader.getLocks(), txnIds[i]);
          }
        }
      }
      sum += transactions.prefetchTransactions() + prepares.prefetchPrepares(keys);
      if (decidingLeader != null) {
        // A loop that leads many shards has too few decisions for any of them to gain.
        sum += prefetchLocks(decidingLeader, keyIndexes[count], keys.getKeyCount());
      }
      sum += keys.prefetchKeys();
      prefetchFilter();
      return sum;
    }

    private @Nullable Shard endMessage(int shardId, TxnId txnId, Object keyList) {
      Shard shard = findShard.apply(shardId);
      leaders[count] = shard == null ? null : shard.getLeader();
      txnIds[count] = txnId;
      keyLists[count] = keyList;
      keyIndexes[++count] = keys.getKeyCount();
      return shard;
    }

    /** The store's filter is asked about each requested key that is not cached. */
    private void prefetchFilter() {
      List<byte[]> storeKeys = new ArrayList<>(count);
      WriteCursor cursor = new WriteCursor();
      for (int i = 0; i < count; i++) {
        for (int keyIndex = keyIndexes[i]; keyIndex < keyIndexes[i + 1]; keyIndex++) {
          if (keys.isAbsent(keyIndex)) {
            int offset = keyIndex - keyIndexes[i];
            storeKeys.add(
                StoreKeys.encodeDataKey(
                    keyLists[i] instanceof WriteList writes
                        ? cursor.moveTo(writes, offset)
                        : (Key) ((List<?>) keyLists[i]).get(offset)));
          }
        }
      }
      if (storeKeys.size() > 1) {
        store.prefetchKeys(storeKeys);
      }
    }
  }
}
