package io.probekv.protocol.wire;

import java.util.IdentityHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes a value of a sealed type as its {@link Tag} and its record. */
final class VariantCodec extends TypeCodec {
  /** The 256th value starts an envelope. */
  private static final int TAG_COUNT = 255;

  private record Variant(int tag, int section, TypeCodec codec) {}

  private final @Nullable Variant[] variantsByTag = new Variant[TAG_COUNT];
  private final IdentityHashMap<Class<?>, Variant> variantsByClass = new IdentityHashMap<>();

  VariantCodec(Class<?> sealedType) {
    for (Class<?> type : Variants.listVariants(sealedType)) {
      int tag = Variants.getTag(type);
      if (variantsByTag[tag] != null) {
        throw new IllegalArgumentException(type + " reuses tag " + tag);
      }
      int section = Addition.getSection(type.getAnnotation(Since.class));
      Variant variant = new Variant(tag, section, TypeCodecs.getCodec(type));
      variantsByTag[tag] = variant;
      variantsByClass.put(type, variant);
    }
  }

  @Override
  public void writeValue(WireWriter output, Object value) {
    Variant variant = Objects.requireNonNull(variantsByClass.get(value.getClass()));
    EnvelopeWriter.requireSection(output, variant.section());
    output.writeByte(variant.tag());
    variant.codec().writeValue(output, value);
  }

  @Override
  public Object readValue(WireReader input) {
    int tag = input.readByte();
    Variant variant = tag < TAG_COUNT ? variantsByTag[tag] : null;
    if (variant == null) {
      throw new MalformedMessageException("unknown tag " + tag);
    }
    EnvelopeReader.requireSection(input, variant.section());
    return variant.codec().readValue(input);
  }
}
