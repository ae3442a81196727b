package io.probekv.core.shard;

import io.probekv.core.flow.CongestedKeys;
import io.probekv.core.flow.FlowSettings;
import io.probekv.core.flow.PermitPool;
import io.probekv.core.flow.UpgradeStorms;
import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.ShardMessage.PermitMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Defers a transaction's first request for a congested key until a {@link PermitPool} admits it, so
 * that a backlog does not turn into thrashing. A shard may have too few such keys for a limit of
 * its own, so neighbouring shards share the pool of one of their leaders. Until the pool reports
 * that it is full, a request takes its permit without waiting. See journal/contention-admission.md.
 */
final class ContentionAdmission {
  /** Receives the end of each deferral. */
  interface Listener {
    void onCallAdmitted(ShardTransaction transaction, ShardMessage.Acquire call);

    void onCallRefused(ShardTransaction transaction, Key congestedKey);

    void onWaitCancelled(ShardTransaction transaction, Key congestedKey);
  }

  private static final int SHARDS_PER_POOL = 128;
  private static final long RESEND_INTERVAL_MS = PermitPool.LEASE_MS * 3 / 10;

  /** Bounds how long stalled transactions keep others out. */
  private static final long MAX_RENEWAL_MS = 5000;

  /**
   * After this many rounds of resends without a reply, which exceeds an election, the shard also
   * uses its own pool.
   */
  private static final int MAX_SILENT_ROUNDS = 7;

  /**
   * Shorter lock timeouts limit thrashing by themselves, and deferring such requests only makes
   * them fail.
   */
  private static final long MIN_LOCK_TIMEOUT_MS = 250;

  /**
   * Further back, a request returns its permit: the queue already admits one transaction at a time.
   */
  private static final int MAX_QUEUE_LENGTH_WITH_PERMIT = 4;

  /** Bounds a lock holder's wait while the pool refuses requests. Any deadlock is broken sooner. */
  private static final long MAX_HOLDER_WAIT_MS = 2000;

  /** Keeps the queues of a few stalled keys from lowering the limit for all. */
  private static final int MAX_CONFLICT_SAMPLE = 2;

  /** A transaction that has, or waits for, a permit. */
  private static final class Requester {
    final ShardTransaction transaction;
    final ShardMessage.Acquire call;
    final Key key;
    final int poolShardId;

    /** The time of its deferral, and then of its admission. */
    long sinceMs;

    int conflictSample = PermitMessage.NO_SAMPLE;

    Requester(ShardTransaction transaction, ShardMessage.Acquire call, Key key, int poolShardId) {
      this.transaction = transaction;
      this.call = call;
      this.key = key;
      this.sinceMs = transaction.createdMs;
      this.poolShardId = poolShardId;
    }

    int takeConflictSample() {
      int sample = conflictSample;
      conflictSample = PermitMessage.NO_SAMPLE;
      return sample;
    }
  }

  private final LeaderContext context;
  private final Loop loop;
  private final FlowSettings settings;
  private final LockTable<ShardTransaction> table;
  private final Listener listener;
  private final PermitPool ownPool;
  private final CongestedKeys congestedKeys = new CongestedKeys();
  private final UpgradeStorms upgradeStorms = new UpgradeStorms();
  private final Interval resendInterval = new Interval(RESEND_INTERVAL_MS);
  private final Map<TxnId, Requester> deferred = new LinkedHashMap<>();
  private final Map<TxnId, Requester> admitted = new LinkedHashMap<>();
  private final long markRecoveryEndMs;
  private int silentRoundCount;
  private long poolFullUntilMs;
  private long backlogUntilMs = Long.MIN_VALUE;
  private long longBacklogUntilMs = Long.MIN_VALUE;
  private long overloadedUntilMs = Long.MIN_VALUE;

  ContentionAdmission(LeaderContext context, LockTable<ShardTransaction> table, Listener listener) {
    this.context = context;
    this.loop = context.loop;
    this.settings = context.environment.flow;
    this.table = table;
    // A shard without commits has had no marks to lose.
    this.markRecoveryEndMs =
        loop.getMonotonicMs() + (context.state.getCommitCount() > 0 ? settings.burstWaitMs() : 0);
    this.poolFullUntilMs = markRecoveryEndMs;
    this.listener = listener;
    this.ownPool =
        new PermitPool(
            settings,
            context.shardId,
            (message, serverId) -> loop.send(serverId, message),
            loop.getMonotonicMs());
  }

