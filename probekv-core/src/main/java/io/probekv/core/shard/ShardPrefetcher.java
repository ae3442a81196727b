package io.probekv.core.shard;

import io.probekv.core.shard.data.KeyLoader;
import io.probekv.core.shard.data.KeyPrefetcher;
import io.probekv.core.shard.locking.TransactionPrefetcher;
import io.probekv.core.shard.state.CommandPrefetcher;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardState;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.ShardMessage;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Loads what a batch of messages or commands will access into the CPU's cache, just before the
 * batch is handled. It has no other effect. A miss takes as long as 500 instructions, and a
 * transaction's state leaves the cache between two of its steps.
 */
final class ShardPrefetcher {
  private final KeyLoader keyLoader;
  private final IntFunction<@Nullable Shard> findShard;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private int touchedSum;

  ShardPrefetcher(KeyLoader keyLoader, IntFunction<@Nullable Shard> findShard) {
    this.keyLoader = keyLoader;
    this.findShard = findShard;
  }

  /** Ignores the {@code items} that are no frequent messages to shards. */
  void prefetchMessages(List<?> items) {
    KeyPrefetcher keys = keyLoader.createPrefetcher();
    TransactionPrefetcher transactions = new TransactionPrefetcher(items.size());
    CommandPrefetcher prepares = new CommandPrefetcher(items.size());
    for (int i = 0; i < items.size(); i++) {
      Object item = items.get(i);
      if (item instanceof ShardMessage.Acquire acquire) {
        keys.addKeys(acquire.keys());
        addTransaction(transactions, findShard.apply(acquire.shardId()), acquire.txnId());
      } else if (item instanceof ShardMessage.Prepare prepare) {
        keys.addRequestedWrites(prepare.writes());
        addTransaction(transactions, findShard.apply(prepare.shardId()), prepare.txnId());
      } else if (item instanceof ShardMessage.Decide decide) {
        Shard shard = findShard.apply(decide.shardId());
        addTransaction(transactions, shard, decide.txnId());
        if (shard != null) {
          prepares.addOutcome(shard.getState(), decide.txnId());
        }
      } else if (item instanceof ShardMessage.ReadSnapshot read) {
        keys.addKeys(read.keys());
      }
    }
    touchedSum =
        transactions.prefetchTransactions() + prepares.prefetchPrepares(keys) + keys.prefetchKeys();
  }

  /** {@code commands} are those of an entry that the leader {@code shard} has proposed. */
  void prefetchProposal(Shard shard, List<ShardCommand> commands) {
    int sum = 0;
    // Unlike the next pass, this one has no branch on what it loads.
    for (int i = 0; i < commands.size(); i++) {
      sum += commands.get(i).getClass() == ShardCommand.Prepare.class ? 1 : 0;
    }
    TransactionPrefetcher transactions = new TransactionPrefetcher(commands.size());
    CommandPrefetcher prepares = new CommandPrefetcher(commands.size());
    for (int i = 0; i < commands.size(); i++) {
      if (commands.get(i) instanceof ShardCommand.Prepare prepare) {
        addTransaction(transactions, shard, prepare.txnId());
        if (prepare.isCommit()) {
          prepares.addPrepare(prepare);
        }
      } else if (commands.get(i) instanceof ShardCommand.Outcome outcome) {
        prepares.addOutcome(shard.getState(), outcome.txnId());
      }
    }
    KeyPrefetcher keys = keyLoader.createPrefetcher();
    touchedSum =
        sum
            + transactions.prefetchTransactions()
            + prepares.prefetchPrepares(keys)
            + keys.prefetchKeys();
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
    KeyPrefetcher keys = keyLoader.createPrefetcher();
    touchedSum = prepares.prefetchPrepares(keys) + keys.prefetchKeys();
    return prepares.findUncachedCounters(state.getData());
  }

  private static void addTransaction(
      TransactionPrefetcher transactions, @Nullable Shard shard, TxnId txnId) {
    ShardLeader leader = shard == null ? null : shard.getLeader();
    if (leader != null) {
      transactions.addTransaction(leader.getLocks(), txnId);
    }
  }
}
