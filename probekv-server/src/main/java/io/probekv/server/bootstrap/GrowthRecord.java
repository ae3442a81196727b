package io.probekv.server.bootstrap;

import io.probekv.protocol.Printable;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.server.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An empty file outside the data directory, which shows that the cluster that this machine founded
 * alone has grown. It outlives a reboot, and the restore of an earlier image of the data volume.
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

  /** A failure is only logged, because a container may have no writable state directory. */
  void saveState(long clusterId, boolean hasGrown) {
    if (hasGrown == hasGrown(clusterId) || !directory.isAbsolute()) {
      return;
    }
    Path file = resolveFile(clusterId);
    try {
      if (hasGrown) {
        DurableFiles.createDirectories(directory);
        DurableFiles.replaceFile(file, new byte[0]);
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
