package io.probekv.protocol.peer;

import io.probekv.protocol.Key;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;

/** A message of striped counters. */
public sealed interface StripeMessage {
  /** To a shard's leader. */
  sealed interface ToShard extends StripeMessage, ShardMessage {}

  /** To a coordinator. */
  sealed interface ToCoordinator extends StripeMessage, CoordinatorMessage {}

  /** Asks for a {@link StripeHint}. */
  @Tag(63)
  record QueryStripes(int shardId, int loopIndex, Key key) implements ToShard {}

  /** Tells a coordinator how many stripes of the counter {@code key} it may add to. */
  @Tag(100)
  record StripeHint(int loopIndex, Key key, int stripeCount, Cause cause) implements ToCoordinator {
    /** Why the hint was sent. */
    public enum Cause {
      NOTICE,
      /** The receiver passes it to all loops of its server. */
      BROADCAST
    }

    @Override
    public int getRoutingKey() {
      return loopIndex;
    }
  }

  /**
   * Asks for a transaction that changes the stripe count of {@code key}, or with equal counts moves
   * the stripes' values to the base key. {@code currentCount} may be stale.
   *
   * @param movesAllCredits whether that move locks the counter, and empties every stripe
   */
  @Tag(101)
  record Restripe(
      int loopIndex,
      Key key,
      int currentCount,
      int targetCount,
      @Since(value = ClusterVersions.THIRD, ignorable = true) boolean movesAllCredits)
      implements ToCoordinator {
    public Restripe(int loopIndex, Key key, int currentCount, int targetCount) {
      this(loopIndex, key, currentCount, targetCount, false);
    }

    @Override
    public int getRoutingKey() {
      return loopIndex;
    }
  }
}
