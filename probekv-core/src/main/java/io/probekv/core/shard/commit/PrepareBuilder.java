package io.probekv.core.shard.commit;

import io.probekv.core.collection.LazyLists;
import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockTable;
import io.probekv.core.replication.LossEpochs;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.locking.ConditionChecker;
import io.probekv.core.shard.locking.LockService;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.stripe.StripeGuard;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Condition;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.Limits;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns a prepare request whose locks are all granted into its log record, one request at a time:
 * {@link #inspectWrites}, then {@link #resolveWrites}, then {@link #buildPrepare}. The record
 * usually shares the request's encoded writes.
 */
final class PrepareBuilder {
  /** With this, a value that is not large and a small partial sum still fit in an int64. */
  private static final long MAX_SMALL_PENDING_SUM = 1L << 61;

  private static final long NO_RECORD_TTL = Long.MAX_VALUE;

  private final LeaderContext context;
  private final LockTable<ShardTransaction> table;
  private final StripeGuard stripes;
  private final WriteCursor cursor = new WriteCursor();
  private final WriteList.Builder output = new WriteList.Builder();

  // Of the current request. The mark identifies the holds of its written keys.
  private int mark;
  private boolean hasExclusiveAdd;
  private boolean hasTtl;
  private boolean changesStripes;
  private long minRecordTtlMs;
  private final List<ShardCommand.Replacement> replacements = new ArrayList<>(0);

  PrepareBuilder(LeaderContext context, LockService locks) {
    this.context = context;
    this.table = locks.getTable();
    this.stripes = locks.getStripes();
  }

  /**
   * Starts a request. Returns the keys that it may not write or check as it does because they have
   * stripes, or else those on which an omitted range check could be false.
   */
  List<Key> inspectWrites(ShardTransaction transaction, ShardMessage.Prepare request) {
    mark = transaction.allocateMark();
    hasExclusiveAdd = false;
    hasTtl = false;
    changesStripes = false;
    minRecordTtlMs = NO_RECORD_TTL;
    replacements.clear();
    List<Key> stripedKeys = List.of();
    List<Key> largeKeys = List.of();
    for (cursor.reset(request.writes()); cursor.next(); ) {
      Hold hold = table.markHold(transaction, cursor, mark);
      LockMode mode = hold.getMode();
      changesStripes |= cursor.isStripeChange() || (!cursor.isAdd() && stripes.isPart(cursor));
      if (!stripes.allowsWrite(transaction, cursor, mode)) {
        stripedKeys = LazyLists.appendElement(stripedKeys, cursor.toKey());
      }
      if (cursor.isAdd()) {
        hasExclusiveAdd |= mode == LockMode.EXCLUSIVE;
        if ((request.omitsRangeChecks() && hasLargeValue(cursor))
            || hasLargeAndUncheckedAdds(hold.getLock())) {
          largeKeys = LazyLists.appendElement(largeKeys, cursor.toKey());
        }
      } else if (cursor.getTtlMs() != 0) {
        hasTtl = true;
        minRecordTtlMs = Math.min(minRecordTtlMs, getRecordTtlMs(cursor));
      }
    }
    List<Condition> conditions = request.conditions();
    for (int i = 0; i < conditions.size(); i++) {
      if (stripes.isPart(conditions.get(i).key())) {
        stripedKeys = LazyLists.appendElement(stripedKeys, conditions.get(i).key());
      }
    }
    return stripedKeys.isEmpty() ? largeKeys : stripedKeys;
  }

  /**
   * Evaluates the conditions, and the adds that escrow did not grant. Returns why one fails, or
   * null.
   */
  @Nullable String resolveWrites(ShardTransaction transaction, ShardMessage.Prepare request) {
    ConditionChecker conditions = transaction.getConditionChecker();
    String violation = conditions == null ? null : conditions.findViolation(context);
    if (violation == null && hasExclusiveAdd) {
      for (cursor.reset(request.writes()); cursor.next(); ) {
        if (violation == null && isExclusiveAdd(transaction)) {
          violation = resolveAdd(request.txnId(), (Write.Add) cursor.toWrite());
        }
      }
    }
    return violation;
  }

  ShardCommand.Prepare buildPrepare(ShardTransaction transaction, ShardMessage.Prepare request) {
    long recordTtlMs =
        request.keepsRecordUntilDeadline() && minRecordTtlMs != NO_RECORD_TTL
            ? context.expiry.computeTtlMsUntil(request.deadlineTimestamp())
            : 0;
    WriteList writes =
        hasExclusiveAdd || recordTtlMs > minRecordTtlMs
            ? rewriteWrites(transaction, request.writes(), recordTtlMs)
            : request.writes();
    if (changesStripes) {
      stripes.recordPrepare(transaction, writes);
    }
    long shardTime = hasTtl ? context.expiry.readPrepareTime() : ShardCommand.Prepare.NO_SHARD_TIME;
    boolean hasRead = request.lockToken() != 0 || !request.conditions().isEmpty();
    return new ShardCommand.Prepare(
        request.txnId(),
        request.options().age(),
        request.startTimestamp(),
        context.clock.nextTimestamp(),
        shardTime,
        request.participants(),
        writes,
        hasExclusiveAdd ? List.copyOf(replacements) : List.of(),
        hasRead ? table.listUnmarkedKeys(transaction, mark) : List.of(),
        listDependencyIds(transaction.getDependencies()),
        LossEpochs.getEpoch(context.replica.getTerm()));
  }

  private static List<TxnId> listDependencyIds(List<ShardTransaction> dependencies) {
    // The log's order already enforces a dependency on a prepare that is also its commit.
    return dependencies.isEmpty()
        ? List.of()
        : dependencies.stream()
            .filter(writer -> !Objects.requireNonNull(writer.getPrepare()).isCommit())
            .map(ShardTransaction::getTxnId)
            .toList();
  }

  /** Omits the adds that have replacements, and raises the TTLs of records to {@code ttlMs}. */
  private WriteList rewriteWrites(ShardTransaction transaction, WriteList writes, long ttlMs) {
    for (cursor.reset(writes); cursor.next(); ) {
      if (getRecordTtlMs(cursor) < ttlMs) {
        output.appendPut(
            cursor,
            cursor.getKeyBuffer(),
            cursor.getValueOffset(),
            cursor.getValueLength(),
            ttlMs,
            ValueKind.RECORD);
      } else if (!isExclusiveAdd(transaction)) {
        output.appendCopy(cursor);
      }
    }
    return output.build();
  }

  private static long getRecordTtlMs(WriteCursor write) {
    return write.getValueKind() == ValueKind.RECORD && write.getTtlMs() != 0
        ? write.getTtlMs()
        : NO_RECORD_TTL;
  }

  private boolean isExclusiveAdd(ShardTransaction transaction) {
    return hasExclusiveAdd
        && cursor.isAdd()
        && table.getHeldMode(transaction, cursor) == LockMode.EXCLUSIVE;
  }

  private @Nullable String resolveAdd(TxnId txnId, Write.Add add) {
    byte[] stored = context.expiry.readLocked(txnId, add.key());
    byte[] value = StoredValues.decodeValue(stored);
    String violation = add.findViolation(value);
    if (violation == null) {
      long expiry = StoredValues.getExpiry(stored);
      hasTtl |= expiry != StoredValues.NO_EXPIRY;
      byte[] sum = Decimals.formatLong(Decimals.parseLong(value).orElseThrow() + add.delta());
      replacements.add(new ShardCommand.Replacement(add.key(), sum, expiry));
    }
    return violation;
  }

  /** An earlier leader's prepare has no request, and may have omitted its range checks. */
  private static boolean hasLargeAndUncheckedAdds(Lock lock) {
    return lock.hasPendingSumBeyond(MAX_SMALL_PENDING_SUM)
        && lock.getHoldCount() > 1
        && lock.listHolds().stream()
            .map(hold -> ((ShardTransaction) hold.getOwner()).getRequest())
            .anyMatch(other -> other == null || other.omitsRangeChecks());
  }

  private boolean hasLargeValue(KeyView key) {
    byte[] stored = context.state.getData().readLatest(key, Limits.TRUNCATED_VALUE_BYTES);
    return Write.Add.isLarge(Decimals.parseLong(StoredValues.decodeValue(stored)).orElse(0));
  }
}
