package io.probekv.protocol.wire;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The records of a sealed type. */
public final class Variants {
  private Variants() {}

  /** Lists each record once, in the order of the tags. It may belong to several families. */
  public static List<Class<?>> listVariants(Class<?> type) {
    if (!type.isSealed()) {
      return List.of(type);
    }
    return Arrays.stream(type.getPermittedSubclasses())
        .flatMap(subtype -> listVariants(subtype).stream())
        .distinct()
        .sorted(Comparator.comparingInt(ValueCodecs::getTag))
        .toList();
  }
}
