package io.probekv.protocol.wire;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;

/**
 * The method handles that encode one type T.
 *
 * @param writer has type {@code (WireWriter, T) void}
 * @param reader has type {@code (WireReader) T}
 */
record TypeCodec(MethodHandle writer, MethodHandle reader) {
  TypeCodec castTo(Class<?> type) {
    return new TypeCodec(
        writer.asType(MethodType.methodType(void.class, WireWriter.class, type)),
        reader.asType(MethodType.methodType(type, WireReader.class)));
  }

  /** Returns the form on which {@link #writeValue} and {@link #readValue} may be called. */
  TypeCodec eraseType() {
    return castTo(Object.class);
  }

  void writeValue(WireWriter output, Object value) {
    try {
      writer.invokeExact(output, value);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot encode " + value.getClass().getName(), e);
    }
  }

  Object readValue(WireReader input) {
    try {
      return (Object) reader.invokeExact(input);
    } catch (MalformedMessageException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new MalformedMessageException("invalid component: " + e.getMessage(), e);
    }
  }
}
