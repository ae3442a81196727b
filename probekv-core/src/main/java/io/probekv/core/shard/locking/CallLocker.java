package io.probekv.core.shard.locking;

import io.probekv.core.deadlock.ShardDetector;
import io.probekv.core.flow.Costs;
import io.probekv.core.flow.RefusalCounters;
import io.probekv.core.lock.AcquireResult;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.core.shard.admission.ContentionAdmission;
import io.probekv.core.shard.leader.CallLoader;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.stripe.StripeGuard;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns a coordinator's call for the locks of several keys into one result, within its timeout. */
public final class CallLocker {
  /** Receives the result of each call, never from inside the lock table. */
  public interface Listener {
    void onCallGranted(ShardTransaction transaction, ShardMessage.LockingCall call);

    /** The transaction has been released, except for the read locks of a declined one. */
    void onCallFailed(ShardMessage.LockingCall call, ErrorCode code, String reason);

    /** The attempt {@code request} must be withdrawn. Its locks are not yet released. */
    void onPrepareBlocked(
        ShardTransaction transaction, ShardMessage.Prepare request, Vote.Withdrawn cause);
  }

  private record EndedWait(
      ShardTransaction transaction, int waitId, Key key, AcquireResult result) {}

  /** One release can grant 100,000 calls, whose replies would take the loop for a second. */
  private static final int MAX_GRANTED_CALLS_PER_TURN = 4096;

  private static final Key NO_KEY = Key.of("");

  private final LeaderContext context;
  private final LockTable<ShardTransaction> table;
  private final TransactionRegistry registry;
  private final DirectWaits directWaits;
  private final ContentionAdmission admission;
  private final WaitDepthLimiter depthLimiter;
  private final EarlyRelease earlyRelease;
  private final StripeGuard stripes;
  private final ShardDetector detector;
  private final CallWaits waits;
  private final CallLoader loader;
  private final StalledWaitReporter waitReporter;
  private final LockRequester requester;
  private final Listener listener;
  private final ArrayDeque<EndedWait> endedWaits = new ArrayDeque<>();
  private boolean isContinuationScheduled;

  CallLocker(
      LeaderContext context,
      LockService locks,
      CallWaits waits,
      HotKeySampler hotKeys,
      Listener listener) {
    this.context = context;
    this.waits = waits;
    this.listener = listener;
    table = locks.getTable();
    registry = locks.getRegistry();
    directWaits = locks.getDirectWaits();
    admission = locks.getAdmission();
    depthLimiter = locks.getDepthLimiter();
    earlyRelease = locks.getEarlyRelease();
    stripes = locks.getStripes();
    detector = locks.getDetector();
    waitReporter = new StalledWaitReporter(context);
    loader = new CallLoader(context);
    requester =
        new LockRequester(
            context,
            table,
            stripes.getPlanner(),
            earlyRelease,
            admission,
            depthLimiter,
            hotKeys,
            this::declineAdd);
  }

  /**
   * Requests all locks of {@code call}, whose highest slot is {@code maxSlot}, at once, unless
   * admission defers it.
   */
  public void acquireLocks(
      ShardTransaction transaction, ShardMessage.LockingCall call, int maxSlot) {
    transaction.maxSlot = Math.max(transaction.maxSlot, maxSlot);
    directWaits.endWait(call.txnId(), DirectWaits.Result.CANCELLED);
    if (call instanceof ShardMessage.Acquire acquire) {
      transaction.chargeRead(acquire.keys());
    } else {
      context.loop.recordKeyWork(((ShardMessage.Prepare) call).writes().size());
      transaction.chargePrepare(Costs.estimateMessage(call));
    }
    transaction.setFirstRequest(call.options().first());
    if (call instanceof ShardMessage.Prepare && transaction.hasWaits()) {
      // Every read and reservation is answered by now, so a waiting one is a resent copy. Its
      // timeout, or an abort of its waiter, would release the prepared transaction.
      waits.removeWaits(transaction);
      table.releaseAfter(transaction, table.getLastSerial());
    }
    if (call instanceof ShardMessage.Acquire acquire
        && acquire.reservedAdd() == null
        && admission.deferCall(transaction, acquire)) {
      waits.addWait(transaction, call);
    } else {
      loadAndRequestLocks(transaction, call, null);
    }
  }

