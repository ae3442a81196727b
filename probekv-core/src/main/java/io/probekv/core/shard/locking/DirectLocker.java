package io.probekv.core.shard.locking;

import io.probekv.core.flow.Costs;
import io.probekv.core.flow.RefusalCounters;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.shard.data.ValueView;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.leader.CallLoader;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.leader.ValueAttributes;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.AttemptIdentity;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Grants the locks that a client requests at this leader instead of at its coordinator, which saves
 * two hops. A refused request is repeated through the coordinator, where the deadlock detector
 * expects every wait to start. So is a transaction's first request for a congested key, if it would
 * have to wait for a permit. A request for such a key waits briefly in {@link DirectWaits}.
 *
 * <p>The coordinator learns of a grant from the client's next request. If that never comes, the
 * {@code OwnerMonitor} releases the locks.
 */
public final class DirectLocker implements LeaderComponent {
  public static final Reply REFUSED =
      Reply.Failure.of(ErrorCode.ABORTED, "request these locks through the coordinator");

  private static final Reply WAIT_ENDED =
      Reply.Failure.of(
          ErrorCode.ABORTED,
          FailureReason.DIRECT_WAIT_ENDED,
          "repeat this wait through the coordinator");

  /** Larger values are read under the budgets of the usual path. */
  private static final int MAX_VALUE_BYTES = 4 << 10;

  private final LeaderContext context;
  private final LockService locks;
  private final TransactionRegistry registry;
  private final ShardData data;
  private final CallLoader loader;
  private final BooleanSupplier isDraining;

  /** Each refuses one request whose keys are being loaded. Clients do not resend these requests. */
  private final Set<Runnable> loadRefusals = new LinkedHashSet<>();

  /** {@code isDraining} tells whether a split or a transfer waits for the locks to end. */
  public DirectLocker(LeaderContext context, LockService locks, BooleanSupplier isDraining) {
    this.isDraining = isDraining;
    this.context = context;
    this.locks = locks;
    this.registry = locks.getRegistry();
    data = context.state.getData();
    loader = new CallLoader(context);
  }

  @Override
  public Class<ShardMessage.AbortDirectWait> getMessageFamily() {
    return ShardMessage.AbortDirectWait.class;
  }

  @Override
  public void handleMessage(int senderId, ShardMessage message) {
    abortWait(((ShardMessage.AbortDirectWait) message).txnId());
  }

  public void tryLock(TxnRequest.TryLock request, Consumer<Reply> onReply) {
    if (!servesKeys(request.keys()) || isDraining.getAsBoolean()) {
      onReply.accept(REFUSED);
      return;
    }
    List<Key> uncachedKeys = loader.findUncachedKeys(request.keys());
    if (uncachedKeys.isEmpty()) {
      lockCachedKeys(request, onReply);
    } else {
      Runnable refusal = () -> onReply.accept(REFUSED);
      loadRefusals.add(refusal);
      loader.loadKeys(
          uncachedKeys,
          LeaderContext.getMaxSlot(request.keys()),
          Limits.MAX_REPLY_BYTES,
          result -> {
            if (!loadRefusals.remove(refusal)) {
              return;
            }
            if (result == CallLoader.Result.LOADED && canGrantKeys(request.keys())) {
              lockCachedKeys(request, onReply);
            } else {
              refusal.run();
            }
          });
    }
  }

  /** Ends the direct wait of {@code txnId}, which exceeds the limit on the depth of waits. */
  private void abortWait(TxnId txnId) {
    locks.getDirectWaits().endWait(txnId, DirectWaits.Result.TOO_DEEP);
  }

  /** Refuses the requests that wait. A closed replica never ends its loads. */
  @Override
  public void close() {
    loadRefusals.forEach(Runnable::run);
    loadRefusals.clear();
    locks.getDirectWaits().cancelWaits(Long.MAX_VALUE);
  }

