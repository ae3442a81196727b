package io.probekv.core.collection;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Gives objects small positive ids, by which flat records refer to them. Freed ids are reused. */
public final class IdTable<T> {
  private final IntArrayList freeIds = new IntArrayList();
  private @Nullable Object[] objects = new Object[8];
  private int maxId;

  public int addObject(T object) {
    int id = freeIds.isEmpty() ? ++maxId : freeIds.popInt();
    if (id == objects.length) {
      objects = Arrays.copyOf(objects, 2 * id);
    }
    objects[id] = object;
    return id;
  }

  public void removeObject(int id) {
    objects[id] = null;
    freeIds.add(id);
  }

  /** Returns null for 0, and for an id that has been freed. */
  @SuppressWarnings("unchecked") // Only addObject stores elements.
  public @Nullable T findObject(int id) {
    return (T) objects[id];
  }

  public T getObject(int id) {
    T object = findObject(id);
    if (object == null) {
      throw new IllegalArgumentException("no object has id " + id);
    }
    return object;
  }
}
