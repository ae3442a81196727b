package io.probekv.server.storage;

import io.probekv.core.storage.DamagedStorageException;
import io.probekv.protocol.cluster.ClusterMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the data directory that holds the log and the store. They are only valid together.
 */
final class StateDirectory {
  private static final String SEQUENCE_PREFIX = "store-sequence-";
  private static final String SEQUENCE_PATTERN = FileNameCounter.getPattern(SEQUENCE_PREFIX);
  private static final String STATE_ID_PREFIX = "state-id-";
  private static final String STORE_ID_PREFIX = "store-id-";

  /** The owner is in a file's name, which survives the loss of every file's contents. */
  private static final Pattern OWNER_NAME =
      Pattern.compile("owner-v1-([0-9a-f]{1,16})-([0-9]{1,9})");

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
  void prepareDirectories(ServerIdentity owner) throws IOException {
    if (DurableFiles.exists(getMarkerPath())) {
      throw new DamagedStorageException("the previous run found damaged data");
    }
    new SuspectFile(path).checkFile();
    DurableFiles.createDirectories(getLogPath());
    DurableFiles.createDirectories(getStorePath());
    // The data directory may be a mount point that others can read, and RocksDB follows the umask.
    DataDirectory.restrictToOwner(path);
    if (readOwner() == null) {
      createMarker(path, "owner-v1-" + formatOwner(owner));
    }
    bindLogToStore(owner);
  }

  /**
   * Gives the log and the store one marker with their owner and a random id, and throws if they
   * have different ones. Those of release 1.0.0 have none.
   */
  private void bindLogToStore(ServerIdentity owner) throws IOException {
    List<String> storeIds = listStateIds(getStorePath());
    List<String> logIds = listStateIds(getLogPath());
    List<String> ids = Stream.concat(storeIds.stream(), logIds.stream()).distinct().toList();
    String prefix = STATE_ID_PREFIX + formatOwner(owner) + "-";
    String id = ids.isEmpty() ? prefix + UUID.randomUUID() : ids.get(0);
    if (ids.size() > 1 || !id.startsWith(prefix)) {
      throw new IOException(
          "%s belongs to %s, but has files of another data directory: the store has %s and the log has %s"
              .formatted(path, owner, storeIds, logIds));
    }
    if (storeIds.isEmpty() && !logIds.isEmpty()) {
      throw new DamagedStorageException("the store lacks the log's marker " + id);
    }
    createMarker(getStorePath(), id);
    // This also syncs a segment's rename that preceded a process crash.
    createMarker(getLogPath(), id);
  }

  /**
   * Throws if the log was written beside another store. Files that are copied over the store keep
   * its marker, but replace its manifest, which the caller must have verified.
   */
  void checkStoreId() throws IOException {
    String storeId = StoreFiles.readDatabaseId(getStorePath());
    for (String marker : listMarkers(getLogPath(), STORE_ID_PREFIX)) {
      if (storeId == null) {
        throw new DamagedStorageException("the store has no id, but the log has " + marker);
      }
      if (!marker.equals(STORE_ID_PREFIX + storeId)) {
        throw new IOException(
            "%s has files of another data directory: the store's id is %s and the log has %s"
                .formatted(path, storeId, marker));
      }
    }
  }

  /** Records the id of the verified or new store for {@link #checkStoreId}. */
  void recordStoreId() throws IOException {
    String storeId = StoreFiles.readDatabaseId(getStorePath());
    if (storeId != null) {
      createMarker(getLogPath(), STORE_ID_PREFIX + storeId);
    }
  }

  private static List<String> listStateIds(Path directory) throws IOException {
    return listMarkers(directory, STATE_ID_PREFIX);
  }

  private static List<String> listMarkers(Path directory, String prefix) throws IOException {
    return DurableFiles.listNames(directory).stream()
        .filter(name -> name.startsWith(prefix))
        .toList();
  }

  private static String formatOwner(ServerIdentity owner) {
    return ClusterMap.formatClusterId(owner.clusterId()) + "-" + owner.serverId();
  }

  private static void createMarker(Path directory, String name) throws IOException {
    Files.write(directory.resolve(name), new byte[0]);
    DurableFiles.syncPath(directory);
  }

  /** Returns the server that wrote this state, or null if its marker is missing. */
  @Nullable ServerIdentity readOwner() throws IOException {
    List<ServerIdentity> owners =
        DurableFiles.listNames(path).stream()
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
        && DurableFiles.listNames(path).stream()
            .allMatch(
                name ->
                    name.matches(
                        "log|store|DAMAGED|" + SuspectFile.MARKER_NAME + "|" + SEQUENCE_PATTERN));
  }

  /**
   * Returns the sequence up to which the store is durable, which is raised before the log releases
   * any entry that it covers.
   */
  FileNameCounter readStoreSequence() throws IOException {
    return new FileNameCounter(path, SEQUENCE_PREFIX);
  }

  /** See {@link SuspectFile}. */
  void recordIoError(Throwable error) {
    new SuspectFile(path).recordError(error);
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

  private Path getMarkerPath() {
    return path.resolve("DAMAGED");
  }
}
