package io.probekv.core.shard.stripe;

import io.probekv.protocol.Key;

/** What {@link StripeGuard} needs of a transaction. */
public interface StripeWriter {

  /** Returns whether the transaction has ended on this shard. */
  boolean isReleased();

  /** Returns whether a locking read has told the coordinator that {@code key} has stripes. */
  boolean hasReadStripedKey(Key key);
}
