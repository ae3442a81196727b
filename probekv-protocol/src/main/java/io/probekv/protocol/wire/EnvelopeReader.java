package io.probekv.protocol.wire;

import java.util.HashMap;
import java.util.Map;

/** Reads what {@link EnvelopeWriter} wrote, and skips the sections after its own version. */
final class EnvelopeReader {
  /** What an omitted section holds. It exceeds the default of any one component. */
  private static final byte[] ZEROS = new byte[1024];

  private final int maxSection;
  private final WireReader body;
  private final Map<Integer, WireReader> sectionsByNumber = new HashMap<>();

  /** Consumes one envelope from {@code input}, which is just after the marker. */
  EnvelopeReader(WireReader input, int maxClusterVersion) {
    maxSection = Addition.getLastSection(maxClusterVersion);
    int requiredSection = input.readVarInt();
    body = initializeSection(input.readSlice(), Addition.BODY_SECTION);
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      int number = input.readVarInt();
      WireReader section = input.readSlice();
      if (number > Addition.BODY_SECTION && number <= maxSection) {
        sectionsByNumber.put(number, initializeSection(section, number));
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
    if (body.hasRemaining()
        || sectionsByNumber.values().stream().anyMatch(WireReader::hasRemaining)) {
      throw new MalformedMessageException("the envelope has bytes that belong to no component");
    }
    return value;
  }

  static Object readComponent(Addition addition, WireReader input) {
    if (addition.section() <= input.sectionNumber) {
      return addition.codec().readValue(input);
    }
    WireReader section =
        input.envelope == null ? null : input.envelope.sectionsByNumber.get(addition.section());
    if (section == null) {
      section = new WireReader(ZEROS);
      section.envelope = input.envelope;
      section.sectionNumber = addition.section();
    }
    return addition.codec().readValue(section);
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