  /**
   * Returns whether {@code call} must wait for the {@link Listener} before it requests its locks.
   */
  boolean deferCall(ShardTransaction transaction, ShardMessage.Acquire call) {
    if (!isFirstLock(call) || call.options().timeoutMs() < MIN_LOCK_TIMEOUT_MS) {
      return false;
    }
    for (Key key : call.keys()) {
      boolean isExclusive = call.mode() == LockMode.EXCLUSIVE;
      boolean isStalled = isExclusive && isStalled(key);
      boolean isCongested =
          isExclusive
              ? congestedKeys.containsKey(key)
              : !call.readsUncommitted() && upgradeStorms.containsKey(key);
      // A repeated call may have its locks already.
      if ((isStalled || isCongested) && !transaction.hasHolds()) {
        Requester requester = new Requester(transaction, call, key, findPoolShardId());
        congestedKeys.recordFirstLock(key);
        if (!isStalled && presumesFreePermit()) {
          takePermit(requester);
          return false;
        }
        deferred.put(call.txnId(), requester);
        sendRequest(requester);
        return true;
      }
    }
    return false;
  }

  /**
   * A first request for keys on several shards has a call on each, and all await one permit. With
   * several pools only its first call does, because waits for two permits could form a cycle.
   */
  private boolean isFirstLock(ShardMessage.Acquire call) {
    return call.waitId() == 1 || (call.options().first() && getPoolCount() == 1);
  }

  /**
   * Takes each request for a lock, before the lock table does. Only the Java client's retrying
   * calls read uncommitted values. They end a storm by themselves, with exclusive locks in key
   * order, so their upgrades do not count and their reads need no permit.
   */
  void recordAccess(ShardTransaction transaction, Key key, LockMode mode) {
    if (mode == LockMode.SHARED) {
      upgradeStorms.recordRead(key);
    } else if (transaction.hasHolds()
        && !transaction.readsUncommitted
        && table.getHeldMode(transaction, key) == LockMode.SHARED) {
      Waiter head = Objects.requireNonNull(table.findLock(key)).getHead();
      boolean isDeadlocked = head != null && head.isUpgrade() && head.getOwner() != transaction;
      upgradeStorms.recordUpgrade(key, isDeadlocked, loop.getMonotonicMs());
      if (upgradeStorms.containsKey(key)) {
        congestedKeys.markKey(key, loop.getMonotonicMs());
      }
    }
  }

  /** Returns whether {@code key} is congested, and its pool has recently had a backlog. */
  boolean hasBacklog(Key key) {
    return loop.getMonotonicMs() < backlogUntilMs && congestedKeys.containsKey(key);
  }

  boolean hasLongBacklog() {
    return loop.getMonotonicMs() < longBacklogUntilMs;
  }

  void recordRequest(ShardMessage.Acquire call, Key key, boolean isQueued) {
    if (!call.options().first() && call.mode() == LockMode.EXCLUSIVE) {
      recordExclusiveRequest(key, call.waitId(), isQueued);
    }
  }

  /** {@code stepCount} counts the transaction's lock requests, with this one. */
  void recordExclusiveRequest(Key key, int stepCount, boolean isQueued) {
    if (stepCount >= 3) {
      congestedKeys.recordThirdLock(key, isQueued, loop.getMonotonicMs());
    }
  }

  /**
   * Ends any deferral of {@code txnId}, which has other requests and so may be part of a deadlock.
   */
  void admitWithoutPermit(TxnId txnId) {
    Requester requester = deferred.get(txnId);
    if (requester != null) {
      releasePermit(txnId);
      listener.onCallAdmitted(requester.transaction, requester.call);
    }
  }

  boolean hasDeferredCalls() {
    return !deferred.isEmpty();
  }

  /** Passes the congested key of each deferred call, and the monotonic time of its deferral. */
  void forEachDeferredCall(ObjLongConsumer<Key> action) {
    deferred.values().forEach(requester -> action.accept(requester.key, requester.sinceMs));
  }

