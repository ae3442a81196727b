package io.probekv.server.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The sequence of the log's last synced frame, stored outside the segments. Even and odd sequences
 * have a block each, with the sequence and its complement, so a torn write spares the previous one.
 */
final class SyncedSequenceFile implements Closeable {
  private static final int BLOCK_BYTES = 4096;
  private static final int FILE_BYTES = 2 * BLOCK_BYTES;
  private static final long INVALID_SEQUENCE = Long.MIN_VALUE;

  private final Path directory;
  private final Path path;
  private final DiskSpace diskSpace;
  private final boolean hasExisted;
  private final long requiredSequence;
  private long savedSequence = INVALID_SEQUENCE;
  private @Nullable FileChannel channel;

  SyncedSequenceFile(Path directory, DiskSpace diskSpace) throws IOException {
    this.directory = directory;
    path = directory.resolve("synced-sequence");
    this.diskSpace = diskSpace;
    hasExisted = DurableFiles.exists(path);
    requiredSequence = hasExisted ? readRequiredSequence(path) : 0;
  }

  /** Returns whether an earlier run has created the file. */
  boolean hasExisted() {
    return hasExisted;
  }

  /** Returns the highest sequence that an earlier run may have saved, or 0 without a file. */
  long getRequiredSequence() {
    return requiredSequence;
  }

  /** Durably replaces the sequence. Returns false if the disk is full. */
  boolean saveSequence(long sequence) {
    try {
      if (sequence != savedSequence) {
        if (sequence - 1 != savedSequence) {
          writeBlock(sequence - 1);
        }
        writeBlock(sequence);
      }
      return true;
    } catch (IOException e) {
      diskSpace.rethrowUnlessFull(e);
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }

  private void writeBlock(long sequence) throws IOException {
    if (channel == null) {
      if (Files.notExists(path)) {
        ByteBuffer contents = ByteBuffer.allocate(FILE_BYTES);
        contents.put(getOffset(sequence - 1), encodeSequence(sequence - 1));
        contents.put(getOffset(sequence), encodeSequence(sequence));
        DurableFiles.replaceFile(path, contents.array());
      }
      // An earlier attempt may have failed after the rename.
      DurableFiles.syncDirectory(directory);
      channel = FileChannel.open(path, StandardOpenOption.WRITE);
    }
    ByteBuffer block = ByteBuffer.wrap(encodeSequence(sequence));
    while (block.hasRemaining()) {
      channel.write(block, (long) getOffset(sequence) + block.position());
    }
    try {
      channel.force(false);
    } catch (IOException e) {
      throw new UncheckedIOException("fdatasync of " + path + " failed", e);
    }
    savedSequence = sequence;
  }

  private static long readRequiredSequence(Path path) throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      ByteBuffer contents =
          ByteBuffer.wrap(Arrays.copyOf(input.readNBytes(FILE_BYTES), FILE_BYTES));
      long evenSequence = decodeSequence(contents, 0);
      long oddSequence = decodeSequence(contents, BLOCK_BYTES);
      long sequence = Math.max(evenSequence, oddSequence);
      if (sequence == INVALID_SEQUENCE || sequence == Long.MAX_VALUE) {
        return Long.MAX_VALUE;
      }
      // An invalid block may have held the next sequence. If it is only torn, that frame is synced.
      return Math.min(evenSequence, oddSequence) == INVALID_SEQUENCE ? sequence + 1 : sequence;
    }
  }

  private static int getOffset(long sequence) {
    return Math.floorMod(sequence, 2) * BLOCK_BYTES;
  }

  private static byte[] encodeSequence(long sequence) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(sequence).putLong(~sequence).array();
  }

  /** Returns a negative value if the bytes at {@code offset} are no encoded sequence. */
  private static long decodeSequence(ByteBuffer contents, int offset) {
    long sequence = contents.getLong(offset);
    return sequence == ~contents.getLong(offset + Long.BYTES) ? sequence : INVALID_SEQUENCE;
  }
}