  void onCallAdmitted(ShardMessage.Acquire call) {
    table.getIntents().removeIntents(call.txnId(), call.waitId());
    runOnDeferral(call, wait -> loadAndRequestLocks(wait.transaction, call, wait));
  }

  void onCallRefused(ShardMessage.Acquire call, String reason) {
    runOnDeferral(call, wait -> failCall(wait.transaction, call, ErrorCode.OVERLOADED, reason));
  }

  void refuseWait(TxnId txnId, int waitId) {
    ShardTransaction transaction = registry.findTransaction(txnId);
    CallWait wait = transaction == null ? null : transaction.findWait(waitId);
    String reason = "has too many older requests that each wait for many transactions";
    if (wait != null) {
      failCall(wait.transaction, wait.call, ErrorCode.OVERLOADED, reason);
    } else if (table.getIntents().removeIntents(txnId, waitId)) {
      context.environment.sendResponse(
          new CoordinatorMessage.Rejected(txnId, waitId, ErrorCode.OVERLOADED, reason));
    }
  }

  void onOnlyPermitAwaited(ShardMessage.Acquire call) {
    runOnDeferral(call, wait -> wait.hasAwaitedOnlyPermit = true);
  }

  /** A prepare ends the waits of its transaction's resent reads, also deferred ones. */
  private void runOnDeferral(ShardMessage.Acquire call, Consumer<CallWait> action) {
    CallWait wait =
        Objects.requireNonNull(registry.findTransaction(call.txnId())).findWait(call.waitId());
    if (wait != null) {
      action.accept(wait);
    }
  }

  /**
   * Refuses {@code prepare}, whose condition or add fails with {@code violation}. Another
   * participant may withdraw the attempt meanwhile, and the next one needs the read locks.
   */
  public void declinePrepare(
      ShardTransaction transaction, ShardMessage.Prepare prepare, String violation) {
    if (!transaction.dependencies.isEmpty()) {
      failCall(
          transaction,
          prepare,
          ErrorCode.ABORTED,
          "cannot decline a transaction that has read an undecided write");
      return;
    }
    if (prepare.participants().length == 1) {
      registry.releaseTransaction(transaction);
    } else {
      registry.releaseAttempt(transaction, prepare.startTimestamp());
    }
    listener.onCallFailed(prepare, ErrorCode.CONDITION_FAILED, violation);
  }

  /** Releases an unprepared {@code transaction}, and fails a call of it that waits. */
  public void failTransaction(ShardTransaction transaction, ErrorCode code, String reason) {
    if (!transaction.hasWaits()) {
      registry.releaseTransaction(transaction);
    } else {
      failCall(transaction, transaction.getWaits().iterator().next().call, code, reason);
    }
  }

  /**
   * Releases {@code txnId} if its read {@code waitId} is still queued, although the coordinator has
   * an answer. Another leader has then granted the read, so the locks of this one cannot commit.
   */
  public void failAnsweredRead(TxnId txnId, int waitId) {
    ShardTransaction transaction = registry.findTransaction(txnId);
    if (transaction != null
        && transaction.phase == ShardTransaction.Phase.READING
        && !transaction.listWaiters(waitId).isEmpty()) {
      failTransaction(transaction, ErrorCode.UNAVAILABLE, LockService.LOCKS_LOST);
    }
  }

