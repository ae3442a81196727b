package io.probekv.core.stripe;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.cluster.ClusterMap;

/**
 * The recent use of one counter at its base leader, and the stripes that it justifies. A counter is
 * plain, <em>spread</em> over the few stripes that its rate calls for, or <em>covering</em>: with a
 * stripe on every shard, so that an add brings no participant into its transaction.
 */
final class CounterUsage {
  private static final int MAX_SPREAD_STRIPE_COUNT = 31;

  /** Covering saves one participant an add, and costs a read all shards. */
  private static final int MIN_ADDS_PER_READ_AND_SHARD = 4;

  // A plain key would saturate its leader with this many packets a second. A congested server
  // sends it at most that many.
  private static final int SATURATING_PACKETS_PER_SECOND = 2000;
  private static final int PACKETS_PER_SECOND_AND_SERVER = 100;

  // Such a counter needs stripes, unless locks close it for much of the time, or its snapshot reads
  // cost as much as its adds.
  private static final int MAX_SATURATING_LOCKS_PER_SECOND = 3;
  private static final int MIN_SATURATING_ADDS_PER_SNAPSHOT = 10;

  // The base value should cover the debits of this long, and this many of the largest.
  private static final long RESERVE_MS = 2000;
  private static final int RESERVE_DEBIT_COUNT = 4;

  private static final long MIN_PERIOD_MS = 100;
  private static final long MAX_EMPTY_PERIOD_MS = 1000;
  private static final long MIN_OBSERVATION_MS = 2000;
  private static final long IDLE_MS = 60_000;

  /** It limits nothing until the first review. */
  int targetCount = Key.MAX_STRIPE_COUNT;

  /** The stripe count that the coordinators were last told to use. */
  int announcedCount;

  /** The restripes that were requested since the stripe count last changed. */
  int requestCount;

  /** The stripe count at which the base value was last found to have all epochs. */
  int verifiedCount;

  private final ReadTokenBucket spreadReadBucket;
  private final ReadTokenBucket coveringReadBucket;
  private final long trackedSinceMs;
  private long lastCreditMs;
  private long totalCreditCount;
  private double creditsPerSecond;
  private int rateBasedStripeCount;

  /** Whether some coordinators lacked the announced count during this period. */
  private boolean isSettling;

  // Of the current period. The amounts are doubles so that no add can overflow them.
  private long periodStartMs;
  private long hintedIncarnation;
  private int creditCount;
  private int lockCount;
  private int snapshotCount;
  private double debitSum;
  private double largestDebit;
  private long highestFloor = Write.NO_FLOOR;

  CounterUsage(long nowMs, int stripeCount, ClusterMap map) {
    trackedSinceMs = nowMs;
    periodStartMs = nowMs;
    lastCreditMs = nowMs;
    announcedCount = stripeCount;
    rateBasedStripeCount = Math.min(stripeCount, MAX_SPREAD_STRIPE_COUNT);
    spreadReadBucket = new ReadTokenBucket(stripeCount > 0);
    coveringReadBucket =
        new ReadTokenBucket(
            stripeCount > MAX_SPREAD_STRIPE_COUNT
                || stripeCount >= computeAllShardStripeCount(map.shards().size()));
  }

  void recordLock() {
    lockCount++;
  }

  void recordSnapshotRead() {
    snapshotCount++;
  }

  void recordCredits(int count) {
    creditCount += count;
  }

  /** Takes an add that cannot go to a stripe. */
  void recordDebit(long delta, long floor) {
    double debit = Math.max(0, -(double) delta);
    debitSum += debit;
    largestDebit = Math.max(largestDebit, debit);
    highestFloor = Math.max(highestFloor, floor);
  }

  /** Returns false if the coordinator with {@code incarnation} got this period's latest hint. */
  boolean tryRecordHint(long incarnation) {
    boolean isNew = hintedIncarnation != incarnation;
    hintedIncarnation = incarnation;
    return isNew;
  }

  /** Returns whether the current period of a plain key may go on, because it has seen nothing. */
  boolean canSkipReview(long nowMs) {
    return creditCount + lockCount + snapshotCount + targetCount + announcedCount == 0
        && !hasFloor()
        && nowMs - periodStartMs < MAX_EMPTY_PERIOD_MS;
  }

