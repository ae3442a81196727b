package io.probekv.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A map for keys that mostly ascend, and entries that are mostly removed soon, such as the ids of
 * pending requests. Consecutive keys share cache lines of a ring, which a hash table would scatter.
 * An entry that outlives a round of the ring moves to an ordinary map.
 */
public final class SequenceMap<V> {
  private static final int INITIAL_CAPACITY = 16;

  /** Bounds the memory that remains after a burst, and the time of {@link #listValues}. */
  private static final int MAX_CAPACITY = 8192;

  private long[] keys = new long[INITIAL_CAPACITY];
  private @Nullable Object[] values = new Object[INITIAL_CAPACITY];
  private int ringSize;
  private final TreeMap<Long, V> displacedValues = new TreeMap<>();

  public int size() {
    return ringSize + displacedValues.size();
  }

  public boolean isEmpty() {
    return size() == 0;
  }

  public @Nullable V get(long key) {
    int index = getIndex(key);
    if (keys[index] == key && values[index] != null) {
      return getRingValue(index);
    }
    return displacedValues.isEmpty() ? null : displacedValues.get(key);
  }

  /** Adds an entry for {@code key}, which the map must not contain. */
  public void add(long key, V value) {
    if (4 * ringSize >= keys.length && keys.length < MAX_CAPACITY) {
      growRing();
    }
    int index = getIndex(key);
    if (values[index] == null) {
      ringSize++;
    } else {
      displacedValues.put(keys[index], getRingValue(index));
    }
    keys[index] = key;
    values[index] = value;
  }

  /** Returns the value that {@code key} had, or null. */
  public @Nullable V remove(long key) {
    int index = getIndex(key);
    if (keys[index] == key && values[index] != null) {
      V value = getRingValue(index);
      values[index] = null;
      ringSize--;
      return value;
    }
    return displacedValues.isEmpty() ? null : displacedValues.remove(key);
  }

  /** Returns a copy of the values, in the order of their keys. */
  public List<V> listValues() {
    return listValuesBelow(Long.MAX_VALUE);
  }

  /** Likewise, for the keys that are less than {@code endKey}. */
  public List<V> listValuesBelow(long endKey) {
    if (isEmpty()) {
      return List.of();
    }
    List<Map.Entry<Long, V>> entries = new ArrayList<>(displacedValues.headMap(endKey).entrySet());
    for (int i = 0; i < keys.length; i++) {
      if (values[i] != null && keys[i] < endKey) {
        entries.add(Map.entry(keys[i], getRingValue(i)));
      }
    }
    // The entries form a few ascending runs, which the sort merges in linear time.
    entries.sort(Map.Entry.comparingByKey());
    return entries.stream().map(Map.Entry::getValue).toList();
  }

  private int getIndex(long key) {
    return (int) key & (keys.length - 1);
  }

  @SuppressWarnings({"unchecked", "NullAway"}) // The caller has checked that the slot is in use.
  private V getRingValue(int index) {
    return (V) values[index];
  }

  /** Keys in different slots stay in different slots of a ring twice the size. */
  private void growRing() {
    long[] oldKeys = keys;
    @Nullable Object[] oldValues = values;
    keys = new long[2 * oldKeys.length];
    values = new Object[keys.length];
    for (int i = 0; i < oldKeys.length; i++) {
      if (oldValues[i] != null) {
        keys[getIndex(oldKeys[i])] = oldKeys[i];
        values[getIndex(oldKeys[i])] = oldValues[i];
      }
    }
  }
}
