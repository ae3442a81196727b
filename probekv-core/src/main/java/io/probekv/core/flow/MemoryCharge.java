package io.probekv.core.flow;

import io.probekv.protocol.TxnId;
import org.jspecify.annotations.Nullable;

/** What one holder has charged to a {@link MemoryBudget}. */
public final class MemoryCharge {
  private final MemoryBudget budget;
  private final @Nullable TxnId txnId;
  private long bytes;

  public MemoryCharge(MemoryBudget budget) {
    this(budget, null);
  }

  /** {@code txnId} is the transaction that the holder belongs to, if any. */
  public MemoryCharge(MemoryBudget budget, @Nullable TxnId txnId) {
    this.budget = budget;
    this.txnId = txnId;
  }

  public long getBytes() {
    return bytes;
  }

  /** Replaces the charge. A holder that ends must set it to 0. */
  public void setBytes(long newBytes) {
    budget.chargeBytes(newBytes - bytes);
    if (txnId != null) {
      budget.recordTransactionCharge(txnId, bytes, newBytes);
    }
    bytes = newBytes;
  }

  public void addBytes(long delta) {
    setBytes(bytes + delta);
  }
}
