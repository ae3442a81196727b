package io.probekv.server.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The sequence of the last frame that was acknowledged ahead of the {@link SyncedSequenceFile}. It
 * is never synced, so a power loss may leave it old or invalid. Every other stop preserves it.
 */
final class AcknowledgedSequenceFile implements Closeable {
  private final Path directory;
  private final Path path;
  private final long requiredSequence;
  private boolean isFromEarlierRun;
  private @Nullable FileChannel channel;

  AcknowledgedSequenceFile(Path directory) throws IOException {
    this.directory = directory;
    path = directory.resolve("acknowledged-sequence");
    isFromEarlierRun = Files.exists(path);
    requiredSequence = isFromEarlierRun ? readSequence(path) : 0;
  }

  /** Returns a sequence that an earlier run has synced, or 0 if the file is missing or invalid. */
  long getRequiredSequence() {
    return requiredSequence;
  }

  /** Requires that the frame of {@code sequence} is synced. */
  void writeSequence(long sequence) throws IOException {
    if (channel == null) {
      channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }
    ByteBuffer contents = ByteBuffer.wrap(SyncedSequenceFile.encodeSequence(sequence));
    while (contents.hasRemaining()) {
      channel.write(contents, contents.position());
    }
  }

  /**
   * Durably deletes an earlier run's file, because a log that has lost frames reuses their
   * sequences. Requires that the {@link SyncedSequenceFile} has recorded any such loss.
   */
  void deleteEarlierSequence() throws IOException {
    if (isFromEarlierRun) {
      Files.deleteIfExists(path);
      DurableFiles.syncDirectory(directory);
      isFromEarlierRun = false;
    }
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }

  private static long readSequence(Path path) throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      int byteCount = SyncedSequenceFile.ENCODED_BYTES;
      ByteBuffer contents = ByteBuffer.wrap(Arrays.copyOf(input.readNBytes(byteCount), byteCount));
      return Math.max(0, SyncedSequenceFile.decodeSequence(contents, 0));
    }
  }
}
