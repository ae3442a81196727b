package io.probekv.core.stripe;

import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.Key;
import io.probekv.protocol.StripedCounter;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.peer.CoordinatorMessage;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Decides the stripe count of each counter whose home key a shard leader has, and tells the
 * coordinators. This server's coordinator runs the transactions that create and merge stripes.
 *
 * <p>Coordinators hear of a stripe after its creation, and of its withdrawal one period before its
 * merge.
 */
public final class StripePlanner {
  /** The label of the transactions that create and merge stripes. Their reads do not count. */
  public static final String RESTRIPE_LABEL = "probekv-restripe";

  /** Bounds the shard's index of striped keys, which every checkpoint and scan includes. */
  private static final int MAX_STRIPED_KEY_COUNT = 1024;

  private static final int MAX_TRACKED_KEY_COUNT = 2 * MAX_STRIPED_KEY_COUNT;
  private static final int MAX_KEY_BYTES = 256;
  private static final int MAX_FAILED_REQUESTS = 3;

  /**
   * One in this many adds starts tracking its key, or sends a hint. The gaps are random, because a
   * fixed one would always miss some keys of a repeating order.
   */
  private static final int SAMPLE_PERIOD = 7;

  private final Loop loop;
  private final ShardRouter router;
  private final StripeSettings settings;
  private final Map<Key, Integer> stripeCounts;
  private final Map<Key, CounterUsage> usageByKey = new LinkedHashMap<>();
  private final Interval reviewInterval;
  private int addsUntilSample = SAMPLE_PERIOD;

  /**
   * Creates the planner of a shard. {@code stripeCounts} is a view of its committed striped keys.
   */
  public StripePlanner(
      Loop loop, ShardRouter router, StripeSettings settings, Map<Key, Integer> stripeCounts) {
    this.loop = loop;
    this.router = router;
    this.settings = settings;
    this.stripeCounts = stripeCounts;
    reviewInterval = new Interval(settings.periodMs());
    stripeCounts.keySet().forEach(this::startTracking);
  }

  /** Counts an access that needs the whole value of {@code key}. */
  public void recordRead(Key key) {
    CounterUsage usage = usageByKey.get(key);
    if (usage != null) {
      usage.readCount++;
    }
  }

  /** Counts {@code add}, and may tell the coordinator of {@code txnId} of its key's stripes. */
  public void recordAdd(TxnId txnId, Write.Add add) {
    if (add.key().isStripe() || !StripedCounter.canAddToStripe(add)) {
      return;
    }
    boolean isSampled = --addsUntilSample == 0;
    addsUntilSample = isSampled ? loop.getRandom().nextInt(1, 2 * SAMPLE_PERIOD) : addsUntilSample;
    CounterUsage usage = usageByKey.get(add.key());
    if (usage != null) {
      // The stripes get as many adds as the home key each.
      usage.addCount += Math.min(usage.announcedCount + 1, router.getClusterMap().shards().size());
      if (isSampled && usage.announcedCount > 0) {
        sendHint(txnId, add.key(), CoordinatorMessage.StripeHint.Cause.NOTICE);
      }
    } else if (isSampled
        && usageByKey.size() < MAX_TRACKED_KEY_COUNT
        && add.key().getBytes().length <= MAX_KEY_BYTES) {
      startTracking(add.key());
    }
  }

  /** Tells the coordinator of {@code txnId} what this leader knows of {@code key}. */
  public void sendHint(TxnId txnId, Key key, CoordinatorMessage.StripeHint.Cause cause) {
    CounterUsage usage = usageByKey.get(key);
    loop.send(
        txnId.serverId(),
        new CoordinatorMessage.StripeHint(
            txnId.loopIndex(), key, usage == null ? 0 : usage.announcedCount, cause));
  }

  /**
   * Reviews the counters below {@code endSlot}, once a period. A split has moved the others.
   *
   * @param hasTransactionInDoubt a restripe in doubt would block its counter, so only a counter
   *     that needs stripes for its rate then gets them. That rate may be the cause of the doubt.
   */
  public void tick(int endSlot, boolean hasTransactionInDoubt) {
    if (reviewInterval.tryStart(loop.getMonotonicMs())) {
      stripeCounts.keySet().forEach(this::startTracking);
      usageByKey
          .entrySet()
          .removeIf(
              entry ->
                  entry.getKey().getSlot() >= endSlot
                      || !reviewCounter(entry.getKey(), entry.getValue(), hasTransactionInDoubt));
    }
  }

  private void startTracking(Key key) {
    usageByKey.computeIfAbsent(
        key, unused -> new CounterUsage(loop.getMonotonicMs(), stripeCounts.getOrDefault(key, 0)));
  }

  /** Takes the next step toward the counter's target. Returns whether to keep tracking it. */
  private boolean reviewCounter(Key key, CounterUsage usage, boolean hasTransactionInDoubt) {
    int stripeCount = stripeCounts.getOrDefault(key, 0);
    usage.updateTarget(settings, router.getClusterMap().shards().size(), loop.getMonotonicMs());
    int usableCount = Math.min(stripeCount, usage.targetCount);
    boolean isWithdrawing = usableCount < usage.announcedCount;
    if (usableCount != usage.announcedCount) {
      usage.announcedCount = usableCount;
      usage.requestCount = 0;
      broadcastHint(key, usableCount);
    }
    if (stripeCount == 0 && usage.isCold(settings, loop.getMonotonicMs())) {
      return false;
    }
    int targetCount =
        hasTransactionInDoubt
            ? Math.max(stripeCount, Math.min(usage.targetCount, usage.spreadCount))
            : usage.targetCount;
    if (targetCount != stripeCount
        && !isWithdrawing
        && (stripeCount > 0
            || (stripeCounts.size() < MAX_STRIPED_KEY_COUNT
                && loop.getRandom().nextDouble()
                    < usage.getStartProbability(router.getClusterMap().shards().size())))) {
      // A key may have an expiry time or no integer. Only new adds justify further requests.
      if (targetCount > stripeCount && usage.requestCount++ == MAX_FAILED_REQUESTS) {
        return false;
      }
      int step =
          Math.max(
              -settings.maxStripesPerStep(),
              Math.min(settings.maxStripesPerStep(), targetCount - stripeCount));
      loop.send(
          loop.getServerId(),
          new CoordinatorMessage.Restripe(
              loop.getLoopIndex(), key, stripeCount, stripeCount + step));
    }
    return true;
  }

  private void broadcastHint(Key key, int stripeCount) {
    CoordinatorMessage hint =
        new CoordinatorMessage.StripeHint(
            0, key, stripeCount, CoordinatorMessage.StripeHint.Cause.BROADCAST);
    for (ServerInfo server : router.getClusterMap().servers()) {
      loop.send(server.id(), hint);
    }
  }
}
