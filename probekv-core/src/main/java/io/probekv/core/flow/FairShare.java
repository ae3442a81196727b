package io.probekv.core.flow;

/** Keeps the last quarter of a limit for the connections that use little of it. */
public final class FairShare {
  /**
   * Once a quarter of a limit is left, a connection may hold this fraction of what is still free.
   */
  private static final int FREE_SHARE_DIVISOR = 16;

  private FairShare() {}

  /** Returns whether a connection with {@code own} of a {@code total} use may take no more. */
  public static boolean exceedsShare(long own, long total, long limit) {
    long free = limit - total;
    return free < limit / 4 && own > Math.max(0, free / FREE_SHARE_DIVISOR);
  }
}
