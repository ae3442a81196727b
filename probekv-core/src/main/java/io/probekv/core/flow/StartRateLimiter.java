package io.probekv.core.flow;

/**
 * One coordinator's token bucket for starts. Its rate falls with the square of its own loop's
 * queueing delay, so that loop settles at a short delay. See journal/decisions/admission.md.
 */
public final class StartRateLimiter {
  /** Bounds the starts in one turn. */
  public static final int CAPACITY = 96;

  private static final long MAX_DELAY_MICROS = 50_000;

  private final FlowSettings settings;
  private double tokens = CAPACITY;
  private long refilledAtMicros;

  public StartRateLimiter(FlowSettings settings) {
    this.settings = settings;
  }

  /** Adds the tokens since the previous call. {@code delayMicros} is that of this loop. */
  public void refillTokens(long delayMicros, long nowMicros) {
    double delayMs = Math.max(1, Math.min(delayMicros, MAX_DELAY_MICROS)) / 1000.0;
    double elapsedMs = (nowMicros - refilledAtMicros) / 1000.0;
    tokens = Math.min(CAPACITY, tokens + elapsedMs * settings.startsPerMs() / (delayMs * delayMs));
    refilledAtMicros = nowMicros;
  }

  public boolean tryAcquireToken() {
    boolean isAvailable = tokens >= 1;
    tokens -= isAvailable ? 1 : 0;
    return isAvailable;
  }
}
