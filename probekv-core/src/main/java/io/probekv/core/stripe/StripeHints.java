package io.probekv.core.stripe;

import io.probekv.core.collection.HashFilter;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.StripeMessage;
import io.probekv.protocol.stripe.StripedCounter;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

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
  private static final int MAX_CANDIDATE_SHARDS = 4;

  /** Bounds the search for a stripe whose shard answers. */
  private static final int MAX_RANDOM_CANDIDATES = 8;

  private static final class Hint {
    final Key key;
    int stripeCount;
    long expiryMs;
    long renewalMs;

    /** A hint that waited in a socket is from before any loss that the loop learns of later. */
    long epochId;

    Hint(Key key) {
      this.key = key;
    }
  }

  private final Loop loop;
  private final ShardRouter router;
  private final IntPredicate isShardResponsive;
  private final long maxHintCount;

  /** Of two keys with one hash, only the later has a hint. */
  private final Int2ObjectOpenHashMap<Hint> hintsByKeyHash = new Int2ObjectOpenHashMap<>();

  private final HashFilter filter = new HashFilter();

  // For the commit that is being routed: the slots of its first shards, which take part anyway.
  private final int[] candidateFirstSlots = new int[MAX_CANDIDATE_SHARDS];
  private final int[] candidateEndSlots = new int[MAX_CANDIDATE_SHARDS];
  private int candidateCount;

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
      if (hintsByKeyHash.size() >= maxHintCount) {
        hintsByKeyHash.clear();
      }
      Hint hint = findHint(message.key());
      if (hint == null) {
        hint = new Hint(message.key());
        hintsByKeyHash.put(message.key().getKeyHash(), hint);
        if (!filter.tryAddHash(message.key().getKeyHash())) {
          filter.rebuild(hintsByKeyHash.keySet().toIntArray());
        }
      }
      long leaseMs = computeLeaseMs(router.getClusterMap());
      hint.stripeCount = message.stripeCount();
      hint.epochId = loop.getEpochId();
      hint.expiryMs = loop.getMonotonicMs() + leaseMs;
      // The coordinators that got one broadcast must not renew together.
      hint.renewalMs = hint.expiryMs - leaseMs / 4 - loop.getRandom().nextLong(leaseMs / 4);
    }
  }

  /** Forgets the stripes of the base key {@code key}. */
  public void removeHint(Key key) {
    if (hasHint(key)) {
      hintsByKeyHash.remove(key.getKeyHash());
    }
  }

  /** Returns false if no key with {@code keyHash} {@link #hasHint has a hint}. */
  public boolean mayHaveHint(int keyHash) {
    return filter.mayContainHash(keyHash);
  }

  /** Loads the hint for {@code keyHash} into the CPU's cache, and returns a meaningless number. */
  public int prefetchHint(int keyHash) {
    Hint hint = mayHaveHint(keyHash) ? hintsByKeyHash.get(keyHash) : null;
    return hint == null ? 0 : hint.key.getKeyLength();
  }

  /** Returns whether {@code key} may be a striped counter. */
  public boolean hasHint(KeyView key) {
    return findHint(key) != null;
  }

  /**
   * Returns {@code writes} with each credit of a striped counter moved to a stripe, if possible on
   * a shard that takes part anyway. Those to {@code baseKeys} stay on the base key.
   */
  public WriteList routeAdds(WriteList writes, Set<Key> baseKeys, WriteCursor cursor) {
    if (hintsByKeyHash.isEmpty()) {
      return writes;
    }
    candidateCount = 0;
    @Nullable Hint[] usableHints = new Hint[writes.size()];
    for (cursor.reset(writes); cursor.next(); ) {
      Hint hint = findUsableHint(cursor, baseKeys);
      if (hint == null) {
        addCandidate(cursor.getSlot());
      } else {
        usableHints[cursor.getIndex()] = hint;
      }
    }
    WriteList.StripeEditor editor = new WriteList.StripeEditor(writes);
    for (int i = 0; i < usableHints.length; i++) {
      Hint hint = usableHints[i];
      if (hint != null) {
        editor.setStripe(i, hint.key, chooseStripeIndex(hint));
      }
    }
    return editor.build();
  }

  private @Nullable Hint findHint(KeyView key) {
    Hint hint = mayHaveHint(key.getKeyHash()) ? hintsByKeyHash.get(key.getKeyHash()) : null;
    return hint != null && hint.key.hasSameKey(key) ? hint : null;
  }

  /**
   * Returns the current hint by which the write at {@code cursor} may go to a stripe, or null. It
   * asks for the hint's renewal if that is due.
   */
  private @Nullable Hint findUsableHint(WriteCursor cursor, Set<Key> baseKeys) {
    Hint hint =
        cursor.isAdd() && StripedCounter.canAddToStripe(cursor.getDelta(), cursor.getFloor())
            ? findHint(cursor)
            : null;
    if (hint == null) {
      return null;
    }
    long nowMs = loop.getMonotonicMs();
    if (nowMs >= hint.renewalMs) {
      hint.renewalMs = nowMs + RENEWAL_RETRY_MS;
      int shardId = findShard(hint.key.getSlot()).id();
      int leaderId = router.getLeader(shardId);
      if (leaderId != 0) {
        loop.send(leaderId, new StripeMessage.QueryStripes(shardId, loop.getLoopIndex(), hint.key));
      }
    }
    return nowMs < hint.expiryMs
            && hint.epochId == loop.getEpochId()
            && (baseKeys.isEmpty() || !baseKeys.contains(hint.key))
        ? hint
        : null;
  }

  private int chooseStripeIndex(Hint hint) {
    for (int i = 0; i < candidateCount; i++) {
      int index = hint.key.findLowestStripeIndex(candidateFirstSlots[i], candidateEndSlots[i]);
      if (index <= hint.stripeCount) {
        return index;
      }
    }
    Key part = chooseResponsivePart(hint);
    addCandidate(part.getSlot());
    return part.getStripeIndex();
  }

  private Key chooseResponsivePart(Hint hint) {
    for (int i = 0; i < MAX_RANDOM_CANDIDATES; i++) {
      Key part = hint.key.getStripe(loop.getRandom().nextInt(hint.stripeCount + 1));
      if (isShardResponsive.test(findShard(part.getSlot()).id())) {
        return part;
      }
    }
    return hint.key;
  }

  private void addCandidate(int slot) {
    for (int i = 0; i < candidateCount; i++) {
      if (candidateFirstSlots[i] <= slot && slot < candidateEndSlots[i]) {
        return;
      }
    }
    if (candidateCount < MAX_CANDIDATE_SHARDS) {
      ShardInfo shard = findShard(slot);
      candidateFirstSlots[candidateCount] = shard.firstSlot();
      candidateEndSlots[candidateCount++] = shard.endSlot();
    }
  }

  private ShardInfo findShard(int slot) {
    return router.getClusterMap().findShard(slot);
  }
}
