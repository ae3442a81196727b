package io.probekv.protocol.wire;

import io.probekv.protocol.Key;
import io.probekv.protocol.WriteList;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Composes method handles into one writer and one reader per record. The JIT compiler inlines each
 * composition, so encoding uses no reflection and boxes no primitive component.
 */
final class CodecCompiler {
  /** The 256th value starts an envelope. */
  private static final int TAG_COUNT = 255;

  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
  private static final Map<Class<?>, TypeCodec> BUILT_IN_CODECS =
      Map.of(
          boolean.class, findPrimitiveCodec("Boolean"),
          int.class, findPrimitiveCodec("VarInt"),
          Integer.class, findPrimitiveCodec("VarInt"),
          long.class, findPrimitiveCodec("VarLong"),
          Long.class, findPrimitiveCodec("VarLong"),
          byte[].class, findPrimitiveCodec("Bytes"),
          String.class, findPrimitiveCodec("String"),
          int[].class, findValueCodec("Ints"),
          long[].class, findValueCodec("Longs"),
          Key.class, findValueCodec("Key"));
  private static final ClassValue<TypeCodec> RECORD_CODECS =
      new ClassValue<>() {
        @Override
        protected TypeCodec computeValue(Class<?> type) {
          try {
            return compileRecord(type);
          } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot access " + type, e);
          }
        }
      };

  private CodecCompiler() {}

  static TypeCodec compileClass(Class<?> type) {
    if (type == WriteList.class) {
      return findValueCodec("Writes");
    }
    if (type.isRecord()) {
      return RECORD_CODECS.get(type);
    }
    if (type.isEnum()) {
      return compileEnum(type);
    }
    if (type.isSealed()) {
      TypeCodec[] codecsByTag = new TypeCodec[TAG_COUNT];
      for (Class<?> variant : Variants.listVariants(type)) {
        int tag = ValueCodecs.getTag(variant);
        if (codecsByTag[tag] != null) {
          throw new IllegalArgumentException(variant + " reuses tag " + tag);
        }
        codecsByTag[tag] = wrapAddition("AddedVariant", variant, compileClass(variant)).eraseType();
      }
      return bindValueCodec("Variant", codecsByTag);
    }
    return Objects.requireNonNull(BUILT_IN_CODECS.get(type), "no encoding for " + type);
  }

  static boolean startsWithFixedLong(Class<?> type) {
    return type.isRecord()
        && Arrays.stream(type.getRecordComponents())
            .filter(component -> !component.isAnnotationPresent(Since.class))
            .limit(1)
            .anyMatch(
                first ->
                    !first.getAnnotatedType().isAnnotationPresent(Nullable.class)
                        && (first.getAnnotatedType().isAnnotationPresent(Fixed.class)
                            || startsWithFixedLong(first.getType())));
  }

  private static TypeCodec compileEnum(Class<?> type) {
    Object[] constants = type.getEnumConstants();
    int[] sections = new int[constants.length];
    for (int i = 0; i < constants.length; i++) {
      Object constant = constants[i];
      try {
        Since since = type.getField(((Enum<?>) constant).name()).getAnnotation(Since.class);
        sections[i] = since == null ? Addition.BODY_SECTION : Addition.getSection(since);
      } catch (NoSuchFieldException e) {
        throw new IllegalArgumentException("cannot access " + constant, e);
      }
    }
    TypeCodec codec = bindValueCodec("Enum", constants);
    return Arrays.stream(sections).allMatch(section -> section == Addition.BODY_SECTION)
        ? codec
        : bindValueCodec("ExtendedEnum", new ValueCodecs.ExtendedEnum(sections, codec.eraseType()));
  }

  /** Returns {@code codec} itself unless {@code element} has a {@link Since}. */
  private static TypeCodec wrapAddition(String name, AnnotatedElement element, TypeCodec codec) {
    Since since = element.getAnnotation(Since.class);
    if (since == null) {
      return codec;
    }
    int section = Addition.getSection(since);
    TypeCodec erased = codec.eraseType();
    Object sharedDefault =
        element instanceof RecordComponent component && hasImmutableDefault(component)
            ? EnvelopeReader.readDefault(erased, section, null)
            : Addition.NO_SHARED_DEFAULT;
    return bindValueCodec(name, new Addition(section, since.ignorable(), erased, sharedDefault));
  }

  private static boolean hasImmutableDefault(RecordComponent component) {
    Class<?> type = component.getType();
    return type.isPrimitive()
        || type.isArray()
        || type == String.class
        || component.getAnnotatedType().isAnnotationPresent(Nullable.class);
  }

  private static TypeCodec compileComponent(AnnotatedType type) {
    TypeCodec codec;
    if (type instanceof AnnotatedParameterizedType list) {
      codec =
          bindValueCodec(
              "List", compileComponent(list.getAnnotatedActualTypeArguments()[0]).eraseType());
    } else if (type.isAnnotationPresent(Fixed.class)) {
      codec = findPrimitiveCodec("FixedLong");
    } else {
      codec = compileClass((Class<?>) type.getType());
    }
    return type.isAnnotationPresent(Nullable.class)
        ? bindValueCodec("Nullable", codec.eraseType())
        : codec;
  }

  private static TypeCodec compileRecord(Class<?> type) throws ReflectiveOperationException {
    MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, LOOKUP);
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] types =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    MethodHandle constructor =
        lookup.findConstructor(type, MethodType.methodType(void.class, types));
    MethodHandle reader = MethodHandles.dropArguments(constructor, types.length, WireReader.class);
    MethodHandle writer =
        MethodHandles.empty(MethodType.methodType(void.class, WireWriter.class, type));
    // Each fold runs before the handle that it wraps, so the last component is folded first.
    for (int i = components.length - 1; i >= 0; i--) {
      TypeCodec component =
          wrapAddition(
                  "AddedComponent",
                  components[i],
                  compileComponent(components[i].getAnnotatedType()))
              .castTo(types[i]);
      MethodHandle accessor = lookup.unreflect(components[i].getAccessor());
      writer =
          MethodHandles.foldArguments(
              writer, MethodHandles.filterArguments(component.writer(), 1, accessor));
      reader = MethodHandles.foldArguments(reader, i, component.reader());
    }
    return new TypeCodec(writer, reader);
  }

  private static TypeCodec findPrimitiveCodec(String name) {
    return new TypeCodec(
        findMethod(WireWriter.class, "write" + name), findMethod(WireReader.class, "read" + name));
  }

  private static TypeCodec findValueCodec(String name) {
    return new TypeCodec(
        findMethod(ValueCodecs.class, "write" + name),
        findMethod(ValueCodecs.class, "read" + name));
  }

  private static TypeCodec bindValueCodec(String name, Object argument) {
    TypeCodec unbound = findValueCodec(name);
    return new TypeCodec(unbound.writer().bindTo(argument), unbound.reader().bindTo(argument));
  }

  private static MethodHandle findMethod(Class<?> owner, String name) {
    Method method =
        Arrays.stream(owner.getDeclaredMethods())
            .filter(candidate -> candidate.getName().equals(name))
            .findFirst()
            .orElseThrow();
    try {
      return LOOKUP.unreflect(method);
    } catch (IllegalAccessException e) {
      throw new IllegalArgumentException("cannot access " + method, e);
    }
  }
}
