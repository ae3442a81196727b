package io.probekv.protocol.wire;

import static io.probekv.protocol.wire.ClassAssembler.writeShorts;

import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Writes the bytecode of one method of a {@link ClassAssembler}. Its values are {@code boolean},
 * {@code int}, {@code long} or references. A local is named by its index in declaration order.
 *
 * <p>The operand stack must be empty where a block starts and ends. So a stack map frame is just
 * the list of the locals in scope.
 */
final class MethodAssembler {
  private static final int ACONST_NULL = 1;
  private static final int ICONST_0 = 3;
  private static final int LCONST_0 = 9;
  private static final int SIPUSH = 17;
  private static final int LDC_W = 19;
  private static final int ILOAD = 21;
  private static final int AALOAD = 50;
  private static final int ISTORE = 54;
  private static final int POP = 87;
  private static final int DUP = 89;
  private static final int IINC = 132;
  private static final int IFEQ = 153;
  private static final int IF_ICMPGE = 162;
  private static final int GOTO = 167;
  private static final int IRETURN = 172;
  private static final int RETURN = 177;
  private static final int GETSTATIC = 178;
  private static final int PUTSTATIC = 179;
  private static final int INVOKEVIRTUAL = 182;
  private static final int INVOKESPECIAL = 183;
  private static final int INVOKESTATIC = 184;
  private static final int INVOKEINTERFACE = 185;
  private static final int NEW = 187;
  private static final int CHECKCAST = 192;
  private static final int WIDE = 196;
  private static final int IFNULL = 198;

  // The codes of a stack map frame.
  private static final int FULL_FRAME = 255;
  private static final int INTEGER_ITEM = 1;
  private static final int LONG_ITEM = 4;
  private static final int OBJECT_ITEM = 7;

  /** Exceeds the operands of any instruction that does not take them all from locals. */
  private static final int EXTRA_STACK_SLOTS = 6;

  private final ClassAssembler owner;
  private final WireWriter code = new WireWriter(256);
  private final List<Class<?>> locals;
  private final TreeMap<Integer, List<Class<?>>> framesByOffset = new TreeMap<>();
  private int maxLocalSlots;

  /** The first of {@code parameterTypes} is that of {@code this}, unless the method is static. */
  MethodAssembler(ClassAssembler owner, Class<?>... parameterTypes) {
    this.owner = owner;
    locals = new ArrayList<>(List.of(parameterTypes));
    maxLocalSlots = getSlot(locals.size());
  }

  MethodAssembler load(int local) {
    return accessLocal(ILOAD, local);
  }

  MethodAssembler store(int local) {
    return accessLocal(ISTORE, local);
  }

  /** Stores the top of the stack in a new local, which lasts until the end of the block. */
  int storeNew(Class<?> type) {
    locals.add(type);
    maxLocalSlots = Math.max(maxLocalSlots, getSlot(locals.size()));
    store(locals.size() - 1);
    return locals.size() - 1;
  }

  /** Pushes 0, false or null. */
  MethodAssembler pushZero(Class<?> type) {
    return emit(type == long.class ? LCONST_0 : type.isPrimitive() ? ICONST_0 : ACONST_NULL);
  }

  MethodAssembler pushPoolEntry(int poolIndex) {
    return emit(LDC_W, poolIndex);
  }

  MethodAssembler pushConstant(Class<?> type, Object value) {
    return emit(GETSTATIC, owner.addConstant(type, value));
  }

  MethodAssembler putStatic(int poolIndex) {
    return emit(PUTSTATIC, poolIndex);
  }

  MethodAssembler loadElement(int index) {
    return emit(SIPUSH, index).emit(AALOAD);
  }

  MethodAssembler castTo(Class<?> type) {
    return emit(CHECKCAST, owner.internClass(type));
  }

  MethodAssembler discardValue() {
    return emit(POP);
  }

  /** Pushes an object twice, for {@link #invokeConstructor} to consume once. */
  MethodAssembler allocateObject(Class<?> type) {
    return emit(NEW, owner.internClass(type)).emit(DUP);
  }

  MethodAssembler invokeConstructor(Class<?> type, Class<?>... parameters) {
    return emit(INVOKESPECIAL, internMethod(type, "<init>", void.class, parameters));
  }

  MethodAssembler invokeStatic(
      Class<?> type, String name, Class<?> result, Class<?>... parameters) {
    return emit(INVOKESTATIC, internMethod(type, name, result, parameters));
  }

