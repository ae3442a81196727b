package io.probekv.server.bootstrap;

import io.probekv.protocol.Printable;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.server.storage.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file outside the data directory, which shows that the cluster that this machine founded alone
 * has grown. It holds the map version of the latest join, or nothing. It outlives a reboot, and the
 * restore of an earlier image of the data volume.
 */
public final class GrowthRecord {
  private static final Logger LOG = LoggerFactory.getLogger(GrowthRecord.class);

  private final Path directory;
  private boolean hasLoggedFailure;

  public GrowthRecord(Path directory) {
    this.directory = directory;
  }

  /** Returns the record in the user's XDG state directory. */
  public static GrowthRecord createDefault() {
    Path stateHome = Path.of(System.getenv().getOrDefault("XDG_STATE_HOME", ""));
    return new GrowthRecord(
        (stateHome.isAbsolute()
                ? stateHome
                : Path.of(System.getProperty("user.home"), ".local", "state"))
            .resolve("probekv"));
  }

  boolean hasGrown(long clusterId) {
    return Files.exists(resolveFile(clusterId));
  }

  /** Returns the version of a map that lists the latest joiner, or 0 if none is recorded. */
  long readJoinVersion(long clusterId) {
    try {
      return Long.parseLong(Files.readString(resolveFile(clusterId)).strip());
    } catch (IOException | NumberFormatException e) {
      return 0;
    }
  }

  /**
   * {@code joinVersion} is 0 unless the map has a new server. A failure is only logged, because a
   * container may have no writable state directory.
   */
  void saveState(long clusterId, boolean hasGrown, long joinVersion) {
    if ((hasGrown == hasGrown(clusterId) && joinVersion <= readJoinVersion(clusterId))
        || !directory.isAbsolute()) {
      return;
    }
    Path file = resolveFile(clusterId);
    try {
      if (hasGrown) {
        DurableFiles.createDirectories(directory);
        DurableFiles.replaceFile(
            file, Long.toString(joinVersion).getBytes(StandardCharsets.US_ASCII));
      } else {
        Files.delete(file);
        DurableFiles.syncPath(directory);
      }
    } catch (IOException e) {
      if (!hasLoggedFailure) {
        LOG.warn(
            "Cannot update the growth record: {}. Set XDG_STATE_HOME, or name another server in --seeds",
            Printable.escapeText(e.toString()));
      }
      hasLoggedFailure = true;
    }
  }

  Path resolveFile(long clusterId) {
    return directory.resolve("grown-" + ClusterMap.formatClusterId(clusterId));
  }
}
