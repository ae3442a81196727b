package io.probekv.compatibility;

import io.probekv.protocol.Write;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import io.probekv.protocol.wire.Variants;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The encoded layout of some types and of all that they contain, at one cluster version. */
final class Schema {
  private static final String SEPARATOR = " = ";

  /** A component, variant or constant of {@code owner} that is newer than the schema. */
  record Addition(Class<?> owner, String name, Since since) {}

  private final int version;
  private final Map<String, String> layoutsByName = new TreeMap<>();
  private final List<Addition> laterAdditions = new ArrayList<>();

  Schema(Collection<Class<?>> rootTypes, int version) {
    this.version = version;
    rootTypes.forEach(this::addType);
  }

  List<Addition> getLaterAdditions() {
    return laterAdditions;
  }

  /** Returns one line for each type. */
  List<String> formatLines() {
    return layoutsByName.entrySet().stream()
        .map(entry -> entry.getKey() + SEPARATOR + entry.getValue())
        .toList();
  }

  /** Describes each of {@code releasedLines} whose type is missing or has another layout. */
  List<String> findChanges(List<String> releasedLines) {
    List<String> changes = new ArrayList<>();
    for (String line : releasedLines) {
      String[] parts = line.split(SEPARATOR, 2);
      String layout = layoutsByName.getOrDefault(parts[0], "(renamed or no longer encoded)");
      if (!layout.equals(parts[1])) {
        changes.add(parts[0] + "\n  released: " + parts[1] + "\n  now:      " + layout);
      }
    }
    return changes;
  }

  /** Adds {@code type} unless it is built in, and returns its name. */
  private String addType(Class<?> type) {
    if (type == WriteList.class) {
      // WriteListTest checks that the two have the same bytes.
      return "List<" + addType(Write.class) + ">";
    }
    if (!type.isRecord() && !type.isEnum() && !(type.isInterface() && type.isSealed())) {
      return type.getSimpleName();
    }
    String name = type.getName().replace("io.probekv.", "").replace('$', '.');
    if (!layoutsByName.containsKey(name)) {
      layoutsByName.put(
          name,
          type.isRecord()
              ? describeRecord(type)
              : type.isEnum() ? describeEnum(type) : describeVariants(type));
    }
    return name;
  }

  private String describeRecord(Class<?> type) {
    List<String> members = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      if (includeMember(type, component.getName(), component)) {
        members.add(
            describeSince(component)
                + describeType(component.getAnnotatedType())
                + " "
                + component.getName());
      }
    }
    return "record(" + String.join(", ", members) + ")";
  }

  private String describeEnum(Class<?> type) {
    List<String> members = new ArrayList<>();
    Object[] constants = type.getEnumConstants();
    for (int index = 0; index < constants.length; index++) {
      String name = ((Enum<?>) constants[index]).name();
      AnnotatedElement field =
          Arrays.stream(type.getFields())
              .filter(candidate -> candidate.getName().equals(name))
              .findFirst()
              .orElseThrow();
      if (includeMember(type, name, field)) {
        members.add(describeSince(field) + index + " " + name);
      }
    }
    return "enum(" + String.join(", ", members) + ")";
  }

  private String describeVariants(Class<?> type) {
    List<String> members = new ArrayList<>();
    for (Class<?> variant : Variants.listVariants(type)) {
      if (includeMember(type, variant.getSimpleName(), variant)) {
        members.add(describeSince(variant) + getTag(variant) + " " + addType(variant));
      }
    }
    return "variants(" + String.join(", ", members) + ")";
  }

  private String describeType(AnnotatedType type) {
    return (type.isAnnotationPresent(Nullable.class) ? "@Nullable " : "")
        + (type.isAnnotationPresent(Fixed.class) ? "@Fixed " : "")
        + (type instanceof AnnotatedParameterizedType list
            ? "List<" + describeType(list.getAnnotatedActualTypeArguments()[0]) + ">"
            : addType((Class<?>) type.getType()));
  }

  /** Returns false, and records the addition, if {@code member} is newer than the schema. */
  private boolean includeMember(Class<?> owner, String name, AnnotatedElement member) {
    Since since = member.getAnnotation(Since.class);
    if (since != null && since.value() > version) {
      laterAdditions.add(new Addition(owner, name, since));
      return false;
    }
    return true;
  }

  private static String describeSince(AnnotatedElement member) {
    Since since = member.getAnnotation(Since.class);
    return since == null || since.value() == ClusterVersions.FIRST
        ? ""
        : "@Since("
            + since.value()
            + (since.section() == 0 ? "" : " section " + since.section())
            + (since.ignorable() ? " ignorable) " : ") ");
  }

  private static int getTag(Class<?> variant) {
    return variant.getAnnotation(Tag.class).value();
  }
}
