package io.probekv.protocol.wire;

/**
 * The version numbers in an envelope. The {@link Since#revised} additions of cluster version 2 have
 * the number 3, so that of each later cluster version is higher by one.
 */
final class EnvelopeVersions {
  private EnvelopeVersions() {}

  static int getAdditionVersion(Since since) {
    return since.value() == ClusterVersions.SECOND && !since.revised()
        ? ClusterVersions.SECOND
        : computeMaxVersion(since.value());
  }

  /** Returns the highest number of any addition up to {@code clusterVersion}. */
  static int computeMaxVersion(int clusterVersion) {
    return clusterVersion < ClusterVersions.SECOND ? clusterVersion : clusterVersion + 1;
  }

  static int toClusterVersion(int envelopeVersion) {
    return envelopeVersion > ClusterVersions.SECOND ? envelopeVersion - 1 : envelopeVersion;
  }
}
