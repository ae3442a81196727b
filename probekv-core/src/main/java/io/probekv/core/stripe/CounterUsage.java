package io.probekv.core.stripe;

import io.probekv.protocol.StripedCounter;

/**
 * The recent adds and reads of one counter at its home leader, and the stripes that they justify.
 */
final class CounterUsage {
  /** The counts are halved at twice this age, and prove that a counter is idle from this age on. */
  private static final long WINDOW_PERIODS = 60;

  /** Fewer reads may be chance. */
  private static final int MIN_READS_TO_MERGE = 4;

  private static final int MAX_SPREAD_STRIPE_COUNT = 31;
  private static final double RELAXATION_FACTOR = 3;
  private static final double MIN_START_PROBABILITY = 0.125;

  double addCount;
  double readCount;
  int targetCount;

  /** The stripes that its rate of adds alone calls for. */
  int spreadCount;

  /** The stripe count that the coordinators were last told to use. */
  int announcedCount;

  /** The restripes that were requested since the stripe count last changed. */
  int requestCount;

  private long sinceMs;

  CounterUsage(long nowMs, int stripeCount) {
    sinceMs = nowMs;
    targetCount = stripeCount;
    announcedCount = stripeCount;
  }

  /**
   * Returns the probability that it gets its first stripes in this period. That blocks its adds,
   * and takes long if they also wait for a hotter counter. So on a large cluster hot counters take
   * turns, the hottest first.
   */
  double getStartProbability(int shardCount) {
    double heat = (spreadCount + 1.0) / (MAX_SPREAD_STRIPE_COUNT + 1);
    return spreadCount == 0 || shardCount <= MAX_SPREAD_STRIPE_COUNT + 1
        ? 1
        : Math.max(MIN_START_PROBABILITY, heat * heat * heat);
  }

  /** Returns whether its adds are too rare ever to justify a stripe. */
  boolean isCold(StripeSettings settings, long nowMs) {
    return nowMs - sinceMs >= 2L * settings.periodMs()
        && addCount * 1000 * RELAXATION_FACTOR
            < (double) settings.minAddsPerSecond() * (nowMs - sinceMs);
  }

  void updateTarget(StripeSettings settings, int shardCount, long nowMs) {
    long ageMs = Math.max(settings.periodMs(), nowMs - sinceMs);
    long windowMs = WINDOW_PERIODS * settings.periodMs();
    spreadCount = computeSpreadCount(settings, addCount, ageMs);
    int justifiedCount = computeStripeCount(settings, shardCount, ageMs, 1);
    if (justifiedCount > targetCount) {
      targetCount = justifiedCount;
    } else if (readCount >= MIN_READS_TO_MERGE || ageMs >= windowMs) {
      targetCount =
          Math.min(targetCount, computeStripeCount(settings, shardCount, ageMs, RELAXATION_FACTOR));
    }
    if (ageMs >= 2 * windowMs) {
      addCount /= 2;
      readCount /= 2;
      sinceMs = nowMs - ageMs / 2;
    }
  }

  private int computeStripeCount(
      StripeSettings settings, int shardCount, long ageMs, double relaxation) {
    double adds = addCount * relaxation;
    // One read more than seen: a short observation proves nothing about a rare read.
    double reads = readCount + 1;
    double seconds = ageMs / 1000.0;
    int coveringCount = Math.min(StripedCounter.MAX_STRIPE_COUNT, computeCoveringCount(shardCount));
    if (adds >= settings.minAddsPerSecond() * seconds
        && adds >= reads * shardCount * settings.minAddsPerReadAndShard()
        && reads * coveringCount <= settings.maxStripeReadsPerSecond() * seconds * relaxation) {
      return coveringCount;
    }
    return adds >= reads * settings.minAddsPerRead()
        ? Math.min(coveringCount, computeSpreadCount(settings, adds, ageMs))
        : 0;
  }

  private static int computeSpreadCount(StripeSettings settings, double adds, long ageMs) {
    double partCount = Math.ceil(adds * 1000 / ageMs / settings.addsPerSecondPerStripe());
    return computeCoveringCount((int) Math.min(MAX_SPREAD_STRIPE_COUNT + 1, partCount));
  }

  /** Returns the stripes that put a part into each of {@code rangeCount} equal ranges of slots. */
  private static int computeCoveringCount(int rangeCount) {
    return rangeCount <= 1 ? 0 : 2 * Integer.highestOneBit(rangeCount - 1) - 1;
  }
}
