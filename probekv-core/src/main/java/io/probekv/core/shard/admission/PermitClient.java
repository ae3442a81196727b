package io.probekv.core.shard.admission;

import io.probekv.core.flow.CongestedKeys;
import io.probekv.core.flow.KeyPermitLimit;
import io.probekv.core.flow.PermitPool;
import io.probekv.core.flow.RefusalCounters;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.AttemptIdentity;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.ShardMessage.PermitMessage;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Requests, renews and returns the permits of a leader's transactions. A shard may have too few
 * congested keys for a limit of its own, so neighbouring shards share the {@link PermitPool} of one
 * of their leaders. Until the pool reports that it is full, a call takes its permit without
 * waiting.
 */
public final class PermitClient {
  /** Finds transactions, and receives the end of each deferral. */
  public interface Listener {
    @Nullable LockOwner findOwner(TxnId txnId);

    void onCallAdmitted(ShardMessage.Acquire call);

    void onCallRefused(ShardMessage.Acquire call, Key congestedKey);
  }

  /**
   * Further back, a request waits without a permit, so that one key's queue cannot take them all.
   */
  static final int MAX_QUEUE_LENGTH_WITH_PERMIT = 4;

  /** Bounds a lock holder's wait while the pool refuses requests. Any deadlock is broken sooner. */
  static final int MAX_HOLDER_WAIT_MS = 2000;

  static final long RESEND_INTERVAL_MS = PermitPool.LEASE_MS * 3 / 10;

  /** Bounds how long stalled transactions keep others out. */
  private static final long MAX_RENEWAL_MS = 5000;

  /** Keeps the queues of a few stalled keys from lowering the limit for all. */
  private static final int MAX_CONFLICT_SAMPLE = 2;

  /** A shard on which few transactions start reports seldom, so its older handovers are dropped. */
  private static final int MAX_LONG_QUEUE_COUNT = 64;

  private final LeaderContext context;
  private final Loop loop;
  private final LockTable<?> table;
  private final CongestedKeys congestedKeys;
  private final Listener listener;
  private final PoolLink link;
  private final PoolStatus status;
  private final Map<TxnId, PermitRequester> deferred = new LinkedHashMap<>();
  private final Map<TxnId, PermitRequester> admitted = new LinkedHashMap<>();

  /** The transactions that were admitted without a permit. Each takes one once it has its lock. */
  private final Map<TxnId, PermitRequester> exempt = new LinkedHashMap<>();

  private int longQueueCount;

  /** No call presumes a free permit before {@code poolFullUntilMs}. */
  PermitClient(
      LeaderContext context,
      LockTable<?> table,
      CongestedKeys congestedKeys,
      long poolFullUntilMs,
      Listener listener) {
    this.context = context;
    this.loop = context.loop;
    this.table = table;
    this.congestedKeys = congestedKeys;
    this.listener = listener;
    link = new PoolLink(context);
    status = new PoolStatus(loop, context.environment.flow, poolFullUntilMs);
  }

  /**
   * Requests a permit for {@code call}, whose transaction reached this leader at {@code createdMs}.
   * Returns whether it must wait for the {@link Listener}.
   */
  boolean requestPermit(
      ShardMessage.Acquire call, long createdMs, Key key, boolean mayPresumePermit) {
    if (admitted.containsKey(call.txnId()) || deferred.containsKey(call.txnId())) {
      return false;
    }
    congestedKeys.recordFirstLocks(call.keys());
    // All calls of a reader may need a permit. They use one pool, so that none waits for a second.
    int poolShardId =
        link.findPoolShardId(call.mode() == LockMode.SHARED ? 1 : link.getPoolCount());
    PermitRequester requester = new PermitRequester(call, createdMs, key, poolShardId);
    if (mayPresumePermit && presumesFreePermit()) {
      takePermit(requester);
      return false;
    }
    deferred.put(call.txnId(), requester);
    sendRequest(requester);
    return true;
  }

