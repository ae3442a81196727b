package io.probekv.client;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Write;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The uncommitted writes of one attempt, merged to one per key. The Java client and the RESP
 * adapter share it; applications do not need it.
 *
 * <p>Methods throw {@link ProbeKvException} with {@code ERR} or {@code CONDITION_FAILED}, after
 * which the attempt must not commit.
 */
public final class WriteBuffer {
  private static final int WRITE_OVERHEAD_BYTES = 128;

  private final Map<Key, Write> writesByKey = new LinkedHashMap<>();
  private final List<Write.Add> overwrittenAdds = new ArrayList<>();
  private long sizeBytes;

  public void append(Write write) {
    requireWithinLimit(Limits.checkWrite(write));
    Write previous = writesByKey.get(write.key());
    Write merged = write;
    if (previous != null && write instanceof Write.Add add) {
      merged = mergeAdd(previous, add);
    } else if (previous instanceof Write.Add add) {
      overwrittenAdds.add(add);
    }
    writesByKey.put(write.key(), merged);
    sizeBytes += merged.getSizeBytes() - (previous == null ? 0 : previous.getSizeBytes());
    requireWithinLimit(Limits.checkTotals(writesByKey.size(), sizeBytes));
  }

  public long estimateHeapBytes() {
    return sizeBytes + (long) WRITE_OVERHEAD_BYTES * writesByKey.size();
  }

  /** Returns the writes in the order in which their keys were first written. */
  public List<Write> getWrites() {
    return new ArrayList<>(writesByKey.values());
  }

  /** Returns the view that a read of {@code keys} has now. Later writes do not change it. */
  public View createView(List<Key> keys) {
    if (writesByKey.isEmpty()) {
      return new View(keys, List.of());
    }
    List<@Nullable Write> writes = new ArrayList<>(keys.size());
    for (Key key : keys) {
      writes.add(writesByKey.get(key));
    }
    return new View(keys, writes);
  }

  /**
   * Returns the read that must succeed before the commit, or null. An add that a put or delete
   * replaced is not sent to the server, so only this read checks its condition.
   */
  public @Nullable View findRequiredRead() {
    return overwrittenAdds.isEmpty()
        ? null
        : new View(
            overwrittenAdds.stream().map(Write::key).toList(), new ArrayList<>(overwrittenAdds));
  }

  /**
   * The buffered writes that one read sees.
   *
   * @param writes empty, or one element per key, null where the key has no write
   */
  public record View(List<Key> keys, List<@Nullable Write> writes) {
    /**
     * Returns whether the read must lock exclusively: a key that is read and added to mixes modes.
     */
    public boolean hasPendingAdd() {
      for (int i = 0; i < writes.size(); i++) {
        if (writes.get(i) instanceof Write.Add) {
          return true;
        }
      }
      return false;
    }

    /** Returns {@code storedValues}, one per key, as changed by the writes. */
    public List<byte @Nullable []> applyWrites(List<byte @Nullable []> storedValues) {
      if (writes.isEmpty()) {
        return storedValues;
      }
      List<byte @Nullable []> values = new ArrayList<>(storedValues);
      for (int i = 0; i < values.size(); i++) {
        Write write = writes.get(i);
        if (write != null) {
          values.set(i, applyWrite(write, values.get(i)));
        }
      }
      return values;
    }
  }

  private static byte @Nullable [] applyWrite(Write write, byte @Nullable [] value) {
    if (write instanceof Write.Add add) {
      return Decimals.formatLong(computeSum(add, value));
    }
    return write instanceof Write.Put put ? put.value() : null;
  }

  /** Returns the result of {@code add} on {@code value}, if its conditions hold. */
  public static long computeSum(Write.Add add, byte @Nullable [] value) {
    long sum = addExactly(add.key(), parseCounter(add.key(), value), add.delta());
    if (sum < add.floor()) {
      throw new ProbeKvException(
          ErrorCode.CONDITION_FAILED,
          "adding "
              + add.delta()
              + " to key "
              + add.key()
              + " would cross its floor "
              + add.floor());
    }
    return sum;
  }

  static long parseCounter(Key key, byte @Nullable [] value) {
    return Decimals.parseLong(value)
        .orElseThrow(
            () ->
                new ProbeKvException(
                    ErrorCode.CONDITION_FAILED,
                    "the value of key " + key + " is not a decimal int64"));
  }

  private static Write mergeAdd(Write previous, Write.Add add) {
    if (previous instanceof Write.Add first) {
      // value + first.delta >= first.floor exactly when the final sum >= first.floor + add.delta.
      boolean isFirstFloorImplied =
          first.floor() == Write.NO_FLOOR
              || (add.delta() < 0 && first.floor() < Long.MIN_VALUE - add.delta());
      long firstFloor =
          isFirstFloorImplied ? Write.NO_FLOOR : addExactly(add.key(), first.floor(), add.delta());
      return new Write.Add(
          add.key(),
          addExactly(add.key(), first.delta(), add.delta()),
          Math.max(firstFloor, add.floor()));
    }
    long ttlMs = previous instanceof Write.Put put ? put.ttlMs() : 0;
    return new Write.Put(
        add.key(), Decimals.formatLong(computeSum(add, applyWrite(previous, null))), ttlMs);
  }

  private static long addExactly(Key key, long value, long delta) {
    if (delta > 0 ? value > Long.MAX_VALUE - delta : value < Long.MIN_VALUE - delta) {
      throw new ProbeKvException(
          ErrorCode.CONDITION_FAILED,
          "adding " + delta + " to key " + key + " would overflow int64");
    }
    return value + delta;
  }

  /** Throws {@code ERR} unless {@code violation}, the result of a {@link Limits} check, is null. */
  public static void requireWithinLimit(@Nullable String violation) {
    if (violation != null) {
      throw new ProbeKvException(ErrorCode.ERR, violation);
    }
  }
}
