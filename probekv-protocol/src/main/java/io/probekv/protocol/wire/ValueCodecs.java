package io.probekv.protocol.wire;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The encodings that need a loop or a lookup. {@link CodecCompiler} finds them by name. */
final class ValueCodecs {
  /** A list starts no larger than this, so a false count cannot allocate more than its elements. */
  private static final int MAX_INITIAL_CAPACITY = 1024;

  private static final long[] NO_LONGS = {};

  private static final ClassValue<Integer> TAGS =
      new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
          return Objects.requireNonNull(type.getAnnotation(Tag.class), type + " has no @Tag")
              .value();
        }
      };

  /**
   * An enum of which some constants have a {@link Since}. {@code sections} is indexed by ordinal.
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record ExtendedEnum(int[] sections, TypeCodec codec) {
    @SuppressWarnings("EnumOrdinal") // The ordinal is the documented encoding.
    int getSection(Object constant) {
      return sections[((Enum<?>) constant).ordinal()];
    }
  }

  private ValueCodecs() {}

  static int getTag(Class<?> type) {
    return TAGS.get(type);
  }

  static void writeKey(WireWriter output, Key key) {
    output.writeKey(key, key.getStripeIndex());
  }

  static Key readKey(WireReader input) {
    int length = input.readVarInt();
    int stripeIndex = WireReader.toStripeIndex(length);
    return stripeIndex == 0
        ? Key.wrap(input.readRaw(length))
        : Key.wrap(input.readBytes()).getStripe(stripeIndex);
  }

  static void writeWrites(WireWriter output, WriteList writes) {
    if (writes.hasAdditions()) {
      writeList(InlineWrites.CODEC, output, writes);
    } else {
      output.writeVarInt(writes.size());
      writes.writeBody(output);
    }
  }

  static WriteList readWrites(WireReader input) {
    int count = input.readCount();
    WriteList writes = WriteList.tryRead(input, count);
    if (writes != null) {
      return writes;
    }
    WriteList.Builder builder = new WriteList.Builder();
    for (int i = 0; i < count; i++) {
      builder.append((Write) InlineWrites.CODEC.readValue(input));
    }
    return builder.build();
  }

  static void writeInts(WireWriter output, int[] values) {
    output.writeVarInt(values.length);
    for (int value : values) {
      output.writeVarInt(value);
    }
  }

  static int[] readInts(WireReader input) {
    int[] values = new int[input.readCount()];
    for (int i = 0; i < values.length; i++) {
      values[i] = input.readVarInt();
    }
    return values;
  }

  static void writeLongs(WireWriter output, long[] values) {
    output.writeVarInt(values.length);
    for (long value : values) {
      output.writeVarLong(value);
    }
  }

  static long[] readLongs(WireReader input) {
    int count = input.readCount();
    long[] values = count == 0 ? NO_LONGS : new long[count];
    for (int i = 0; i < count; i++) {
      values[i] = input.readVarLong();
    }
    return values;
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is the documented encoding.
  static void writeEnum(Object[] constants, WireWriter output, Enum<?> value) {
    output.writeByte(Objects.checkIndex(value.ordinal(), constants.length));
  }

  static Object readEnum(Object[] constants, WireReader input) {
    return constants[input.readByte()];
  }

  static void writeExtendedEnum(ExtendedEnum type, WireWriter output, Object value) {
    EnvelopeWriter.requireSection(output, type.getSection(value));
    type.codec().writeValue(output, value);
  }

  static Object readExtendedEnum(ExtendedEnum type, WireReader input) {
    Object value = type.codec().readValue(input);
    EnvelopeReader.requireSection(input, type.getSection(value));
    return value;
  }

  static void writeAddedVariant(Addition addition, WireWriter output, Object value) {
    EnvelopeWriter.requireSection(output, addition.section());
    addition.codec().writeValue(output, value);
  }

  static Object readAddedVariant(Addition addition, WireReader input) {
    EnvelopeReader.requireSection(input, addition.section());
    return addition.codec().readValue(input);
  }

  static void writeAddedComponent(Addition addition, WireWriter output, Object value) {
    EnvelopeWriter.writeComponent(addition, output, value);
  }

  static @Nullable Object readAddedComponent(Addition addition, WireReader input) {
    return EnvelopeReader.readComponent(addition, input);
  }

  static void writeList(TypeCodec element, WireWriter output, List<?> values) {
    output.writeVarInt(values.size());
    for (int i = 0; i < values.size(); i++) {
      element.writeValue(output, values.get(i));
    }
  }

  @SuppressWarnings("MixedMutabilityReturnType") // Only a reader that shares its buffer allows it.
  static List<?> readList(TypeCodec element, WireReader input) {
    int count = input.readCount();
    if (count == 0 && input.isBufferShared()) {
      return Collections.emptyList();
    }
    List<Object> values = new ArrayList<>(Math.min(count, MAX_INITIAL_CAPACITY));
    for (int i = 0; i < count; i++) {
      values.add(element.readValue(input));
    }
    return values;
  }

  static void writeNullable(TypeCodec present, WireWriter output, @Nullable Object value) {
    output.writeBoolean(value != null);
    if (value != null) {
      present.writeValue(output, value);
    }
  }

  static @Nullable Object readNullable(TypeCodec present, WireReader input) {
    return input.readBoolean() ? present.readValue(input) : null;
  }

  static void writeVariant(TypeCodec[] codecsByTag, WireWriter output, Object value) {
    int tag = getTag(value.getClass());
    output.writeByte(tag);
    codecsByTag[tag].writeValue(output, value);
  }

  static Object readVariant(TypeCodec[] codecsByTag, WireReader input) {
    int tag = input.readByte();
    if (tag >= codecsByTag.length || codecsByTag[tag] == null) {
      throw new MalformedMessageException("unknown tag " + tag);
    }
    return codecsByTag[tag].readValue(input);
  }
}
