package io.probekv.bench.driver;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One attempt on a {@link Target}. */
public interface TargetTransaction extends TargetWriter {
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
}
