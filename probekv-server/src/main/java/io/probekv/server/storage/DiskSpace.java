package io.probekv.server.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** The last reading of a file system's free space. Any thread may use it. */
final class DiskSpace {
  /** Kept free for elections, outcome records, flushes and compactions. */
  private static final long MAX_RESERVE_BYTES = 256 << 20;

  /** A file system that reports no size counts as empty and this large, until a write fails. */
  private static final long UNREPORTED_BYTES = 1L << 50;

  private static final long MIN_USABLE_BYTES = 1 << 20;
  private static final Pattern NO_SPACE_MESSAGE =
      Pattern.compile("No space left on device|Disk quota exceeded");

  /** Reads one size of the file system. */
  interface SizeReader {
    long readBytes() throws IOException;
  }

  private final SizeReader totalReader;
  private final SizeReader freeReader;
  private volatile long totalBytes;
  private volatile long freeBytes;

  DiskSpace(Path directory) throws IOException {
    this(Files.getFileStore(directory));
  }

  private DiskSpace(FileStore fileStore) {
    this(fileStore::getTotalSpace, fileStore::getUsableSpace);
  }

  DiskSpace(SizeReader totalReader, SizeReader freeReader) {
    this.totalReader = totalReader;
    this.freeReader = freeReader;
    refreshFreeBytes();
  }

  void refreshFreeBytes() {
    try {
      // A volume can be resized while it is mounted.
      long reportedBytes = totalReader.readBytes();
      totalBytes = reportedBytes == 0 ? UNREPORTED_BYTES : reportedBytes;
      freeBytes = reportedBytes == 0 ? UNREPORTED_BYTES : freeReader.readBytes();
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

  long getReserveBytes() {
    return Math.min(MAX_RESERVE_BYTES, totalBytes / 8);
  }

  /**
   * Rethrows {@code error} unless a full disk caused it. Java exposes no errno, and the message
   * depends on the locale, so any error also counts while nothing is free. The caller may repeat a
   * write, but never a sync of the same pages.
   */
  void rethrowUnlessFull(IOException error) {
    refreshFreeBytes();
    if (freeBytes >= MIN_USABLE_BYTES
        && !NO_SPACE_MESSAGE.matcher(String.valueOf(error.getMessage())).find()) {
      throw new UncheckedIOException(error);
    }
  }
}
