package io.probekv.protocol.wire;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * Collects the {@link Since} additions of one value, and wraps the value in an envelope if it uses
 * any.
 *
 * <p>An envelope is a marker, the last section that a reader must know, the body, and a count of
 * sections, each after its number. The body is the value without added components. A section has
 * the components that its version added, in the order of traversal. Every default is encoded as
 * zero bytes, so a section of only zeros is omitted.
 */
final class EnvelopeWriter {
  private static final int INITIAL_SECTION_BYTES = 32;

  private final Map<Integer, WireWriter> sectionsByNumber = new TreeMap<>();
  private int requiredSection = Addition.BODY_SECTION;

  static void writeComponent(Addition addition, WireWriter output, Object value) {
    // Inside a component of this or a later version, every reader knows the addition.
    if (addition.section() <= output.sectionNumber) {
      addition.codec().writeValue(output, value);
      return;
    }
    EnvelopeWriter envelope = output.getOrCreateEnvelope();
    WireWriter section =
        envelope.sectionsByNumber.computeIfAbsent(addition.section(), envelope::createSection);
    int startOffset = section.size();
    addition.codec().writeValue(section, value);
    if (!addition.isIgnorable() && hasNonZeroByte(section, startOffset)) {
      requireSection(output, addition.section());
    }
  }

  /**
   * Records that only a reader that knows section {@code number} can read what {@code output} has.
   */
  static void requireSection(WireWriter output, int number) {
    if (number > output.sectionNumber) {
      EnvelopeWriter envelope = output.getOrCreateEnvelope();
      envelope.requiredSection = Math.max(envelope.requiredSection, number);
    }
  }

  /**
   * Wraps the body, which is the end of {@code output} from {@code startOffset}, if it uses an
   * addition or itself starts with {@code marker}.
   */
  void wrapBody(WireWriter output, int startOffset, byte[] marker) {
    sectionsByNumber.values().removeIf(section -> !hasNonZeroByte(section, 0));
    if (sectionsByNumber.isEmpty()
        && requiredSection == Addition.BODY_SECTION
        && !output.hasBytesAt(startOffset, marker)) {
      return;
    }
    byte[] body = Arrays.copyOfRange(output.getBuffer(), startOffset, output.size());
    output.truncate(startOffset);
    output.writeRaw(marker, 0, marker.length);
    output.writeVarInt(requiredSection);
    output.writeBytes(body);
    output.writeVarInt(sectionsByNumber.size());
    sectionsByNumber.forEach(
        (number, section) -> {
          output.writeVarInt(number);
          output.writeBytes(section.toByteArray());
        });
  }

  private WireWriter createSection(int number) {
    WireWriter section = new WireWriter(INITIAL_SECTION_BYTES);
    section.envelope = this;
    section.sectionNumber = number;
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
