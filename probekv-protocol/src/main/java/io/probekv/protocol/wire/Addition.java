package io.probekv.protocol.wire;

import org.jspecify.annotations.Nullable;

/**
 * Selects the bytes of a component that has a {@link Since}. Like {@link TypeCodec}, it is public
 * only for generated classes.
 *
 * @param section the number of its section in an envelope
 */
public record Addition(int section, boolean isIgnorable) {
  /** The section of everything that has no {@link Since}. */
  static final int BODY_SECTION = 1;

  /** What an omitted section holds. It exceeds the default of any one component. */
  private static final byte[] ZEROS = new byte[1024];

  /** Cluster version 2 has sections 2 and 3, and each later version n has section n + 1. */
  static int getSection(@Nullable Since since) {
    if (since == null) {
      return BODY_SECTION;
    }
    if (since.section() != 0) {
      return since.section();
    }
    return since.value() == ClusterVersions.SECOND ? 2 : getLastSection(since.value());
  }

  static int getLastSection(int clusterVersion) {
    return clusterVersion < ClusterVersions.SECOND ? BODY_SECTION : clusterVersion + 1;
  }

  static int getClusterVersion(int section) {
    return section > 2 ? section - 1 : section;
  }

  /** Returns the buffer for this component of a value that is written to {@code output}. */
  public WireWriter beginComponent(WireWriter output) {
    // Inside a component of this or a later version, every reader knows the addition.
    return section <= output.sectionNumber
        ? output
        : output.getOrCreateEnvelope().getOrCreateSection(section);
  }

  /** Follows the component, which is the end of {@code target} from {@code startOffset}. */
  public void endComponent(WireWriter output, WireWriter target, int startOffset) {
    if (section > output.sectionNumber && target.hasNonZeroByte(startOffset)) {
      output.getOrCreateEnvelope().markSectionUsed(section);
      if (!isIgnorable) {
        EnvelopeWriter.requireSection(output, section);
      }
    }
  }

  /** Returns the reader of this component of a value in {@code input}, or null if it is omitted. */
  public @Nullable WireReader findComponent(WireReader input) {
    if (section <= input.sectionNumber) {
      return input;
    }
    return input.envelope == null ? null : input.envelope.findSection(section);
  }

  /** Like {@link #findComponent}, but an omitted component is read as its default. */
  public WireReader openComponent(WireReader input) {
    WireReader component = findComponent(input);
    if (component == null) {
      component = new WireReader(ZEROS);
      component.envelope = input.envelope;
      component.sectionNumber = section;
    }
    return component;
  }
}
