package io.probekv.resp.scheduling;

import io.probekv.protocol.Limits;
import io.probekv.resp.codec.RespValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Admits one connection's reads by the expected size of their replies, which it learns from the
 * earlier ones. A few keys with small values are read at once. Any other read is a bulk read, and
 * waits for the loop's {@link ReplyBudget}.
 *
 * <p>A wrong estimate is most costly for many keys. So those have a least cost per key, and start
 * from the worst case: on a new connection, and after any connection of the loop has been wrong.
 */
final class ReadWindow {
  private static final int SMALL_READ_KEYS = 4;
  private static final long SMALL_READ_BYTES = 32 << 10;
  private static final long MIN_BULK_VALUE_BYTES = 4 << 10;

  /** Under the largest value, so that a first read goes before those known to be large. */
  private static final long UNKNOWN_VALUE_BYTES = Limits.MAX_VALUE_BYTES * 3 / 4;

  private static final long MAX_BATCH_REPLY_BYTES = 1 << 20;

  /** Large values are not read for a client that has not taken this many bytes. */
  private static final long MAX_UNSENT_BYTES = 512 << 10;

  /** One small value does not predict the next, so a batch grows by at most this factor. */
  private static final int BATCH_GROWTH = 16;

  private final ReplyBudget budget;
  private final Runnable onGrant;

  /** The mean value size of the latest read. */
  private long recentValueBytes;

  private long bulkValueBytes = UNKNOWN_VALUE_BYTES;
  private long knownUnderestimateCount;
  private long runningKeyCount;
  private boolean awaitingGrant;
  private long grantedBytes;

  /** The large replies of reads that were admitted as small. The next bulk read pays for them. */
  private long unpaidBytes;

  /** {@code onGrant} should try the refused read again. */
  ReadWindow(ReplyBudget budget, Runnable onGrant) {
    this.budget = budget;
    this.onGrant = onGrant;
  }

  /** Returns how many keys a batch of reads may have. */
  long getMaxBatchKeys() {
    return MAX_BATCH_REPLY_BYTES / getBulkValueBytes();
  }

  /**
   * Admits {@code entries}, which start together, or returns false.
   *
   * @param isPipelined more plain reads follow
   * @param unsentBytes the replies that the socket has not accepted
   */
  boolean tryAdmit(List<JobEntry> entries, boolean isPipelined, long unsentBytes) {
    long keyCount = 0;
    for (JobEntry entry : entries) {
      keyCount += entry.getReadKeyCount();
    }
    // Many connections may queue for one lock, so a locking read never assumes the worst case.
    boolean hasManyKeys =
        (isPipelined || keyCount > SMALL_READ_KEYS) && !entries.get(0).isLockingRead();
    if (keyCount == 0
        || (!hasManyKeys
            && unpaidBytes == 0
            && (runningKeyCount + keyCount) * recentValueBytes <= SMALL_READ_BYTES)) {
      runningKeyCount += keyCount;
      return true;
    }
    if (recentValueBytes > SMALL_READ_BYTES && unsentBytes > MAX_UNSENT_BYTES) {
      return false;
    }
    long valueBytes = hasManyKeys ? getBulkValueBytes() : recentValueBytes;
    if (grantedBytes == 0) {
      requestBytes(Math.min(ReplyBudget.CAPACITY_BYTES, keyCount * valueBytes + unpaidBytes));
      return false;
    }
    entries.forEach(entry -> entry.isBulkRead = true);
    entries.get(0).reservedBytes = grantedBytes;
    grantedBytes = 0;
    runningKeyCount += keyCount;
    return true;
  }

  /** Records the end of an admitted {@code entry}; {@code reply} is null if its batch failed. */
  void recordEnd(JobEntry entry, @Nullable RespValue reply) {
    int keyCount = entry.getReadKeyCount();
    runningKeyCount -= keyCount;
    if (keyCount > 0 && reply == null) {
      budget.recordUnderestimate();
    } else if (keyCount > 0 && reply != null && !(reply instanceof RespValue.SimpleError)) {
      recordValues(entry, RespValue.countPayloadBytes(reply), keyCount);
    }
    entry.isBulkRead = false;
    entry.reservedBytes = 0;
  }

  private void recordValues(JobEntry entry, long replyBytes, int keyCount) {
    recentValueBytes = replyBytes / keyCount;
    if (entry.isBulkRead) {
      budget.refundBytes(entry.reservedBytes - replyBytes - unpaidBytes);
      unpaidBytes = 0;
      if (recentValueBytes > BATCH_GROWTH * bulkValueBytes) {
        budget.recordUnderestimate();
      }
    } else if (replyBytes > SMALL_READ_BYTES) {
      unpaidBytes += replyBytes;
    }
    long floorBytes = entry.reservedBytes > 0 ? bulkValueBytes / BATCH_GROWTH : bulkValueBytes;
    bulkValueBytes = Math.max(MIN_BULK_VALUE_BYTES, Math.max(floorBytes, recentValueBytes));
  }

  private long getBulkValueBytes() {
    if (knownUnderestimateCount != budget.getUnderestimateCount()) {
      knownUnderestimateCount = budget.getUnderestimateCount();
      bulkValueBytes = Math.max(bulkValueBytes, UNKNOWN_VALUE_BYTES);
    }
    return bulkValueBytes;
  }

  private void requestBytes(long sizeBytes) {
    if (awaitingGrant) {
      return;
    }
    awaitingGrant = true;
    // A worst-case estimate is no evidence of a large read, so it ranks as one value.
    boolean isGuess = bulkValueBytes == UNKNOWN_VALUE_BYTES && recentValueBytes <= SMALL_READ_BYTES;
    budget.requestBytes(
        sizeBytes,
        isGuess ? Math.min(sizeBytes, UNKNOWN_VALUE_BYTES) : sizeBytes,
        () -> {
          awaitingGrant = false;
          grantedBytes = sizeBytes;
          onGrant.run();
          budget.refundBytes(grantedBytes);
          grantedBytes = 0;
        });
  }
}
