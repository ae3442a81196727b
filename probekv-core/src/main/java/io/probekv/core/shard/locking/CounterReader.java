package io.probekv.core.shard.locking;

import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.stripe.StripeGuard;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import java.util.OptionalLong;

/** Reads the committed value on which escrow decides the adds to a key. */
final class CounterReader {
  private final LeaderContext context;
  private final EarlyRelease earlyRelease;
  private final StripeGuard stripes;

  CounterReader(LeaderContext context, EarlyRelease earlyRelease, StripeGuard stripes) {
    this.context = context;
    this.earlyRelease = earlyRelease;
    this.stripes = stripes;
  }

  /** Returns empty if an add to {@code key} needs the exclusive lock. */
  OptionalLong readCounter(Key key) {
    if (earlyRelease.hasUncommittedWrite(key) || !context.state.getData().isCached(key)) {
      return OptionalLong.empty();
    }
    return stripes.isPart(key) ? stripes.readPart(key) : readPlainCounter(key);
  }

  private OptionalLong readPlainCounter(Key key) {
    byte[] stored = context.state.getData().readLatest(key, Limits.TRUNCATED_VALUE_BYTES);
    if (StoredValues.getExpiry(stored) == StoredValues.NO_EXPIRY) {
      return Decimals.parseLong(StoredValues.decodeValue(stored));
    }
    // Adds before and after an expiry time do not commute.
    return context.expiry.expireIfDue(key, StoredValues.getExpiry(stored))
        ? OptionalLong.of(0)
        : OptionalLong.empty();
  }
}
