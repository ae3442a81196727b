package io.probekv.protocol.retry;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Limits the quick retries of each label to a tenth of its commits, so that retries cannot sustain
 * an overload. A small constant refill lets a label with little traffic retry too. Not thread-safe.
 *
 * <p>The calls that an outage delays come back together and displace as many new ones. Each
 * therefore leaves a credit, with which one refused call retries slowly instead of failing. Early
 * in an outage it leaves it at once, so that the credit precedes the burst. Otherwise it does so
 * when it commits: a credit would expire before a long outage ends, or only enlarge the backlog.
 */
public final class RetryBudget {
  private static final double CAPACITY = 200;
  private static final double TOKENS_PER_COMMIT = 0.1;
  private static final double TOKENS_PER_MICROSECOND = 10e-6;
  private static final long CREDIT_LIFETIME_MICROS = 5_000_000;

  /** An outage is early for this long. It ends once it has delayed no new call for the gap. */
  private static final long EARLY_OUTAGE_MICROS = 3_000_000;

  private static final long OUTAGE_GAP_MICROS = 1_000_000;
  private static final double START_REFUSALS_PER_COMMIT = 0.5;
  private static final long EXCESS_LIFETIME_MICROS = 500_000;
  private static final int MAX_LABELS = 1_024;

  private static final class Bucket {
    double tokens = CAPACITY;
    long refilledAtMicros;
    double outageCredits;
    long outageStartMicros;
    long outageEndMicros = Long.MIN_VALUE;

    /** The refused starts beyond {@link #START_REFUSALS_PER_COMMIT}, with exponential decay. */
    double excessRefusalCount;
  }

  /** The labels that have failed, least recently used first. Any other has a full bucket. */
  private final Map<String, Bucket> bucketsByLabel = new LinkedHashMap<>(16, 0.75f, true);

  void recordCommit(String label, boolean leavesCredit) {
    Bucket bucket = bucketsByLabel.get(label);
    if (bucket != null) {
      bucket.outageCredits += leavesCredit ? 1 : 0;
      bucket.tokens = Math.min(CAPACITY, bucket.tokens + TOKENS_PER_COMMIT);
      bucket.excessRefusalCount =
          Math.max(0, bucket.excessRefusalCount - START_REFUSALS_PER_COMMIT);
    }
  }

  /** Records a call that an outage has begun to delay, and returns whether it left its credit. */
  boolean recordOutage(String label, long nowMicros) {
    Bucket bucket = refillBucket(label, nowMicros);
    if (nowMicros > bucket.outageEndMicros) {
      bucket.outageStartMicros = nowMicros;
    }
    bucket.outageEndMicros = nowMicros + OUTAGE_GAP_MICROS;
    boolean isEarly = nowMicros - bucket.outageStartMicros < EARLY_OUTAGE_MICROS;
    bucket.outageCredits += isEarly ? 1 : 0;
    return isEarly;
  }

  boolean tryAcquireToken(String label, long nowMicros) {
    Bucket bucket = refillBucket(label, nowMicros);
    boolean available = bucket.tokens >= 1;
    bucket.tokens -= available ? 1 : 0;
    return available;
  }

  /**
   * Like {@link #tryAcquireToken}, for a call whose start was refused. It gets no token while the
   * load is over 1.5 times the capacity: its retry could only displace a new call, and would most
   * likely fail late. See journal/decisions/call-queue.md.
   */
  boolean tryAcquireStartToken(String label, long nowMicros) {
    Bucket bucket = refillBucket(label, nowMicros);
    bucket.excessRefusalCount++;
    return bucket.excessRefusalCount <= CAPACITY && tryAcquireToken(label, nowMicros);
  }

  boolean tryAcquireOutageCredit(String label, long nowMicros) {
    Bucket bucket = refillBucket(label, nowMicros);
    boolean available = bucket.outageCredits >= 1;
    bucket.outageCredits -= available ? 1 : 0;
    return available;
  }

  private Bucket refillBucket(String label, long nowMicros) {
    Bucket bucket = bucketsByLabel.get(label);
    if (bucket == null) {
      if (bucketsByLabel.size() == MAX_LABELS) {
        bucketsByLabel.remove(bucketsByLabel.keySet().iterator().next());
      }
      bucket = new Bucket();
      bucketsByLabel.put(label, bucket);
    } else {
      double elapsedMicros = (double) (nowMicros - bucket.refilledAtMicros);
      bucket.tokens = Math.min(CAPACITY, bucket.tokens + TOKENS_PER_MICROSECOND * elapsedMicros);
      bucket.outageCredits *= Math.exp(-elapsedMicros / CREDIT_LIFETIME_MICROS);
      bucket.excessRefusalCount *= StrictMath.exp(-elapsedMicros / EXCESS_LIFETIME_MICROS);
    }
    bucket.refilledAtMicros = nowMicros;
    return bucket;
  }
}
