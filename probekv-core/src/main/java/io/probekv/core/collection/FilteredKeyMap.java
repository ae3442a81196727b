package io.probekv.core.collection;

import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenCustomHashMap;
import java.util.AbstractMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A map in insertion order, for up to a few thousand keys among many more that are looked up. A
 * Bloom filter that fits the CPU's cache answers most lookups of absent keys.
 */
public final class FilteredKeyMap<V> extends AbstractMap<Key, V> {
  private static final int KEYS_PER_WORD = 4;
  private static final int BIT_INDEX_WIDTH = 6;

  private final Map<Key, V> entries =
      new Object2ObjectLinkedOpenCustomHashMap<>(KeyStrategy.INSTANCE);
  private long[] words = new long[1];

  /** The keys in the filter, which keeps removed ones until it is rebuilt. */
  private int filterKeyCount;

  /** Like {@link #get}, for a key that may be part of a buffer. */
  public @Nullable V findValue(KeyView key) {
    return get(key);
  }

  @Override
  public @Nullable V get(Object key) {
    return mayContain(key) ? entries.get(key) : null;
  }

  @Override
  public boolean containsKey(Object key) {
    return mayContain(key) && entries.containsKey(key);
  }

  @Override
  public @Nullable V remove(Object key) {
    return mayContain(key) ? entries.remove(key) : null;
  }

  @Override
  public @Nullable V put(Key key, V value) {
    V previous = entries.put(key, value);
    if (previous == null && filterKeyCount >= KEYS_PER_WORD * words.length) {
      // The filter is then at most half full.
      words = new long[HashCommon.nextPowerOfTwo(2 * entries.size() / KEYS_PER_WORD + 1)];
      filterKeyCount = 0;
      entries.keySet().forEach(this::addToFilter);
    } else if (previous == null) {
      addToFilter(key);
    }
    return previous;
  }

  @Override
  public int size() {
    return entries.size();
  }

  @Override
  public Set<Entry<Key, V>> entrySet() {
    return entries.entrySet();
  }

  private void addToFilter(Key key) {
    words[getWordIndex(key.hashCode())] |= getMask(key.hashCode());
    filterKeyCount++;
  }

  private boolean mayContain(Object key) {
    return mayContainHash(((KeyView) key).getKeyHash());
  }

  /** Returns false only if no key has {@code hash}. */
  public boolean mayContainHash(int hash) {
    return (getMask(hash) & ~words[getWordIndex(hash)]) == 0;
  }

  private int getWordIndex(int hash) {
    return HashCommon.mix(hash) & (words.length - 1);
  }

  private static long getMask(int hash) {
    return (1L << hash)
        | (1L << (hash >>> BIT_INDEX_WIDTH))
        | (1L << (hash >>> (2 * BIT_INDEX_WIDTH)));
  }
}
