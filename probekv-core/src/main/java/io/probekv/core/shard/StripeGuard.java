package io.probekv.core.shard;

import io.probekv.core.lock.LockTable;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.shard.data.StoredValues;
import io.probekv.core.stripe.StripePlanner;
import io.probekv.protocol.Condition;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.StripedCounter;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A shard leader's checks of the writes to striped counters, which keep the invariants of {@link
 * StripedCounter}. They run once the write's lock is granted, when no other transaction can change
 * the counter's stripes.
 */
final class StripeGuard {
  /** Makes escrow's overflow check enforce the upper bound of a stripe. */
  private static final long STRIPE_BIAS = Long.MAX_VALUE - StripedCounter.MAX_STRIPE_VALUE;

  private final ShardData data;
  private final Map<Key, Integer> stripeCounts;
  private final StripePlanner planner;

  StripeGuard(Leadership leadership) {
    data = leadership.state.getData();
    stripeCounts = data.getStripeIndex().getStripeCounts();
    planner =
        new StripePlanner(
            leadership.loop,
            leadership.environment.router,
            leadership.environment.stripeSettings,
            stripeCounts);
  }

  StripePlanner getPlanner() {
    return planner;
  }

  /** Returns whether {@code key} holds only a part of a counter. */
  boolean isPart(Key key) {
    return key.isStripe() || (!stripeCounts.isEmpty() && stripeCounts.containsKey(key));
  }

  /** Returns the value on which escrow decides adds to the part {@code key}, or empty for none. */
  OptionalLong readPart(Key key) {
    byte[] value = StoredValues.decodeValue(data.readLatest(key));
    if (value == null) {
      return OptionalLong.empty();
    }
    if (key.isStripe()) {
      return OptionalLong.of(STRIPE_BIAS + Decimals.parseLong(value).orElseThrow());
    }
    long homeValue = StripedCounter.decodeValue(value).homeValue();
    return StripedCounter.isValidHomeValue(homeValue)
        ? OptionalLong.of(homeValue)
        : OptionalLong.empty();
  }

  /** Returns a key that {@code request} may not write or check as it does, or null. */
  @Nullable Key findRefusedKey(
      ShardTransaction transaction,
      ShardMessage.Prepare request,
      LockTable<ShardTransaction> table) {
    for (Write write : request.writes()) {
      if (!isAllowed(transaction, write, table)) {
        return write.key();
      }
    }
    for (Condition condition : request.conditions()) {
      if (isPart(condition.key())) {
        return condition.key();
      }
    }
    return null;
  }

  private boolean isAllowed(
      ShardTransaction transaction, Write write, LockTable<ShardTransaction> table) {
    Key key = write.key();
    if (!isPart(key)) {
      // Adds before and after an expiry time do not commute.
      return !(write instanceof Write.Put put && put.kind() == ValueKind.STRIPED)
          || StoredValues.getExpiry(data.readLatest(key)) == StoredValues.NO_EXPIRY;
    }
    if (write instanceof Write.Add add) {
      // Escrow may accept an add to a part, but only the whole counter can decline one.
      return StripedCounter.canAddToHome(add)
          && table.getHeldMode(transaction, key) == LockMode.ADD;
    }
    return key.isStripe() || transaction.readStripedKeys.contains(key);
  }

  /** Returns the refusal of a write to the part {@code key}, and prepares its retry. */
  Vote.Refused refuseWrite(TxnId txnId, Key key) {
    planner.recordRead(key);
    planner.sendHint(txnId, key, CoordinatorMessage.StripeHint.Cause.REFUSAL);
    return new Vote.Refused(
        ErrorCode.ABORTED, "needs other stripes of the counter " + key + " for this write");
  }
}