  /**
   * Aborts the lock holders that have waited for {@code key} for {@code minWaitMs}. A commit's add
   * is exempt, because it is granted together with the other adds and holds the key for no client's
   * round trip.
   *
   * <p>A transaction with only private locks is refused instead, and only if it has no permit and
   * the queue is stalled. Such waiters would take each key that becomes free, and then block.
   */
  void endLongWaits(Key key, long minWaitMs) {
    Lock lock = table.findLock(key);
    if (lock == null) {
      return;
    }
    long nowMs = context.loop.getMonotonicMs();
    boolean isStalled =
        !lock.hasHandoverSince((nowMs - context.environment.flow.slowLockWaitMs()) * 1000);
    for (Waiter waiter : List.copyOf(lock.getWaiters())) {
      ShardTransaction transaction = (ShardTransaction) waiter.getOwner();
      CallWait wait = transaction.findWait(waiter.getWaitId());
      if (wait == null
          || !(wait.call instanceof ShardMessage.Acquire call)
          || call.reservedAdd() != null
          || nowMs - (wait.deadlineMs - call.options().timeoutMs()) < minWaitMs) {
        continue;
      }
      String reason = "ended a long wait for the overloaded key " + key;
      if (!call.options().first() && !transaction.isStarting(call.waitId())) {
        context.environment.refusals.recordRefusal(RefusalCounters.Rule.LONG_WAIT);
        failTransaction(transaction, ErrorCode.ABORTED, reason);
      } else if (isStalled && !admission.getPermits().hasPermit(call.txnId())) {
        context.environment.refusals.recordRefusal(RefusalCounters.Rule.LONG_WAIT);
        failTransaction(transaction, ErrorCode.OVERLOADED, reason);
      }
    }
  }

  void onWaitEnded(ShardTransaction transaction, int waitId, Key key, AcquireResult result) {
    if (endedWaits.isEmpty()) {
      context.loop.runUrgently(this::processEndedWaits);
    }
    endedWaits.add(new EndedWait(transaction, waitId, key, result));
  }

  /** Returns false if it has left ended waits to a later turn. */
  boolean processEndedWaits() {
    int grantedCallCount = 0;
    while (!endedWaits.isEmpty()) {
      if (grantedCallCount == MAX_GRANTED_CALLS_PER_TURN) {
        scheduleEndedWaits();
        return false;
      }
      EndedWait ended = endedWaits.remove();
      ShardTransaction transaction = ended.transaction();
      depthLimiter.onHandover(ended.key());
      CallWait wait = transaction.findWait(ended.waitId());
      if (wait == null) {
        if (ended.waitId() == DirectWaits.WAIT_ID) {
          directWaits.handleGrant(transaction);
        }
        continue;
      }
      if (ended.result() == AcquireResult.CONDITION_FAILED
          && wait.call instanceof ShardMessage.Prepare prepare) {
        declineAdd(transaction, prepare, ended.key());
      } else if (ended.result() == AcquireResult.BYPASS_REFUSED) {
        failCall(
            transaction,
            wait.call,
            ErrorCode.ABORTED,
            "aborted the transaction so that an earlier request for "
                + ended.key()
                + " does not starve");
      } else if (wait.queuedKeyCount > 1) {
        wait.queuedKeyCount--;
        if (ended.key().isStripe()) {
          withdrawIfStripeRefused(wait);
        }
      } else if (!awaitCommittedValues(transaction, wait.call)
          && !reloadKeys(wait)
          && !loadConditionKeys(wait)) {
        waits.removeWait(wait);
        listener.onCallGranted(transaction, wait.call);
        grantedCallCount++;
      }
    }
    return true;
  }

  private void scheduleEndedWaits() {
    if (!isContinuationScheduled) {
      isContinuationScheduled = true;
      context.loop.schedule(
          1,
          () -> {
            isContinuationScheduled = false;
            processEndedWaits();
          });
    }
  }

  void expireWaits(long nowMs) {
    CallWait expired;
    while ((expired = waits.findExpiredWait(nowMs)) != null) {
      expireWait(expired);
    }
  }

  void reportLongWaits(long nowMs) {
    waitReporter.reportLongWaits(nowMs);
  }

