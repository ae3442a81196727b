package io.probekv.core.shard.locking;

import io.probekv.core.collection.KeyStrategy;
import io.probekv.core.lock.AcquireResult;
import io.probekv.core.lock.LockTable;
import io.probekv.core.shard.admission.ContentionAdmission;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.stripe.StripePlanner;
import io.probekv.protocol.Condition;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.peer.ShardMessage;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenCustomHashSet;
import java.util.List;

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
  private final WriteCursor cursor = new WriteCursor();

  /** The keys of the current prepare's conditions that are not requested yet. */
  private final ObjectLinkedOpenCustomHashSet<KeyView> conditionKeys =
      new ObjectLinkedOpenCustomHashSet<>(KeyStrategy.INSTANCE);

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
    Write.Add add = acquire.reservedAdd();
    AcquireResult result =
        requestAdd(transaction, acquire.waitId(), add.key(), add.delta(), add.floor());
    transaction.reservedAdd = add;
    return result == AcquireResult.QUEUED ? 1 : 0;
  }

  private int requestReadLocks(
      ShardTransaction transaction, ShardMessage.Acquire acquire, boolean isClientCall) {
    int queuedKeyCount = 0;
    transaction.readsUncommitted = acquire.readsUncommitted();
    for (int i = 0; i < acquire.keys().size(); i++) {
      Key key = acquire.keys().get(i);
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
    List<Condition> conditions = prepare.conditions();
    for (int i = 0; i < conditions.size(); i++) {
      conditionKeys.add(conditions.get(i).key());
    }
    for (cursor.reset(prepare.writes()); cursor.next(); ) {
      hotKeys.recordRequest(cursor);
      if (isClientCall && cursor.locksAsAdd()) {
        planner.recordAdd(prepare.txnId(), cursor, cursor.getDelta(), cursor.getFloor());
      } else if (isClientCall && prepare.lockToken() == 0) {
        planner.recordLock(cursor);
      }
      if (prepare.lockToken() != 0) {
        // Only a transaction that has read here can upgrade, or be known as large.
        admission.recordAccess(
            transaction, cursor, LockMode.EXCLUSIVE, transaction.readsUncommitted);
      }
      boolean hasCondition = !conditionKeys.isEmpty() && conditionKeys.remove(cursor);
      AcquireResult result =
          cursor.locksAsAdd() && !hasCondition
              ? requestAdd(
                  transaction, prepare.waitId(), cursor, cursor.getDelta(), cursor.getFloor())
              : table.acquire(transaction, prepare.waitId(), cursor, LockMode.EXCLUSIVE);
      if (result == AcquireResult.CONDITION_FAILED) {
        Key key = cursor.toKey();
        cursor.reset(WriteList.EMPTY);
        conditionKeys.clear();
        listener.onAddDeclined(transaction, prepare, key);
        return DECLINED;
      }
      queuedKeyCount += result == AcquireResult.QUEUED ? 1 : 0;
    }
    while (!conditionKeys.isEmpty()) {
      Key key = conditionKeys.removeFirst().toKey();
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
      ShardTransaction transaction, int waitId, KeyView key, long delta, long floor) {
    return transaction.reservedAdd != null
            && transaction.reservedAdd.equals(new Write.Add(key.toKey(), delta, floor))
            && table.getHeldMode(transaction, key) == LockMode.ADD
        ? AcquireResult.GRANTED
        : table.acquireAdd(transaction, waitId, key, delta, floor);
  }
}
