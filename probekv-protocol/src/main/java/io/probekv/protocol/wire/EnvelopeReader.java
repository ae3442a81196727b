package io.probekv.protocol.wire;

import org.jspecify.annotations.Nullable;

/** Reads what {@link EnvelopeWriter} wrote, and skips the sections after its own version. */
final class EnvelopeReader {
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
    Object value = codec.readChecked(body);
    boolean hasUnreadBytes = body.hasRemaining();
    for (WireReader section : sections) {
      hasUnreadBytes |= section != null && section.hasRemaining();
    }
    if (hasUnreadBytes) {
      throw new MalformedMessageException("the envelope has bytes that belong to no component");
    }
    return value;
  }

  /** Returns null if the section is omitted, or is after this reader's version. */
  @Nullable WireReader findSection(int number) {
    return number > maxSection ? null : sections[number];
  }

  /** Refuses a variant or constant of section {@code number} that its sender did not declare. */
  static void requireSection(WireReader input, int number) {
    if (number > input.sectionNumber) {
      int maxSection = input.envelope == null ? Addition.BODY_SECTION : input.envelope.maxSection;
      if (number > maxSection) {
        throw new UnsupportedVersionException(number, maxSection);
      }
    }
  }

  private WireReader initializeSection(WireReader section, int number) {
    section.envelope = this;
    section.sectionNumber = number;
    return section;
  }
}
