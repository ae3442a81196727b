package io.probekv.core.shard.data;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Accesses the numeric fields of records in memory. No such record is stored or sent. */
final class Bytes {
  private static final VarHandle CHAR =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Bytes() {}

  static int getChar(byte[] bytes, int offset) {
    return (char) CHAR.get(bytes, offset);
  }

  static void setChar(byte[] bytes, int offset, int value) {
    CHAR.set(bytes, offset, (char) value);
  }

  static int getInt(byte[] bytes, int offset) {
    return (int) INT.get(bytes, offset);
  }

  static void setInt(byte[] bytes, int offset, int value) {
    INT.set(bytes, offset, value);
  }

  static long getLong(byte[] bytes, int offset) {
    return (long) LONG.get(bytes, offset);
  }

  static void setLong(byte[] bytes, int offset, long value) {
    LONG.set(bytes, offset, value);
  }

  /** {@code alignment} is a power of two. */
  static int alignUp(int sizeBytes, int alignment) {
    return (sizeBytes + alignment - 1) & -alignment;
  }
}
