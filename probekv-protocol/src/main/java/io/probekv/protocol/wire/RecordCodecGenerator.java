package io.probekv.protocol.wire;

import io.probekv.protocol.Key;
import io.probekv.protocol.WriteList;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Generates the codec of a record from its declaration: a class whose two methods handle one
 * component after another, as written by hand. See journal/decisions/generated-codecs.md.
 */
final class RecordCodecGenerator {
  /** The local of the {@link WireWriter} or {@link WireReader} parameter. */
  private static final int STREAM = 1;

  /** The suffixes of the methods of {@link WireWriter} and {@link WireReader}. */
  private static final Map<Class<?>, String> STREAM_METHODS =
      Map.of(
          boolean.class, "Boolean",
          int.class, "VarInt",
          long.class, "VarLong",
          byte[].class, "Bytes",
          String.class, "String");

  /** The suffixes of the methods of {@link ValueCodecs}. */
  private static final Map<Class<?>, String> STATIC_METHODS =
      Map.of(
          int[].class, "Ints", long[].class, "Longs", Key.class, "Key", WriteList.class, "Writes");

  private static final Map<Class<?>, Object> EMPTY_VALUES =
      Map.of(byte[].class, new byte[0], long[].class, new long[0], String.class, "");

  private final MethodAssembler code;

  private RecordCodecGenerator(MethodAssembler code) {
    this.code = code;
  }

