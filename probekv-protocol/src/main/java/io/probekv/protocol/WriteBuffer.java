package io.probekv.protocol;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The uncommitted operations of one attempt: its conditions, and its writes merged to one per key.
 * Only adds whose deltas have no int64 sum are not merged, nor are the later writes of their key.
 *
 * <p>Methods throw {@link RequestException} with {@code ERR} or {@code CONDITION_FAILED}, after
 * which the attempt must not commit.
 */
public final class WriteBuffer {
  private static final int OPERATION_OVERHEAD_BYTES = 128;

  private final Map<Key, Write> writesByKey = new LinkedHashMap<>();
  private final List<Condition> conditions = new ArrayList<>();
  private final Map<Key, MergedAdd> mergedAdds = new LinkedHashMap<>();
  private final List<MergedAdd> replacedAdds = new ArrayList<>(0);
  private final Map<Key, List<Write>> unmergedWrites = new LinkedHashMap<>();

  // The range checks are not the caller's operations, and count toward no limit.
  private int rangeCheckCount;
  private long rangeCheckBytes;

  private int unmergedWriteCount;
  private long sizeBytes;

  public void append(Operation operation) {
    RequestException.requireWithinLimit(Limits.checkOperation(operation));
    if (operation instanceof Write write) {
      appendWrite(write);
    } else {
      appendCondition((Condition) operation);
    }
    RequestException.requireWithinLimit(
        Limits.checkTotals(writesByKey.size() + conditions.size() + unmergedWriteCount, sizeBytes));
  }

  private void appendWrite(Write write) {
    Write previous = writesByKey.get(write.key());
    Write merged = write;
    if (previous instanceof Write.Add first) {
      MergedAdd adds = mergedAdds.getOrDefault(write.key(), MergedAdd.of(first));
      if (unmergedWrites.containsKey(write.key())
          || (write instanceof Write.Add add && !adds.canAppend(add))) {
        // Another thread may read a view of the list.
        unmergedWrites
            .computeIfAbsent(write.key(), unused -> Collections.synchronizedList(new ArrayList<>()))
            .add(write);
        sizeBytes += write.getSizeBytes();
        unmergedWriteCount++;
        return;
      }
      merged = mergeAfterAdds(adds, write);
    } else if (previous != null && write instanceof Write.Add add) {
      long ttlMs = previous instanceof Write.Put put ? put.ttlMs() : 0;
      merged =
          new Write.Put(
              add.key(), Decimals.formatLong(computeSum(add, applyWrite(previous, null))), ttlMs);
    }
    writesByKey.put(write.key(), merged);
    sizeBytes += merged.getSizeBytes() - (previous == null ? 0 : previous.getSizeBytes());
  }

  private Write mergeAfterAdds(MergedAdd adds, Write write) {
    if (write instanceof Write.Add add) {
      countRangeChecks(adds, -1);
      MergedAdd extended = adds.appendAdd(add);
      mergedAdds.put(add.key(), extended);
      countRangeChecks(extended, 1);
      return extended.sum();
    }
    mergedAdds.remove(write.key());
    appendCondition(new Condition.Addable(adds.sum()));
    replacedAdds.add(adds);
    return write;
  }

  private void countRangeChecks(MergedAdd adds, int sign) {
    for (Condition check : adds.listRangeChecks()) {
      rangeCheckCount += sign;
      rangeCheckBytes += (long) sign * check.getSizeBytes();
    }
  }

  private void appendCondition(Condition condition) {
    conditions.add(condition);
    sizeBytes += condition.getSizeBytes();
  }

  private int getOperationCount() {
    return writesByKey.size() + conditions.size() + unmergedWriteCount + rangeCheckCount;
  }

  public long estimateHeapBytes() {
    return sizeBytes + rangeCheckBytes + (long) OPERATION_OVERHEAD_BYTES * getOperationCount();
  }

  public boolean hasWrite(Key key) {
    return writesByKey.containsKey(key);
  }

  /** Returns the writes in the order in which their keys were first written. */
  public List<Write> getWrites() {
    List<Write> writes = new ArrayList<>(writesByKey.values());
    unmergedWrites.values().forEach(writes::addAll);
    return writes;
  }

  public List<Condition> getConditions() {
    List<Condition> all = new ArrayList<>(conditions);
    replacedAdds.forEach(adds -> all.addAll(adds.listRangeChecks()));
    mergedAdds.values().forEach(adds -> all.addAll(adds.listRangeChecks()));
    return all;
  }

  /** Returns {@code message}, but with the caller's own add if it names a merged one. */
  public String restoreMessage(String message) {
    return Stream.concat(mergedAdds.values().stream(), replacedAdds.stream())
        .map(adds -> adds.restoreMessage(message))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(message);
  }

  /** Returns the view that a read of {@code keys} has now. Later writes do not change it. */
  public View createView(List<Key> keys) {
    if (writesByKey.isEmpty()) {
      return new View(keys, List.of());
    }
    List<@Nullable Write> writes = new ArrayList<>(keys.size());
    Map<Key, List<Write>> laterWrites = new HashMap<>();
    for (Key key : keys) {
      writes.add(writesByKey.get(key));
      if (unmergedWrites.containsKey(key)) {
        laterWrites.put(key, createPrefixView(unmergedWrites.get(key)));
      }
    }
    return new View(keys, writes, laterWrites);
  }

  /** Returns the current elements of the append-only list {@code writes}, without a copy. */
  private static List<Write> createPrefixView(List<Write> writes) {
    int writeCount = writes.size();
    return new AbstractList<>() {
      @Override
      public Write get(int index) {
        return writes.get(Objects.checkIndex(index, writeCount));
      }

      @Override
      public int size() {
        return writeCount;
      }
    };
  }

  /**
   * The buffered writes that one read sees.
   *
   * @param writes empty, or one element per key, null where the key has no write
   * @param laterWrites the unmerged writes that follow those
   */
  public record View(
      List<Key> keys, List<@Nullable Write> writes, Map<Key, List<Write>> laterWrites) {
    public View(List<Key> keys, List<@Nullable Write> writes) {
      this(keys, writes, Map.of());
    }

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
          for (Write later : laterWrites.getOrDefault(write.key(), List.of())) {
            values.set(i, applyWrite(later, values.get(i)));
          }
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
}
