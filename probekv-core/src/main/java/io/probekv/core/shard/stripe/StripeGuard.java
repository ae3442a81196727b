package io.probekv.core.shard.stripe;

import io.probekv.core.collection.FilteredKeyMap;
import io.probekv.core.lock.LockTable;
import io.probekv.core.replication.LossEpochs;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.shard.data.ValueView;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.storage.StoredValues;
import io.probekv.core.stripe.StoredCounters;
import io.probekv.core.stripe.StripePlanner;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.StripeMessage;
import io.probekv.protocol.stripe.EpochSums;
import io.probekv.protocol.stripe.StripeValue;
import io.probekv.protocol.stripe.StripedCounter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A shard leader's checks of the writes to striped counters, which keep the invariants of {@link
 * StripedCounter}. They run once the write's lock is granted, when no other transaction can remove
 * the counter's stripes. It also drives the shard's planner and confirmer.
 */
public final class StripeGuard implements LeaderComponent {
  /** A prepared write that leaves the base key {@code key} only {@code stripeCount} stripes. */
  private record PendingMerge(StripeWriter transaction, Key key, int stripeCount) {}

  private final LeaderContext context;
  private final ShardData data;
  private final LockTable<?> table;
  private final ToLongFunction<KeyView> readCounter;
  private final Map<Key, Integer> stripeCounts;
  private final StripePlanner planner;
  private final StripeConfirmer confirmer;

  /**
   * The undecided transactions that add stripes, by base key. Those stripes may have credits before
   * this shard learns the outcome, so the key already counts as striped.
   */
  private final FilteredKeyMap<StripeWriter> pendingAdditions = new FilteredKeyMap<>();

  private final List<PendingMerge> pendingMerges = new ArrayList<>();

  /** {@code readCounter} returns the value on which escrow decides adds to a key. */
  public StripeGuard(
      LeaderContext context, LockTable<?> table, ToLongFunction<KeyView> readCounter) {
    this.context = context;
    this.table = table;
    this.readCounter = readCounter;
    data = context.state.getData();
    stripeCounts = data.getStripeIndex().getStripeCounts();
    confirmer = new StripeConfirmer(context);
    planner =
        new StripePlanner(
            context.loop,
            context.environment.router,
            context.environment.stripeSettings,
            stripeCounts,
            this::countLeasableStripes,
            this::findBaseValue,
            this::findCachedCounter,
            context.replica::areAllVotersStreaming);
  }

  @Override
  public Class<StripeMessage.ToShard> getMessageFamily() {
    return StripeMessage.ToShard.class;
  }

  @Override
  public void handleMessage(int senderId, ShardMessage message) {
    var query = (StripeMessage.QueryStripes) message;
    planner.sendHint(senderId, query.loopIndex(), query.key());
  }

  @Override
  public void tick() {
    pendingAdditions.values().removeIf(StripeWriter::isReleased);
    confirmer.tick();
    planner.tick(context.getEndSlot());
  }

  public StripePlanner getPlanner() {
    return planner;
  }

  private OptionalLong findBaseValue(Key key) {
    long value = readCounter.applyAsLong(key);
    return value == LockTable.NO_COUNTER ? OptionalLong.empty() : OptionalLong.of(value);
  }

  /** Returns the base value of the striped {@code key}, or null after starting to load it. */
  private @Nullable StripedCounter findCachedCounter(Key key) {
    if (data.isCached(key)) {
      return StoredCounters.decodeStriped(data.readLatest(key));
    }
    data.loadKeys(List.of(key), isComplete -> {});
    return null;
  }

  /** Returns whether {@code key} may hold only a part of a counter. */
  public boolean isPart(KeyView key) {
    return key.isStripe() || data.getStripeIndex().isStriped(key) || hasPendingAddition(key);
  }

  /** Like {@link #isPart(KeyView)}, but takes from its latest {@code value} what the index has. */
  public boolean isPart(KeyView key, ValueView value) {
    return key.isStripe()
        || (value.getKind() == ValueKind.STRIPED
            && StripedCounter.readStripeCount(value.getBytes(), value.getValueOffset()) > 0)
        || hasPendingAddition(key);
  }

  /**
   * Returns the value on which escrow decides adds to the part {@code key}, whose stored {@code
   * value} is given, or {@link LockTable#NO_COUNTER}.
   */
  public long readPart(KeyView key, ValueView value) {
    if (value.isMissing()) {
      return LockTable.NO_COUNTER;
    }
    long decimal = value.parseDecimal();
    boolean isBinary = decimal == Decimals.NOT_PARSED && value.getKind() == ValueKind.STRIPED;
    long number =
        isBinary ? StripedCounter.readBaseValue(value.getBytes(), value.getValueOffset()) : decimal;
    if (!key.isStripe()) {
      return StripedCounter.isValidBaseValue(number) ? number : LockTable.NO_COUNTER;
    }
    if (getLossEpoch() > 0) {
      return readStripeAfterLoss(StripeValue.decodeValue(value.copyValue()));
    }
    return number == Decimals.NOT_PARSED || (isBinary && number == StripeValue.CLOSED_MARKER)
        ? LockTable.NO_COUNTER
        : Write.AddStripes.STRIPE_BIAS + number;
  }

