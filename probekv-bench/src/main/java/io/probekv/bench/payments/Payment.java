package io.probekv.bench.payments;

import io.probekv.bench.driver.RecordId;
import io.probekv.bench.driver.Target;
import io.probekv.bench.driver.TargetTransaction;
import io.probekv.bench.driver.TargetWriter;
import io.probekv.protocol.Write;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The plan of one transaction that moves money.
 *
 * <p>Entry {@code i} changes an account by {@code factor * amount + offset}. The first {@code
 * lockedCount} entries are locked and read one at a time and written by the client; the others are
 * adds. Entry 0 is the debit, which must not take its account below 0.
 */
public final class Payment {
  private static final int MAX_ENTRIES = 5;
  private static final long[] NO_BALANCES = {};
  final String label;
  final RecordId recordId;
  final long amount;
  int lockedCount;
  int entryCount;

  /** If positive, the amount is the balance of entry 0 divided by this. */
  int balanceDivisor;

  /** The client's delay between its last lock and its commit. */
  int stallMs;

  /** If positive, the client rolls back after locking this many accounts. */
  int rollbackAfterLocks;

  int lockTimeoutMs;

  PaymentApi api = PaymentApi.TRANSACTION;

  /** Set during execution, once an attempt has ended in {@code OUTCOME_UNKNOWN}. */
  boolean hadUnknownOutcome;

  /** Of an idempotent payment: its {@link System#nanoTime()} before the first attempt. */
  long startNanos;

  /** Of an idempotent payment: its function's result, or null if this attempt has not run it. */
  PaymentAttempt.@Nullable Result attemptResult;

  /** Of an idempotent payment: the amount that the feed delivered while it was undecided. */
  volatile long feedAmount = PaymentAttempt.DECLINED;

  /** Three values per entry: account id, factor and offset. */
  private final int[] entries = new int[3 * MAX_ENTRIES];

  Payment(String label, RecordId recordId, long amount) {
    this.label = label;
    this.recordId = recordId;
    this.amount = amount;
  }

  /** Appends an entry, unless {@code accountId} already has one. */
  void addEntry(int accountId, int factor, int offset) {
    for (int i = 0; i < entryCount; i++) {
      if (getAccountId(i) == accountId) {
        return;
      }
    }
    entries[3 * entryCount] = accountId;
    entries[3 * entryCount + 1] = factor;
    entries[3 * entryCount + 2] = offset;
    entryCount++;
  }

  int getAccountId(int entryIndex) {
    return entries[3 * entryIndex];
  }

  long getDelta(int entryIndex, long actualAmount) {
    return entries[3 * entryIndex + 1] * actualAmount + entries[3 * entryIndex + 2];
  }

  /** Returns whether it locks at most one account, which is not a merchant, and does not stall. */
  boolean mayShareConnection() {
    return lockedCount <= 1 && balanceDivisor == 0 && stallMs == 0;
  }

  /** Writes the entries and the record. {@code balances} has the values of the locked entries. */
  void writeEntries(TargetWriter writer, long[] balances, long actualAmount) {
    for (int i = 0; i < entryCount; i++) {
      long delta = getDelta(i, actualAmount);
      if (i < balances.length) {
        writer.putBalance(getAccountId(i), balances[i] + delta);
      } else {
        writer.addToBalance(getAccountId(i), delta, i == 0 ? 0 : Write.NO_FLOOR);
      }
    }
    if (api == PaymentApi.TRANSACTION) {
      writer.insertRecord(recordId, recordId.encodeValue(actualAmount));
    }
  }

  /** Sends or resends a one-shot payment. */
  CompletableFuture<?> executeOneShot(Target target, Target.Options options) {
    return target.executeWrites(
        options,
        recordId,
        recordId.encodeValue(amount),
        writer -> writeEntries(writer, NO_BALANCES, amount));
  }

  /**
   * Takes the first locks. They include the record's, so that at most one attempt can commit,
   * unless {@code runIdempotent} holds it already.
   */
  CompletableFuture<TargetTransaction.FirstRead> lockFirstKeys(TargetTransaction transaction) {
    if (api == PaymentApi.IDEMPOTENT) {
      return (lockedCount == 0
              ? CompletableFuture.completedFuture(0L)
              : transaction.lockBalance(getAccountId(0)))
          .thenApply(balance -> new TargetTransaction.FirstRead(balance, null));
    }
    return lockedCount == 0
        ? transaction.lockRecord(recordId)
        : transaction.lockBalanceAndRecord(getAccountId(0), recordId);
  }
}
