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

  /** Up to this many writes, comparing keys is cheaper than building a map. */
  private static final int MAX_LINEAR_SEARCH = 8;

  private final List<Write> writes = new ArrayList<>(4);

  /** The indexes in {@link #writes}, or null while a linear search finds them. */
  private @Nullable Map<Key, Integer> indexesByKey;

  // Each of these is immutable until its first element.
  private List<Condition> conditions = List.of();
  private Map<Key, MergedAdd> mergedAdds = Map.of();
  private List<MergedAdd> replacedAdds = List.of();
  private Map<Key, List<Write>> unmergedWrites = Map.of();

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
        Limits.checkTotals(writes.size() + conditions.size() + unmergedWriteCount, sizeBytes));
  }

  /** Appends a request's list of {@code operations}. A {@code CONDITION_FAILED} names its index. */
  public void appendAll(List<Operation> operations) {
    for (int i = 0; i < operations.size(); i++) {
      try {
        append(operations.get(i));
      } catch (RequestException e) {
        throw e.getCode() == ErrorCode.CONDITION_FAILED
            ? new RequestException(e.getCode(), FailedOperations.addIndex(i, e.getMessage()))
            : e;
      }
    }
  }

  private void appendWrite(Write write) {
    int index = findIndex(write.key());
    if (index < 0) {
      appendFirstWrite(write);
      return;
    }
    Write previous = writes.get(index);
    Write merged = write;
    if (previous instanceof Write.Add first) {
      MergedAdd adds = mergedAdds.getOrDefault(write.key(), MergedAdd.of(first));
      if (unmergedWrites.containsKey(write.key())
          || (write instanceof Write.Add add && !adds.canAppend(add))) {
        unmergedWrites = unmergedWrites.isEmpty() ? new LinkedHashMap<>() : unmergedWrites;
        // Another thread may read a view of the list.
        unmergedWrites
            .computeIfAbsent(write.key(), unused -> Collections.synchronizedList(new ArrayList<>()))
            .add(write);
        sizeBytes += write.getSizeBytes();
        unmergedWriteCount++;
        return;
      }
      merged = mergeAfterAdds(adds, write);
    } else if (write instanceof Write.Add add) {
      long ttlMs = previous instanceof Write.Put put ? put.ttlMs() : 0;
      merged =
          new Write.Put(
              add.key(), Decimals.formatLong(computeSum(add, applyWrite(previous, null))), ttlMs);
    }
    writes.set(index, merged);
    sizeBytes += merged.getSizeBytes() - previous.getSizeBytes();
  }

  private void appendFirstWrite(Write write) {
    writes.add(write);
    sizeBytes += write.getSizeBytes();
    if (writes.size() > MAX_LINEAR_SEARCH) {
      indexesByKey = indexesByKey == null ? new HashMap<>() : indexesByKey;
      for (int i = indexesByKey.size(); i < writes.size(); i++) {
        indexesByKey.put(writes.get(i).key(), i);
      }
    }
  }

  /** Returns the index in {@link #writes} of the write to {@code key}, or -1. */
  private int findIndex(Key key) {
    if (indexesByKey != null) {
      return indexesByKey.getOrDefault(key, -1);
    }
    int index = writes.size() - 1;
    while (index >= 0 && !writes.get(index).key().equals(key)) {
      index--;
    }
    return index;
  }

  private Write mergeAfterAdds(MergedAdd adds, Write write) {
    if (write instanceof Write.Add add) {
      countRangeChecks(adds, -1);
      MergedAdd extended = adds.appendAdd(add);
      mergedAdds = mergedAdds.isEmpty() ? new LinkedHashMap<>() : mergedAdds;
      mergedAdds.put(add.key(), extended);
      countRangeChecks(extended, 1);
      return extended.sum();
    }
    if (!mergedAdds.isEmpty()) {
      mergedAdds.remove(write.key());
    }
    appendCondition(new Condition.Addable(adds.sum()));
    replacedAdds = replacedAdds.isEmpty() ? new ArrayList<>() : replacedAdds;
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
    conditions = conditions.isEmpty() ? new ArrayList<>(1) : conditions;
    conditions.add(condition);
    sizeBytes += condition.getSizeBytes();
  }

  private int getOperationCount() {
    return writes.size() + conditions.size() + unmergedWriteCount + rangeCheckCount;
  }

  public long estimateHeapBytes() {
    return sizeBytes + rangeCheckBytes + (long) OPERATION_OVERHEAD_BYTES * getOperationCount();
  }

  public boolean hasWrites() {
    return !writes.isEmpty();
  }

  /** Returns the key that was written first. The buffer must {@link #hasWrites have writes}. */
  public Key getFirstKey() {
    return writes.get(0).key();
  }

  public boolean hasWrite(Key key) {
    return findIndex(key) >= 0;
  }

  /** Returns the writes in the order in which their keys were first written. */
  public WriteList getWrites() {
    if (unmergedWrites.isEmpty()) {
      return WriteList.copyOf(writes);
    }
    List<Write> all = new ArrayList<>(writes);
    unmergedWrites.values().forEach(all::addAll);
    return WriteList.copyOf(all);
  }

  public List<Condition> getConditions() {
    if (mergedAdds.isEmpty() && replacedAdds.isEmpty()) {
      return conditions.isEmpty() ? conditions : List.copyOf(conditions);
    }
    List<Condition> all = new ArrayList<>(conditions);
    replacedAdds.forEach(adds -> all.addAll(adds.listRangeChecks()));
    mergedAdds.values().forEach(adds -> all.addAll(adds.listRangeChecks()));
    return all;
  }

  /** Returns {@code message}, but with the caller's own add if it names a merged one. */
  public String restoreMessage(String message) {
    MergedAdd.FailedAdd failed = findFailedAdd(message);
    return failed == null ? message : failed.message();
  }

  /** Likewise, with the index of that operation in the {@code operations} of {@link #appendAll}. */
  public String restoreMessage(String message, List<Operation> operations) {
    MergedAdd.FailedAdd failed = findFailedAdd(message);
    String restored = failed == null ? message : failed.message();
    return FailedOperations.addIndex(
        FailedOperations.findIndex(operations, restored, failed == null ? null : failed.add()),
        restored);
  }

  private MergedAdd.@Nullable FailedAdd findFailedAdd(String message) {
    return Stream.concat(mergedAdds.values().stream(), replacedAdds.stream())
        .map(adds -> adds.findFailedAdd(message))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns the view that a read of {@code keys} has now. Later writes do not change it. */
  public View createView(List<Key> keys) {
    if (writes.isEmpty()) {
      return new View(keys, List.of());
    }
    List<@Nullable Write> keyWrites = new ArrayList<>(keys.size());
    Map<Key, List<Write>> laterWrites = new HashMap<>();
    for (Key key : keys) {
      int index = findIndex(key);
      keyWrites.add(index < 0 ? null : writes.get(index));
      if (unmergedWrites.containsKey(key)) {
        laterWrites.put(key, createPrefixView(unmergedWrites.get(key)));
      }
    }
    return new View(keys, keyWrites, laterWrites);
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
