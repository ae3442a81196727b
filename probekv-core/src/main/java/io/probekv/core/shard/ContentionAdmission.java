package io.probekv.core.shard;

import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockTable;
import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.ShardMessage.PermitMessage;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Defers a transaction's first request for a congested key until a {@link PermitPool} admits it, so
 * that a backlog does not turn into thrashing. A shard may have too few such keys for a limit of
 * its own, so neighbouring shards share the pool of one of their leaders. See
 * journal/contention-admission.md.
 */
final class ContentionAdmission {
  /** Receives the end of each deferral. */
  interface Listener {
    void onCallAdmitted(ShardTransaction transaction, ShardMessage.Acquire call);

    void onCallRefused(ShardTransaction transaction, Key congestedKey);
  }

  private static final int SHARDS_PER_POOL = 128;
  private static final long RESEND_INTERVAL_MS = 300;

  /** Bounds how long stalled transactions keep others out. */
  private static final long MAX_RENEWAL_MS = 5000;

  /**
   * After this many rounds of resends without a reply, which exceeds an election, the shard also
   * uses its own pool.
   */
  private static final int MAX_SILENT_ROUNDS = 7;

  private static final long LEARNING_MS = 2000;

  /**
   * Shorter lock timeouts limit thrashing by themselves, and deferring such requests only makes
   * them fail.
   */
  private static final long MIN_LOCK_TIMEOUT_MS = 250;

  /**
   * Further back, a request returns its permit: the queue already admits one transaction at a time.
   */
  private static final int MAX_QUEUE_LENGTH_WITH_PERMIT = 4;

  /**
   * A queue without a handover for this long keeps its permits, or a stall would admit the whole
   * backlog.
   */
  private static final long STALLED_QUEUE_MICROS = 200_000;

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

  private final Leadership leadership;
  private final Loop loop;
  private final LockTable<?> table;
  private final Listener listener;
  private final PermitPool ownPool;
  private final CongestedKeys congestedKeys = new CongestedKeys();
  private final Interval resendInterval = new Interval(RESEND_INTERVAL_MS);
  private final Map<TxnId, Requester> deferred = new LinkedHashMap<>();
  private final Map<TxnId, Requester> admitted = new LinkedHashMap<>();
  private final long learnsUntilMs;
  private int silentRoundCount;

  ContentionAdmission(Leadership leadership, LockTable<?> table, Listener listener) {
    this.leadership = leadership;
    this.loop = leadership.loop;
    this.table = table;
    // A shard without commits has had no marks to lose.
    this.learnsUntilMs =
        loop.getMonotonicMs() + (leadership.state.getCommitCount() > 0 ? LEARNING_MS : 0);
    this.listener = listener;
    this.ownPool = new PermitPool(loop, leadership.shardId);
  }

  /**
   * Returns whether {@code call} must wait for the {@link Listener} before it requests its locks.
   */
  boolean deferCall(ShardTransaction transaction, ShardMessage.Acquire call) {
    if (call.waitId() != 1
        || call.mode() != LockMode.EXCLUSIVE
        || call.options().timeoutMs() < MIN_LOCK_TIMEOUT_MS) {
      return false;
    }
    for (Key key : call.keys()) {
      boolean isMarked = congestedKeys.containsKey(key);
      // A repeated call may have its locks already.
      if ((isMarked || isHeldAtNewLeader(key)) && !transaction.hasHolds()) {
        Requester requester = new Requester(transaction, call, key, findPoolShardId());
        if (isMarked) {
          congestedKeys.recordFirstLock(key);
        }
        deferred.put(call.txnId(), requester);
        sendRequest(requester);
        return true;
      }
    }
    return false;
  }

  void recordRequest(ShardMessage.Acquire call, Key key, boolean isQueued) {
    if (CongestedKeys.isDeepRequest(call)) {
      congestedKeys.recordDeepRequest(key, isQueued, loop.getMonotonicMs());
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
      ownPool.requestPermit(senderId, request);
    } else if (message instanceof PermitMessage.ReleasePermit release) {
      ownPool.releasePermit(release);
    } else {
      handleReply((PermitMessage.PermitReply) message);
    }
  }

