package io.probekv.protocol.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes and loads the class file of one {@link TypeCodec}, as chapter 4 of the JVM specification
 * defines it. A bytecode library would become a dependency of every application with the client.
 */
final class ClassAssembler {
  private static final int MAGIC = 0xCAFEBABE;
  private static final int JAVA_17 = 61;
  private static final int PUBLIC = 0x1;
  private static final int STATIC = 0x8;
  private static final int FINAL = 0x10;

  // The tags of the constant pool.
  private static final int UTF8 = 1;
  private static final int CLASS = 7;
  private static final int STRING = 8;
  private static final int FIELD = 9;
  private static final int METHOD = 10;
  private static final int INTERFACE_METHOD = 11;
  private static final int NAME_AND_TYPE = 12;

  private record StaticField(Class<?> type, Object value) {}

  private final Class<?> host;
  private final WireWriter pool = new WireWriter(1024);
  private final Map<String, Integer> poolIndexes = new HashMap<>();
  private final List<StaticField> fields = new ArrayList<>();
  private final WireWriter methods = new WireWriter(1024);
  private final int thisClass;
  private int methodCount;

  /** Starts a class that may use the private members of {@code host}. */
  ClassAssembler(Class<?> host) {
    this.host = host;
    thisClass = internEntry(CLASS, internText(toInternalName(host) + "$Codec"));
  }

  /** Adds a static final field, which the JIT compiler folds, and returns its pool index. */
  int addConstant(Class<?> type, Object value) {
    fields.add(new StaticField(type, value));
    return internField(fields.size() - 1);
  }

  /** Adds a public method. The types of its {@code code}'s first locals are its parameters. */
  void addMethod(String name, MethodType type, MethodAssembler code) {
    addMethod(PUBLIC, name, type, code);
  }

  TypeCodec createInstance() throws ReflectiveOperationException {
    MethodAssembler constructor = new MethodAssembler(this, TypeCodec.class);
    constructor.load(0).invokeConstructor(TypeCodec.class).returnValue(void.class);
    addMethod("<init>", MethodType.methodType(void.class), constructor);
    addMethod(STATIC, "<clinit>", MethodType.methodType(void.class), assembleInitializer());
    Object[] classData = fields.stream().map(StaticField::value).toArray();
    Class<?> type =
        MethodHandles.privateLookupIn(host, MethodHandles.lookup())
            .defineHiddenClassWithClassData(
                toByteArray(), classData, true, MethodHandles.Lookup.ClassOption.NESTMATE)
            .lookupClass();
    return (TypeCodec) type.getConstructor().newInstance();
  }

  int internClass(Class<?> type) {
    return internEntry(CLASS, internText(toInternalName(type)));
  }

  int internString(String value) {
    return internEntry(STRING, internText(value));
  }

  int internMethod(Class<?> owner, String name, MethodType type) {
    return internEntry(
        owner.isInterface() ? INTERFACE_METHOD : METHOD,
        internClass(owner),
        internEntry(NAME_AND_TYPE, internText(name), internText(type.descriptorString())));
  }

  /** Appends an attribute with {@code name} and {@code body} to {@code output}. */
  void writeAttribute(WireWriter output, String name, WireWriter body) {
    writeShorts(output, internText(name));
    output.writeFixedInt(body.size());
    output.writeRaw(body.getBuffer(), 0, body.size());
  }

  static void writeShorts(WireWriter output, int... values) {
    for (int value : values) {
      output.writeByte(value >> Byte.SIZE);
      output.writeByte(value);
    }
  }

  /** Copies the class data to the static fields. */
  private MethodAssembler assembleInitializer() {
    MethodAssembler code = new MethodAssembler(this);
    code.invokeStatic(MethodHandles.class, "lookup", MethodHandles.Lookup.class)
        .pushPoolEntry(internString("_"))
        .pushPoolEntry(internClass(Object[].class))
        .invokeStatic(
            MethodHandles.class,
            "classData",
            Object.class,
            MethodHandles.Lookup.class,
            String.class,
            Class.class)
        .castTo(Object[].class);
    int classData = code.storeNew(Object[].class);
    for (int i = 0; i < fields.size(); i++) {
      code.load(classData).loadElement(i).castTo(fields.get(i).type()).putStatic(internField(i));
    }
    return code.returnValue(void.class);
  }

  private void addMethod(int flags, String name, MethodType type, MethodAssembler code) {
    methodCount++;
    writeShorts(methods, flags, internText(name), internText(type.descriptorString()), 1);
    writeAttribute(methods, "Code", code.toAttributeBody());
  }

  private byte[] toByteArray() {
    // This part comes after the pool, but adds entries to it.
    WireWriter members = new WireWriter(methods.size() + 64);
    writeShorts(members, PUBLIC | FINAL, thisClass, internClass(TypeCodec.class), 0, fields.size());
    for (int i = 0; i < fields.size(); i++) {
      writeShorts(members, STATIC | FINAL, internFieldName(i), internFieldType(i), 0);
    }
    writeShorts(members, methodCount);
    members.writeRaw(methods.getBuffer(), 0, methods.size());
    writeShorts(members, 0);

    WireWriter file = new WireWriter(pool.size() + members.size() + 16);
    file.writeFixedInt(MAGIC);
    writeShorts(file, 0, JAVA_17, poolIndexes.size() + 1);
    file.writeRaw(pool.getBuffer(), 0, pool.size());
    file.writeRaw(members.getBuffer(), 0, members.size());
    return file.toByteArray();
  }

  private int internField(int fieldIndex) {
    return internEntry(
        FIELD,
        thisClass,
        internEntry(NAME_AND_TYPE, internFieldName(fieldIndex), internFieldType(fieldIndex)));
  }

  private int internFieldName(int fieldIndex) {
    return internText("CONSTANT_" + fieldIndex);
  }

  private int internFieldType(int fieldIndex) {
    return internText(fields.get(fieldIndex).type().descriptorString());
  }

  /** Identifiers have no character for which the JVM's UTF-8 differs from the standard one. */
  private int internText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    WireWriter entry = new WireWriter(bytes.length + 3);
    entry.writeByte(UTF8);
    writeShorts(entry, bytes.length);
    entry.writeRaw(bytes, 0, bytes.length);
    return internBytes(entry);
  }

  private int internEntry(int tag, int... references) {
    WireWriter entry = new WireWriter(5);
    entry.writeByte(tag);
    writeShorts(entry, references);
    return internBytes(entry);
  }

  private int internBytes(WireWriter entry) {
    String key = new String(entry.getBuffer(), 0, entry.size(), StandardCharsets.ISO_8859_1);
    Integer existingIndex = poolIndexes.putIfAbsent(key, poolIndexes.size() + 1);
    if (existingIndex != null) {
      return existingIndex;
    }
    pool.writeRaw(entry.getBuffer(), 0, entry.size());
    return poolIndexes.size();
  }

  private static String toInternalName(Class<?> type) {
    return type.getName().replace('.', '/');
  }
}