  private boolean servesKeys(List<Key> keys) {
    for (int i = 0; i < keys.size(); i++) {
      int slot = keys.get(i).getSlot();
      if (slot < context.state.getFirstSlot() || slot >= context.getEndSlot()) {
        return false;
      }
    }
    return !context.log.isClosed();
  }

  /** During a wait, a drain may have started, and the keys may have been evicted. */
  private boolean canGrantKeys(List<Key> keys) {
    return !isDraining.getAsBoolean() && loader.findUncachedKeys(keys).isEmpty();
  }

  private void lockCachedKeys(TxnRequest.TryLock request, Consumer<Reply> onReply) {
    boolean needsPermit = needsPermit(request);
    if (!admitsRequest(request) || (needsPermit && !locks.getPermits().admitsAtOnce(request))) {
      onReply.accept(REFUSED);
      return;
    }
    List<Key> keys = request.keys();
    boolean isFree = true;
    for (int i = 0; i < keys.size(); i++) {
      if (request.attempt().readsUncommitted()) {
        locks.getEarlyRelease().releaseRequestedLock(keys.get(i));
      }
      isFree &= !locks.getTable().isLocked(keys.get(i));
    }
    if (!canReadValues(request) || !(isFree || mayWait(request, needsPermit))) {
      onReply.accept(REFUSED);
      return;
    }
    ShardTransaction transaction = recordRequest(request, !isFree);
    if (needsPermit) {
      locks.getPermits().takeDirectPermit(request);
    }
    if (isFree) {
      LockMode mode = request.exclusive() ? LockMode.EXCLUSIVE : LockMode.SHARED;
      for (int i = 0; i < keys.size(); i++) {
        locks.getTable().acquire(transaction, DirectWaits.WAIT_ID, keys.get(i), mode);
      }
      onReply.accept(readValues(transaction, request, needsPermit));
    } else {
      Key key = keys.get(0);
      locks
          .getDirectWaits()
          .startWait(
              transaction,
              key,
              needsPermit,
              result -> onReply.accept(createReply(transaction, request, needsPermit, result)));
      locks.getDetector().onRequestQueued(transaction, DirectWaits.WAIT_ID, null);
      locks.getDepthLimiter().onHolderQueued(key);
    }
  }

  private boolean admitsRequest(TxnRequest.TryLock request) {
    TxnId txnId = request.attempt().txnId();
    ShardTransaction transaction = registry.findTransaction(txnId);
    long heldBytes = transaction == null ? 0 : transaction.charge.getBytes();
    return (transaction == null
            || (transaction.phase == ShardTransaction.Phase.READING
                && transaction.reservedAdd == null
                && !transaction.hasWaits()
                && !locks.getDirectWaits().isWaiting(txnId)))
        && context.environment.router.getClusterMap().findServer(txnId.serverId()) != null
        && context.loop.getMemory().findRefusal(heldBytes, Costs.estimateKeys(request.keys()))
            == null;
  }

  private boolean needsPermit(TxnRequest.TryLock request) {
    LockMode mode = request.exclusive() ? LockMode.EXCLUSIVE : LockMode.SHARED;
    return !request.hasCongestedLock()
        && locks
            .getAdmission()
            .hasCongestedKey(request.keys(), mode, request.attempt().readsUncommitted());
  }

  private boolean mayWait(TxnRequest.TryLock request, boolean takesPermit) {
    Key key = request.keys().get(0);
    ShardTransaction transaction = registry.findTransaction(request.attempt().txnId());
    // The holder's write will be ahead of the attempt's age.
    return request.attempt().readsUncommitted()
        && request.exclusive()
        && request.keys().size() == 1
        && (request.hasCongestedLock() || takesPermit)
        && (transaction == null || locks.getTable().getHeldMode(transaction, key) == null);
  }

