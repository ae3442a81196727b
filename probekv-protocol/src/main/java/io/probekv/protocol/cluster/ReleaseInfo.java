package io.probekv.protocol.cluster;

import io.probekv.protocol.wire.ClusterVersions;
import org.jspecify.annotations.Nullable;

/** A binary, with the inclusive range of cluster versions that it supports. */
public record ReleaseInfo(String name, int oldestVersion, int newestVersion) {
  public static ReleaseInfo getCurrent() {
    return new ReleaseInfo(
        ClusterVersions.getReleaseName(),
        ClusterVersions.getOldestSupported(),
        ClusterVersions.getNewestSupported());
  }

  public boolean supportsVersion(int clusterVersion) {
    return clusterVersion >= oldestVersion && clusterVersion <= newestVersion;
  }

  /** Returns why this release cannot run in a cluster at {@code clusterVersion}, or null. */
  public @Nullable String checkVersion(int clusterVersion) {
    if (supportsVersion(clusterVersion)) {
      return null;
    }
    return "release "
        + formatName()
        + (clusterVersion > newestVersion ? " is too old" : " is too new")
        + " for cluster version "
        + clusterVersion
        + "; install a release that supports it"
        + (clusterVersion > newestVersion ? "" : ", and run 'probekv upgrade finalize' first");
  }

  /** Returns the name and the range, such as {@code 1.1.0 (cluster versions 1 to 2)}. */
  public String formatName() {
    return name
        + (oldestVersion == newestVersion
            ? " (cluster version "
            : " (cluster versions " + oldestVersion + " to ")
        + newestVersion
        + ")";
  }
}
