package io.probekv.core.shard;

import io.probekv.core.flow.Costs;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.shard.data.StoredValues;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Grants the locks that a client requests at this leader instead of at its coordinator, which saves
 * two hops. It refuses whatever would wait, so every wait still starts at the coordinator, where
 * the deadlock detector expects it.
 *
 * <p>The coordinator learns of a grant from the client's next request. If that never comes, the
 * {@link OwnerMonitor} releases the locks.
 */
final class DirectLocker {
  static final Reply REFUSED =
      Reply.Failure.of(ErrorCode.ABORTED, "request these locks through the coordinator");

  /** Larger values are read under the budgets of the usual path. */
  private static final int MAX_VALUE_BYTES = 4 << 10;

  /** The id of no call. A direct request never waits, so nothing refers to it. */
  private static final int WAIT_ID = Integer.MAX_VALUE;

  private final Leadership leadership;
  private final LockService locks;
  private final ShardData data;
  private final BooleanSupplier isDraining;

  /** Each refuses one request whose keys are being loaded. Clients do not resend these requests. */
  private final Set<Runnable> loadRefusals = new LinkedHashSet<>();

  /** {@code isDraining} tells whether a split or a transfer waits for the locks to end. */
  DirectLocker(Leadership leadership, LockService locks, BooleanSupplier isDraining) {
    this.isDraining = isDraining;
    this.leadership = leadership;
    this.locks = locks;
    data = leadership.state.getData();
  }

  void tryLock(TxnRequest.TryLock request, Consumer<Reply> onReply) {
    if (!servesKeys(request.keys())) {
      onReply.accept(REFUSED);
      return;
    }
    List<Key> uncachedKeys = data.findUncachedKeys(request.keys());
    if (uncachedKeys.isEmpty()) {
      onReply.accept(lockCachedKeys(request));
    } else if (leadership.environment.keyLoader.isOverloaded(uncachedKeys.size())) {
      onReply.accept(REFUSED);
    } else {
      Runnable refusal = () -> onReply.accept(REFUSED);
      loadRefusals.add(refusal);
      data.loadKeys(
          uncachedKeys,
          isComplete -> {
            if (loadRefusals.remove(refusal)) {
              onReply.accept(
                  servesKeys(request.keys()) && data.findUncachedKeys(request.keys()).isEmpty()
                      ? lockCachedKeys(request)
                      : REFUSED);
            }
          });
    }
  }

  /** Refuses the requests that wait for a load. A closed replica never ends its loads. */
  void close() {
    loadRefusals.forEach(Runnable::run);
    loadRefusals.clear();
  }

  private boolean servesKeys(List<Key> keys) {
    return !leadership.log.isClosed()
        && !isDraining.getAsBoolean()
        && keys.stream()
            .allMatch(
                key ->
                    key.getSlot() >= leadership.state.getFirstSlot()
                        && key.getSlot() < leadership.endSlot);
  }

  private Reply lockCachedKeys(TxnRequest.TryLock request) {
    TxnId txnId = request.attempt().txnId();
    ShardTransaction transaction = locks.findTransaction(txnId);
    long costBytes = Costs.estimateKeys(request.keys());
    if ((transaction != null
            && (transaction.phase != ShardTransaction.Phase.READING
                || !transaction.waits.isEmpty()))
        || leadership.environment.router.getClusterMap().findServer(txnId.serverId()) == null
        || leadership
                .loop
                .getMemory()
                .findRefusal(transaction == null ? 0 : transaction.charge.getBytes(), costBytes)
            != null
        || !request.keys().stream().allMatch(key -> canGrant(key, request.attempt().age()))) {
      return REFUSED;
    }
    if (transaction == null) {
      transaction = locks.addTransaction(txnId, request.attempt().age(), request.label());
    }
    transaction.charge.addBytes(costBytes);
    transaction.maxSlot = Math.max(transaction.maxSlot, Leadership.getMaxSlot(request.keys()));
    ValueAttributes attributes = new ValueAttributes(leadership.state, request.keys().size());
    List<byte @Nullable []> values = new ArrayList<>(request.keys().size());
    for (Key key : request.keys()) {
      locks.getStripes().getPlanner().recordLock(key);
      if (request.exclusive()) {
        locks.getAdmission().recordExclusiveRequest(key, request.stepCount(), false);
      }
      locks
          .getTable()
          .acquire(
              transaction,
              WAIT_ID,
              key,
              request.exclusive() ? LockMode.EXCLUSIVE : LockMode.SHARED);
      values.add(StoredValues.decodeValue(attributes.recordValue(data.readLatest(key))));
    }
    transaction.readSerial = locks.getTable().getLastSerial();
    return new TxnReply.Locked(
        new TxnReply.Values(
            values,
            leadership.loop.getServerId(),
            false,
            attributes.getKinds(),
            attributes.getTtlsMs(),
            null),
        transaction.lockToken);
  }

  /**
   * The coordinator never learns this shard's clock from a direct grant, so the value must date
   * from before the attempt's {@code age}. One with a TTL may expire, which is a later change.
   */
  private boolean canGrant(Key key, long age) {
    if (locks.getTable().findLock(key) != null
        || locks.getStripes().isPart(key)
        || locks.getEarlyRelease().hasUncommittedWrite(key)
        || data.mayHaveChangedAfter(key, age)) {
      return false;
    }
    byte[] stored = data.readLatest(key);
    return stored == null
        || (stored.length <= MAX_VALUE_BYTES
            && StoredValues.getExpiry(stored) == StoredValues.NO_EXPIRY);
  }
}