  void recordAnnouncement(int stripeCount) {
    announcedCount = stripeCount;
    requestCount = 0;
    isSettling = true;
  }

  boolean hasFloor() {
    return highestFloor != Write.NO_FLOOR;
  }

  /** Returns whether debits like this period's would soon take {@code baseValue} to their floor. */
  boolean isNearFloor(long baseValue, long nowMs) {
    double reserve =
        Math.max(RESERVE_DEBIT_COUNT * largestDebit, debitSum * RESERVE_MS / getPeriodMs(nowMs));
    return (double) baseValue - highestFloor < reserve;
  }

  /** Returns whether the credits of a plain key are too rare to justify a stripe. */
  boolean isCold(StripeSettings settings, long nowMs) {
    long ageMs = nowMs - trackedSinceMs;
    return ageMs >= MIN_OBSERVATION_MS
        && (totalCreditCount * 1000 < settings.minAddsPerSecond() * ageMs || isIdle(nowMs));
  }

  boolean isIdle(long nowMs) {
    return nowMs - lastCreditMs >= IDLE_MS;
  }

  /** Ends a period, and sets {@link #targetCount}. */
  void updateTarget(StripeSettings settings, ClusterMap map, long nowMs) {
    double seconds = getPeriodMs(nowMs) / 1000.0;
    int shardCount = map.shards().size();
    int allShardStripeCount =
        Math.min(settings.maxStripeCount(), computeAllShardStripeCount(shardCount));
    // Each stripe gets about as many credits as the base key.
    double credits =
        (double) creditCount * (isSettling ? 1 : Math.min(announcedCount + 1, shardCount));
    creditsPerSecond = (creditsPerSecond + credits / seconds) / 2;
    double rareReadCount =
        Math.min(credits / settings.minAddsPerRead(), seconds * settings.maxReadsPerSecond());
    int readCount = lockCount + snapshotCount;
    boolean isSaturating =
        Math.min(creditsPerSecond, map.servers().size() * PACKETS_PER_SECOND_AND_SERVER)
            >= SATURATING_PACKETS_PER_SECOND;
    boolean isSpreadAllowed =
        isSaturating
            ? spreadReadBucket.updateTokens(
                seconds * MAX_SATURATING_LOCKS_PER_SECOND,
                lockCount + Math.max(0, snapshotCount - credits / MIN_SATURATING_ADDS_PER_SNAPSHOT))
            : spreadReadBucket.updateTokens(rareReadCount, readCount);
    if (!isSpreadAllowed) {

      rateBasedStripeCount = 0;
    } else if (creditCount > settings.addsPerSecondPerStripe() * seconds) {
      double partCount = Math.ceil(credits / seconds / settings.addsPerSecondPerStripe());
      rateBasedStripeCount =
          Math.max(
              rateBasedStripeCount,
              computeAllShardStripeCount((int) Math.min(MAX_SPREAD_STRIPE_COUNT + 1, partCount)));
    }
    double coveringReadCount =
        Math.min(
            credits / (MIN_ADDS_PER_READ_AND_SHARD * shardCount),
            seconds * settings.maxStripeReadsPerSecond() / Math.max(1, allShardStripeCount));
    targetCount =
        coveringReadBucket.updateTokens(Math.min(rareReadCount, coveringReadCount), readCount)
            ? allShardStripeCount
            : Math.min(allShardStripeCount, rateBasedStripeCount);
    startPeriod(nowMs);
  }

  private void startPeriod(long nowMs) {
    totalCreditCount += creditCount;
    lastCreditMs = creditCount > 0 ? nowMs : lastCreditMs;
    periodStartMs = nowMs;
    isSettling = false;
    hintedIncarnation = 0;
    creditCount = 0;
    lockCount = 0;
    snapshotCount = 0;
    debitSum = 0;
    largestDebit = 0;
    highestFloor = Write.NO_FLOOR;
  }

  /** The first period of a counter is only partly observed, and too short a one is no sample. */
  private long getPeriodMs(long nowMs) {
    return Math.max(MIN_PERIOD_MS, nowMs - periodStartMs);
  }

  /** Returns the stripes that put a part into each of {@code rangeCount} equal ranges of slots. */
  private static int computeAllShardStripeCount(int rangeCount) {
    return rangeCount <= 1 ? 0 : 2 * Integer.highestOneBit(rangeCount - 1) - 1;
  }
}