  /** Returns the permit of {@code txnId}, or cancels its request for one. */
  void releasePermit(TxnId txnId) {
    if (!admitted.isEmpty()) {
      sendRelease(admitted.remove(txnId));
    }
    if (!deferred.isEmpty()) {
      sendRelease(deferred.remove(txnId));
    }
  }

  void handleMessage(int senderId, PermitMessage message) {
    if (message instanceof PermitMessage.RequestPermit request) {
      ownPool.requestPermit(senderId, request, loop.getMonotonicMs());
    } else if (message instanceof PermitMessage.ReleasePermit release) {
      ownPool.releasePermit(release, loop.getMonotonicMs());
    } else if (message instanceof PermitMessage.PoolFull notice) {
      recordFullPool(notice.backlog());
    } else {
      handleReply((PermitMessage.PermitReply) message);
    }
  }

  void tick() {
    long nowMs = loop.getMonotonicMs();
    ownPool.tick(nowMs);
    if (!resendInterval.tryStart(nowMs)) {
      return;
    }
    congestedKeys.removeExpiredKeys(nowMs);
    upgradeStorms.removeExpiredKeys(nowMs);
    if (nowMs < overloadedUntilMs) {
      congestedKeys.listFirstLockKeys().forEach(key -> cancelBlockedHolders(key, nowMs));
    }
    if (!deferred.isEmpty() && silentRoundCount < MAX_SILENT_ROUNDS) {
      silentRoundCount++;
    }
    for (Requester requester : deferred.values()) {
      if (nowMs - requester.sinceMs >= RESEND_INTERVAL_MS) {
        sendRequest(requester);
      }
    }
    for (Requester requester : admitted.values()) {
      long elapsedMs = nowMs - requester.sinceMs;
      if (nowMs - requester.transaction.createdMs >= RESEND_INTERVAL_MS
          && elapsedMs < MAX_RENEWAL_MS) {
        sendToPool(createRequest(requester, true));
      }
    }
  }

  /**
   * Transactions that began before their keys were marked can hold most keys, and would thrash
   * until their lock timeouts. Their retries need a permit. A commit's add is exempt, because it is
   * granted together with the other adds and holds the key for no client's round trip.
   */
  private void cancelBlockedHolders(Key key, long nowMs) {
    Lock lock = table.findLock(key);
    if (lock == null) {
      return;
    }
    for (Waiter waiter : List.copyOf(lock.getWaiters())) {
      ShardTransaction transaction = (ShardTransaction) waiter.getOwner();
      ShardTransaction.Wait wait = transaction.findWait(waiter.getWaitId());
      if (wait != null
          && wait.call instanceof ShardMessage.Acquire call
          && !call.options().first()
          && call.reservedAdd() == null
          && nowMs - (wait.deadlineMs - call.options().timeoutMs()) >= MAX_HOLDER_WAIT_MS) {
        listener.onWaitCancelled(transaction, key);
      }
    }
  }

  private PermitMessage.RequestPermit createRequest(Requester requester, boolean isAdmitted) {
    return new PermitMessage.RequestPermit(
        requester.poolShardId,
        context.shardId,
        requester.call.txnId(),
        requester.call.options().age(),
        requester.call.options().remainingMs(),
        congestedKeys.getFirstLockKeyCount(),
        isAdmitted,
        requester.takeConflictSample());
  }

  /**
   * While locking thrashes, few transactions get far enough to mark a key, but most keys are held
   * for long. A new leader gets the failover's whole backlog at once, so there any holder counts.
   */
  private boolean isStalled(Key key) {
    Lock lock = table.findLock(key);
    if (lock == null
        || lock.getHoldCount() != 1
        || lock.getWaiterCount() > MAX_QUEUE_LENGTH_WITH_PERMIT) {
      return false;
    }
    Hold hold = lock.listHolds().get(0);
    long nowMs = loop.getMonotonicMs();
    long sinceMs = nowMs < markRecoveryEndMs ? nowMs : nowMs - settings.stallMs();
    return hold.getMode() == LockMode.EXCLUSIVE
        && ((ShardTransaction) hold.getOwner()).createdMs <= sinceMs
        && (sinceMs == nowMs || !lock.hasHandoverSince(sinceMs * 1000));
  }

