package io.probekv.protocol.wire;

import org.jspecify.annotations.Nullable;

/** Reads what {@link EnvelopeWriter} wrote, and skips the sections after its own version. */
final class EnvelopeReader {
  /** What an omitted section holds. It exceeds the default of any one component. */
  private static final byte[] ZEROS = new byte[1024];

  private final int maxSection;
  private final WireReader body;

  /** Indexed by the section's number. */
  private final @Nullable WireReader[] sections;

  /** Consumes one envelope from {@code input}, which is just after the marker. */
  EnvelopeReader(WireReader input, int maxClusterVersion) {
    maxSection = Addition.getLastSection(maxClusterVersion);
    sections = new WireReader[maxSection + 1];
    int requiredSection = input.readVarInt();
    body = initializeSection(input.readSlice(), Addition.BODY_SECTION);
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      int number = input.readVarInt();
      WireReader section = input.readSlice();
      if (number > Addition.BODY_SECTION && number <= maxSection) {
        sections[number] = initializeSection(section, number);
      }
    }
    if (Integer.compareUnsigned(requiredSection, maxSection) > 0) {
      throw new UnsupportedVersionException(requiredSection, maxSection);
    }
  }

  WireReader getBody() {
    return body;
  }

  Object readValue(TypeCodec codec) {
    Object value = codec.readValue(body);
    boolean hasUnreadBytes = body.hasRemaining();
    for (WireReader section : sections) {
      hasUnreadBytes |= section != null && section.hasRemaining();
    }
    if (hasUnreadBytes) {
      throw new MalformedMessageException("the envelope has bytes that belong to no component");
    }
    return value;
  }

  static @Nullable Object readComponent(Addition addition, WireReader input) {
    if (addition.section() <= input.sectionNumber) {
      return addition.codec().readValue(input);
    }
    EnvelopeReader envelope = input.envelope;
    WireReader section =
        envelope == null || addition.section() > envelope.maxSection
            ? null
            : envelope.sections[addition.section()];
    if (section != null) {
      return addition.codec().readValue(section);
    }
    if (addition.sharedDefault() != Addition.NO_SHARED_DEFAULT) {
      return addition.sharedDefault();
    }
    return readDefault(addition.codec(), addition.section(), envelope);
  }

  /** Returns the value of a component whose section is omitted from {@code envelope}. */
  static @Nullable Object readDefault(
      TypeCodec codec, int sectionNumber, @Nullable EnvelopeReader envelope) {
    WireReader section = new WireReader(ZEROS);
    section.envelope = envelope;
    section.sectionNumber = sectionNumber;
    return codec.readValue(section);
  }

  /** Refuses a variant or constant of section {@code number} that its sender did not declare. */
  static void requireSection(WireReader input, int number) {
    int maxSection = input.envelope == null ? Addition.BODY_SECTION : input.envelope.maxSection;
    if (number > Math.max(maxSection, input.sectionNumber)) {
      throw new UnsupportedVersionException(number, maxSection);
    }
  }

  private WireReader initializeSection(WireReader section, int number) {
    section.envelope = this;
    section.sectionNumber = number;
    return section;
  }
}
