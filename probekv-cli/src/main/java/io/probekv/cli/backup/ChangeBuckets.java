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
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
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

  /** What was written to a bucket's file. Each chunk ends with the checksum up to it. */
  private static final class SpilledFile {
    final CRC32C checksum = new CRC32C();
    long chunkCount;
    int maxChunkBytes;
  }

  private final Map<Integer, SpilledFile> spilledFilesByIndex = new HashMap<>();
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
    int index = change.write().key().getSlot() / slotsPerBucket;
    WireWriter buffer = buffers[index];
    int previousSize = buffer.size();
    CODEC.write(buffer, change);
    bufferedBytes += buffer.size() - previousSize;
    if (bufferedBytes > maxBufferedBytes) {
      spillBuffers(0, buffers.length);
    } else if (buffer.size() > TARGET_BUCKET_BYTES) {
      spillBuffers(index, index + 1);
    }
  }

  /**
   * Passes the changes of the bucket that has {@code slot} to {@code consumer}, in order. They are
   * valid only if it returns.
   */
  void readBucket(int slot, Consumer<Change> consumer) throws IOException {
    int index = slot / slotsPerBucket;
    SpilledFile spilled = spilledFilesByIndex.get(index);
    if (spilled != null) {
      readFile(getFile(Objects.requireNonNull(directory), index), spilled, consumer);
    }
    decodeChanges(new WireReader(buffers[index].getBuffer(), 0, buffers[index].size()), consumer);
  }

  private static void readFile(Path file, SpilledFile expected, Consumer<Change> consumer)
      throws IOException {
    CRC32C checksum = new CRC32C();
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      for (long chunkIndex = 0; chunkIndex < expected.chunkCount; chunkIndex++) {
        int length = input.readInt();
        requireIntact(length >= 0 && length <= expected.maxChunkBytes, file);
        byte[] bytes = new byte[length];
        input.readFully(bytes);
        checksum.update(bytes);
        requireIntact(input.readInt() == (int) checksum.getValue(), file);
        decodeChanges(new WireReader(bytes), consumer);
      }
    } catch (EOFException e) {
      throw new IOException("temporary file " + file + " is truncated", e);
    }
    requireIntact(checksum.getValue() == expected.checksum.getValue(), file);
  }

  private static void requireIntact(boolean isIntact, Path file) throws IOException {
    if (!isIntact) {
      throw new IOException("temporary file " + file + " is damaged");
    }
  }

  private static void decodeChanges(WireReader input, Consumer<Change> consumer) {
    while (input.hasRemaining()) {
      consumer.accept(CODEC.read(input));
    }
  }

  private void spillBuffers(int firstIndex, int endIndex) throws IOException {
    if (directory == null) {
      directory = Files.createTempDirectory(parentDirectory, "probekv-restore-");
    }
    for (int index = firstIndex; index < endIndex; index++) {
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
          SpilledFile spilled =
              spilledFilesByIndex.computeIfAbsent(index, unused -> new SpilledFile());
          spilled.checksum.update(buffers[index].getBuffer(), 0, buffers[index].size());
          spilled.chunkCount++;
          spilled.maxChunkBytes = Math.max(spilled.maxChunkBytes, buffers[index].size());
          output.writeInt((int) spilled.checksum.getValue());
        }
        bufferedBytes -= buffers[index].size();
        buffers[index] = new WireWriter(0);
      }
    }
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
