package io.probekv.core.collection;

import java.util.ArrayList;
import java.util.List;

/** For lists that are usually empty: they start as {@code List.of()}, which allocates nothing. */
public final class LazyLists {
  private LazyLists() {}

  /** Returns {@code list} with {@code element} appended. An empty one is replaced by a new one. */
  public static <T> List<T> appendElement(List<T> list, T element) {
    List<T> result = list.isEmpty() ? new ArrayList<>(2) : list;
    result.add(element);
    return result;
  }
}
