package io.probekv.server.storage;

import io.probekv.core.storage.DamagedStorageException;
import io.probekv.protocol.cluster.ClusterMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the data directory that holds the log and the store. They are only valid together.
 */
final class StateDirectory {
  private static final String SEQUENCE_PREFIX = "store-sequence-";
  private static final String SEQUENCE_PATTERN = SEQUENCE_PREFIX + "[0-9]{1,18}";

  /** The owner is in a file's name, which survives the loss of every file's contents. */
  private static final Pattern OWNER_NAME =
      Pattern.compile("owner-v1-([0-9a-f]{1,16})-([0-9]{1,9})");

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
  void prepareDirectories(ServerIdentity owner) throws IOException {
    if (Files.exists(getMarkerPath())) {
      throw new DamagedStorageException("the previous run found damaged data");
    }
    DurableFiles.createDirectories(getLogPath());
    DurableFiles.createDirectories(getStorePath());
    // The data directory may be a mount point that others can read, and RocksDB follows the umask.
    DataDirectory.restrictToOwner(path);
    if (readOwner() == null) {
      Files.createFile(
          path.resolve(
              "owner-v1-"
                  + ClusterMap.formatClusterId(owner.clusterId())
                  + "-"
                  + owner.serverId()));
      DurableFiles.syncPath(path);
    }
  }

  /** Returns the server that wrote this state, or null if its marker is missing. */
  @Nullable ServerIdentity readOwner() throws IOException {
    List<ServerIdentity> owners =
        listNames().stream()
            .map(OWNER_NAME::matcher)
            .filter(Matcher::matches)
            .map(name -> ServerIdentity.parseIds(name.group(1), name.group(2)))
            .toList();
    if (owners.size() > 1) {
      throw new IOException(path + " mixes the files of " + owners);
    }
    return owners.isEmpty() ? null : owners.get(0);
  }

  /** Returns whether a directory without an owner marker has the layout of this format version. */
  boolean hasOnlyKnownFiles() throws IOException {
    return Files.isDirectory(path)
        && listNames().stream()
            .allMatch(name -> name.matches("log|store|DAMAGED|" + SEQUENCE_PATTERN));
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
    storeSequence =
        listNames().stream()
            .filter(name -> name.matches(SEQUENCE_PATTERN))
            .mapToLong(name -> Long.parseLong(name.substring(SEQUENCE_PREFIX.length())))
            .max()
            .orElse(0);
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
    return DurableFiles.quarantinePath(path);
  }

  private List<String> listNames() throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(path)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  private Path getMarkerPath() {
    return path.resolve("DAMAGED");
  }
}
