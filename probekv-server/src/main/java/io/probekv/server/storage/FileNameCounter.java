package io.probekv.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** A durable number that only grows. It is an empty file's name, so it needs no disk block. */
final class FileNameCounter {
  private final Path directory;
  private final String prefix;
  private long value;

  /** Reads the number after {@code prefix} in {@code directory}, or 0 if there is no such file. */
  FileNameCounter(Path directory, String prefix) throws IOException {
    this.directory = directory;
    this.prefix = prefix;
    value =
        DurableFiles.listNames(directory).stream()
            .filter(name -> name.matches(getPattern(prefix)))
            .mapToLong(name -> Long.parseLong(name.substring(prefix.length())))
            .max()
            .orElse(0);
  }

  static String getPattern(String prefix) {
    return prefix + "[0-9]{1,18}";
  }

  long getValue() {
    return value;
  }

  void createFileIfMissing() throws IOException {
    Files.write(directory.resolve(prefix + value), new byte[0]);
  }

  /** Raises the number to at least {@code newValue}. Returns false if the disk is full. */
  boolean raiseValue(long newValue, DiskSpace diskSpace) {
    if (newValue <= value) {
      return true;
    }
    try {
      createFileIfMissing();
      Files.move(
          directory.resolve(prefix + value),
          directory.resolve(prefix + newValue),
          StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      diskSpace.rethrowUnlessFull(e);
      return false;
    }
    DurableFiles.syncDirectory(directory);
    value = newValue;
    return true;
  }
}
