package io.probekv.core.shard.locking;

import io.probekv.core.lock.AcquireResult;
import io.probekv.core.lock.LockTable;
import io.probekv.core.shard.admission.ContentionAdmission;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.stripe.StripePlanner;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.ShardMessage;
import java.util.LinkedHashSet;
import java.util.Set;

/** Requests each lock of a call from the lock table, and records the access to its key. */
final class LockRequester {
  /** Receives a prepare whose add to {@code key} crosses its floor whichever others commit. */
  interface Listener {
    void onAddDeclined(ShardTransaction transaction, ShardMessage.Prepare prepare, Key key);
  }

  static final int DECLINED = -1;

  private final LeaderContext context;
  private final LockTable<ShardTransaction> table;
  private final StripePlanner planner;
  private final EarlyRelease earlyRelease;
  private final ContentionAdmission admission;
  private final WaitDepthLimiter depthLimiter;
  private final HotKeySampler hotKeys;
  private final Listener listener;

  LockRequester(
      LeaderContext context,
      LockTable<ShardTransaction> table,
      StripePlanner planner,
      EarlyRelease earlyRelease,
      ContentionAdmission admission,
      WaitDepthLimiter depthLimiter,
      HotKeySampler hotKeys,
      Listener listener) {
    this.context = context;
    this.table = table;
    this.planner = planner;
    this.earlyRelease = earlyRelease;
    this.admission = admission;
    this.depthLimiter = depthLimiter;
    this.hotKeys = hotKeys;
    this.listener = listener;
  }

  /**
   * Returns the number of keys that {@code call} is queued for, or {@link #DECLINED} after the
   * listener has received it.
   */
  int requestLocks(ShardTransaction transaction, ShardMessage.LockingCall call) {
    boolean isClientCall = !call.options().label().equals(StripePlanner.RESTRIPE_LABEL);
    if (!(call instanceof ShardMessage.Acquire acquire)) {
      return requestPrepareLocks(transaction, (ShardMessage.Prepare) call, isClientCall);
    }
    if (acquire.reservedAdd() == null) {
      return requestReadLocks(transaction, acquire, isClientCall);
    }
    // If the add fails, the next attempt is declined.
    AcquireResult result = requestAdd(transaction, call, acquire.reservedAdd());
    transaction.reservedAdd = acquire.reservedAdd();
    return result == AcquireResult.QUEUED ? 1 : 0;
  }

  private int requestReadLocks(
      ShardTransaction transaction, ShardMessage.Acquire acquire, boolean isClientCall) {
    int queuedKeyCount = 0;
    transaction.readsUncommitted = acquire.readsUncommitted();
    for (Key key : acquire.keys()) {
      hotKeys.recordRequest(key);
      if (isClientCall) {
        planner.recordLock(key);
      }
      if (acquire.readsUncommitted()) {
        earlyRelease.releaseRequestedLock(key);
      }
      LockMode mode = acquire.mode();
      admission.recordAccess(transaction, key, mode, transaction.readsUncommitted);
      boolean isQueued =
          requestReadLock(transaction, acquire.waitId(), key, mode) == AcquireResult.QUEUED;
      queuedKeyCount += isQueued ? 1 : 0;
      admission.recordRequest(acquire, key, isQueued);
      if (isQueued && !acquire.options().first()) {
        depthLimiter.onHolderQueued(key);
      }
    }
    return queuedKeyCount;
  }

  private int requestPrepareLocks(
      ShardTransaction transaction, ShardMessage.Prepare prepare, boolean isClientCall) {
    int queuedKeyCount = 0;
    Set<Key> conditionKeys =
        prepare.conditions().isEmpty() ? Set.of() : collectConditionKeys(prepare);
    for (Write write : prepare.writes()) {
      hotKeys.recordRequest(write.key());
      Write.Add add = write.asAdd();
      if (isClientCall && add != null) {
        planner.recordAdd(prepare.txnId(), add);
      } else if (isClientCall && prepare.lockToken() == 0) {
        planner.recordLock(write.key());
      }
      admission.recordAccess(
          transaction, write.key(), LockMode.EXCLUSIVE, transaction.readsUncommitted);
      boolean hasCondition = !conditionKeys.isEmpty() && conditionKeys.remove(write.key());
      AcquireResult result =
          add != null && !hasCondition
              ? requestAdd(transaction, prepare, add)
              : table.acquire(transaction, prepare.waitId(), write.key(), LockMode.EXCLUSIVE);
      if (result == AcquireResult.CONDITION_FAILED) {
        listener.onAddDeclined(transaction, prepare, write.key());
        return DECLINED;
      }
      queuedKeyCount += result == AcquireResult.QUEUED ? 1 : 0;
    }
    for (Key key : conditionKeys) {
      AcquireResult result = requestReadLock(transaction, prepare.waitId(), key, LockMode.SHARED);
      queuedKeyCount += result == AcquireResult.QUEUED ? 1 : 0;
    }
    return queuedKeyCount;
  }

  private AcquireResult requestReadLock(
      ShardTransaction transaction, int waitId, Key key, LockMode mode) {
    return context.expiry.mustAwaitReaders(transaction.getTxnId(), key)
        ? table.acquireWhenFree(transaction, waitId, key, mode)
        : table.acquire(transaction, waitId, key, mode);
  }

  private AcquireResult requestAdd(
      ShardTransaction transaction, ShardMessage.LockingCall call, Write.Add add) {
    return add.equals(transaction.reservedAdd)
            && table.getHeldMode(transaction, add.key()) == LockMode.ADD
        ? AcquireResult.GRANTED
        : table.acquireAdd(transaction, call.waitId(), add.key(), add.delta(), add.floor());
  }

  private static Set<Key> collectConditionKeys(ShardMessage.Prepare prepare) {
    Set<Key> keys = new LinkedHashSet<>();
    prepare.conditions().forEach(condition -> keys.add(condition.key()));
    return keys;
  }
}
