package io.probekv.server.storage;

import io.probekv.core.storage.DamagedStorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * The part of the data directory that holds the log and the store. They are only valid together.
 */
final class StateDirectory {
  private static final String SEQUENCE_PREFIX = "store-sequence-";
  private final Path path;
  private long storeSequence;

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

  /**
   * Records that the store is durable up to {@code sequence}, before the log releases any entry
   * that it covers. The number is a file's name, so that a full disk can still record it.
   */
  void saveStoreSequence(long sequence) {
    if (sequence > storeSequence) {
      try {
        DurableFiles.moveAtomically(
            path.resolve(SEQUENCE_PREFIX + storeSequence),
            path.resolve(SEQUENCE_PREFIX + sequence));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      storeSequence = sequence;
    }
  }

  /**
   * Throws if the store is older than it was saved as. RocksDB itself accepts a truncated manifest.
   */
  void checkStoreSequence(long sequence) throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      storeSequence =
          files
              .map(file -> file.getFileName().toString())
              .filter(name -> name.matches(SEQUENCE_PREFIX + "[0-9]{1,18}"))
              .mapToLong(name -> Long.parseLong(name.substring(SEQUENCE_PREFIX.length())))
              .max()
              .orElse(0);
    }
    if (sequence < storeSequence) {
      throw new DamagedStorageException(
          "the store is at sequence " + sequence + ", but was durable up to " + storeSequence);
    }
    Files.write(path.resolve(SEQUENCE_PREFIX + storeSequence), new byte[0]);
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
