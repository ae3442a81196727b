package io.probekv.core.stripe;

import io.probekv.core.collection.FilteredKeyMap;
import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.StripeMessage;
import io.probekv.protocol.stripe.StripedCounter;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides the stripe count of each counter whose base key a shard leader has, keeps its base value
 * above its debits, and tells the coordinators. This server's coordinator runs the transactions.
 *
 * <p>Coordinators are told of a stripe after its creation, and of its withdrawal one period before
 * its merge.
 */
public final class StripePlanner {
  /** The label of the transactions that change stripes. Their accesses do not count. */
  public static final String RESTRIPE_LABEL = "probekv-restripe";

  /**
   * Bounds the shard's index of striped keys, which every checkpoint and scan includes. Above the
   * lower count, idle counters are merged.
   */
  private static final int MAX_STRIPED_KEY_COUNT = 1024;

  private static final int MAX_IDLE_KEY_COUNT = 896;
  private static final int MAX_TRACKED_KEY_COUNT = 2 * MAX_STRIPED_KEY_COUNT;
  private static final int MAX_KEY_BYTES = 256;
  private static final int MAX_FAILED_REQUESTS = 15;

  /**
   * One in this many credits counts for all of them, and may send a hint or start tracking its key.
   * The gaps are random, because a fixed one would always miss some keys of a repeating order.
   */
  private static final int SAMPLE_PERIOD = 7;

  private final Loop loop;
  private final ShardRouter router;
  private final StripeSettings settings;
  private final Map<Key, Integer> stripeCounts;
  private final ToIntFunction<Key> countLeasableStripes;
  private final Function<Key, OptionalLong> readBaseValue;
  private final Function<Key, @Nullable StripedCounter> findCounter;
  private final BooleanSupplier canMerge;
  private final FilteredKeyMap<CounterUsage> usageByKey = new FilteredKeyMap<>();
  private final Interval reviewInterval;
  private int addsUntilSample = SAMPLE_PERIOD;

  /**
   * Creates the planner of a shard. {@code stripeCounts} is a view of its committed striped keys.
   *
   * @param countLeasableStripes returns the number of stripes that no prepared write removes
   * @param readBaseValue returns a counter's value without its stripes, if that is cached
   * @param findCounter returns a striped key's base value, or null until that is cached
   * @param canMerge returns false while a voter is behind, when no new stripe can be confirmed
   */
  public StripePlanner(
      Loop loop,
      ShardRouter router,
      StripeSettings settings,
      Map<Key, Integer> stripeCounts,
      ToIntFunction<Key> countLeasableStripes,
      Function<Key, OptionalLong> readBaseValue,
      Function<Key, @Nullable StripedCounter> findCounter,
      BooleanSupplier canMerge) {
    this.loop = loop;
    this.router = router;
    this.settings = settings;
    this.stripeCounts = stripeCounts;
    this.countLeasableStripes = countLeasableStripes;
    this.readBaseValue = readBaseValue;
    this.findCounter = findCounter;
    this.canMerge = canMerge;
    reviewInterval = new Interval(settings.periodMs());
  }

  /** Counts an access that needs the whole value of {@code key}, and blocks its adds. */
  public void recordLock(KeyView key) {
    CounterUsage usage = usageByKey.findValue(key);
    if (usage != null) {
      usage.recordLock();
    }
  }

  /**
   * Loads where a lookup of {@code keyHash} starts into the CPU's cache. The result is meaningless.
   */
  public int prefetchKey(int keyHash) {
    return usageByKey.prefetchHash(keyHash);
  }

  public void recordSnapshotRead(Key key) {
    CounterUsage usage = usageByKey.get(key);
    if (usage != null) {
      usage.recordSnapshotRead();
    }
  }

  /** Counts an add to {@code key}, and may tell the coordinator of {@code txnId} of its stripes. */
  public void recordAdd(TxnId txnId, KeyView key, long delta, long floor) {
    if (key.isStripe()) {
      return;
    }
    if (!StripedCounter.canAddToStripe(delta, floor)) {
      CounterUsage usage = usageByKey.findValue(key);
      if (usage != null) {
        usage.recordDebit(delta, floor);
      }
    } else if (--addsUntilSample == 0) {
      addsUntilSample = loop.getRandom().nextInt(1, 2 * SAMPLE_PERIOD);
      recordSampledCredit(txnId, key);
    }
  }

  private void recordSampledCredit(TxnId txnId, KeyView key) {
    CounterUsage usage = usageByKey.findValue(key);
    if (usage != null) {
      usage.recordCredits(SAMPLE_PERIOD);
      if (usage.announcedCount > 0 && usage.tryRecordHint(txnId.incarnation())) {
        sendHint(txnId.serverId(), txnId.loopIndex(), key.toKey());
      }
    } else if (usageByKey.size() < MAX_TRACKED_KEY_COUNT && key.getKeyLength() <= MAX_KEY_BYTES) {
      startTracking(key.toKey());
    }
  }