  /** Returns whether {@code request} has a permit without asking the pool, or needs none. */
  public boolean admitsAtOnce(TxnRequest.TryLock request) {
    if (!request.mayTakePermit() || !request.exclusive() || request.keys().size() != 1) {
      return false;
    }
    Lock lock = table.findLock(request.keys().get(0));
    return presumesFreePermit()
        || (lock != null && lock.getWaiterCount() >= MAX_QUEUE_LENGTH_WITH_PERMIT);
  }

  /** Takes the permit of a {@code request} that {@link #admitsAtOnce} has accepted. */
  public void takeDirectPermit(TxnRequest.TryLock request) {
    AttemptIdentity attempt = request.attempt();
    if (!admitted.containsKey(attempt.txnId()) && !deferred.containsKey(attempt.txnId())) {
      congestedKeys.recordFirstLocks(request.keys());
      takePermit(
          new PermitRequester(
              attempt.txnId(),
              attempt.getAge(),
              null,
              loop.getMonotonicMs(),
              request.keys().get(0),
              link.findPoolShardId(link.getPoolCount())));
    }
  }

  /**
   * Like {@link #requestPermit}, for a large transaction. It needs a permit only while large
   * transactions conflict on this shard, and then from the cluster's pool for those.
   */
  boolean requestLargePermit(ShardMessage.Acquire call, long createdMs) {
    if (!status.limitsLargeTransactions()
        || admitted.containsKey(call.txnId())
        || deferred.containsKey(call.txnId())) {
      return false;
    }
    PermitRequester requester =
        new PermitRequester(call, createdMs, call.keys().get(0), link.findPoolShardId(1));
    deferred.put(call.txnId(), requester);
    sendRequest(requester);
    return true;
  }

  /**
   * Notes that the large {@code txnId} requests a key of another large reader, which is blocked.
   */
  void recordLargeConflict(TxnId txnId) {
    status.recordLargeConflict();
    PermitRequester requester = admitted.get(txnId);
    if (requester != null && requester.isLarge) {
      requester.conflictSample = 1;
    }
  }

  /** Returns whether {@code key} is congested, and its pool has recently had a backlog. */
  public boolean hasBacklog(Key key) {
    return status.hasBacklog() && congestedKeys.containsKey(key);
  }

  /** Takes each handover of {@code lock}. A stalled lock has none, and so lowers no limit. */
  public void recordHandover(Lock lock) {
    if (lock.getWaiterCount() >= MAX_QUEUE_LENGTH_WITH_PERMIT
        && congestedKeys.containsKey(lock.getKey())
        && lock.listBlockedHolders(MAX_QUEUE_LENGTH_WITH_PERMIT).stream()
                .filter(waiter -> waiter.getMode() != LockMode.ADD)
                .count()
            == MAX_QUEUE_LENGTH_WITH_PERMIT) {
      longQueueCount = Math.min(MAX_LONG_QUEUE_COUNT, longQueueCount + 1);
    }
  }

  public boolean hasLongBacklog() {
    return status.hasLongBacklog();
  }

  /**
   * Ends any deferral of {@code txnId}, which has other requests and so may be part of a deadlock.
   */
  public void admitWithoutPermit(TxnId txnId) {
    PermitRequester requester = deferred.get(txnId);
    if (requester != null) {
      exemptRequester(requester);
      listener.onCallAdmitted(requester.getDeferredCall());
    }
  }

  /** Returns whether this shard has a permit for {@code txnId}, and still renews it. */
  public boolean hasPermit(TxnId txnId) {
    PermitRequester requester = admitted.get(txnId);
    return requester != null && loop.getMonotonicMs() - requester.sinceMs < MAX_RENEWAL_MS;
  }

  public boolean hasDeferredCalls() {
    return !deferred.isEmpty();
  }

  /** Passes the congested key of each deferred call, and the monotonic time of its deferral. */
  public void forEachDeferredCall(ObjLongConsumer<Key> action) {
    deferred.values().forEach(requester -> action.accept(requester.key, requester.sinceMs));
  }

  /** Passes each call that has been deferred since the monotonic time {@code maxSinceMs}. */
  void forEachCallDeferredSince(long maxSinceMs, Consumer<ShardMessage.Acquire> action) {
    deferred.values().stream()
        .filter(requester -> requester.sinceMs <= maxSinceMs)
        .forEach(requester -> action.accept(requester.getDeferredCall()));
  }

