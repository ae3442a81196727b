package io.probekv.protocol.wire;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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

  /** A larger section's buffer is not kept for the next value. */
  private static final int MAX_RETAINED_BYTES = 1024;

  /** Indexed by the section's number. The buffers serve one value after another. */
  private @Nullable WireWriter[] sections = new WireWriter[0];

  /** The bit of each section that has a component other than its default. */
  private long usedSections;

  private int requiredSection = Addition.BODY_SECTION;

  void markSectionUsed(int number) {
    usedSections |= 1L << number;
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
    if (usedSections == 0
        && requiredSection == Addition.BODY_SECTION
        && !output.hasBytesAt(startOffset, marker)) {
      return;
    }
    // The header is appended, and then moved in front of the body.
    int bodyEndOffset = output.size();
    output.writeRaw(marker, 0, marker.length);
    output.writeVarInt(requiredSection);
    output.writeVarInt(bodyEndOffset - startOffset);
    output.moveSuffix(bodyEndOffset, startOffset);
    output.writeVarInt(Long.bitCount(usedSections));
    for (int number = 0; number < sections.length; number++) {
      if ((usedSections & 1L << number) != 0) {
        WireWriter section = getOrCreateSection(number);
        output.writeVarInt(number);
        output.writeVarInt(section.size());
        output.writeRaw(section.getBuffer(), 0, section.size());
      }
    }
  }

  /** Prepares for the next value. */
  void clear() {
    usedSections = 0;
    requiredSection = Addition.BODY_SECTION;
    for (int number = 0; number < sections.length; number++) {
      WireWriter section = sections[number];
      if (section != null && section.getBuffer().length > MAX_RETAINED_BYTES) {
        sections[number] = null;
      } else if (section != null) {
        section.truncate(0);
      }
    }
  }

  WireWriter getOrCreateSection(int number) {
    WireWriter section = number < sections.length ? sections[number] : null;
    return section != null ? section : createSection(number);
  }

  private WireWriter createSection(int number) {
    if (number >= sections.length) {
      sections = Arrays.copyOf(sections, Objects.checkIndex(number, Long.SIZE) + 1);
    }
    WireWriter section = new WireWriter(INITIAL_SECTION_BYTES);
    section.envelope = this;
    section.sectionNumber = number;
    sections[number] = section;
    return section;
  }
}