  static TypeCodec generateCodec(Class<?> type) throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    ClassAssembler assembler = new ClassAssembler(type);
    MethodAssembler writer =
        new MethodAssembler(assembler, TypeCodec.class, WireWriter.class, Object.class);
    new RecordCodecGenerator(writer).emitWriteRecord(type, components);
    assembler.addMethod(
        "writeValue", MethodType.methodType(void.class, WireWriter.class, Object.class), writer);
    MethodAssembler reader = new MethodAssembler(assembler, TypeCodec.class, WireReader.class);
    new RecordCodecGenerator(reader).emitReadRecord(type, components);
    assembler.addMethod("readValue", MethodType.methodType(Object.class, WireReader.class), reader);
    return assembler.createInstance();
  }

  private void emitWriteRecord(Class<?> type, RecordComponent[] components) {
    int instance = code.load(STREAM + 1).castTo(type).storeNew(type);
    for (RecordComponent component : components) {
      Class<?> valueType = component.getType();
      int value =
          code.load(instance).invoke(type, component.getName(), valueType).storeNew(valueType);
      Addition addition = findAddition(component);
      if (addition == null) {
        emitWrite(component.getAnnotatedType(), STREAM, value);
        continue;
      }
      int target = emitSelectStream(addition, "beginComponent", WireWriter.class);
      int start = code.load(target).invoke(WireWriter.class, "size", int.class).storeNew(int.class);
      emitWrite(component.getAnnotatedType(), target, value);
      code.pushConstant(Addition.class, addition).load(STREAM).load(target).load(start);
      code.invoke(
          Addition.class,
          "endComponent",
          void.class,
          WireWriter.class,
          WireWriter.class,
          int.class);
    }
    code.returnValue(void.class);
  }

  private void emitReadRecord(Class<?> type, RecordComponent[] components) {
    int[] values = Arrays.stream(components).mapToInt(this::emitReadComponent).toArray();
    code.allocateObject(type);
    Arrays.stream(values).forEach(code::load);
    code.invokeConstructor(
        type, Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    code.returnValue(Object.class);
  }

  /** Like every {@code emitRead} method, returns the local that has the value. */
  private int emitReadComponent(RecordComponent component) {
    AnnotatedType type = component.getAnnotatedType();
    Class<?> valueType = component.getType();
    Addition addition = findAddition(component);
    if (addition == null) {
      return emitRead(type, STREAM);
    }
    if (valueType.isPrimitive() || isNullable(type)) {
      code.pushZero(valueType);
    } else if (EMPTY_VALUES.containsKey(valueType)) {
      code.pushConstant(valueType, EMPTY_VALUES.get(valueType));
    } else {
      return emitRead(type, emitSelectStream(addition, "openComponent", WireReader.class));
    }
    int value = code.storeNew(valueType);
    int source = emitSelectStream(addition, "findComponent", WireReader.class);
    code.runIfNotNull(source, () -> code.load(emitRead(type, source)).store(value));
    return value;
  }

  private int emitSelectStream(Addition addition, String methodName, Class<?> streamType) {
    code.pushConstant(Addition.class, addition).load(STREAM);
    return code.invoke(Addition.class, methodName, streamType, streamType).storeNew(streamType);
  }

  private void emitWrite(AnnotatedType type, int output, int value) {
    if (isNullable(type)) {
      code.load(output).load(value);
      code.invokeStatic(
          TypeCodec.class, "writePresence", boolean.class, WireWriter.class, Object.class);
      code.runIfTrue(() -> emitWritePresent(type, output, value));
    } else {
      emitWritePresent(type, output, value);
    }
  }

  private int emitRead(AnnotatedType type, int input) {
    if (!isNullable(type)) {
      return emitReadPresent(type, input);
    }
    int value = code.pushZero(Object.class).storeNew(getRawType(type));
    code.load(input).invoke(WireReader.class, "readBoolean", boolean.class);
    code.runIfTrue(() -> code.load(emitReadPresent(type, input)).store(value));
    return value;
  }

  private void emitWritePresent(AnnotatedType type, int output, int value) {
    Class<?> rawType = getRawType(type);
    Class<?> unboxedType = unboxType(rawType);
    if (type instanceof AnnotatedParameterizedType list) {
      emitWriteList(list.getAnnotatedActualTypeArguments()[0], output, value);
    } else if (STREAM_METHODS.containsKey(unboxedType)) {
      code.load(output).load(value);
      if (unboxedType != rawType) {
        code.invoke(rawType, unboxedType.getName() + "Value", unboxedType);
      }
      code.invoke(WireWriter.class, "write" + getStreamSuffix(type), void.class, unboxedType);
    } else if (STATIC_METHODS.containsKey(rawType)) {
      String name = "write" + STATIC_METHODS.get(rawType);
      code.load(output).load(value);
      code.invokeStatic(ValueCodecs.class, name, void.class, WireWriter.class, rawType);
    } else {
      code.pushConstant(TypeCodec.class, TypeCodecs.getCodec(rawType)).load(output).load(value);
      code.invoke(TypeCodec.class, "writeValue", void.class, WireWriter.class, Object.class);
    }
  }

  private int emitReadPresent(AnnotatedType type, int input) {
    Class<?> rawType = getRawType(type);
    Class<?> unboxedType = unboxType(rawType);
    if (type instanceof AnnotatedParameterizedType list) {
      return emitReadList(list.getAnnotatedActualTypeArguments()[0], input);
    }
    if (STREAM_METHODS.containsKey(unboxedType)) {
      code.load(input).invoke(WireReader.class, "read" + getStreamSuffix(type), unboxedType);
      if (unboxedType != rawType) {
        code.invokeStatic(rawType, "valueOf", rawType, unboxedType);
      }
    } else if (STATIC_METHODS.containsKey(rawType)) {
      String name = "read" + STATIC_METHODS.get(rawType);
      code.load(input).invokeStatic(ValueCodecs.class, name, rawType, WireReader.class);
    } else {
      code.pushConstant(TypeCodec.class, TypeCodecs.getCodec(rawType)).load(input);
      code.invoke(TypeCodec.class, "readValue", Object.class, WireReader.class).castTo(rawType);
    }
    return code.storeNew(rawType);
  }

  private void emitWriteList(AnnotatedType elementType, int output, int list) {
    int count = code.load(list).invoke(List.class, "size", int.class).storeNew(int.class);
    code.load(output).load(count).invoke(WireWriter.class, "writeVarInt", void.class, int.class);
    int index = code.pushZero(int.class).storeNew(int.class);
    Class<?> rawType = getRawType(elementType);
    code.repeatUntil(
        index,
        count,
        () -> {
          code.load(list).load(index).invoke(List.class, "get", Object.class, int.class);
          emitWrite(elementType, output, code.castTo(rawType).storeNew(rawType));
        });
  }

  private int emitReadList(AnnotatedType elementType, int input) {
    int count =
        code.load(input).invoke(WireReader.class, "readCount", int.class).storeNew(int.class);
    code.load(input).load(count);
    code.invokeStatic(TypeCodec.class, "createList", List.class, WireReader.class, int.class);
    int list = code.storeNew(List.class);
    code.repeatUntil(
        code.pushZero(int.class).storeNew(int.class),
        count,
        () -> {
          int element = emitRead(elementType, input);
          code.load(list).load(element).invoke(List.class, "add", boolean.class, Object.class);
          code.discardValue();
        });
    return list;
  }

  private static @Nullable Addition findAddition(RecordComponent component) {
    Since since = component.getAnnotation(Since.class);
    return since == null ? null : new Addition(Addition.getSection(since), since.ignorable());
  }

  private static boolean isNullable(AnnotatedType type) {
    return type.isAnnotationPresent(Nullable.class);
  }

  private static @Nullable String getStreamSuffix(AnnotatedType type) {
    return type.isAnnotationPresent(Fixed.class)
        ? "FixedLong"
        : STREAM_METHODS.get(unboxType(getRawType(type)));
  }

  private static Class<?> getRawType(AnnotatedType type) {
    return type instanceof AnnotatedParameterizedType ? List.class : (Class<?>) type.getType();
  }

  private static Class<?> unboxType(Class<?> type) {
    return MethodType.methodType(type).unwrap().returnType();
  }
}