  /**
   * A stripe without epochs counts as closed. The base value may account for more credits of epoch
   * 0 than it has, and would hide new ones. The counter's next put or merge gives it its epochs.
   */
  private long readStripeAfterLoss(StripeValue stripe) {
    return stripe.isClosed() || !stripe.hasEpochs()
        ? LockTable.NO_COUNTER
        : Write.AddStripes.STRIPE_BIAS + stripe.getUnmovedSum(getLossEpoch());
  }

  private int getLossEpoch() {
    return Math.toIntExact(LossEpochs.getEpoch(context.replica.getTerm()));
  }

  /** Takes note of the {@code writes} that {@code transaction} has in the log. */
  public void recordPrepare(StripeWriter transaction, List<Write> writes) {
    for (int i = 0; i < writes.size(); i++) {
      Write.AddStripes addition = writes.get(i).asAddStripes();
      if (addition != null && !addition.isMove()) {

        pendingAdditions.put(addition.key(), transaction);
      } else if (!stripeCounts.isEmpty() && writes.get(i).asAdd() == null) {
        recordMerge(transaction, writes.get(i));
      }
    }
  }

  private void recordMerge(StripeWriter transaction, Write write) {
    int remainingCount =
        write instanceof Write.Put put && put.kind().isStriped()
            ? StripedCounter.decodeValue(put.value()).stripeCount()
            : 0;
    if (remainingCount < stripeCounts.getOrDefault(write.key(), 0)) {
      pendingMerges.removeIf(merge -> merge.transaction.isReleased());
      pendingMerges.add(new PendingMerge(transaction, write.key(), remainingCount));
    }
  }

  /**
   * Returns how many stripes {@code key} keeps whatever its prepared writes' outcomes are. After an
   * accepted loss, a merge can commit here although its stripes still exist and accept credits.
   */
  private int countLeasableStripes(Key key) {
    pendingMerges.removeIf(merge -> merge.transaction.isReleased());
    int stripeCount = data.getStripeIndex().getConfirmedCount(key);
    for (PendingMerge merge : pendingMerges) {
      if (merge.key.equals(key)) {
        stripeCount = Math.min(stripeCount, merge.stripeCount);
      }
    }
    return stripeCount;
  }

  /**
   * Returns whether {@code transaction}, which holds its key in {@code mode}, may apply {@code
   * write}.
   */
  public boolean allowsWrite(StripeWriter transaction, WriteCursor write, LockMode mode) {
    if (write.isStripeChange()) {
      return mode == LockMode.ADD && allowsChange(write.toWrite());
    }
    if (write.isAdd()) {
      // Escrow may accept an add to a part, but only the whole counter can decline one.
      return (mode == LockMode.ADD && StripedCounter.isValidDelta(write.getDelta()))
          || !isPart(write);
    }
    return write.isStripe() || !isPart(write) || transaction.hasReadStripedKey(write.toKey());
  }

  private boolean hasPendingAddition(KeyView key) {
    StripeWriter transaction = pendingAdditions.isEmpty() ? null : pendingAdditions.findValue(key);
    return transaction != null && !transaction.isReleased();
  }

  private boolean allowsChange(Write write) {
    Write.AddStripes addition = Objects.requireNonNull(write.asAddStripes());
    return addition.isMove()
        ? canMoveCredits(write.key())
            && (!(write instanceof Write.AddEpochSums move) || isCurrentMove(move))
        : canAddStripes(addition);
  }

  /** Only a base value that lists stripes can store epoch sums. */
  private boolean canMoveCredits(Key key) {
    return key.isStripe() || stripeCounts.containsKey(key);
  }

  /**
   * A stripe's shard may have lost a move of the credits of an earlier epoch, which must not move
   * twice. A base value has sums only for its listed stripes, because a listing adds their totals.
   */
  private boolean isCurrentMove(Write.AddEpochSums move) {
    Key key = move.key();
    EpochSums sums = EpochSums.from(move);
    return key.isStripe()
        ? sums.findLastEpoch(key.getStripeIndex()) == getLossEpoch()
        : sums.limitStripes(stripeCounts.getOrDefault(key, 0)).equals(sums);
  }

  /** The base value and its pending adds must be within the bounds of a striped counter. */
  private boolean canAddStripes(Write.AddStripes addition) {
    Key key = addition.key();
    byte[] stored = data.readLatest(key);
    return stored != null
        && StoredValues.getExpiry(stored) == StoredValues.NO_EXPIRY
        && !hasPendingAddition(key)
        && stripeCounts.getOrDefault(key, 0) == addition.currentCount()
        && StripedCounter.isValidBaseValue(readCounter.applyAsLong(key))
        && Objects.requireNonNull(table.findLock(key)).listHolds().stream()
            .allMatch(hold -> StripedCounter.isValidDelta(hold.getDelta()));
  }
}
