package io.probekv.core.flow;

import io.probekv.protocol.TxnId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One loop's view of the bytes that its server holds for requests, locks, log entries and replies.
 *
 * <p>A charge never fails, because the bytes already exist. New work asks {@link #hasRoomFor}
 * first, and the more it holds, the sooner it is refused. See journal/decisions/memory-budget.md.
 */
public final class MemoryBudget {
  /** For an environment that does not model memory. */
  public static final MemoryBudget UNLIMITED = new MemoryBudget(new Total(), Long.MAX_VALUE);

  /** A holder of fewer bytes may use the whole budget. */
  private static final long SMALL_HOLDER_BYTES = 8 << 10;

  /** Each doubling of a holder's size denies it one more of these parts, up to half of them. */
  private static final int PART_COUNT = 16;

  /** A loop reports smaller changes late, so that small transactions share no cache line. */
  private static final long MAX_UNREPORTED_BYTES = 64 << 10;

  private static final class Total {
    volatile long bytes;
    private final Map<TxnId, Long> bulkBytesByTransaction = new HashMap<>();

    synchronized void addBulkBytes(TxnId txnId, long delta) {
      bulkBytesByTransaction.merge(txnId, delta, Long::sum);
      bulkBytesByTransaction.remove(txnId, 0L);
    }

    synchronized long getBulkBytes(TxnId txnId) {
      return bulkBytesByTransaction.getOrDefault(txnId, 0L);
    }

    synchronized void addBytes(long delta) {
      bytes += delta;
    }
  }

  private final Total total;
  private final long limitBytes;
  private long unreportedBytes;

  private MemoryBudget(Total total, long limitBytes) {
    this.total = total;
    this.limitBytes = limitBytes;
  }

  /** Returns one view of a new budget for each loop. */
  public static List<MemoryBudget> createViews(long limitBytes, int loopCount) {
    Total total = new Total();
    return Stream.generate(() -> new MemoryBudget(total, limitBytes)).limit(loopCount).toList();
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return total.bytes + unreportedBytes;
  }

  public void chargeBytes(long byteCount) {
    if (limitBytes != Long.MAX_VALUE) {
      unreportedBytes += byteCount;
      if (Math.abs(unreportedBytes) > MAX_UNREPORTED_BYTES) {
        total.addBytes(unreportedBytes);
        unreportedBytes = 0;
      }
    }
  }

  /** Undoes a charge, which any loop of the server may have made. */
  public void releaseBytes(long byteCount) {
    chargeBytes(-byteCount);
  }

  /** Returns whether a transaction or a buffer may grow to {@code holderBytes} in total. */
  public boolean hasRoomFor(long holderBytes) {
    return getUsedBytes() < getThresholdBytes(holderBytes);
  }

  private long getThresholdBytes(long holderBytes) {
    int doublingCount = Long.SIZE - Long.numberOfLeadingZeros(holderBytes / SMALL_HOLDER_BYTES);
    int partCount = PART_COUNT - Math.min(PART_COUNT / 2, doublingCount);
    return limitBytes / PART_COUNT * partCount;
  }

  /**
   * Returns why a transaction that holds {@code heldBytes} may not take {@code addedBytes} more, to
   * follow the name of a server or shard, or null if it may. A new one leaves room for those that
   * have started.
   */
  public @Nullable String findRefusal(long heldBytes, long addedBytes) {
    long holderBytes = heldBytes + addedBytes;
    long rankBytes = heldBytes == 0 ? Math.max(holderBytes, SMALL_HOLDER_BYTES) : holderBytes;
    long thresholdBytes = getThresholdBytes(rankBytes);
    // The largest transactions could reach their threshold alone, so their own bytes do not count.
    long exemptBytes = thresholdBytes <= limitBytes / 2 ? heldBytes : 0;
    return getUsedBytes() - exemptBytes < thresholdBytes
        ? null
        : "has no memory for a transaction of "
            + holderBytes
            + " bytes: "
            + getUsedBytes()
            + " of its budget of "
            + limitBytes
            + " are in use";
  }

  /**
   * Like {@link #findRefusal(long, long)}, but accepts {@code txnId} if the server is nearly idle
   * apart from that transaction's own charges, at its coordinator and all shards.
   */
  public @Nullable String findRefusal(TxnId txnId, long heldBytes, long addedBytes) {
    String refusal = findRefusal(heldBytes, addedBytes);
    return refusal == null || getUsedBytes() - total.getBulkBytes(txnId) < limitBytes / 4
        ? null
        : refusal;
  }

  /** Records that one charge of {@code txnId} changes from {@code oldBytes} to {@code newBytes}. */
  void recordTransactionCharge(TxnId txnId, long oldBytes, long newBytes) {
    long delta =
        (newBytes < Costs.BULK_BYTES ? 0 : newBytes) - (oldBytes < Costs.BULK_BYTES ? 0 : oldBytes);
    if (delta != 0 && limitBytes != Long.MAX_VALUE) {
      total.addBulkBytes(txnId, delta);
    }
  }
}