  void close() {
    endedWaits.clear();
  }

  private void loadAndRequestLocks(
      ShardTransaction transaction, ShardMessage.LockingCall call, @Nullable CallWait deferral) {
    List<Key> uncachedKeys = loader.findUncachedKeys(call);
    if (uncachedKeys.isEmpty()) {
      requestLocks(transaction, call, deferral);
    } else {
      CallWait wait = deferral != null ? deferral : waits.addWait(transaction, call);
      loadKeys(wait, uncachedKeys, () -> requestLocks(transaction, call, wait));
    }
  }

  /** The call has no edges meanwhile, and needs no other transaction's progress. */
  private void loadKeys(CallWait wait, List<Key> keys, Runnable onLoaded) {
    Runnable resumeTimeout = waits.suspendForLoad(wait, getMaxLoadMs(wait.call));
    loader.loadCallKeys(
        wait.call,
        keys,
        wait.transaction.maxSlot,
        wait::isPending,
        () -> {
          resumeTimeout.run();
          onLoaded.run();
        },
        (code, reason) -> failCall(wait.transaction, wait.call, code, reason));
  }

  private long getMaxLoadMs(ShardMessage.LockingCall call) {
    return Math.max(call.options().timeoutMs(), context.environment.flow.burstWaitMs());
  }

  /**
   * Returns whether {@code wait}, which has its locks, must load keys that were evicted meanwhile.
   */
  private boolean reloadKeys(CallWait wait) {
    List<Key> keys = wait.hasReloaded ? List.of() : loader.findUncachedKeys(wait.call);
    if (!keys.isEmpty()) {
      wait.hasReloaded = true;
    }
    return loadLockedKeys(wait, keys);
  }

  /**
   * Returns whether {@code wait}, which has its locks, must load the keys of further conditions.
   */
  private boolean loadConditionKeys(CallWait wait) {
    ConditionChecker checker = wait.transaction.getConditionChecker();
    return wait.call instanceof ShardMessage.Prepare
        && checker != null
        && loadLockedKeys(wait, checker.checkCachedKeys(context));
  }

  /** Returns whether there are {@code keys}. After their load, {@code wait} is granted again. */
  private boolean loadLockedKeys(CallWait wait, List<Key> keys) {
    if (!keys.isEmpty()) {
      loadKeys(
          wait,
          keys,
          () ->
              onWaitEnded(
                  wait.transaction, wait.call.waitId(), keys.get(0), AcquireResult.GRANTED));
    }
    return !keys.isEmpty();
  }

  private void requestLocks(
      ShardTransaction transaction, ShardMessage.LockingCall call, @Nullable CallWait deferral) {
    int queuedKeyCount = requester.requestLocks(transaction, call);
    if (queuedKeyCount == LockRequester.DECLINED) {
      return;
    }
    if (queuedKeyCount == 0
        && !awaitCommittedValues(transaction, call)
        && !injectWait(transaction, call)) {
      if (deferral != null) {
        if (loadConditionKeys(deferral)) {
          return;
        }
        waits.removeWait(deferral);
      }
      listener.onCallGranted(transaction, call);
      return;
    }
    CallWait wait = deferral != null ? deferral : waits.addWait(transaction, call);
    wait.queuedKeyCount = Math.max(1, queuedKeyCount);
    if (queuedKeyCount == 0 || withdrawIfStripeRefused(wait)) {
      return;
    }
    if (call instanceof ShardMessage.Prepare prepare && prepare.maxAddWaitMs() > 0) {
      waits.scheduleWithdrawal(wait, prepare.maxAddWaitMs());
    } else {
      waitReporter.reportIfStalled(wait);
      detector.onRequestQueued(transaction, call.waitId(), call.options().probes());
    }
  }

