package io.probekv.core.flow;

/** What one holder has charged to a {@link MemoryBudget}. */
public final class MemoryCharge {
  private final MemoryBudget budget;
  private long bytes;

  public MemoryCharge(MemoryBudget budget) {
    this.budget = budget;
  }

  public long getBytes() {
    return bytes;
  }

  /** Replaces the charge. A holder that ends must set it to 0. */
  public void setBytes(long newBytes) {
    budget.chargeBytes(newBytes - bytes);
    bytes = newBytes;
  }

  public void addBytes(long delta) {
    setBytes(bytes + delta);
  }
}
