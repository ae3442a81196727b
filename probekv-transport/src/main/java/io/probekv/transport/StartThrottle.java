package io.probekv.transport;

import io.probekv.protocol.client.Reply;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Refuses in the client the transactions that an overloaded coordinator would refuse to start. A
 * refusal costs the server two packets, so at many times its capacity it would do little else. See
 * journal/decisions/congestion.md.
 */
public final class StartThrottle {
  /** The coordinator gets this many starts for each that it accepts, so that the rate can rise. */
  private static final double SENT_PER_ACCEPTED = 1.5;

  /** Added to both sides of that ratio, so that a few refusals throttle nothing. */
  private static final double PRIOR_COUNT = 4;

  private static final double COUNT_LIFETIME_MICROS = 500_000;

  /** Throttling ends this long after the coordinator's last refusal. */
  private static final long TIMEOUT_MICROS = 1_000_000;

  private Reply.@Nullable Failure lastRefusal;
  private long refusedAtMicros;
  private long decayedAtMicros;

  // Since the first refusal, with exponential decay.
  private double offeredCount;
  private double acceptedCount;

  /** Returns the failure of a transaction that must not be sent, or null if it is to be sent. */
  public Reply.@Nullable Failure findRefusal(long nowMicros, RandomGenerator random) {
    if (lastRefusal == null) {
      return null;
    }
    if (nowMicros - refusedAtMicros >= TIMEOUT_MICROS) {
      lastRefusal = null;
      offeredCount = 0;
      acceptedCount = 0;
      return null;
    }
    decayCounts(nowMicros);
    offeredCount++;
    double sentCount = SENT_PER_ACCEPTED * acceptedCount;
    return random.nextDouble(offeredCount + PRIOR_COUNT) < sentCount + PRIOR_COUNT
        ? null
        : lastRefusal;
  }

  /** Takes the reply to a transaction's first request. */
  public void recordFirstReply(Reply reply, long nowMicros) {
    if (reply instanceof Reply.Failure failure && failure.isStartRefusal()) {
      lastRefusal = failure.withAge(0);
      refusedAtMicros = nowMicros;
    } else if (lastRefusal != null) {
      decayCounts(nowMicros);
      acceptedCount++;
    }
  }

  private void decayCounts(long nowMicros) {
    double factor =
        StrictMath.exp(Math.min(0, decayedAtMicros - nowMicros) / COUNT_LIFETIME_MICROS);
    decayedAtMicros = nowMicros;
    offeredCount *= factor;
    acceptedCount *= factor;
  }
}
