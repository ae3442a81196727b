package io.probekv.core.stripe;

/**
 * A token bucket of the reads that one layout of a counter allows. Adds fill it and reads drain it,
 * so idle time changes nothing, and a few reads in a row end the layout whatever came before.
 */
final class ReadTokenBucket {
  private static final double MIN_TOKENS = -2;
  private static final double INITIAL_TOKENS = 1;
  private static final double START_TOKENS = 2;
  private static final double MAX_TOKENS = 4;

  /** The hysteresis: a layout that is in use gets this many times more tokens. */
  private static final double RELAXATION_FACTOR = 2;

  private double tokens;
  private boolean isAllowed;

  ReadTokenBucket(boolean isInUse) {
    isAllowed = isInUse;
    tokens = isInUse ? START_TOKENS : INITIAL_TOKENS;
  }

  /** Accounts for one period, and returns whether the layout is allowed. */
  boolean updateTokens(double allowedReadCount, double readCount) {
    tokens += allowedReadCount * (isAllowed ? RELAXATION_FACTOR : 1) - readCount;
    tokens = Math.max(MIN_TOKENS, Math.min(MAX_TOKENS, tokens));
    isAllowed = tokens >= (isAllowed ? 0 : START_TOKENS);
    return isAllowed;
  }
}