  void tick() {
    long nowMs = loop.getMonotonicMs();
    congestedKeys.removeExpiredKeys(nowMs);
    ownPool.tick();
    if (!resendInterval.tryStart(nowMs)) {
      return;
    }
    if (!deferred.isEmpty() && silentRoundCount < MAX_SILENT_ROUNDS) {
      silentRoundCount++;
    }
    for (Requester requester : deferred.values()) {
      if (nowMs - requester.sinceMs >= RESEND_INTERVAL_MS) {
        congestedKeys.recordLongDeferral(requester.key, nowMs);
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

  private PermitMessage.RequestPermit createRequest(Requester requester, boolean isRenewal) {
    return new PermitMessage.RequestPermit(
        requester.poolShardId,
        leadership.shardId,
        requester.call.txnId(),
        requester.transaction.getAge(),
        congestedKeys.getFirstLockKeyCount(),
        isRenewal,
        requester.takeConflictSample());
  }

  /** A new leader has no marks, and gets the failover's whole backlog before any deep request. */
  private boolean isHeldAtNewLeader(Key key) {
    Lock lock = loop.getMonotonicMs() < learnsUntilMs ? table.findLock(key) : null;
    return lock != null
        && lock.getHoldCount() == 1
        && lock.listHolds().get(0).getMode() == LockMode.EXCLUSIVE;
  }

  private void handleReply(PermitMessage.PermitReply reply) {
    if (reply.senderShardId() != leadership.shardId) {
      silentRoundCount = 0;
    }
    Requester requester =
        reply.status() == PermitMessage.Status.QUEUED ? null : deferred.get(reply.txnId());
    if (requester == null) {
      return;
    }
    if (reply.status() == PermitMessage.Status.REFUSED) {
      congestedKeys.recordLongDeferral(requester.key, loop.getMonotonicMs());
      listener.onCallRefused(requester.transaction, requester.key);
      return;
    }
    deferred.remove(reply.txnId());
    requester.sinceMs = loop.getMonotonicMs();
    admitted.put(reply.txnId(), requester);
    listener.onCallAdmitted(requester.transaction, requester.call);
    Lock lock = table.findLock(requester.key);
    if (lock != null
        && lock.getWaiterCount() > MAX_QUEUE_LENGTH_WITH_PERMIT
        && lock.hasHandoverSince(loop.getMonotonicMicros() - STALLED_QUEUE_MICROS)) {
      releasePermit(reply.txnId());
    } else {
      requester.conflictSample =
          lock == null
              ? 0
              : lock.listWaiters(waiter -> waiter.getOwner().mayBlockOthers(), MAX_CONFLICT_SAMPLE)
                  .size();
    }
  }

  private void sendRequest(Requester requester) {
    PermitMessage.RequestPermit request = createRequest(requester, false);
    sendToPool(request);

    if (silentRoundCount == MAX_SILENT_ROUNDS && requester.poolShardId != leadership.shardId) {
      ownPool.requestPermit(loop.getServerId(), request);
    }
  }

  private void sendRelease(@Nullable Requester requester) {
    if (requester != null) {
      PermitMessage.ReleasePermit release =
          new PermitMessage.ReleasePermit(
              requester.poolShardId,
              leadership.shardId,
              requester.call.txnId(),
              requester.takeConflictSample());
      sendToPool(release);
      ownPool.releasePermit(release);
    }
  }

  private void sendToPool(PermitMessage message) {
    int leaderId = leadership.getLeaderId(message.shardId());
    if (leaderId != 0) {
      loop.send(leaderId, message);
    }
  }

  /**
   * Divides the slots into equal ranges, and returns the first shard of the range in which this
   * shard ends.
   */
  private int findPoolShardId() {
    ClusterMap map = leadership.environment.router.getClusterMap();
    int rangeSlotCount =
        Key.SLOT_COUNT / Math.max(1, Integer.highestOneBit(map.shards().size() / SHARDS_PER_POOL));
    return map.findShard((leadership.endSlot - 1) / rangeSlotCount * rangeSlotCount).id();
  }
}
