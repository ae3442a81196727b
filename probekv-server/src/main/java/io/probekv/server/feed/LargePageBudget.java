package io.probekv.server.feed;

import java.util.LinkedHashSet;
import java.util.Set;

/** The bytes of pages beyond their credit that a server's sessions hold. Thread-safe. */
final class LargePageBudget {
  /**
   * A holder needs all pages of a timestamp before it can release any, so it may exceed the limit
   * that admits new holders by this factor.
   */
  private static final int HOLDER_FACTOR = 3;

  /** The oldest holder is refused last, so that one always finishes. */
  private static final int OLDEST_HOLDER_FACTOR = 4;

  private final long limitBytes;
  private final Set<Share> holders = new LinkedHashSet<>();
  private long totalBytes;

  LargePageBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** The bytes of one session. */
  final class Share {
    private long heldBytes;
    private boolean isClosed;

    boolean tryReserve(long sizeBytes) {
      synchronized (LargePageBudget.this) {
        int factor =
            heldBytes == 0
                ? 1
                : equals(holders.iterator().next()) ? OLDEST_HOLDER_FACTOR : HOLDER_FACTOR;
        long maxBytes = factor * limitBytes;
        if (isClosed || (totalBytes > 0 && totalBytes + sizeBytes > maxBytes)) {
          return false;
        }
        holders.add(this);
        heldBytes += sizeBytes;
        totalBytes += sizeBytes;
        return true;
      }
    }

    boolean hasBytes() {
      synchronized (LargePageBudget.this) {
        return heldBytes > 0;
      }
    }

    void close() {
      synchronized (LargePageBudget.this) {
        holders.remove(this);
        totalBytes -= heldBytes;
        heldBytes = 0;
        isClosed = true;
      }
    }
  }
}
