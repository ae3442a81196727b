package io.probekv.bench.driver;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One attempt on a {@link Target}. Writes are buffered and sent with the commit. */
public interface TargetTransaction {
  /** The result of an attempt's first read; {@code recordValue} is null if the record is absent. */
  record FirstRead(long balance, byte @Nullable [] recordValue) {}

  /** Locks and reads a balance and a payment record in one round trip. */
  CompletableFuture<FirstRead> lockBalanceAndRecord(int accountId, RecordId recordId);

  /**
   * Locks and reads a payment record alone; the result's balance is 0. A target whose {@link
   * #insertRecord} enforces uniqueness may report it absent, and fail the commit with {@code
   * DUPLICATE}.
   */
  CompletableFuture<FirstRead> lockRecord(RecordId recordId);

  CompletableFuture<Long> lockBalance(int accountId);

  void putBalance(int accountId, long balance);

  /**
   * Adds {@code delta}. The commit fails with {@code CONDITION_FAILED} if the sum is below {@code
   * floor}, which is 0 or {@code Write.NO_FLOOR}.
   */
  void addToBalance(int accountId, long delta, long floor);

  void insertRecord(RecordId recordId, byte[] value);
}
