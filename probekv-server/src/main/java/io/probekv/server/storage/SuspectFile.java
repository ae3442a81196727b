package io.probekv.server.storage;

import io.probekv.core.storage.DamagedStorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Records which file of the state an I/O error has named, so that the next start can tell an
 * unreadable sector from a passing error or a failed disk. Only the first is damage.
 */
final class SuspectFile {
  static final String MARKER_NAME = "SUSPECT";
  private static final String NAME_PATTERN = "(?:log|store)/[A-Za-z0-9][A-Za-z0-9.-]*[A-Za-z0-9]";
  private static final int BLOCK_BYTES = 4096;
  private static final int RETRY_COUNT = 3;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final Path statePath;

  SuspectFile(Path statePath) {
    this.statePath = statePath;
  }

  /** Records the file that {@code error} names, if any. */
  void recordError(Throwable error) {
    Matcher name =
        Pattern.compile(Pattern.quote(statePath + "/") + "(" + NAME_PATTERN + ")")
            .matcher(String.valueOf(error.getMessage()));
    try {
      if (name.find()) {
        Files.writeString(statePath.resolve(MARKER_NAME), name.group(1));
      }
    } catch (IOException e) {
      error.addSuppressed(e);
    }
  }

  /** Throws {@link DamagedStorageException} if the recorded file has an unreadable block. */
  void checkFile() throws IOException {
    Path marker = statePath.resolve(MARKER_NAME);
    if (!DurableFiles.exists(marker)) {
      return;
    }
    String name = Files.readString(marker, StandardCharsets.ISO_8859_1);
    if (name.matches(NAME_PATTERN) && DurableFiles.exists(statePath.resolve(name))) {
      try (FileChannel file = FileChannel.open(statePath.resolve(name))) {
        long blockCount = (file.size() + BLOCK_BYTES - 1) / BLOCK_BYTES;
        long index = findBadBlock(blockCount, block -> tryReadBlock(file, block), RETRY_DELAY);
        if (index >= 0) {
          throw new DamagedStorageException(
              statePath.resolve(name) + " stays unreadable at offset " + index * BLOCK_BYTES);
        }
      }
    }
    Files.delete(marker);
  }

  /** Returns a block that fails every read while a distant one is readable, or -1. */
  static long findBadBlock(long blockCount, LongPredicate tryRead, Duration retryDelay) {
    long index = 0;
    while (index < blockCount && tryRead.test(index)) {
      index++;
    }
    if (index == blockCount) {
      return -1;
    }
    // The blocks before it are now in the page cache, and so say less about the disk.
    long otherIndex = index < blockCount - 1 ? blockCount - 1 : 0;
    for (int attempt = 0; attempt < RETRY_COUNT; attempt++) {
      LockSupport.parkNanos(retryDelay.toNanos());
      if (!tryRead.test(otherIndex) || tryRead.test(index)) {
        return -1;
      }
    }
    return index;
  }

  private static boolean tryReadBlock(FileChannel file, long index) {
    try {
      return file.read(ByteBuffer.allocate(BLOCK_BYTES), index * BLOCK_BYTES) > 0;
    } catch (IOException e) {
      return false;
    }
  }
}
