package io.probekv.protocol.stripe;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from a stripe index and a loss epoch of that stripe's shard to a sum of credits,
 * modulo 2^64. A missing entry counts as 0.
 */
public final class EpochSums {
  public static final EpochSums EMPTY = new EpochSums(new byte[0]);

  private static final int EPOCH_BITS = 16;
  private static final int EPOCH_MASK = (1 << EPOCH_BITS) - 1;
  private static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES;

  /** Each entry is an id and a sum, in the order of the ids. */
  private final byte[] entries;

  private EpochSums(byte[] entries) {
    this.entries = entries;
  }

  public static EpochSums of(int stripeIndex, int lossEpoch, long sum) {
    return new EpochSums(
        ByteBuffer.allocate(ENTRY_BYTES)
            .putInt(encodeId(stripeIndex, lossEpoch))
            .putLong(sum)
            .array());
  }

  /** Returns the sums that {@code write} adds. */
  public static EpochSums from(Write.AddEpochSums write) {
    return wrap(write.encodedSums());
  }

  /** Returns a write that applies {@code addition}, and adds these sums. */
  public Write.AddEpochSums toWrite(Write.AddStripes addition) {
    return new Write.AddEpochSums(
        addition.key(),
        addition.currentCount(),
        addition.stripeCount(),
        addition.delta(),
        0,
        getBytes());
  }

  /** Returns one side of a move from stripes to their base value. The sums total {@code amount}. */
  public Write.AddEpochSums createMove(Key key, long amount) {
    return toWrite(new Write.AddStripes(key, 0, 0, key.isStripe() ? -amount : amount, 0));
  }

  /** Returns the sums backed by {@code entries}, which {@link #getBytes} has returned. */
  public static EpochSums wrap(byte[] entries) {
    return new EpochSums(entries);
  }

  /** Adds {@code terms} entry by entry. An entry whose sum is 0 remains. */
  public static EpochSums addAll(List<EpochSums> terms) {
    SortedMap<Integer, Long> sums = new TreeMap<>();
    for (EpochSums term : terms) {
      term.decodeEntries().forEach((id, sum) -> sums.merge(id, sum, Long::sum));
    }
    return encodeEntries(sums);
  }

  /** Returns the encoding, which the caller must not modify. */
  public byte[] getBytes() {
    return entries;
  }

  public boolean isEmpty() {
    return entries.length == 0;
  }

  public boolean isAllZero() {
    return decodeEntries().values().stream().allMatch(sum -> sum == 0);
  }

  public long getSum(int stripeIndex, int lossEpoch) {
    return decodeEntries().getOrDefault(encodeId(stripeIndex, lossEpoch), 0L);
  }

  public boolean hasEntry(int stripeIndex, int lossEpoch) {
    return decodeEntries().containsKey(encodeId(stripeIndex, lossEpoch));
  }

  public boolean hasStripe(int stripeIndex) {
    return !decodeEntries(stripeIndex).isEmpty();
  }

  /** Returns the number of stripe indexes that have an entry for epoch 0. */
  public long countStripes() {
    return decodeEntries().keySet().stream().filter(id -> (id & EPOCH_MASK) == 0).count();
  }

  /** Returns the highest epoch in which {@code stripeIndex} has an entry, or 0 without any. */
  public int findLastEpoch(int stripeIndex) {
    SortedMap<Integer, Long> sums = decodeEntries(stripeIndex);
    return sums.isEmpty() ? 0 : sums.lastKey() & EPOCH_MASK;
  }

  public EpochSums add(EpochSums other) {
    return other.isEmpty() ? this : addAll(List.of(this, other));
  }

  /** Returns the entries of the difference that are not 0. */
  public EpochSums subtract(EpochSums other) {
    if (equals(other)) {
      return EMPTY;
    }
    SortedMap<Integer, Long> sums = decodeEntries();
    other.decodeEntries().forEach((id, sum) -> sums.merge(id, -sum, Long::sum));
    sums.values().removeIf(sum -> sum == 0);
    return encodeEntries(sums);
  }

  /** Returns the total by which entries exceed those of {@code other}. No deficit reduces it. */
  public long computeExcess(EpochSums other) {
    Map<Integer, Long> otherSums = other.decodeEntries();
    long excess = 0;
    for (Map.Entry<Integer, Long> entry : decodeEntries().entrySet()) {
      excess += Math.max(0, entry.getValue() - otherSums.getOrDefault(entry.getKey(), 0L));
    }
    return excess;
  }

  /** Returns the entries whose stripe index is at most {@code stripeCount}. */
  public EpochSums limitStripes(int stripeCount) {
    return encodeEntries(decodeEntries().headMap(encodeId(stripeCount + 1, 0)));
  }

  /** Returns the total of each epoch, as an entry of {@code stripeIndex}. */
  public EpochSums sumByEpoch(int stripeIndex) {
    SortedMap<Integer, Long> sums = new TreeMap<>();
    decodeEntries()
        .forEach((id, sum) -> sums.merge(encodeId(stripeIndex, id & EPOCH_MASK), sum, Long::sum));
    return encodeEntries(sums);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EpochSums sums && Arrays.equals(entries, sums.entries);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(entries);
  }

  @Override
  public String toString() {
    return decodeEntries().toString();
  }

  private static int encodeId(int stripeIndex, int lossEpoch) {
    return stripeIndex << EPOCH_BITS | lossEpoch;
  }

  private SortedMap<Integer, Long> decodeEntries(int stripeIndex) {
    return decodeEntries().subMap(encodeId(stripeIndex, 0), encodeId(stripeIndex + 1, 0));
  }

  private SortedMap<Integer, Long> decodeEntries() {
    SortedMap<Integer, Long> sums = new TreeMap<>();
    ByteBuffer buffer = ByteBuffer.wrap(entries);
    while (buffer.hasRemaining()) {
      sums.put(buffer.getInt(), buffer.getLong());
    }
    return sums;
  }

  private static EpochSums encodeEntries(SortedMap<Integer, Long> sums) {
    ByteBuffer buffer = ByteBuffer.allocate(sums.size() * ENTRY_BYTES);
    sums.forEach((id, sum) -> buffer.putInt(id).putLong(sum));
    return new EpochSums(buffer.array());
  }
}
