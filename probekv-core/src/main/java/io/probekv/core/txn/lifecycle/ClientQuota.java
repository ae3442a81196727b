package io.probekv.core.txn.lifecycle;

import io.probekv.core.flow.FairShare;
import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.txn.context.CoordinatorContext;
import io.probekv.protocol.client.Reply;
import org.jspecify.annotations.Nullable;

/**
 * What the open transactions of one client connection use of the limits that all connections share.
 * A connection may use three quarters of a limit. The rest is kept for those that use little.
 */
public final class ClientQuota {

  /** Half of the snapshots that a loop can pin. */
  private static final int MAX_PIN_COUNT = 2048;

  /** A scan of every shard is taken to pin this many on one loop. */
  private static final int PINS_PER_WIDE_SCAN = 32;

  private int openCount;
  private long heldBytes;
  private int pinCount;

  /** One transaction's part. */
  public final class Use {
    private long bytes;
    private int pins;
    private boolean isReleased;

    Use() {
      openCount++;
    }

    void setBytes(long byteCount) {
      heldBytes += byteCount - bytes;
      bytes = byteCount;
    }

    /** Counts a scan, and returns why the connection may not have it, or null. */
    public @Nullable String addScan(boolean isWide) {
      int addedPins = Math.max(0, (isWide ? PINS_PER_WIDE_SCAN : 1) - pins);
      if (addedPins > 0 && pinCount + addedPins > MAX_PIN_COUNT) {
        return "this connection has too many open scans: the limit is "
            + MAX_PIN_COUNT
            + " within a hash tag, or "
            + MAX_PIN_COUNT / PINS_PER_WIDE_SCAN
            + " of every shard";
      }
      pins += addedPins;
      pinCount += addedPins;
      return null;
    }

    public int getConnectionPinCount() {
      return pinCount;
    }

    void release() {
      if (!isReleased) {
        isReleased = true;
        openCount--;
        pinCount -= pins;
        setBytes(0);
      }
    }
  }

  Use beginUse() {
    return new Use();
  }

  /**
   * Returns why the connection may not begin another transaction at a coordinator that has {@code
   * totalOpenCount}, or null.
   */
  Reply.@Nullable Failure findRefusal(CoordinatorContext context, int totalOpenCount) {
    int maxOpenCount = context.settings().maxOpenTransactions();
    MemoryBudget memory = context.loop().getMemory();
    String excess;
    if (FairShare.exceedsShare(openCount, totalOpenCount, maxOpenCount)) {
      excess = openCount + " open transactions, its share of maxOpenTransactions " + maxOpenCount;
    } else if (FairShare.exceedsShare(heldBytes, memory.getUsedBytes(), memory.getLimitBytes())) {
      excess = heldBytes + " bytes in open transactions, its share of the memory budget";
    } else {
      return null;
    }
    return Reply.Failure.ofOverload(
        "this connection has " + excess, 0, context.flow().retryDelayMs());
  }
}
