package io.probekv.server.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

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

  public static void createDirectories(Path directory) throws IOException {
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

  /** Unlike {@link Files#exists}, it does not take an I/O error for a missing file. */
  static boolean exists(Path path) {
    try {
      Files.readAttributes(path, BasicFileAttributes.class);
      return true;
    } catch (NoSuchFileException e) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the names of the files in {@code directory}, and none if it is missing. */
  static List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.map(file -> file.getFileName().toString()).toList();
    } catch (NoSuchFileException | NotDirectoryException e) {
      return List.of();
    }
  }

  /** Like {@link #syncPath}. A failed fsync is never repeated, even if the disk is full. */
  static void syncDirectory(Path directory) {
    try {
      syncPath(directory);
    } catch (IOException e) {
      throw new UncheckedIOException("fsync of " + directory + " failed", e);
    }
  }

  private static Path getParentDirectory(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
