package io.probekv.server.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** File operations that survive a power loss once they return. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Syncs {@code source} and atomically renames it to {@code target}, in the same directory. */
  public static void moveAtomically(Path source, Path target) throws IOException {
    syncPath(source);
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(getParentDirectory(target));
  }

  /** Replaces the contents of {@code file} atomically. */
  public static void replaceFile(Path file, byte[] contents) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    // An existing one may be a link, or belong to another user.
    Files.deleteIfExists(temporaryFile);
    moveAtomically(Files.write(temporaryFile, contents, StandardOpenOption.CREATE_NEW), file);
  }

  /**
   * Renames a directory to {@code damaged-N} or a file to {@code damaged-N.NAME}, and returns the
   * new path. Nothing deletes it automatically.
   */
  public static Path quarantinePath(Path path) throws IOException {
    String suffix = Files.isDirectory(path) ? "" : "." + path.getFileName();
    for (int number = 1; ; number++) {
      Path target = path.resolveSibling("damaged-" + number + suffix);
      if (!Files.exists(target)) {
        moveAtomically(path, target);
        return target;
      }
    }
  }

  static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(getParentDirectory(directory));
      Files.createDirectories(directory);
      syncPath(getParentDirectory(directory));
    }
  }

  public static void syncPath(Path fileOrDirectory) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrDirectory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  private static Path getParentDirectory(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