  /** Returns the permit of {@code txnId}, or cancels its request for one. */
  public void releasePermit(TxnId txnId) {
    if (!admitted.isEmpty()) {
      sendRelease(admitted.remove(txnId));
    }
    if (!deferred.isEmpty()) {
      sendRelease(deferred.remove(txnId));
    }
    if (!exempt.isEmpty()) {
      exempt.remove(txnId);
    }
  }

  public void handleMessage(int senderId, PermitMessage message) {
    if (message instanceof PermitMessage.RequestPermit request) {
      link.serveRequest(senderId, request);
    } else if (message instanceof PermitMessage.ReleasePermit release) {
      link.serveRelease(release);
    } else if (message instanceof PermitMessage.PoolFull notice) {
      status.recordFullPool(notice.backlog());
    } else {
      handleReply((PermitMessage.PermitReply) message);
    }
  }

  /** A new leader's pool knows no request, and {@link #resendRequests} would delay them. */
  void resendToNewPoolLeader() {
    PermitRequester oldest = deferred.isEmpty() ? null : deferred.values().iterator().next();
    if (oldest != null && oldest.poolServerId != context.getLeaderId(oldest.poolShardId)) {
      deferred.values().forEach(this::sendRequest);
    }
  }

  public void close() {
    link.close();
  }

  PoolLink getLink() {
    return link;
  }

  /** Returns whether the pool has recently refused a request. */
  boolean isOverloaded() {
    return status.isOverloaded();
  }

  /**
   * Repeats the unanswered requests and renews the permits, once per {@link #RESEND_INTERVAL_MS}.
   */
  void resendRequests(long nowMs) {
    if (!deferred.isEmpty()) {
      link.recordResendRound();
    }
    for (PermitRequester requester : deferred.values()) {
      if (nowMs - requester.sinceMs >= RESEND_INTERVAL_MS) {
        sendRequest(requester);
      }
    }
    countLockHolders(nowMs);
    for (PermitRequester requester : admitted.values()) {
      long elapsedMs = nowMs - requester.sinceMs;
      // The pool of large transactions may have one permit, which an idle holder must not keep.
      if ((!requester.isLarge || table.findWaitingOwner(requester.txnId) != null)
          && nowMs - requester.createdMs >= RESEND_INTERVAL_MS
          && elapsedMs < MAX_RENEWAL_MS) {
        link.sendToPool(createRequest(requester, true));
      }
    }
  }

  /**
   * Starts the renewals of each transaction that has got its lock, also beyond the pool's limit.
   * Otherwise long queues on many keys would supply lock holders while the pool is empty. A key
   * that is handed over quickly costs at most one permit in a round.
   */
  private void countLockHolders(long nowMs) {
    for (PermitRequester requester : exempt.values()) {
      if (holdsKey(requester) && !deferred.containsKey(requester.txnId)) {
        admitted.putIfAbsent(requester.txnId, requester);
      }
    }
    for (PermitRequester requester : admitted.values()) {
      exempt.remove(requester.txnId);
      if (!requester.hasLock && !requester.isLarge && holdsKey(requester)) {
        requester.hasLock = true;
        requester.sinceMs = nowMs;
      }
    }
  }

  private boolean holdsKey(PermitRequester requester) {
    LockOwner owner = listener.findOwner(requester.txnId);
    return owner != null && table.getHeldMode(owner, requester.key) != null;
  }

  private void exemptRequester(PermitRequester requester) {
    releasePermit(requester.txnId);
    if (!requester.isLarge) {
      exempt.put(requester.txnId, requester);
    }
  }

  private PermitMessage.RequestPermit createRequest(PermitRequester requester, boolean isAdmitted) {
    int reportedCount = requester.isLarge ? 0 : longQueueCount;
    longQueueCount -= reportedCount;
    return new PermitMessage.RequestPermit(
        requester.poolShardId,
        context.shardId,
        requester.txnId,
        requester.age,
        requester.call == null ? 0 : requester.call.options().remainingMs(),
        congestedKeys.getCountedKeyCount(),
        0,
        isAdmitted,
        requester.takeConflictSample(),
        requester.isLarge,
        reportedCount);
  }

