package io.probekv.core.shard.locking;

import io.probekv.core.collection.TransactionMap;
import io.probekv.core.flow.Costs;
import io.probekv.core.flow.MemoryCharge;
import io.probekv.core.lock.LockTable;
import io.probekv.core.shard.admission.PermitClient;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** A leader's transactions: creates and finds them, and frees everything that they hold. */
public final class TransactionRegistry {
  private static final int MAX_ABORTED_DEPENDENTS = 4096;

  private final ObjectLinkedOpenHashSet<TxnId> abortedDependents = new ObjectLinkedOpenHashSet<>();
  private final LeaderContext context;
  private final LockTable<ShardTransaction> table;
  private final CallWaits waits;
  private final DirectWaits directWaits;
  private final PermitClient permits;
  private final TransactionMap<ShardTransaction> transactions = new TransactionMap<>();
  private long nextLockToken;

  TransactionRegistry(
      LeaderContext context,
      LockTable<ShardTransaction> table,
      CallWaits waits,
      DirectWaits directWaits,
      PermitClient permits) {
    this.context = context;
    this.table = table;
    this.waits = waits;
    this.directWaits = directWaits;
    this.permits = permits;
    nextLockToken = (context.loop.getRandom().nextLong() >>> 2) + 1;
  }

  /** Returns a view of the transactions, oldest first. */
  public Collection<ShardTransaction> getTransactions() {
    return transactions;
  }

  public @Nullable ShardTransaction findTransaction(TxnId txnId) {
    return transactions.findTransaction(txnId);
  }

  /** Returns what is most likely the transaction {@code txnId}, for prefetching. */
  TransactionMap.@Nullable Node peekTransaction(TxnId txnId) {
    return transactions.peekTransaction(txnId);
  }

  /** Returns the prepare of {@code txnId} if this leader has voted on it, or null. */
  public ShardCommand.@Nullable Prepare findVotedPrepare(TxnId txnId) {
    ShardTransaction transaction = findTransaction(txnId);
    return transaction == null || transaction.isVotePending() ? null : transaction.getPrepare();
  }

  public ShardTransaction addTransaction(TxnId txnId, long age, String label) {
    ShardTransaction transaction =
        new ShardTransaction(
            txnId,
            age,
            label,
            nextLockToken++,
            context.loop.getMonotonicMs(),
            new MemoryCharge(context.loop.getMemory(), txnId));
    transactions.addTransaction(transaction);
    return transaction;
  }

  /** Adds the transaction that an earlier leader prepared, with all of its locks. */
  public ShardTransaction restoreTransaction(ShardCommand.Prepare prepare) {
    ShardTransaction transaction = addTransaction(prepare.txnId(), prepare.age(), "");
    transaction.prepare = prepare;
    transaction.charge.setBytes(
        Costs.estimateOperations(prepare.writes()) + Costs.estimateKeys(prepare.readKeys()));
    transaction.maxSlot = context.getEndSlot() - 1;
    for (Write write : prepare.writes()) {
      Write.Add add = write.asAdd();
      if (add != null) {
        table.restoreLock(transaction, add.key(), LockMode.ADD, add.delta(), add.floor());
      } else {
        table.restoreLock(transaction, write.key(), LockMode.EXCLUSIVE, 0, Write.NO_FLOOR);
      }
    }
    prepare
        .replacements()
        .forEach(
            entry ->
                table.restoreLock(transaction, entry.key(), LockMode.EXCLUSIVE, 0, Write.NO_FLOOR));
    prepare
        .readKeys()
        .forEach(key -> table.restoreLock(transaction, key, LockMode.SHARED, 0, Write.NO_FLOOR));
    return transaction;
  }

  /** Forgets the unprepared {@code transaction} and frees its locks. */
  public void releaseTransaction(ShardTransaction transaction) {
    if (transaction.prepare != null) {
      throw new IllegalStateException(
          "transaction "
              + transaction.getTxnId()
              + " is prepared, so only its outcome may release it");
    }
    releaseDecidedTransaction(transaction);
  }

  /** Forgets {@code transaction}, whose outcome is known, and frees its locks. */
  public void releaseDecidedTransaction(ShardTransaction transaction) {

    transaction.charge.setBytes(0);
    if (!transaction.isReleased) {
      transaction.isReleased = true;
      transactions.removeTransaction(transaction);
    }
    waits.removeWaits(transaction);
    directWaits.endWait(transaction.getTxnId(), DirectWaits.Result.CANCELLED);
    permits.releasePermit(transaction.getTxnId());
    context.expiry.releaseKeys(transaction.getTxnId(), key -> true);
    table.releaseAll(transaction);
    transaction.notifyReleaseListeners();
  }

  /**
   * Frees the locks that {@code transaction} took for its aborted attempts up to {@code
   * startTimestamp}, and keeps those that have served reads.
   */
  public void releaseAttempt(ShardTransaction transaction, long startTimestamp) {
    transaction.resetAttempt(startTimestamp);
    if (transaction.readSerial == 0) {
      releaseTransaction(transaction);
      return;
    }
    waits.removeWaits(transaction);
    table.releaseAfter(transaction, transaction.readSerial);
    context.expiry.releaseKeys(
        transaction.getTxnId(), key -> table.getHeldMode(transaction, key) == null);
    transaction.notifyReleaseListeners();
  }

  /** Notes why {@code txnId}, which may have no call to answer, has lost its locks. */
  public void recordAbortedDependent(TxnId txnId) {
    abortedDependents.add(txnId);
    if (abortedDependents.size() > MAX_ABORTED_DEPENDENTS) {
      abortedDependents.removeFirst();
    }
  }

  public boolean isAbortedDependent(TxnId txnId) {
    return !abortedDependents.isEmpty() && abortedDependents.contains(txnId);
  }

  void tick() {
    transactions.trimMemory();
    context.loop.recordVisits(transactions.takeVisitCount());
  }

  /** Sends the coordinators of unanswered calls to look for the next leader. */
  void close() {
    for (ShardTransaction transaction : transactions) {
      transaction.charge.setBytes(0);
      permits.releasePermit(transaction.getTxnId());
      transaction.getWaits().forEach(wait -> context.environment.redirectCall(wait.call));
      if (transaction.isVotePending() && transaction.request != null) {
        context.environment.redirectCall(transaction.request);
      }
    }
  }
}
