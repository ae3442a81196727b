package io.probekv.server.feed;

/** The bytes of pages beyond their credit that a server's sessions hold. Thread-safe. */
final class LargePageBudget {
  /**
   * A sole holder may have this many times the limit, since it needs the commits of a timestamp at
   * once.
   */
  private static final int SOLE_HOLDER_FACTOR = 4;

  private final long limitBytes;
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
        long maxBytes = totalBytes == heldBytes ? SOLE_HOLDER_FACTOR * limitBytes : limitBytes;
        if (isClosed || (totalBytes > 0 && totalBytes + sizeBytes > maxBytes)) {
          return false;
        }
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
        totalBytes -= heldBytes;
        heldBytes = 0;
        isClosed = true;
      }
    }
  }
}
