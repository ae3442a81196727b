package io.probekv.protocol.wire;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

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
        .sorted(Comparator.comparingInt(Variants::getTag))
        .toList();
  }

  static int getTag(Class<?> variant) {
    return Objects.requireNonNull(variant.getAnnotation(Tag.class), () -> variant + " has no @Tag")
        .value();
  }
}
