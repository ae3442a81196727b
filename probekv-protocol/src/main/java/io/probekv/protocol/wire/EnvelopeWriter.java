package io.probekv.protocol.wire;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * Collects the {@link Since} additions of one value, and wraps the value in an envelope if it uses
 * any.
 *
 * <p>An envelope is a marker, the least version that a reader needs, the body, and a count of
 * sections, each after its version. The body is the value without added components. A section has
 * the components that its version added, in the order of traversal. Every default is encoded as
 * zero bytes, so a section of only zeros is omitted.
 */
final class EnvelopeWriter {
  private static final int INITIAL_SECTION_BYTES = 32;

  private final Map<Integer, WireWriter> sectionsByVersion = new TreeMap<>();
  private int requiredVersion = ClusterVersions.FIRST;

  static void writeComponent(Addition addition, WireWriter output, Object value) {
    // Inside a component of this or a later version, every reader knows the addition.
    if (addition.version() <= output.sectionVersion) {
      addition.codec().writeValue(output, value);
      return;
    }
    EnvelopeWriter envelope = output.getOrCreateEnvelope();
    WireWriter section =
        envelope.sectionsByVersion.computeIfAbsent(addition.version(), envelope::createSection);
    int startOffset = section.size();
    addition.codec().writeValue(section, value);
    if (!addition.isIgnorable() && hasNonZeroByte(section, startOffset)) {
      requireVersion(output, addition.version());
    }
  }

  /** Records that only a reader of at least {@code version} can read what {@code output} has. */
  static void requireVersion(WireWriter output, int version) {
    if (version > output.sectionVersion) {
      EnvelopeWriter envelope = output.getOrCreateEnvelope();
      envelope.requiredVersion = Math.max(envelope.requiredVersion, version);
    }
  }

  /**
   * Wraps the body, which is the end of {@code output} from {@code startOffset}, if it uses an
   * addition or itself starts with {@code marker}.
   */
  void wrapBody(WireWriter output, int startOffset, byte[] marker) {
    sectionsByVersion.values().removeIf(section -> !hasNonZeroByte(section, 0));
    if (sectionsByVersion.isEmpty()
        && requiredVersion == ClusterVersions.FIRST
        && !output.hasBytesAt(startOffset, marker)) {
      return;
    }
    byte[] body = Arrays.copyOfRange(output.getBuffer(), startOffset, output.size());
    output.truncate(startOffset);
    output.writeRaw(marker, 0, marker.length);
    output.writeVarInt(requiredVersion);
    output.writeBytes(body);
    output.writeVarInt(sectionsByVersion.size());
    sectionsByVersion.forEach(
        (version, section) -> {
          output.writeVarInt(version);
          output.writeBytes(section.toByteArray());
        });
  }

  private WireWriter createSection(int version) {
    WireWriter section = new WireWriter(INITIAL_SECTION_BYTES);
    section.envelope = this;
    section.sectionVersion = version;
    return section;
  }

  private static boolean hasNonZeroByte(WireWriter section, int startOffset) {
    for (int offset = startOffset; offset < section.size(); offset++) {
      if (section.getBuffer()[offset] != 0) {
        return true;
      }
    }
    return false;
  }
}
