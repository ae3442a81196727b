package io.probekv.protocol.wire;

import io.probekv.protocol.Write;

/**
 * The encoding of a write inside a {@code WriteList}: as in a message, but with its {@link Since}
 * components in line instead of in an envelope. It is never sent or stored.
 */
public final class InlineWrites {
  static final TypeCodec CODEC = TypeCodecs.getCodec(Write.class);

  private InlineWrites() {}

  public static void write(WireWriter output, Write write) {
    output.sectionNumber = Integer.MAX_VALUE;
    CODEC.writeValue(output, write);
  }

  public static Write read(byte[] buffer, int offset) {
    WireReader input = new WireReader(buffer, offset, buffer.length - offset);
    input.sectionNumber = Integer.MAX_VALUE;
    return (Write) CODEC.readChecked(input);
  }
}
