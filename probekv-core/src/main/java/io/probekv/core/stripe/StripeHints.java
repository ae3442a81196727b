package io.probekv.core.stripe;

import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.StripedCounter;
import io.probekv.protocol.Write;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.CoordinatorMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What one coordinator believes about striped counters, and its choice of a stripe for each add. A
 * wrong belief costs an {@code ABORTED}, never a wrong result: the shards check every write.
 */
public final class StripeHints {
  private static final int MAX_HINT_COUNT = 1 << 16;

  /** How long a part of a counter that refused an add gets no further one. It covers the retry. */
  private static final long REFUSAL_MS = 5000;

  /** Bounds the search for a participant that has a stripe. */
  private static final int MAX_CANDIDATE_WRITES = 4;

  private static final int NO_PART = -1;

  private static final class Hint {
    int stripeCount;
    long homeRefusedUntilMs;
    long stripesRefusedUntilMs;
  }

  private final Loop loop;
  private final ShardRouter router;
  private final Map<Key, Hint> hintsByKey = new HashMap<>();

  public StripeHints(Loop loop, ShardRouter router) {
    this.loop = loop;
    this.router = router;
  }

  public void handleHint(CoordinatorMessage.StripeHint message) {
    if (message.cause() == CoordinatorMessage.StripeHint.Cause.BROADCAST) {
      for (int loopIndex = 0; loopIndex < loop.getLoopCount(); loopIndex++) {
        loop.send(
            loop.getServerId(),
            new CoordinatorMessage.StripeHint(
                loopIndex,
                message.key(),
                message.stripeCount(),
                CoordinatorMessage.StripeHint.Cause.NOTICE));
      }
      return;
    }
    if (hintsByKey.size() == MAX_HINT_COUNT) {
      hintsByKey.clear();
    }
    Hint hint = hintsByKey.computeIfAbsent(message.key().getHomeKey(), unused -> new Hint());
    hint.stripeCount = message.stripeCount();
    if (message.cause() == CoordinatorMessage.StripeHint.Cause.REFUSAL) {
      long untilMs = loop.getMonotonicMs() + REFUSAL_MS;
      if (message.key().isStripe()) {
        hint.stripesRefusedUntilMs = untilMs;
      } else {
        hint.homeRefusedUntilMs = untilMs;
      }
    }
  }

  /** Takes note that a locking read found {@code key} without stripes. */
  public void recordPlainKey(Key key) {
    if (!hintsByKey.isEmpty()) {
      hintsByKey.remove(key);
    }
  }

  /** Returns whether {@code operation} needs the whole value of a counter that may be striped. */
  public boolean needsAllStripes(Operation operation) {
    Hint hint = hintsByKey.isEmpty() ? null : hintsByKey.get(operation.key());
    return hint != null
        && !(operation instanceof Write.Add add
            && (canUseHome(hint, add) || canUseStripes(hint, add)));
  }

  /**
   * Returns {@code writes} with each add to a striped counter moved to a stripe, if possible on a
   * shard that takes part anyway.
   */
  public List<Write> routeAdds(List<Write> writes) {
    if (hintsByKey.isEmpty()) {
      return writes;
    }
    List<Write> routed = new ArrayList<>(writes.size());
    List<Write.Add> movableAdds = new ArrayList<>(2);
    for (Write write : writes) {
      Hint hint = write instanceof Write.Add ? hintsByKey.get(write.key()) : null;
      if (hint != null && canUseStripes(hint, (Write.Add) write)) {
        movableAdds.add((Write.Add) write);
      } else {
        routed.add(write);
      }
    }
    for (Write.Add add : movableAdds) {
      routed.add(new Write.Add(choosePart(add, routed), add.delta(), add.floor()));
    }
    return routed;
  }

  private Key choosePart(Write.Add add, List<Write> otherWrites) {
    Hint hint = Objects.requireNonNull(hintsByKey.get(add.key()));
    int firstIndex = canUseHome(hint, add) ? 0 : 1;
    int index = NO_PART;
    for (int i = 0;
        i < Math.min(otherWrites.size(), MAX_CANDIDATE_WRITES) && index == NO_PART;
        i++) {
      ShardInfo shard = router.getClusterMap().findShard(otherWrites.get(i).key().getSlot());
      int lowestIndex = add.key().findLowestStripeIndex(shard.firstSlot(), shard.endSlot());
      index = lowestIndex >= firstIndex && lowestIndex <= hint.stripeCount ? lowestIndex : NO_PART;
    }
    return add.key()
        .getStripe(
            index != NO_PART ? index : loop.getRandom().nextInt(firstIndex, hint.stripeCount + 1));
  }

  private boolean canUseHome(Hint hint, Write.Add add) {
    return StripedCounter.canAddToHome(add) && loop.getMonotonicMs() >= hint.homeRefusedUntilMs;
  }

  private boolean canUseStripes(Hint hint, Write.Add add) {
    return hint.stripeCount > 0
        && StripedCounter.canAddToStripe(add)
        && loop.getMonotonicMs() >= hint.stripesRefusedUntilMs;
  }
}
