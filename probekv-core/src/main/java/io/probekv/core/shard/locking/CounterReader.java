package io.probekv.core.shard.locking;

import io.probekv.core.lock.LockTable;
import io.probekv.core.shard.data.ValueView;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.stripe.StripeGuard;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.KeyView;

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

  /** Returns {@link LockTable#NO_COUNTER} if an add to {@code key} needs the exclusive lock. */
  long readCounter(KeyView key) {
    ValueView value =
        earlyRelease.hasUncommittedWrite(key) ? null : context.state.getData().findLatest(key);
    if (value == null) {
      return LockTable.NO_COUNTER;
    }
    if (stripes.isPart(key, value)) {
      return stripes.readPart(key, value);
    }
    if (value.isMissing()) {
      return 0;
    }
    if (value.getExpiry() == StoredValues.NO_EXPIRY) {
      return value.parseDecimal();
    }
    // Adds before and after an expiry time do not commute.
    return context.expiry.expireIfDue(key.toKey(), value.getExpiry()) ? 0 : LockTable.NO_COUNTER;
  }
}
