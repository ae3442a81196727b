package io.probekv.client;

/**
 * A token bucket that limits one loop's retries after one kind of error to a tenth of its commits.
 * A small constant refill lets a client with little traffic retry too.
 */
final class RetryBudget {
  private static final double CAPACITY = 200;
  private static final double TOKENS_PER_COMMIT = 0.1;
  private static final double TOKENS_PER_MS = 0.05;

  private double tokens = CAPACITY;

  void recordCommit() {
    tokens = Math.min(CAPACITY, tokens + TOKENS_PER_COMMIT);
  }

  void recordElapsed(long elapsedMs) {
    tokens = Math.min(CAPACITY, tokens + TOKENS_PER_MS * elapsedMs);
  }

  boolean tryAcquire() {
    if (tokens < 1) {
      return false;
    }
    tokens--;
    return true;
  }
}
