package io.probekv.core.shard.state;

import io.probekv.core.collection.TransactionMap;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A logged prepare, its outcome once known, and the later prepares that depend on it. */
final class PreparedTransaction extends TransactionMap.Node {
  private static final long UNDECIDED = 0;

  ShardCommand.Prepare prepare;
  long commitTimestamp = UNDECIDED;
  @Nullable List<PreparedTransaction> dependents;

  /** Another participant has reported that it votes after this timestamp. It is not stored. */
  long queuedTimestamp;

  /** The prepare's timestamp when it was added. Its dependencies can only raise it. */
  final long initialTimestamp;

  /** Whether an earlier prepare had a later {@link #initialTimestamp}. */
  boolean isOutOfOrder;

  long addedTickCount;
  long chargedBytes;

  PreparedTransaction(ShardCommand.Prepare prepare) {
    super(prepare.txnId());
    initialTimestamp = prepare.timestamp();
    this.prepare = prepare;
  }

  /** Returns the prepare, which from now on does not keep its whole log entry in memory. */
  ShardCommand.Prepare detachPrepare() {
    prepare = prepare.detachEntry();
    return prepare;
  }

  boolean hasTtl() {
    return prepare.shardTime() != ShardCommand.Prepare.NO_SHARD_TIME;
  }

  boolean isDecided() {
    return commitTimestamp != UNDECIDED;
  }

  void addDependent(PreparedTransaction dependent) {
    if (dependents == null) {
      dependents = new ArrayList<>(2);
    }
    dependents.add(dependent);
    resolveDependents();
  }

  void resolveDependents() {
    if (dependents != null && isDecided() && commitTimestamp != ShardMessage.ABORTED) {
      for (PreparedTransaction dependent : dependents) {
        dependent.prepare = dependent.prepare.resolveDependency(prepare.txnId(), commitTimestamp);
      }
      dependents = null;
    }
  }
}
