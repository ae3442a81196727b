package io.probekv.protocol.wire;

/** Creates the codec of each record, enum and sealed type once. */
final class TypeCodecs {
  private static final ClassValue<TypeCodec> CODECS =
      new ClassValue<>() {
        @Override
        protected TypeCodec computeValue(Class<?> type) {
          try {
            return createCodec(type);
          } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot access " + type, e);
          }
        }
      };

  private TypeCodecs() {}

  static TypeCodec getCodec(Class<?> type) {
    return CODECS.get(type);
  }

  private static TypeCodec createCodec(Class<?> type) throws ReflectiveOperationException {
    if (type.isRecord()) {
      return RecordCodecGenerator.generateCodec(type);
    }
    if (type.isEnum()) {
      return new EnumCodec(type);
    }
    if (type.isSealed()) {
      return new VariantCodec(type);
    }
    throw new IllegalArgumentException("no encoding for " + type);
  }
}