  private void handleReply(PermitMessage.PermitReply reply) {
    if (reply.senderShardId() != context.shardId) {
      silentRoundCount = 0;
    }
    Requester requester = deferred.get(reply.txnId());
    if (requester == null) {
      return;
    }
    if (reply.hasBacklog()) {
      recordFullPool(PermitMessage.Backlog.SHORT);
      congestedKeys.recordBacklog(requester.key, loop.getMonotonicMs());
    }
    if (reply.status() == PermitMessage.Status.GRANTED) {
      admitRequester(requester);
    } else if (reply.status() == PermitMessage.Status.REFUSED) {
      overloadedUntilMs = loop.getMonotonicMs() + settings.maxBurstMs();
      listener.onCallRefused(requester.transaction, requester.key);
    }
  }

  /** The local limit bounds a burst that arrives before the pool's notice. */
  private boolean presumesFreePermit() {
    return deferred.isEmpty()
        && loop.getMonotonicMs() >= poolFullUntilMs
        && admitted.size() < PermitPool.computeMinLimit(congestedKeys.getFirstLockKeyCount());
  }

  private void recordFullPool(PermitMessage.Backlog backlog) {
    long untilMs = loop.getMonotonicMs() + PermitPool.LEASE_MS;
    poolFullUntilMs = Math.max(poolFullUntilMs, untilMs);
    backlogUntilMs = backlog == PermitMessage.Backlog.NONE ? backlogUntilMs : untilMs;
    longBacklogUntilMs = backlog == PermitMessage.Backlog.LONG ? untilMs : longBacklogUntilMs;
  }

  /** Counts {@code requester} against the pool's limit without waiting for its reply. */
  private void takePermit(Requester requester) {
    if (countSerialWaiters(requester) < MAX_QUEUE_LENGTH_WITH_PERMIT) {
      admitted.put(requester.call.txnId(), requester);
      sendToPool(createRequest(requester, true));
    }
  }

  private void admitRequester(Requester requester) {
    TxnId txnId = requester.call.txnId();
    deferred.remove(txnId);
    requester.sinceMs = loop.getMonotonicMs();
    admitted.put(txnId, requester);
    listener.onCallAdmitted(requester.transaction, requester.call);
    Lock lock = table.findLock(requester.key);
    if (countSerialWaiters(requester) > MAX_QUEUE_LENGTH_WITH_PERMIT) {
      releasePermit(txnId);
    } else {
      requester.conflictSample =
          lock == null
              ? 0
              : lock.listWaiters(waiter -> waiter.getOwner().mayBlockOthers(), MAX_CONFLICT_SAMPLE)
                  .size();
    }
  }

  /** Returns the length of the requester's queue, or 0 for readers, which it grants together. */
  private int countSerialWaiters(Requester requester) {
    Lock lock = table.findLock(requester.key);
    return lock == null || requester.call.mode() == LockMode.SHARED ? 0 : lock.getWaiterCount();
  }

  private void sendRequest(Requester requester) {
    PermitMessage.RequestPermit request = createRequest(requester, false);
    sendToPool(request);

    if (silentRoundCount == MAX_SILENT_ROUNDS && requester.poolShardId != context.shardId) {
      ownPool.requestPermit(loop.getServerId(), request, loop.getMonotonicMs());
    }
  }

  private void sendRelease(@Nullable Requester requester) {
    if (requester != null) {
      PermitMessage.ReleasePermit release =
          new PermitMessage.ReleasePermit(
              requester.poolShardId,
              context.shardId,
              requester.call.txnId(),
              requester.takeConflictSample());
      sendToPool(release);
      ownPool.releasePermit(release, loop.getMonotonicMs());
    }
  }

  private void sendToPool(PermitMessage message) {
    int leaderId = context.getLeaderId(message.shardId());
    if (leaderId != 0) {
      loop.send(leaderId, message);
    }
  }

  /**
   * Divides the slots into equal ranges, and returns the first shard of the range in which this
   * shard ends.
   */
  private int findPoolShardId() {
    ClusterMap map = context.environment.router.getClusterMap();
    int rangeSlotCount = Key.SLOT_COUNT / getPoolCount();
    return map.findShard((context.endSlot - 1) / rangeSlotCount * rangeSlotCount).id();
  }

  private int getPoolCount() {
    int shardCount = context.environment.router.getClusterMap().shards().size();
    return Math.max(1, Integer.highestOneBit(shardCount / SHARDS_PER_POOL));
  }
}
