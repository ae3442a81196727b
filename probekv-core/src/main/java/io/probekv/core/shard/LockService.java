package io.probekv.core.shard;

import io.probekv.core.deadlock.ShardDetector;
import io.probekv.core.flow.Costs;
import io.probekv.core.flow.MemoryCharge;
import io.probekv.core.lock.AcquireResult;
import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.core.shard.data.StoredValues;
import io.probekv.core.stripe.StripePlanner;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.cluster.ShardStats;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A leader's transactions and their locks: turns a call for several keys into one result, within
 * its timeout.
 */
final class LockService
    implements LockTable.Listener<ShardTransaction>,
        ContentionAdmission.Listener,
        ShardDetector.Host {
  /** Receives the result of each call, never from inside the lock table. */
  interface Listener {
    void onCallGranted(ShardTransaction transaction, ShardMessage.LockingCall call);

    /** The transaction has been released, except for the read locks of a declined one. */
    void onCallFailed(ShardMessage.LockingCall call, ErrorCode code, String reason);

    /** The attempt {@code request} must be withdrawn. Its locks are not yet released. */
    void onPrepareBlocked(
        ShardTransaction transaction, ShardMessage.Prepare request, Vote.Withdrawn cause);
  }

  private record EndedWait(
      ShardTransaction transaction, int waitId, Key key, AcquireResult result) {}

  private final LeaderContext context;
  private final Listener listener;
  private final LockTable<ShardTransaction> table;
  private final ShardDetector detector;
  private final EarlyRelease earlyRelease;
  private final ContentionAdmission admission;
  private final WaitDepthLimiter depthLimiter;
  private final DirectWaits directWaits;
  private final StripeGuard stripes;
  private final WithdrawnWaits withdrawnWaits = new WithdrawnWaits();
  private final HotKeySampler hotKeys = new HotKeySampler();
  private final Map<TxnId, ShardTransaction> transactions = new LinkedHashMap<>();
  private final TreeSet<ShardTransaction.Wait> waitsByDeadline =
      new TreeSet<>(
          Comparator.comparingLong((ShardTransaction.Wait wait) -> wait.deadlineMs)
              .thenComparingLong(wait -> wait.transaction.lockToken)
              .thenComparingInt(wait -> wait.call.waitId()));
  private final ArrayDeque<EndedWait> endedWaits = new ArrayDeque<>();
  private long nextLockToken;

  LockService(LeaderContext context, Listener listener) {
    this.context = context;
    this.listener = listener;
    table = new LockTable<>(context.loop, this);
    stripes = new StripeGuard(context, table, this::readCounter);
    earlyRelease = new EarlyRelease(context, table);
    admission = new ContentionAdmission(context, table, this);
    depthLimiter = new WaitDepthLimiter(context, table, admission);
    directWaits = new DirectWaits(context, table);
    detector = new ShardDetector(context.loop, context.shardId, table, this);
    nextLockToken = (context.loop.getRandom().nextLong() >>> 2) + 1;
  }

  static String describeOverloadedKey(Key key) {
    return "admits no new transaction to the lock queue of " + key;
  }

  /**
   * Refuses {@code prepare}, whose condition or add fails with {@code violation}. Another
   * participant may withdraw the attempt meanwhile, and the next one needs the read locks.
   */
  void declinePrepare(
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
      releaseTransaction(transaction);
    } else {
      releaseAttempt(transaction, prepare.startTimestamp());
    }
    listener.onCallFailed(prepare, ErrorCode.CONDITION_FAILED, violation);
  }

  LockTable<ShardTransaction> getTable() {
    return table;
  }

  StripeGuard getStripes() {
    return stripes;
  }

  EarlyRelease getEarlyRelease() {
    return earlyRelease;
  }

  ContentionAdmission getAdmission() {
    return admission;
  }

  WaitDepthLimiter getDepthLimiter() {
    return depthLimiter;
  }

  DirectWaits getDirectWaits() {
    return directWaits;
  }

  @Override
  public @Nullable ShardTransaction findOwner(TxnId txnId) {
    return findTransaction(txnId);
  }

  @Override
  public void confirmLeadership(Runnable onConfirmed) {
    context.replica.confirmLeadership(onConfirmed);
  }

  @Override
  public void admitDeferredCall(TxnId txnId) {
    admission.admitWithoutPermit(txnId);
  }

  ShardDetector getDetector() {
    return detector;
  }

  List<ShardStats.HotKey> getHotKeys() {
    return hotKeys.getHotKeys();
  }

  ShardStats.@Nullable Blocker findOldestBlocker() {
    ShardStats.Blocker oldest = null;
    for (Lock lock : table.getContendedLocks()) {
      for (Hold hold : lock.listHolds()) {
        ShardTransaction holder = (ShardTransaction) hold.getOwner();
        long ageMs = context.loop.getMonotonicMs() - holder.createdMs;
        if (oldest == null || ageMs > oldest.ageMs()) {
          oldest =
              new ShardStats.Blocker(
                  holder.getTxnId(),
                  holder.getLabel(),
                  lock.getKey().getHomeKey(),
                  ageMs,
                  lock.getWaiterCount());
        }
      }
    }
    return oldest;
  }

  Collection<ShardTransaction> getTransactions() {
    return transactions.values();
  }

  @Nullable ShardTransaction findTransaction(TxnId txnId) {
    return transactions.get(txnId);
  }

  ShardTransaction addTransaction(TxnId txnId, long age, String label) {
    ShardTransaction transaction =
        new ShardTransaction(
            txnId,
            age,
            label,
            nextLockToken++,
            context.loop.getMonotonicMs(),
            new MemoryCharge(context.loop.getMemory()));
    transactions.put(txnId, transaction);
    return transaction;
  }

  /**
   * Returns a key on which admission control refuses {@code call} a transaction's first lock, or
   * null.
   */
  @Nullable Key findOverloadedKey(ShardMessage.LockingCall call) {
    if (call instanceof ShardMessage.Acquire acquire) {
      for (Key key : acquire.keys()) {
        if (!table.admitsFirstLock(key, call.options().age(), call.options().remainingMs())) {
          return key;
        }
      }
    } else {
      for (Write write : ((ShardMessage.Prepare) call).writes()) {
        if (!table.admitsFirstLock(
            write.key(), call.options().age(), call.options().remainingMs())) {
          return write.key();
        }
      }
    }
    return null;
  }

  /** Requests all locks of {@code call} at once, unless admission defers it. */
  void acquireLocks(ShardTransaction transaction, ShardMessage.LockingCall call) {
    directWaits.endWait(call.txnId(), DirectWaits.Result.CANCELLED);
    if (call instanceof ShardMessage.Acquire acquire) {
      transaction.chargeRead(acquire.keys());
    } else {
      transaction.chargePrepare(Costs.estimateMessage(call));
    }
    transaction.setFirstRequest(call.options().first());
    if (call instanceof ShardMessage.Prepare && !transaction.waits.isEmpty()) {
      // Every read and reservation is answered by now, so a waiting one is a resent copy. Its
      // timeout, or an abort of its waiter, would release the prepared transaction.
      removeWaits(transaction);
      table.releaseAfter(transaction, table.getLastSerial());
    }
    if (call instanceof ShardMessage.Acquire acquire
        && acquire.reservedAdd() == null
        && admission.deferCall(transaction, acquire)) {
      addWait(transaction, call);
    } else {
      loadAndRequestLocks(transaction, call, null);
    }
  }

  @Override
  public void onCallAdmitted(ShardTransaction transaction, ShardMessage.Acquire call) {
    loadAndRequestLocks(transaction, call, transaction.findWait(call.waitId()));
  }

  @Override
  public void onCallRefused(ShardTransaction transaction, Key congestedKey) {
    failTransaction(transaction, ErrorCode.OVERLOADED, describeOverloadedKey(congestedKey));
  }

  @Override
  public void onWaitCancelled(ShardTransaction transaction, Key congestedKey) {
    failTransaction(
        transaction, ErrorCode.ABORTED, "ended a long wait for the overloaded key " + congestedKey);
  }

  private ShardTransaction.Wait addWait(
      ShardTransaction transaction, ShardMessage.LockingCall call) {
    ShardTransaction.Wait wait =
        new ShardTransaction.Wait(
            transaction, call, context.loop.getMonotonicMs() + call.options().timeoutMs());
    wait.withdrawnWait = withdrawnWaits.removeEntry(call.txnId());
    transaction.waits.add(wait);
    waitsByDeadline.add(wait);
    return wait;
  }

  private void removeWait(ShardTransaction.Wait wait) {
    wait.transaction.waits.remove(wait);
    waitsByDeadline.remove(wait);
  }

  private void removeWaits(ShardTransaction transaction) {
    if (!transaction.waits.isEmpty()) {
      transaction.waits.forEach(waitsByDeadline::remove);
      transaction.waits.clear();
    }
  }

  private void loadAndRequestLocks(
      ShardTransaction transaction,
      ShardMessage.LockingCall call,
      ShardTransaction.@Nullable Wait deferral) {
    List<Key> uncachedKeys = context.loader.findUncachedKeys(call);
    if (uncachedKeys.isEmpty()) {
      requestLocks(transaction, call, deferral);
    } else {
      ShardTransaction.Wait wait = deferral != null ? deferral : addWait(transaction, call);
      loadKeys(wait, uncachedKeys, () -> requestLocks(transaction, call, wait));
    }
  }

  /** The call has no edges meanwhile, and needs no other transaction's progress. */
  private void loadKeys(ShardTransaction.Wait wait, List<Key> keys, Runnable onLoaded) {
    context.loader.loadKeys(
        wait.call,
        keys,
        () -> {
          if (wait.transaction.waits.contains(wait)) {
            onLoaded.run();
          }
        },
        (code, reason) -> {
          if (wait.transaction.waits.contains(wait)) {
            failCall(wait.transaction, wait.call, code, reason);
          }
        });
  }

  /**
   * Returns whether {@code wait}, which has its locks, must load keys that were evicted meanwhile.
   */
  private boolean reloadKeys(ShardTransaction.Wait wait) {
    List<Key> keys = wait.hasReloaded ? List.of() : context.loader.findUncachedKeys(wait.call);
    if (!keys.isEmpty()) {
      wait.hasReloaded = true;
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
      ShardTransaction transaction,
      ShardMessage.LockingCall call,
      ShardTransaction.@Nullable Wait deferral) {
    int queuedKeyCount = 0;
    boolean isClientCall = !call.options().label().equals(StripePlanner.RESTRIPE_LABEL);
    if (call instanceof ShardMessage.Acquire acquire && acquire.reservedAdd() != null) {
      // If the add fails, the next attempt is declined.
      AcquireResult result = requestAdd(transaction, call, acquire.reservedAdd());
      transaction.reservedAdd = acquire.reservedAdd();
      queuedKeyCount = result == AcquireResult.QUEUED ? 1 : 0;
    } else if (call instanceof ShardMessage.Acquire acquire) {
      transaction.readsUncommitted = acquire.readsUncommitted();
      for (Key key : acquire.keys()) {
        hotKeys.recordRequest(key);
        if (isClientCall) {
          stripes.getPlanner().recordLock(key);
        }
        if (acquire.readsUncommitted()) {
          earlyRelease.releaseRequestedLock(key);
        }
        LockMode mode = context.expiry.chooseLockMode(call.txnId(), key, acquire.mode());
        admission.recordAccess(transaction, key, mode);
        boolean isQueued =
            table.acquire(transaction, call.waitId(), key, mode) == AcquireResult.QUEUED;
        queuedKeyCount += isQueued ? 1 : 0;
        admission.recordRequest(acquire, key, isQueued);
        if (isQueued && !call.options().first()) {
          depthLimiter.onHolderQueued(key);
        }
      }
    } else {
      ShardMessage.Prepare prepare = (ShardMessage.Prepare) call;
      Set<Key> conditionKeys =
          prepare.conditions().isEmpty() ? Set.of() : collectConditionKeys(prepare);
      for (Write write : prepare.writes()) {
        hotKeys.recordRequest(write.key());
        Write.Add add = write.asAdd();
        if (isClientCall && add != null) {
          stripes.getPlanner().recordAdd(call.txnId(), add);
        } else if (isClientCall && prepare.lockToken() == 0) {
          stripes.getPlanner().recordLock(write.key());
        }
        admission.recordAccess(transaction, write.key(), LockMode.EXCLUSIVE);
        boolean hasCondition = !conditionKeys.isEmpty() && conditionKeys.remove(write.key());
        AcquireResult result =
            add != null && !hasCondition
                ? requestAdd(transaction, call, add)
                : table.acquire(transaction, call.waitId(), write.key(), LockMode.EXCLUSIVE);
        if (result == AcquireResult.CONDITION_FAILED) {
          declineAdd(transaction, prepare, write.key());
          return;
        }
        queuedKeyCount += result == AcquireResult.QUEUED ? 1 : 0;
      }
      for (Key key : conditionKeys) {
        LockMode mode = context.expiry.chooseLockMode(call.txnId(), key, LockMode.SHARED);
        AcquireResult result = table.acquire(transaction, call.waitId(), key, mode);
        queuedKeyCount += result == AcquireResult.QUEUED ? 1 : 0;
      }
    }
    if (queuedKeyCount == 0 && !awaitCommittedValues(transaction, call)) {
      if (deferral != null) {
        removeWait(deferral);
      }
      listener.onCallGranted(transaction, call);
      return;
    }
    ShardTransaction.Wait wait = deferral != null ? deferral : addWait(transaction, call);
    wait.queuedKeyCount = Math.max(1, queuedKeyCount);
    if (queuedKeyCount == 0) {
      return;
    }
    if (call instanceof ShardMessage.Prepare prepare && prepare.maxAddWaitMs() > 0) {
      waitsByDeadline.remove(wait);
      wait.isWithdrawable = true;
      wait.deadlineMs = context.loop.getMonotonicMs() + prepare.maxAddWaitMs();
      waitsByDeadline.add(wait);
    } else {
      detector.onRequestQueued(transaction, call.waitId(), call.options().probes());
    }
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

  /** Releases an unprepared {@code transaction}, and fails a call of it that waits. */
  void failTransaction(ShardTransaction transaction, ErrorCode code, String reason) {
    if (transaction.waits.isEmpty()) {
      releaseTransaction(transaction);
    } else {
      failCall(transaction, transaction.waits.get(0).call, code, reason);
    }
  }

  /**
   * Releases {@code txnId} if its read {@code waitId} is still queued, although the coordinator has
   * an answer. Another leader has then granted the read, so the locks of this one cannot commit.
   */
  void failAnsweredRead(TxnId txnId, int waitId) {
    ShardTransaction transaction = findTransaction(txnId);
    if (transaction != null
        && transaction.phase == ShardTransaction.Phase.READING
        && transaction.listWaiters().stream().anyMatch(waiter -> waiter.getWaitId() == waitId)) {
      failTransaction(transaction, ErrorCode.UNAVAILABLE, Participant.LOCKS_LOST);
    }
  }

  /** Forgets the unprepared {@code transaction} and frees its locks. */
  void releaseTransaction(ShardTransaction transaction) {
    if (transaction.prepare != null) {
      throw new IllegalStateException(
          "transaction "
              + transaction.getTxnId()
              + " is prepared, so only its outcome may release it");
    }
    releaseDecidedTransaction(transaction);
  }

  /** Forgets {@code transaction}, whose outcome is known, and frees its locks. */
  void releaseDecidedTransaction(ShardTransaction transaction) {
    transaction.released = true;
    transaction.charge.setBytes(0);
    transactions.remove(transaction.getTxnId());
    removeWaits(transaction);
    directWaits.endWait(transaction.getTxnId(), DirectWaits.Result.CANCELLED);
    admission.releasePermit(transaction.getTxnId());
    context.expiry.releaseKeys(transaction.getTxnId(), key -> true);
    table.releaseAll(transaction);
    transaction.wakeBlockedReads();
  }

  /**
   * Frees the locks that {@code transaction} took for its aborted attempts up to {@code
   * startTimestamp}, and keeps those that have served reads.
   */
  void releaseAttempt(ShardTransaction transaction, long startTimestamp) {
    transaction.resetAttempt(startTimestamp);
    if (transaction.readSerial == 0) {
      releaseTransaction(transaction);
      return;
    }
    removeWaits(transaction);
    table.releaseAfter(transaction, transaction.readSerial);
    context.expiry.releaseKeys(
        transaction.getTxnId(), key -> table.getHeldMode(transaction, key) == null);
    transaction.wakeBlockedReads();
  }

  @Override
  public void onWaitEnded(ShardTransaction transaction, int waitId, Key key, AcquireResult result) {
    if (endedWaits.isEmpty()) {
      context.loop.runAtTurnEnd(this::processEndedWaits);
    }
    endedWaits.add(new EndedWait(transaction, waitId, key, result));
  }

  @Override
  public OptionalLong readCounter(Key key) {
    if (earlyRelease.hasUncommittedWrite(key) || !context.state.getData().isCached(key)) {
      return OptionalLong.empty();
    }
    return stripes.isPart(key) ? stripes.readPart(key) : readPlainCounter(key);
  }

  private OptionalLong readPlainCounter(Key key) {
    byte[] stored = context.state.getData().readLatest(key);
    if (StoredValues.getExpiry(stored) == StoredValues.NO_EXPIRY) {
      return Decimals.parseLong(StoredValues.decodeValue(stored));
    }
    // Adds before and after an expiry time do not commute.
    return context.expiry.expireIfDue(key, StoredValues.getExpiry(stored))
        ? OptionalLong.of(0)
        : OptionalLong.empty();
  }

  void tick() {
    long nowMs = context.loop.getMonotonicMs();
    hotKeys.tick(nowMs);
    withdrawnWaits.removeExpiredEntries(nowMs);
    detector.tick();
    processEndedWaits();
    admission.tick();
    directWaits.cancelWaits(nowMs);
    while (!waitsByDeadline.isEmpty() && waitsByDeadline.first().deadlineMs <= nowMs) {
      expireWait(waitsByDeadline.first());
    }
  }

  private void expireWait(ShardTransaction.Wait wait) {
    if (!wait.isWithdrawable) {
      failCall(
          wait.transaction,
          wait.call,
          ErrorCode.LOCK_TIMEOUT,
          "did not grant a lock within " + wait.call.options().timeoutMs() + " ms");
      return;
    }
    List<Waiter> waiters = wait.transaction.listWaiters();
    if (waiters.isEmpty()) {
      // An earlier withdrawal of this tick has granted its locks, or it waits for no transaction.
      waitsByDeadline.remove(wait);
      wait.isWithdrawable = false;
      wait.deadlineMs += wait.call.options().timeoutMs();
      waitsByDeadline.add(wait);
      return;
    }
    withdrawnWaits.addEntry(waiters.get(0));
    listener.onPrepareBlocked(
        wait.transaction,
        (ShardMessage.Prepare) wait.call,
        new Vote.Withdrawn(waiters.get(0).getLock().getKey(), List.of()));
  }

  /** Sends the coordinators of unanswered calls to look for the next leader. */
  void close() {
    endedWaits.clear();
    detector.close();
    for (ShardTransaction transaction : transactions.values()) {
      transaction.charge.setBytes(0);
      admission.releasePermit(transaction.getTxnId());
      transaction.waits.forEach(wait -> context.environment.redirectCall(wait.call));
      if (transaction.isVotePending() && transaction.request != null) {
        context.environment.redirectCall(transaction.request);
      }
    }
  }

  private void processEndedWaits() {
    for (EndedWait ended = endedWaits.poll(); ended != null; ended = endedWaits.poll()) {
      ShardTransaction transaction = ended.transaction();
      depthLimiter.onHandover(ended.key());
      ShardTransaction.Wait wait = transaction.findWait(ended.waitId());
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
      } else if (!awaitCommittedValues(transaction, wait.call) && !reloadKeys(wait)) {
        removeWait(wait);
        listener.onCallGranted(transaction, wait.call);
      }
    }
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

  private void failCall(
      ShardTransaction transaction, ShardMessage.LockingCall call, ErrorCode code, String reason) {
    releaseTransaction(transaction);
    listener.onCallFailed(call, code, reason);
  }
}
