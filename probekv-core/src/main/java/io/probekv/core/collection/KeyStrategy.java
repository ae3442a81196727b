package io.probekv.core.collection;

import io.probekv.protocol.KeyView;
import it.unimi.dsi.fastutil.Hash;
import org.jspecify.annotations.Nullable;

/** Lets a {@link KeyView} find the equal {@code Key} in a fastutil collection. */
public enum KeyStrategy implements Hash.Strategy<KeyView> {
  INSTANCE;

  @Override
  public int hashCode(@Nullable KeyView key) {
    return key == null ? 0 : key.getKeyHash();
  }

  @Override
  public boolean equals(@Nullable KeyView first, @Nullable KeyView second) {
    if (first == null || second == null) {
      return first == null && second == null;
    }
    return first.hasSameKey(second);
  }
}
