package io.probekv.cli.backup;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.WireReader;
import io.probekv.protocol.wire.WireWriter;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A backup's changes, divided by slot so that each bucket's changed keys fit in memory. Beyond a
 * limit they go to temporary files. After the last write, any thread may read.
 */
final class ChangeBuckets implements Closeable {
  private static final long TARGET_BUCKET_BYTES = 4 << 20;
  private static final Codec<Change> CODEC = Codec.of(Change.class);

  /** One write of a commit. */
  record Change(@Fixed long timestamp, Write write) {}

  private final int slotsPerBucket;
  private final long maxBufferedBytes;
  private final Path parentDirectory;
  private final WireWriter[] buffers;
  private @Nullable Path directory;
  private long bufferedBytes;

  ChangeBuckets(long expectedBytes, long maxBufferedBytes, Path parentDirectory) {
    this.maxBufferedBytes = maxBufferedBytes;
    this.parentDirectory = parentDirectory;
    long bucketCount = Long.highestOneBit(2 * expectedBytes / TARGET_BUCKET_BYTES);
    buffers =
        new WireWriter[(int) Math.max(SlotRanges.COUNT, Math.min(Key.SLOT_COUNT, bucketCount))];
    slotsPerBucket = Key.SLOT_COUNT / buffers.length;
    Arrays.setAll(buffers, index -> new WireWriter(0));
  }

  int getSlotsPerBucket() {
    return slotsPerBucket;
  }

  /** Changes must be added in timestamp order. */
  void addChange(Change change) throws IOException {
    WireWriter buffer = buffers[change.write().key().getSlot() / slotsPerBucket];
    int previousSize = buffer.size();
    CODEC.write(buffer, change);
    bufferedBytes += buffer.size() - previousSize;
    if (bufferedBytes > maxBufferedBytes) {
      spillBuffers();
    }
  }

  /** Passes the changes of the bucket that has {@code slot} to {@code consumer}, in order. */
  void readBucket(int slot, Consumer<Change> consumer) throws IOException {
    int index = slot / slotsPerBucket;
    if (directory != null && Files.exists(getFile(directory, index))) {
      Path file = getFile(directory, index);
      try (DataInputStream input =
          new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
        for (long remaining = Files.size(file); remaining > 0; ) {
          byte[] bytes = new byte[input.readInt()];
          input.readFully(bytes);
          decodeChanges(new WireReader(bytes), consumer);
          remaining -= Integer.BYTES + bytes.length;
        }
      }
    }
    decodeChanges(new WireReader(buffers[index].getBuffer(), 0, buffers[index].size()), consumer);
  }

  private static void decodeChanges(WireReader input, Consumer<Change> consumer) {
    while (input.hasRemaining()) {
      consumer.accept(CODEC.read(input));
    }
  }

  private void spillBuffers() throws IOException {
    if (directory == null) {
      directory = Files.createTempDirectory(parentDirectory, "probekv-restore-");
    }
    for (int index = 0; index < buffers.length; index++) {
      if (buffers[index].size() > 0) {
        try (DataOutputStream output =
            new DataOutputStream(
                new BufferedOutputStream(
                    Files.newOutputStream(
                        getFile(directory, index),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.APPEND)))) {
          output.writeInt(buffers[index].size());
          output.write(buffers[index].getBuffer(), 0, buffers[index].size());
        }
        buffers[index] = new WireWriter(0);
      }
    }
    bufferedBytes = 0;
  }

  private static Path getFile(Path directory, int index) {
    return directory.resolve(Integer.toString(index));
  }

  @Override
  public void close() throws IOException {
    if (directory != null) {
      for (int index = 0; index < buffers.length; index++) {
        Files.deleteIfExists(getFile(directory, index));
      }
      Files.delete(directory);
    }
  }
}
