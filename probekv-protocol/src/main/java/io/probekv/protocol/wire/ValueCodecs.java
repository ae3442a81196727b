package io.probekv.protocol.wire;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteList;

/**
 * The encodings of the built-in types that {@link WireWriter} lacks. Like {@link TypeCodec}, it is
 * public only for generated classes, which call its methods by name.
 */
public final class ValueCodecs {
  private static final long[] NO_LONGS = {};

  private ValueCodecs() {}

  public static void writeKey(WireWriter output, Key key) {
    output.writeKey(key, key.getStripeIndex());
  }

  public static Key readKey(WireReader input) {
    int length = input.readVarInt();
    int stripeIndex = WireReader.toStripeIndex(length);
    return stripeIndex == 0
        ? Key.wrap(input.readRaw(length))
        : Key.wrap(input.readBytes()).getStripe(stripeIndex);
  }

  public static void writeWrites(WireWriter output, WriteList writes) {
    output.writeVarInt(writes.size());
    if (writes.hasAdditions()) {
      writes.forEach(write -> InlineWrites.CODEC.writeValue(output, write));
    } else {
      writes.writeBody(output);
    }
  }

  public static WriteList readWrites(WireReader input) {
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

  public static void writeInts(WireWriter output, int[] values) {
    output.writeVarInt(values.length);
    for (int value : values) {
      output.writeVarInt(value);
    }
  }

  public static int[] readInts(WireReader input) {
    int[] values = new int[input.readCount()];
    for (int i = 0; i < values.length; i++) {
      values[i] = input.readVarInt();
    }
    return values;
  }

  public static void writeLongs(WireWriter output, long[] values) {
    output.writeVarInt(values.length);
    for (long value : values) {
      output.writeVarLong(value);
    }
  }

  public static long[] readLongs(WireReader input) {
    int count = input.readCount();
    long[] values = count == 0 ? NO_LONGS : new long[count];
    for (int i = 0; i < count; i++) {
      values[i] = input.readVarLong();
    }
    return values;
  }
}
