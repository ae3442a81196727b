package io.probekv.server.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;

/** The last reading of a file system's free space. Any thread may use it. */
final class DiskSpace {
  /** Kept free for elections, outcome records, flushes and compactions. */
  private static final long MAX_RESERVE_BYTES = 256 << 20;

  private final FileStore fileStore;
  private volatile long totalBytes;
  private volatile long freeBytes;

  DiskSpace(Path directory) throws IOException {
    fileStore = Files.getFileStore(directory);
    refreshFreeBytes();
  }

  void refreshFreeBytes() {
    try {
      // A volume can be resized while it is mounted.
      totalBytes = fileStore.getTotalSpace();
      freeBytes = fileStore.getUsableSpace();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long getTotalBytes() {
    return totalBytes;
  }

  long getFreeBytes() {
    return freeBytes;
  }

  boolean isFull() {
    return freeBytes < getReserveBytes();
  }

  boolean isLow() {
    return freeBytes < 2 * getReserveBytes();
  }

  private long getReserveBytes() {
    return Math.min(MAX_RESERVE_BYTES, totalBytes / 8);
  }

  /**
   * Rethrows {@code error} unless a full disk caused it. Java exposes no errno, and the message
   * depends on the locale.
   */
  void rethrowUnlessFull(IOException error) {
    refreshFreeBytes();
    if (!isFull() && !String.valueOf(error.getMessage()).contains("No space left on device")) {
      throw new UncheckedIOException(error);
    }
  }
}