  private void handleReply(PermitMessage.PermitReply reply) {
    link.recordReply(reply);
    PermitRequester requester = deferred.get(reply.txnId());
    if (requester == null) {
      return;
    }
    if (reply.hasBacklog() && requester.isLarge) {
      status.recordLargeConflict();
    } else if (reply.hasBacklog()) {
      status.recordFullPool(PermitMessage.Backlog.SHORT);
      congestedKeys.recordBacklog(requester.key, loop.getMonotonicMs());
    }
    if (reply.status() == PermitMessage.Status.GRANTED && isQueueTooLong(requester)) {
      context.environment.refusals.recordRefusal(RefusalCounters.Rule.LOCK_QUEUE);
      listener.onCallRefused(requester.getDeferredCall(), requester.key);
    } else if (reply.status() == PermitMessage.Status.GRANTED) {
      admitRequester(requester);
    } else if (reply.status() == PermitMessage.Status.REFUSED) {
      context.environment.refusals.recordRefusal(RefusalCounters.Rule.PERMIT);
      if (!requester.isLarge) {
        status.recordRefusal();
      }
      listener.onCallRefused(requester.getDeferredCall(), requester.key);
    }
  }

  /** Returns whether a lock holder would exceed the longest wait that an overloaded pool allows. */
  private boolean isQueueTooLong(PermitRequester requester) {
    return isOverloaded()
        && !requester.isLarge
        && !requester.getDeferredCall().options().first()
        && !table.admitsFirstLock(requester.key, requester.age, MAX_HOLDER_WAIT_MS);
  }

  /** The local limit bounds a burst that arrives before the pool's notice. */
  private boolean presumesFreePermit() {
    return deferred.isEmpty()
        && !status.isFull()
        && admitted.size() < KeyPermitLimit.computeMinLimit(congestedKeys.getCountedKeyCount());
  }

  /** Counts {@code requester} against the pool's limit without waiting for its reply. */
  private void takePermit(PermitRequester requester) {
    if (countSerialWaiters(requester) < MAX_QUEUE_LENGTH_WITH_PERMIT) {
      admitted.put(requester.txnId, requester);
      link.sendToPool(createRequest(requester, true));
    } else {
      exempt.put(requester.txnId, requester);
    }
  }

  private void admitRequester(PermitRequester requester) {
    TxnId txnId = requester.txnId;
    deferred.remove(txnId);
    requester.sinceMs = loop.getMonotonicMs();
    admitted.put(txnId, requester);
    listener.onCallAdmitted(requester.getDeferredCall());
    if (requester.isLarge) {
      return;
    }
    Lock lock = table.findLock(requester.key);
    if (countSerialWaiters(requester) > MAX_QUEUE_LENGTH_WITH_PERMIT
        && admitted.containsKey(txnId)) {
      exemptRequester(requester);
    } else {
      requester.conflictSample =
          lock == null ? 0 : lock.listBlockedHolders(MAX_CONFLICT_SAMPLE).size();
    }
  }

  /** Returns the length of the requester's queue, or 0 for readers, which it grants together. */
  private int countSerialWaiters(PermitRequester requester) {
    Lock lock = table.findLock(requester.key);
    boolean isShared = requester.call != null && requester.call.mode() == LockMode.SHARED;
    return lock == null || isShared ? 0 : lock.getWaiterCount();
  }

  private void sendRequest(PermitRequester requester) {
    PermitMessage.RequestPermit request = createRequest(requester, false);
    requester.poolServerId = context.getLeaderId(requester.poolShardId);
    link.sendRequest(request);
  }

  private void sendRelease(@Nullable PermitRequester requester) {
    if (requester != null) {
      PermitMessage.ReleasePermit release =
          new PermitMessage.ReleasePermit(
              requester.poolShardId,
              context.shardId,
              requester.txnId,
              requester.takeConflictSample(),
              requester.isLarge);
      link.sendRelease(release);
    }
  }
}
