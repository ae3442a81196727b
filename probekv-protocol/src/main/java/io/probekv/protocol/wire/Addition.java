package io.probekv.protocol.wire;

import org.jspecify.annotations.Nullable;

/**
 * A component or variant that has a {@link Since}.
 *
 * @param section the number of its section in an envelope
 * @param codec the erased codec of its type
 * @param sharedDefault the default of a component if it is immutable, or {@link #NO_SHARED_DEFAULT}
 */
record Addition(int section, boolean isIgnorable, TypeCodec codec, @Nullable Object sharedDefault) {
  static final Object NO_SHARED_DEFAULT = new Object();

  /** The section of everything that has no {@link Since}. */
  static final int BODY_SECTION = 1;

  /** Cluster version 2 has sections 2 and 3, and each later version n has section n + 1. */
  static int getSection(Since since) {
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
}
