package io.probekv.protocol.wire;

/**
 * The binary encoding of a record or of a sealed hierarchy of records, derived from its
 * declaration.
 *
 * <p>Components are written in declaration order without names, so reordering components or enum
 * constants changes the format. Supported types: {@code boolean}, {@code int}, {@code long} (see
 * {@link Fixed}), {@code byte[]}, {@code int[]}, {@code long[]}, {@code String}, enums, {@code
 * List}, records, sealed interfaces whose records have a {@link Tag}, {@code Key}, and any
 * reference type marked {@code @Nullable}. Types must not be recursive. Instances are thread-safe
 * and expensive to create: keep them in static fields.
 */
public final class Codec<T> {
  private final Class<T> type;
  private final TypeCodec codec;

  private Codec(Class<T> type) {
    this.type = type;
    this.codec = CodecCompiler.compileClass(type).eraseType();
  }

  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(type);
  }

  public void write(WireWriter output, T value) {
    codec.writeValue(output, value);
  }

  /** Reads one value, or throws {@link MalformedMessageException}. */
  public T read(WireReader input) {
    return type.cast(codec.readValue(input));
  }

  public byte[] encode(T value) {
    WireWriter output = new WireWriter(128);
    write(output, value);
    return output.toByteArray();
  }

  /** Decodes {@code bytes} as exactly one value, or throws {@link MalformedMessageException}. */
  public T decode(byte[] bytes) {
    WireReader input = new WireReader(bytes);
    T value = read(input);
    if (input.hasRemaining()) {
      throw new MalformedMessageException(
          input.getRemainingBytes() + " bytes follow the " + type.getSimpleName());
    }
    return value;
  }
}
