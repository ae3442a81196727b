package io.probekv.protocol.wire;

/** The input uses an addition that its reader neither knows nor may skip. See {@link Since}. */
public final class UnsupportedVersionException extends MalformedMessageException {
  private static final long serialVersionUID = 1;

  UnsupportedVersionException(int requiredSection, int maxSection) {
    super(
        "the value needs cluster version "
            + Integer.toUnsignedString(Addition.getClusterVersion(requiredSection))
            + ", but its reader is at version "
            + Addition.getClusterVersion(maxSection)
            + "; upgrade the reader, and for a server run 'probekv upgrade finalize'");
  }
}
