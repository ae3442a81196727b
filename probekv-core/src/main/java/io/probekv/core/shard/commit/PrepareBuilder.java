package io.probekv.core.shard.commit;

import io.probekv.core.lock.LockTable;
import io.probekv.core.replication.LossEpochs;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.locking.ConditionChecker;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns a prepare request whose locks are all granted into its log record. */
final class PrepareBuilder {
  private final ShardMessage.Prepare request;
  private final LeaderContext context;
  private final List<Write> writes;
  private final List<ShardCommand.Replacement> replacements = new ArrayList<>(0);
  private List<Key> readKeys = List.of();
  private int payloadBytes;

  PrepareBuilder(ShardMessage.Prepare request, LeaderContext context) {
    this.request = request;
    this.context = context;
    this.writes = new ArrayList<>(request.writes().size());
  }

  /**
   * Evaluates the conditions, and the adds that escrow did not grant. Returns why one fails, or
   * null.
   */
  @Nullable String resolveWrites(ShardTransaction transaction, LockTable<ShardTransaction> table) {
    ConditionChecker conditions = transaction.getConditionChecker();
    String violation = conditions == null ? null : conditions.findViolation(context);
    if (violation != null) {
      return violation;
    }
    for (Write write : request.writes()) {
      payloadBytes += write.getSizeBytes();
      LockMode mode = table.markHold(transaction, write.key(), request.startTimestamp());
      if (write instanceof Write.Add add && mode == LockMode.EXCLUSIVE) {
        String failure = resolveAdd(add, context.expiry.readLocked(request.txnId(), add.key()));
        if (failure != null) {
          return failure;
        }
      } else {
        writes.add(write);
      }
    }
    if (request.lockToken() != 0 || !request.conditions().isEmpty()) {
      readKeys = table.listUnmarkedKeys(transaction, request.startTimestamp());
      for (Key key : readKeys) {
        payloadBytes += key.getKeyLength();
      }
    }
    return null;
  }

  int getPayloadBytes() {
    return payloadBytes;
  }

  ShardCommand.Prepare buildPrepare(List<ShardTransaction> dependencies) {
    List<TxnId> dependencyIds = dependencies.isEmpty() ? List.of() : new ArrayList<>();
    for (ShardTransaction writer : dependencies) {
      // The log's order already enforces a dependency on a prepare that is also its commit.
      if (!Objects.requireNonNull(writer.getPrepare()).isCommit()) {
        dependencyIds.add(writer.getTxnId());
      }
    }
    if (request.keepsRecordUntilDeadline()) {
      writes.replaceAll(this::extendRecord);
    }
    long shardTime = context.expiry.readPrepareTime(writes, replacements);
    return new ShardCommand.Prepare(
        request.txnId(),
        request.options().age(),
        request.startTimestamp(),
        context.clock.nextTimestamp(),
        shardTime,
        request.participants(),
        WriteList.copyOf(writes),
        replacements,
        readKeys,
        dependencyIds,
        LossEpochs.getEpoch(context.replica.getTerm()));
  }

  private Write extendRecord(Write write) {
    if (write instanceof Write.Put put && put.kind() == ValueKind.RECORD && put.ttlMs() != 0) {
      long ttlMs = context.expiry.computeTtlMsUntil(request.deadlineTimestamp());
      return new Write.Put(put.key(), put.value(), Math.max(put.ttlMs(), ttlMs), put.kind());
    }
    return write;
  }

  private @Nullable String resolveAdd(Write.Add add, byte @Nullable [] stored) {
    byte[] value = StoredValues.decodeValue(stored);
    String violation = add.findViolation(value);
    if (violation != null) {
      return violation;
    }
    replacements.add(
        new ShardCommand.Replacement(
            add.key(),
            Decimals.formatLong(Decimals.parseLong(value).orElseThrow() + add.delta()),
            StoredValues.getExpiry(stored)));
    return null;
  }
}
