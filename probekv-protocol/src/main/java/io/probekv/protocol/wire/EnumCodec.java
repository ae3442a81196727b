package io.probekv.protocol.wire;

/** Encodes an enum constant as its ordinal, in one byte. */
@SuppressWarnings("EnumOrdinal") // The ordinal is the documented encoding.
final class EnumCodec extends TypeCodec {
  private final Object[] constants;

  /** The section that added each constant. */
  private final int[] sections;

  EnumCodec(Class<?> type) throws NoSuchFieldException {
    constants = type.getEnumConstants();
    sections = new int[constants.length];
    for (int i = 0; i < constants.length; i++) {
      String name = ((Enum<?>) constants[i]).name();
      sections[i] = Addition.getSection(type.getField(name).getAnnotation(Since.class));
    }
  }

  @Override
  public void writeValue(WireWriter output, Object value) {
    int ordinal = ((Enum<?>) value).ordinal();
    EnvelopeWriter.requireSection(output, sections[ordinal]);
    output.writeByte(ordinal);
  }

  @Override
  public Object readValue(WireReader input) {
    int ordinal = input.readByte();
    EnvelopeReader.requireSection(input, sections[ordinal]);
    return constants[ordinal];
  }
}
