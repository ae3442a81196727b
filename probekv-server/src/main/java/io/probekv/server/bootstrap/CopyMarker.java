package io.probekv.server.bootstrap;

import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.server.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The empty file {@code copy-marker} of a cluster's only server. No program can copy a file's
 * change time, so another time than the saved one shows that the directory is a copy.
 */
final class CopyMarker {
  private final Path path;
  private final boolean isCopy;
  private final long savedTerm;
  private long timeNanos;
  private boolean isValid;

  /** If {@code hasClusterGrown}, the directory of a cluster's only server is a copy in any case. */
  CopyMarker(Path dataDirectory, @Nullable MembershipFile saved, boolean hasClusterGrown)
      throws IOException {
    path = dataDirectory.resolve("copy-marker");
    timeNanos = saved == null ? 0 : saved.markerTimeNanos();
    savedTerm = saved == null ? 0 : saved.map().placementGroup().term();
    isValid = !hasClusterGrown && Files.exists(path) && readTimeNanos() == timeNanos;
    isCopy = !isValid && (timeNanos != 0 || hasClusterGrown);
  }

  /** Returns whether the directory was a copy at the start. */
  boolean isCopy() {
    return isCopy;
  }

  /** Returns whether the directory has a marker of its own. */
  boolean isValid() {
    return isValid;
  }

  /**
   * Returns the time to save with {@code map}. A copy gets a marker of its own only once it has
   * elected a leader. Growth deletes the marker, so that a restore in place must create it again.
   */
  long updateFile(ClusterMap map) throws IOException {
    if (map.servers().size() > 1) {
      Files.deleteIfExists(path);
      isValid = false;
      return 0;
    }
    if (!isValid && (!isCopy || map.placementGroup().term() > savedTerm)) {
      DurableFiles.replaceFile(path, new byte[0]);
      // The rename has set the change time.
      DurableFiles.syncPath(path);
      timeNanos = readTimeNanos();
      isValid = true;
    }
    return timeNanos;
  }

  private long readTimeNanos() throws IOException {
    return ((FileTime) Files.getAttribute(path, "unix:ctime")).to(TimeUnit.NANOSECONDS);
  }
}
