package io.probekv.core.stripe;

import io.probekv.core.collection.FilteredKeyMap;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.Write;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.StripeMessage;
import io.probekv.protocol.stripe.StripedCounter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * One coordinator's hints about striped counters, and its choice of a stripe for each add. A wrong
 * hint costs another attempt of a commit, because the shards check every write.
 *
 * <p>A stripe cannot check that its base key still lists it, which fails only if the base shard
 * accepts a loss of data. So a hint is a lease, and such a shard resumes after it has expired.
 */
public final class StripeHints {
  private static final int MAX_HINT_COUNT = 1 << 16;

  /** The heap of a hint with the longest key that is striped. */
  private static final int MAX_HINT_BYTES = 384;

  // A lease grows with the cluster, so that a base leader's rate of renewals does not.
  private static final long MIN_LEASE_MS = 2000;
  private static final long LEASE_MS_PER_SERVER = 50;

  private static final long RENEWAL_RETRY_MS = 250;

  /** Bounds the search for a participant that has a stripe. */
  private static final int MAX_CANDIDATE_WRITES = 4;

  /** Bounds the search for a stripe whose shard answers. */
  private static final int MAX_RANDOM_CANDIDATES = 8;

  private static final class Hint {
    int stripeCount;
    long expiryMs;
    long renewalMs;
  }

  private final Loop loop;
  private final ShardRouter router;
  private final IntPredicate isShardResponsive;
  private final long maxHintCount;
  private final Map<Key, Hint> hintsByKey = new FilteredKeyMap<>();

  /** The hints of all loops take at most an eighth of the server's {@code budgetBytes}. */
  public StripeHints(
      Loop loop, ShardRouter router, long budgetBytes, IntPredicate isShardResponsive) {
    maxHintCount = Math.min(MAX_HINT_COUNT, budgetBytes / 8 / loop.getLoopCount() / MAX_HINT_BYTES);
    this.loop = loop;
    this.router = router;
    this.isShardResponsive = isShardResponsive;
  }

  /** Returns for how long a coordinator uses stripes after their base leader has confirmed them. */
  public static long computeLeaseMs(ClusterMap map) {
    return Math.max(MIN_LEASE_MS, LEASE_MS_PER_SERVER * map.servers().size());
  }

  public void handleHint(StripeMessage.StripeHint message) {
    if (message.cause() == StripeMessage.StripeHint.Cause.BROADCAST) {
      for (int loopIndex = 0; loopIndex < loop.getLoopCount(); loopIndex++) {
        loop.send(
            loop.getServerId(),
            new StripeMessage.StripeHint(
                loopIndex,
                message.key(),
                message.stripeCount(),
                StripeMessage.StripeHint.Cause.NOTICE));
      }
    } else if (message.stripeCount() == 0) {
      removeHint(message.key());
    } else {
      if (hintsByKey.size() >= maxHintCount) {
        hintsByKey.clear();
      }
      Hint hint = hintsByKey.computeIfAbsent(message.key(), unused -> new Hint());
      long leaseMs = computeLeaseMs(router.getClusterMap());
      hint.stripeCount = message.stripeCount();
      hint.expiryMs = loop.getMonotonicMs() + leaseMs;
      // The coordinators that got one broadcast must not renew together.
      hint.renewalMs = hint.expiryMs - leaseMs / 4 - loop.getRandom().nextLong(leaseMs / 4);
    }
  }

  /** Forgets the stripes of the base key {@code key}. */
  public void removeHint(Key key) {
    if (!hintsByKey.isEmpty()) {
      hintsByKey.remove(key);
    }
  }

  /** Returns whether {@code operation} needs the whole value of a counter that may be striped. */
  public boolean needsAllStripes(Operation operation) {
    return !hintsByKey.isEmpty()
        && !(operation instanceof Write.Add add && StripedCounter.canAddToBase(add))
        && hintsByKey.containsKey(operation.key());
  }

  /**
   * Returns {@code writes} with each credit of a striped counter moved to a stripe, if possible on
   * a shard that takes part anyway. Those to {@code baseKeys} stay on the base key.
   */
  public List<Write> routeAdds(List<Write> writes, Set<Key> baseKeys) {
    if (hintsByKey.isEmpty()) {
      return writes;
    }
    List<Write> routed = new ArrayList<>(writes.size());
    List<Write.Add> movableAdds = new ArrayList<>(2);
    for (Write write : writes) {
      if (write instanceof Write.Add add
          && StripedCounter.canAddToStripe(add)
          && useLease(add.key())
          && !baseKeys.contains(add.key())) {
        movableAdds.add(add);
      } else {
        routed.add(write);
      }
    }
    for (Write.Add add : movableAdds) {
      routed.add(new Write.Add(choosePart(add.key(), routed), add.delta(), add.floor()));
    }
    return routed;
  }

  /** Returns whether {@code key} has a current hint, and asks for its renewal if that is due. */
  private boolean useLease(Key key) {
    Hint hint = hintsByKey.get(key);
    if (hint == null) {
      return false;
    }
    long nowMs = loop.getMonotonicMs();
    if (nowMs >= hint.renewalMs) {
      hint.renewalMs = nowMs + RENEWAL_RETRY_MS;
      int shardId = findShard(key).id();
      int leaderId = router.getLeader(shardId);
      if (leaderId != 0) {
        loop.send(leaderId, new StripeMessage.QueryStripes(shardId, loop.getLoopIndex(), key));
      }
    }
    return nowMs < hint.expiryMs;
  }

  private Key choosePart(Key key, List<Write> otherWrites) {
    int stripeCount = Objects.requireNonNull(hintsByKey.get(key)).stripeCount;
    for (int i = 0; i < Math.min(otherWrites.size(), MAX_CANDIDATE_WRITES); i++) {
      ShardInfo shard = findShard(otherWrites.get(i).key());
      int index = key.findLowestStripeIndex(shard.firstSlot(), shard.endSlot());
      if (index <= stripeCount) {
        return key.getStripe(index);
      }
    }
    for (int i = 0; i < MAX_RANDOM_CANDIDATES; i++) {
      Key part = key.getStripe(loop.getRandom().nextInt(stripeCount + 1));
      if (isShardResponsive.test(findShard(part).id())) {
        return part;
      }
    }
    return key;
  }

  private ShardInfo findShard(Key key) {
    return router.getClusterMap().findShard(key.getSlot());
  }
}
