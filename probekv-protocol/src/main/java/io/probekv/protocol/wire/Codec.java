package io.probekv.protocol.wire;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The binary encoding of a record or of a sealed hierarchy of records, derived from its
 * declaration.
 *
 * <p>Components are written in declaration order without names, so reordering components or enum
 * constants changes the format. A released type changes only by {@link Since} additions. Supported
 * types: {@code boolean}, {@code int}, {@code long} (see {@link Fixed}), {@code byte[]}, {@code
 * int[]}, {@code long[]}, {@code String}, enums, {@code List}, records, sealed interfaces whose
 * records have a {@link Tag}, {@code Key}, {@code WriteList}, and any reference type marked
 * {@code @Nullable}. Types must not be recursive, and must be in this class's module. Instances are
 * thread-safe and expensive to create: keep them in static fields.
 */
public final class Codec<T> {
  /** Starts an envelope. No tag, boolean, enum or shortest varint starts with these bytes. */
  private static final byte[] SHORT_MARKER = {(byte) 0xFF, 0};

  /** The marker of a type that starts with a {@link Fixed} long, which can have any bytes. */
  private static final byte[] LONG_MARKER = Arrays.copyOf(SHORT_MARKER, Long.BYTES);

  private final Class<T> type;
  private final TypeCodec codec;
  private final byte[] marker;

  private Codec(Class<T> type) {
    this.type = type;
    this.codec = TypeCodecs.getCodec(type);
    this.marker = startsWithFixedLong(type) ? LONG_MARKER : SHORT_MARKER;
  }

  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(type);
  }

  public void write(WireWriter output, T value) {
    int startOffset = output.size();
    try {
      codec.writeValue(output, value);
      if (output.envelope != null || output.hasBytesAt(startOffset, marker)) {
        output.getOrCreateEnvelope().wrapBody(output, startOffset, marker);
      }
    } finally {
      if (output.envelope != null) {
        output.envelope.clear();
      }
    }
  }

  /** Reads one value, or throws {@link MalformedMessageException}. */
  public T read(WireReader input) {
    return read(input, ClusterVersions.getNewestSupported());
  }

  /** Reads one value as a build does whose newest cluster version is {@code maxVersion}. */
  public T read(WireReader input, int maxVersion) {
    return type.cast(
        input.trySkipPrefix(marker)
            ? new EnvelopeReader(input, maxVersion).readValue(codec)
            : codec.readChecked(input));
  }

  /** Returns a reader of the first components of the value in {@code bytes}. */
  public WireReader openBody(byte[] bytes) {
    WireReader input = new WireReader(bytes);
    return input.trySkipPrefix(marker)
        ? new EnvelopeReader(input, ClusterVersions.getNewestSupported()).getBody()
        : input;
  }

  public byte[] encode(T value) {
    return encode(value, 128);
  }

  /** Likewise, for a value whose encoding has about {@code expectedBytes}. */
  public byte[] encode(T value, int expectedBytes) {
    WireWriter output = new WireWriter(expectedBytes);
    write(output, value);
    return output.toByteArray();
  }

  /** Decodes {@code bytes} as exactly one value, or throws {@link MalformedMessageException}. */
  public T decode(byte[] bytes) {
    return decode(new WireReader(bytes));
  }

  /** Likewise, for the rest of {@code input}. */
  public T decode(WireReader input) {
    T value = read(input);
    if (input.hasRemaining()) {
      throw new MalformedMessageException(
          input.getRemainingBytes() + " bytes follow the " + type.getSimpleName());
    }
    return value;
  }

  private static boolean startsWithFixedLong(Class<?> type) {
    return type.isRecord()
        && Arrays.stream(type.getRecordComponents())
            .filter(component -> !component.isAnnotationPresent(Since.class))
            .limit(1)
            .anyMatch(
                first ->
                    !first.getAnnotatedType().isAnnotationPresent(Nullable.class)
                        && (first.getAnnotatedType().isAnnotationPresent(Fixed.class)
                            || startsWithFixedLong(first.getType())));
  }
}
