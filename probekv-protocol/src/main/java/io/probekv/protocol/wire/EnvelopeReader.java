package io.probekv.protocol.wire;

import java.util.HashMap;
import java.util.Map;

/** Reads what {@link EnvelopeWriter} wrote, and skips the sections after its own version. */
final class EnvelopeReader {
  /** What an omitted section holds. It exceeds the default of any one component. */
  private static final byte[] ZEROS = new byte[1024];

  private final int maxVersion;
  private final WireReader body;
  private final Map<Integer, WireReader> sectionsByVersion = new HashMap<>();

  /** Consumes one envelope from {@code input}, which is just after the marker. */
  EnvelopeReader(WireReader input, int maxClusterVersion) {
    maxVersion = EnvelopeVersions.computeMaxVersion(maxClusterVersion);
    int requiredVersion = input.readVarInt();
    if (Integer.compareUnsigned(requiredVersion, maxVersion) > 0) {
      throw new UnsupportedVersionException(requiredVersion, maxVersion);
    }
    body = initializeSection(input.readSlice(), ClusterVersions.FIRST);
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      int version = input.readVarInt();
      WireReader section = input.readSlice();
      if (version > ClusterVersions.FIRST && version <= maxVersion) {
        sectionsByVersion.put(version, initializeSection(section, version));
      }
    }
  }

  WireReader getBody() {
    return body;
  }

  Object readValue(TypeCodec codec) {
    Object value = codec.readValue(body);
    if (body.hasRemaining()
        || sectionsByVersion.values().stream().anyMatch(WireReader::hasRemaining)) {
      throw new MalformedMessageException("the envelope has bytes that belong to no component");
    }
    return value;
  }

  static Object readComponent(Addition addition, WireReader input) {
    if (addition.version() <= input.sectionVersion) {
      return addition.codec().readValue(input);
    }
    WireReader section =
        input.envelope == null ? null : input.envelope.sectionsByVersion.get(addition.version());
    if (section == null) {
      section = new WireReader(ZEROS);
      section.envelope = input.envelope;
      section.sectionVersion = addition.version();
    }
    return addition.codec().readValue(section);
  }

  /** Refuses a variant or constant of {@code version} that its sender did not declare. */
  static void requireVersion(WireReader input, int version) {
    int maxVersion = input.envelope == null ? ClusterVersions.FIRST : input.envelope.maxVersion;
    if (version > Math.max(maxVersion, input.sectionVersion)) {
      throw new UnsupportedVersionException(version, maxVersion);
    }
  }

  private WireReader initializeSection(WireReader section, int version) {
    section.envelope = this;
    section.sectionVersion = version;
    return section;
  }
}
