package io.probekv.core.collection;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives objects small positive ids, by which a {@link HashIndex} refers to them. Freed ids are
 * reused.
 */
public final class IdTable<T> {
  private static final int MIN_CAPACITY = 8;
  private static final int RETAINED_ID_COUNT = 4096;

  private final IntArrayList freeIds = new IntArrayList();
  private @Nullable Object[] objects = new Object[MIN_CAPACITY];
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

  @SuppressWarnings("unchecked") // Only addObject stores elements.
  private @Nullable T findObject(int id) {
    return (T) objects[id];
  }

  /** Returns the objects in the order of their ids. */
  public Stream<T> streamObjects() {
    return IntStream.rangeClosed(1, maxId)
        .filter(id -> objects[id] != null)
        .mapToObj(this::getObject);
  }

  /** Frees the arrays of a past burst, once the table is empty. */
  public void trimObjects() {
    if (maxId > RETAINED_ID_COUNT && freeIds.size() == maxId) {
      maxId = 0;
      objects = new Object[MIN_CAPACITY];
      freeIds.clear();
      freeIds.trim();
    }
  }

  public T getObject(int id) {
    T object = findObject(id);
    if (object == null) {
      throw new IllegalArgumentException("no object has id " + id);
    }
    return object;
  }
}