  /**
   * Refuses {@code prepare}, whose add to {@code key} crosses its floor whichever others commit.
   */
  private void declineAdd(ShardTransaction transaction, ShardMessage.Prepare prepare, Key key) {
    // A decline needs the whole value, so an account at its floor must not be striped.
    stripes.getPlanner().recordLock(key);
    if (stripes.isPart(key)) {
      listener.onPrepareBlocked(transaction, prepare, new Vote.Withdrawn(null, List.of(key)));
      return;
    }
    for (Write write : prepare.writes()) {
      if (write instanceof Write.Add add && add.key().equals(key)) {
        declinePrepare(transaction, prepare, add.describeCrossedFloor());
      }
    }
  }

  /**
   * Withdraws a waiting prepare whose add escrow has not accepted on a stripe, and returns whether
   * it did. The add needs its base key, whose holders the detector would otherwise not see.
   */
  private boolean withdrawIfStripeRefused(CallWait wait) {
    if (!(wait.call instanceof ShardMessage.Prepare prepare)) {
      return false;
    }
    List<Key> refusedKeys =
        prepare.writes().stream()
            .filter(write -> write.asAdd() != null)
            .map(Write::key)
            .filter(
                key ->
                    key.isStripe()
                        && table.getHeldMode(wait.transaction, key) == LockMode.EXCLUSIVE)
            .toList();
    if (!refusedKeys.isEmpty()) {
      listener.onPrepareBlocked(wait.transaction, prepare, new Vote.Withdrawn(null, refusedKeys));
    }
    return !refusedKeys.isEmpty();
  }

  private void expireWait(CallWait wait) {
    if (!wait.isWithdrawable) {
      failExpiredWait(wait);
      return;
    }
    Key blockedKey = waits.tryWithdrawWait(wait);
    if (blockedKey != null) {
      listener.onPrepareBlocked(
          wait.transaction,
          (ShardMessage.Prepare) wait.call,
          new Vote.Withdrawn(blockedKey, List.of()));
    }
  }

  /**
   * Only a call that others' locks have blocked for its whole timeout gets {@code LOCK_TIMEOUT}.
   */
  private void failExpiredWait(CallWait wait) {
    int timeoutMs = wait.call.options().timeoutMs();
    ErrorCode code = ErrorCode.OVERLOADED;
    String reason;
    if (wait.isLoading) {
      reason = "did not load the keys from its disk within " + getMaxLoadMs(wait.call) + " ms";
    } else if (wait.hasAwaitedOnlyPermit) {
      reason =
          "did not grant a permit for a congested key, and its lock, within " + timeoutMs + " ms";
    } else {
      code = ErrorCode.LOCK_TIMEOUT;
      reason = "did not grant a lock within " + timeoutMs + " ms";
    }
    failCall(wait.transaction, wait.call, code, reason);
  }

  /**
   * Returns whether {@code call}, which has its locks, must still wait for a key's previous writer.
   * That counts as one queued key.
   */
  private boolean awaitCommittedValues(
      ShardTransaction transaction, ShardMessage.LockingCall call) {
    Key key = earlyRelease.findBlockedKey(call);
    if (key != null) {
      earlyRelease.awaitOutcome(
          key, () -> onWaitEnded(transaction, call.waitId(), key, AcquireResult.GRANTED));
    }
    return key != null;
  }

  /** Returns whether a simulation makes {@code call}, which has its locks, wait for a moment. */
  private boolean injectWait(ShardTransaction transaction, ShardMessage.LockingCall call) {
    if (!context.loop.shouldForceWait()) {
      return false;
    }
    context.loop.schedule(
        1,
        () -> {
          CallWait wait = transaction.findWait(call.waitId());
          if (wait != null && wait.call == call && !context.log.isClosed()) {
            onWaitEnded(transaction, call.waitId(), NO_KEY, AcquireResult.GRANTED);
          }
        });
    return true;
  }

  private void failCall(
      ShardTransaction transaction, ShardMessage.LockingCall call, ErrorCode code, String reason) {
    registry.releaseTransaction(transaction);
    listener.onCallFailed(call, code, reason);
  }
}