  private ShardTransaction recordRequest(TxnRequest.TryLock request, boolean isQueued) {
    AttemptIdentity attempt = request.attempt();
    ShardTransaction transaction = registry.findTransaction(attempt.txnId());
    if (transaction == null) {
      transaction = registry.addTransaction(attempt.txnId(), attempt.getAge(), request.label());
    }
    transaction.chargeRead(request.keys());
    transaction.maxSlot = Math.max(transaction.maxSlot, LeaderContext.getMaxSlot(request.keys()));
    transaction.readsUncommitted = attempt.readsUncommitted();
    for (Key key : request.keys()) {
      locks.getStripes().getPlanner().recordLock(key);
      if (request.exclusive()) {
        locks
            .getAdmission()
            .recordExclusiveRequest(key, request.stepCount(), isQueued, request.hasCongestedLock());
      }
    }
    return transaction;
  }

  private Reply createReply(
      ShardTransaction transaction,
      TxnRequest.TryLock request,
      boolean isFirstCongested,
      DirectWaits.Result result) {
    if (result == DirectWaits.Result.TOO_DEEP) {
      context.environment.refusals.recordRefusal(RefusalCounters.Rule.WAIT_DEPTH);
      if (!transaction.hasHolds()) {
        // The coordinator does not know this shard, so its rollback would not reach it.
        registry.releaseTransaction(transaction);
      }
      return new Reply.Failure(
          ErrorCode.ABORTED, ShardMessage.CheckWaitDepth.ABORT_REASON, transaction.getAge(), null);
    }
    if (result == DirectWaits.Result.CANCELLED) {
      return WAIT_ENDED;
    }
    // After a refusal the lock stays, and serves the same request from the coordinator.
    return servesKeys(request.keys()) && canGrantKeys(request.keys()) && canReadValues(request)
        ? readValues(transaction, request, isFirstCongested)
        : REFUSED;
  }

  private Reply readValues(
      ShardTransaction transaction, TxnRequest.TryLock request, boolean isFirstCongested) {
    ValueAttributes attributes = new ValueAttributes(context.state, request.keys().size());
    List<byte @Nullable []> values = new ArrayList<>(request.keys().size());
    boolean isAheadOfAge = false;
    for (Key key : request.keys()) {
      isAheadOfAge |= isAheadOfAge(key, request.attempt());
      values.add(
          StoredValues.decodeValue(
              attributes.recordValue(
                  locks.getEarlyRelease().readLatest(transaction, key, Integer.MAX_VALUE))));
    }
    transaction.readSerial = locks.getTable().getLastSerial();
    return new TxnReply.Locked(
        new TxnReply.Values(
            values,
            context.loop.getServerId(),
            isAheadOfAge,
            attributes.getKinds(),
            attributes.getTtlsMs(),
            null,
            isFirstCongested),
        isAheadOfAge ? -transaction.lockToken : transaction.lockToken);
  }

  /**
   * The coordinator never learns this shard's clock from a direct grant. So it must treat a value
   * that may be later than the attempt's age like an undecided one.
   */
  private boolean isAheadOfAge(Key key, AttemptIdentity attempt) {
    return locks.getEarlyRelease().hasUncommittedWrite(key)
        || data.mayHaveChangedAfter(key, attempt.getAge());
  }

  private boolean canReadValues(TxnRequest.TryLock request) {
    AttemptIdentity attempt = request.attempt();
    for (int i = 0; i < request.keys().size(); i++) {
      Key key = request.keys().get(i);
      if (!hasSimpleValue(key) || (!attempt.readsUncommitted() && isAheadOfAge(key, attempt))) {
        return false;
      }
    }
    return true;
  }

  /** A striped counter needs its coordinator, and an expiry is a change with a later timestamp. */
  private boolean hasSimpleValue(Key key) {
    Write.Put put = locks.getEarlyRelease().findUncommittedPut(key);
    ValueView value = data.viewLatest(key);
    return !locks.getStripes().isPart(key)
        && (put == null || (!put.kind().isStriped() && put.value().length <= MAX_VALUE_BYTES))
        && value.getValueLength() < MAX_VALUE_BYTES
        && value.getExpiry() == StoredValues.NO_EXPIRY;
  }
}