  /** Tells one coordinator how many stripes of {@code key} it may use, which renews its lease. */
  public void sendHint(int serverId, int loopIndex, Key key) {
    loop.send(
        serverId,
        new StripeMessage.StripeHint(
            loopIndex, key, getUsableCount(key), StripeMessage.StripeHint.Cause.NOTICE));
  }

  /** Reviews the counters below {@code endSlot}, once a period. A split has moved the others. */
  public void tick(int endSlot) {
    if (reviewInterval.tryStart(loop.getMonotonicMs())) {
      stripeCounts.keySet().forEach(this::startTracking);
      usageByKey
          .entrySet()
          .removeIf(
              entry ->
                  entry.getKey().getSlot() >= endSlot
                      || !reviewCounter(entry.getKey(), entry.getValue()));
    }
  }

  private int getUsableCount(Key key) {
    CounterUsage usage = usageByKey.get(key);
    int stripeCount = countLeasableStripes.applyAsInt(key);
    return usage == null ? stripeCount : Math.min(stripeCount, usage.targetCount);
  }

  private void startTracking(Key key) {
    if (!usageByKey.containsKey(key)) {
      usageByKey.put(
          key,
          new CounterUsage(
              loop.getMonotonicMs(), stripeCounts.getOrDefault(key, 0), router.getClusterMap()));
    }
  }

  /** Takes the next step toward the counter's target. Returns whether to keep tracking it. */
  private boolean reviewCounter(Key key, CounterUsage usage) {
    long nowMs = loop.getMonotonicMs();
    int stripeCount = stripeCounts.getOrDefault(key, 0);
    if (stripeCount == 0 && usage.canSkipReview(nowMs)) {
      return true;
    }
    OptionalLong baseValue = usage.hasFloor() ? readBaseValue.apply(key) : OptionalLong.empty();
    boolean isBaseValueNearFloor =
        baseValue.isPresent() && usage.isNearFloor(baseValue.getAsLong(), nowMs);
    if (isBaseValueNearFloor) {
      // Funding visits the stripes like a read. So a counter that stays near its floor is plain.
      usage.recordLock();
    }
    usage.updateTarget(settings, router.getClusterMap(), nowMs);
    if (stripeCounts.size() > MAX_IDLE_KEY_COUNT && usage.isIdle(nowMs)) {
      usage.targetCount = 0;
    }
    int usableCount = getUsableCount(key);
    boolean isWithdrawing = usableCount < usage.announcedCount;
    if (usableCount != usage.announcedCount) {
      usage.recordAnnouncement(usableCount);
      broadcastHint(key, usableCount);
    }
    if (stripeCount == 0) {
      if (usage.isCold(settings, nowMs)) {
        return false;
      }
      if (usage.targetCount == 0 || stripeCounts.size() >= MAX_STRIPED_KEY_COUNT) {
        return true;
      }
    }
    // A key may have an expiry time or no integer. Only new adds justify further requests.
    if (usage.targetCount > stripeCount && usage.requestCount++ == MAX_FAILED_REQUESTS) {
      return false;
    }
    if (needsEpochs(key, usage, stripeCount)) {
      loop.send(
          loop.getServerId(),
          new StripeMessage.Restripe(loop.getLoopIndex(), key, stripeCount, stripeCount, true));
    } else if (isBaseValueNearFloor && usableCount > 0) {
      requestRestripe(key, stripeCount, stripeCount);
    } else if (usage.targetCount != stripeCount
        && !isWithdrawing
        && (usage.targetCount > stripeCount || canMerge.getAsBoolean())) {
      requestRestripe(key, stripeCount, usage.targetCount);
    }
    return true;
  }

  /** Returns whether the counter has a stripe of cluster version 1, whose moves left no record. */
  private boolean needsEpochs(Key key, CounterUsage usage, int stripeCount) {
    StripedCounter counter =
        stripeCount == 0 || stripeCount == usage.verifiedCount ? null : findCounter.apply(key);
    if (counter != null && counter.hasEpochsOfAllStripes()) {
      usage.verifiedCount = stripeCount;
      return false;
    }
    return counter != null;
  }

  private void requestRestripe(Key key, int stripeCount, int targetCount) {
    int maxStep = settings.maxStripesPerStep();
    int step = Math.max(-maxStep, Math.min(maxStep, targetCount - stripeCount));
    loop.send(
        loop.getServerId(),
        new StripeMessage.Restripe(loop.getLoopIndex(), key, stripeCount, stripeCount + step));
  }

  private void broadcastHint(Key key, int stripeCount) {
    CoordinatorMessage hint =
        new StripeMessage.StripeHint(0, key, stripeCount, StripeMessage.StripeHint.Cause.BROADCAST);
    for (ServerInfo server : router.getClusterMap().servers()) {
      loop.send(server.id(), hint);
    }
  }
}
