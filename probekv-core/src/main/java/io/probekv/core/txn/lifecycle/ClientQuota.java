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

  void recordBegin() {
    openCount++;
  }

  /** Records the end of a transaction that had {@code endedPinCount} pins. */
  void recordEnd(int endedPinCount) {
    openCount--;
    pinCount -= endedPinCount;
  }

  void addHeldBytes(long delta) {
    heldBytes += delta;
  }

  public int getPinCount() {
    return pinCount;
  }

  /** Returns the pins that count for a transaction with a scan. */
  static int estimatePinCount(boolean isWide) {
    return isWide ? PINS_PER_WIDE_SCAN : 1;
  }

  /** Counts {@code addedCount} pins, or returns why the connection may not have them. */
  @Nullable String addPins(int addedCount) {
    if (addedCount > 0 && pinCount + addedCount > MAX_PIN_COUNT) {
      return "this connection has too many open scans: the limit is "
          + MAX_PIN_COUNT
          + " within a hash tag, or "
          + MAX_PIN_COUNT / PINS_PER_WIDE_SCAN
          + " of every shard";
    }
    pinCount += addedCount;
    return null;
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
