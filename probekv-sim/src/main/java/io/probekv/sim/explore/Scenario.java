package io.probekv.sim.explore;

import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import java.util.List;

/**
 * The transactions of one exploration, oldest first. Each has a coordinator of its own.
 *
 * @param shardCount key {@code i} is on shard {@code i % shardCount}
 */
record Scenario(List<Program> programs, int shardCount) {
  /** The limit of both keys and transactions, which lets a graph fit in 64 bits. */
  static final int MAX_SIZE = 4;

  static final List<Key> KEYS = List.of(Key.of("a"), Key.of("b"), Key.of("c"), Key.of("d"));

  /** A request for one lock. */
  record LockRequest(int keyIndex, LockMode mode) {
    @Override
    public String toString() {
      return mode + " " + KEYS.get(keyIndex);
    }
  }

  /** The requests of a step are sent together. The transaction commits after its last step. */
  record Program(List<List<LockRequest>> steps) {
    List<LockRequest> listRequests() {
      return steps.stream().flatMap(List::stream).toList();
    }
  }

  /**
   * Coordinators come first. A component's server id is its index plus 1, and a shard's id is its
   * server id.
   */
  int getComponentCount() {
    return programs.size() + shardCount;
  }

  int getShardId(int keyIndex) {
    return programs.size() + keyIndex % shardCount + 1;
  }

  /** Returns the bit of one holder edge. Transactions are named by index. */
  static long getEdgeBit(int waiterIndex, int holderIndex, int keyIndex) {
    return 1L << ((waiterIndex * MAX_SIZE + holderIndex) * MAX_SIZE + keyIndex);
  }

  static long getEdgeBit(TxnId waiter, TxnId holder, Key key) {
    return getEdgeBit(waiter.serverId() - 1, holder.serverId() - 1, KEYS.indexOf(key));
  }
}
