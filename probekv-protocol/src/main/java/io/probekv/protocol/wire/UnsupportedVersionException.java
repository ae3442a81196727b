package io.probekv.protocol.wire;

/** The input uses an addition that its reader neither knows nor may skip. See {@link Since}. */
public final class UnsupportedVersionException extends MalformedMessageException {
  private static final long serialVersionUID = 1;

  /** Both parameters are {@link EnvelopeVersions}. */
  UnsupportedVersionException(int requiredVersion, int maxVersion) {
    super(
        "the value needs cluster version "
            + Integer.toUnsignedString(EnvelopeVersions.toClusterVersion(requiredVersion))
            + ", but its reader is at version "
            + EnvelopeVersions.toClusterVersion(maxVersion)
            + "; upgrade the reader, and for a server run 'probekv upgrade finalize'");
  }
}
