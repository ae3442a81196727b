package io.probekv.protocol;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The uncommitted operations of one attempt: its conditions, and its writes merged to one per key.
 *
 * <p>Methods throw {@link RequestException} with {@code ERR} or {@code CONDITION_FAILED}, after
 * which the attempt must not commit.
 */
public final class WriteBuffer {
  private static final int OPERATION_OVERHEAD_BYTES = 128;

  private final Map<Key, Write> writesByKey = new LinkedHashMap<>();
  private final List<Condition> conditions = new ArrayList<>();
  private long sizeBytes;

  public void append(Operation operation) {
    RequestException.requireWithinLimit(Limits.checkOperation(operation));
    if (operation instanceof Write write) {
      appendWrite(write);
    } else {
      appendCondition((Condition) operation);
    }
    RequestException.requireWithinLimit(Limits.checkTotals(getOperationCount(), sizeBytes));
  }

  private void appendWrite(Write write) {
    Write previous = writesByKey.get(write.key());
    Write merged = write;
    if (previous != null && write instanceof Write.Add add) {
      merged = mergeAdd(previous, add);
    } else if (previous instanceof Write.Add add) {
      appendCondition(new Condition.Addable(add));
    }
    writesByKey.put(write.key(), merged);
    sizeBytes += merged.getSizeBytes() - (previous == null ? 0 : previous.getSizeBytes());
  }

  private void appendCondition(Condition condition) {
    conditions.add(condition);
    sizeBytes += condition.getSizeBytes();
  }

  private int getOperationCount() {
    return writesByKey.size() + conditions.size();
  }

  public long estimateHeapBytes() {
    return sizeBytes + (long) OPERATION_OVERHEAD_BYTES * getOperationCount();
  }

  public boolean hasWrite(Key key) {
    return writesByKey.containsKey(key);
  }

  /** Returns the writes in the order in which their keys were first written. */
  public List<Write> getWrites() {
    return new ArrayList<>(writesByKey.values());
  }

  public List<Condition> getConditions() {
    return List.copyOf(conditions);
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

  /** Returns {@code value} as changed by {@code write}, in a new array, or null after a delete. */
  public static byte @Nullable [] applyWrite(Write write, byte @Nullable [] value) {
    if (write instanceof Write.Add add) {
      return Decimals.formatLong(computeSum(add, value));
    }
    return write instanceof Write.Put put ? put.value().clone() : null;
  }

  /** Returns the result of {@code add} on {@code value}, if its conditions hold. */
  public static long computeSum(Write.Add add, byte @Nullable [] value) {
    String violation = add.findViolation(value);
    if (violation != null) {
      throw new RequestException(ErrorCode.CONDITION_FAILED, violation);
    }
    return Decimals.parseLong(value).orElseThrow() + add.delta();
  }

  private static Write mergeAdd(Write previous, Write.Add add) {
    if (previous instanceof Write.Add first) {
      // value + first.delta >= first.floor exactly when the final sum >= first.floor + add.delta.
      boolean isFirstFloorImplied =
          first.floor() == Write.NO_FLOOR
              || (add.delta() < 0 && first.floor() < Long.MIN_VALUE - add.delta());
      long firstFloor = isFirstFloorImplied ? Write.NO_FLOOR : addExactly(first.floor(), add);
      return new Write.Add(
          add.key(), addExactly(first.delta(), add), Math.max(firstFloor, add.floor()));
    }
    long ttlMs = previous instanceof Write.Put put ? put.ttlMs() : 0;
    return new Write.Put(
        add.key(), Decimals.formatLong(computeSum(add, applyWrite(previous, null))), ttlMs);
  }

  private static long addExactly(long value, Write.Add add) {
    long sum = value + add.delta();
    if ((sum < value) != (add.delta() < 0)) {
      throw new RequestException(
          ErrorCode.CONDITION_FAILED, add.describeFailure("the result would overflow int64"));
    }
    return sum;
  }
}
