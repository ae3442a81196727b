package io.probekv.protocol.peer;

import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.wire.Fixed;

/**
 * One edge of the wait-for graph, as a shard's leader observed it. A hard edge that has ended never
 * exists again with the same {@code epoch} and serials.
 *
 * @param serverId the server that has the lock table
 * @param epoch identifies that lock table
 * @param blockerSerial identifies the blocker's hold
 */
public record WaitEdge(
    Kind kind,
    TxnId waiter,
    @Fixed long waiterAge,
    int waitId,
    TxnId blocker,
    int shardId,
    int serverId,
    @Fixed long epoch,
    long waiterSerial,
    long blockerSerial) {
  /** The wait id of every request that a client sends to the shard directly. No call has it. */
  public static final int DIRECT_WAIT_ID = Integer.MAX_VALUE;

  /** Returns whether the waiter's coordinator has no request that an abort could answer. */
  public boolean isDirect() {
    return waitId == DIRECT_WAIT_ID;
  }

  /** Why the waiter cannot proceed before the blocker. */
  public enum Kind {
    /** The blocker holds the lock in a conflicting mode. */
    HARD,
    /** The blocker holds the lock in a compatible mode, and blocks an earlier waiter. */
    SOFT;

    public static Kind compareModes(LockMode requested, LockMode held) {
      return requested.conflictsWith(held) ? HARD : SOFT;
    }
  }
}