  /** A method of an interface must have no {@code long} parameter. */
  MethodAssembler invoke(Class<?> type, String name, Class<?> result, Class<?>... parameters) {
    int method = internMethod(type, name, result, parameters);
    return type.isInterface()
        ? emit(INVOKEINTERFACE, method, (parameters.length + 1) << Byte.SIZE)
        : emit(INVOKEVIRTUAL, method);
  }

  MethodAssembler returnValue(Class<?> type) {
    return emit(type == void.class ? RETURN : IRETURN + getOpcodeOffset(type));
  }

  /** Pops a boolean, and runs the code that {@code block} assembles if it is true. */
  void runIfTrue(Runnable block) {
    skipBlock(IFEQ, block);
  }

  void runIfNotNull(int local, Runnable block) {
    load(local).skipBlock(IFNULL, block);
  }

  /** Runs the code that {@code block} assembles, and increments {@code index} up to {@code end}. */
  void repeatUntil(int index, int end, Runnable block) {
    int startOffset = markBranchTarget();
    load(index).load(end);
    skipBlock(
        IF_ICMPGE,
        () -> {
          block.run();
          emit(WIDE).emit(IINC, getSlot(index), 1);
          emit(GOTO, startOffset - code.size());
        });
  }

  /** Returns the contents of the method's {@code Code} attribute. */
  WireWriter toAttributeBody() {
    WireWriter body = new WireWriter(code.size() + 256);
    writeShorts(body, maxLocalSlots + EXTRA_STACK_SLOTS, maxLocalSlots);
    body.writeFixedInt(code.size());
    body.writeRaw(code.getBuffer(), 0, code.size());
    writeShorts(body, 0, 1); // No exception handler, and one attribute.
    owner.writeAttribute(body, "StackMapTable", encodeFrames());
    return body;
  }

  private WireWriter encodeFrames() {
    WireWriter output = new WireWriter(256);
    writeShorts(output, framesByOffset.size());
    int previousOffset = -1;
    for (var frame : framesByOffset.entrySet()) {
      output.writeByte(FULL_FRAME);
      writeShorts(output, frame.getKey() - previousOffset - 1, frame.getValue().size());
      for (Class<?> type : frame.getValue()) {
        if (type.isPrimitive()) {
          output.writeByte(type == long.class ? LONG_ITEM : INTEGER_ITEM);
        } else {
          output.writeByte(OBJECT_ITEM);
          writeShorts(output, owner.internClass(type));
        }
      }
      writeShorts(output, 0); // The stack is empty.
      previousOffset = frame.getKey();
    }
    return output;
  }

  /** Emits a {@code branch} to the end of {@code block}. */
  private void skipBlock(int branch, Runnable block) {
    int branchOffset = code.size();
    int localCount = locals.size();
    emit(branch, 0);
    block.run();
    locals.subList(localCount, locals.size()).clear();
    int distance = markBranchTarget() - branchOffset;
    code.getBuffer()[branchOffset + 1] = (byte) (distance >> Byte.SIZE);
    code.getBuffer()[branchOffset + 2] = (byte) distance;
  }

  /** Of nested blocks that end together, the outermost has the fewest locals and marks last. */
  private int markBranchTarget() {
    framesByOffset.put(code.size(), List.copyOf(locals));
    return code.size();
  }

  private MethodAssembler accessLocal(int intOpcode, int local) {
    int opcode = intOpcode + getOpcodeOffset(locals.get(local));
    int slot = getSlot(local);
    // The short form keeps a method within the JIT compiler's limit for inlining.
    return slot <= 0xFF ? emit(opcode).emit(slot) : emit(WIDE).emit(opcode, slot);
  }

  private int getSlot(int local) {
    int slot = 0;
    for (int i = 0; i < local; i++) {
      slot += locals.get(i) == long.class ? 2 : 1;
    }
    return slot;
  }

  /** Returns the distance of an instruction for {@code type} from the same for {@code int}. */
  private static int getOpcodeOffset(Class<?> type) {
    return type == long.class ? 1 : type.isPrimitive() ? 0 : 4;
  }

  private int internMethod(Class<?> type, String name, Class<?> result, Class<?>... parameters) {
    return owner.internMethod(type, name, MethodType.methodType(result, parameters));
  }

  private MethodAssembler emit(int opcode, int... operands) {
    code.writeByte(opcode);
    writeShorts(code, operands);
    return this;
  }
}
