package io.probekv.server.storage;

import io.probekv.core.storage.DamagedStorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The part of the data directory that holds the log and the store. They are only valid together.
 */
final class StateDirectory {
  private final Path path;

  StateDirectory(DataDirectory directory) {
    path = directory.getStatePath();
  }

  Path getLogPath() {
    return path.resolve("log");
  }

  Path getStorePath() {
    return path.resolve("store");
  }

  /**
   * Creates missing directories, and throws {@link DamagedStorageException} if an earlier run found
   * damage.
   */
  void prepareDirectories() throws IOException {
    if (Files.exists(getMarkerPath())) {
      throw new DamagedStorageException("the previous run found damaged data");
    }
    DurableFiles.createDirectories(getLogPath());
    DurableFiles.createDirectories(getStorePath());
  }

  void markDamaged() throws IOException {
    Files.write(getMarkerPath(), new byte[0]);
    DurableFiles.syncPath(path);
  }

  /**
   * Renames the directory in one step, and returns its new path. Nothing deletes it automatically.
   */
  Path quarantineDirectory() throws IOException {
    for (int number = 1; ; number++) {
      Path target = path.resolveSibling("damaged-" + number);
      if (!Files.exists(target)) {
        DurableFiles.moveAtomically(path, target);
        return target;
      }
    }
  }

  private Path getMarkerPath() {
    return path.resolve("DAMAGED");
  }
}
