package io.probekv.core.collection;

import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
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

  private final Map<Key, V> entries =
      new Object2ObjectLinkedOpenCustomHashMap<>(KeyStrategy.INSTANCE);
  private final HashFilter filter = new HashFilter();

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
    if (previous == null && !filter.tryAddHash(key.hashCode())) {
      filter.rebuild(entries.keySet().stream().mapToInt(Key::hashCode).toArray());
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

  private boolean mayContain(Object key) {
    return mayContainHash(((KeyView) key).getKeyHash());
  }

  /** Returns false only if no key has {@code hash}. */
  public boolean mayContainHash(int hash) {
    return filter.mayContainHash(hash);
  }

  /** See {@link HashFilter#prefetchHash}. */
  public int prefetchHash(int hash) {
    return filter.prefetchHash(hash);
  }
}
