package io.probekv.backup;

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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A backup's changes, divided by slot so that each bucket's changed keys fit in memory. Beyond a
 * limit they go to temporary files. A bucket that is still too large, as with one hash tag, is
 * divided by key into parts. After the last write, any thread may read.
 */
final class ChangeBuckets implements Closeable {
  private static final long TARGET_BUCKET_BYTES = 4 << 20;
  private static final long MAX_UNDIVIDED_BYTES = 4 * TARGET_BUCKET_BYTES;
  private static final int MAX_PART_COUNT = 4096;
  private static final int SAMPLES_PER_PART = 4;
  private static final Codec<Change> CODEC = Codec.of(Change.class);

  /** One write of a commit. */
  record Change(@Fixed long timestamp, Write write) {}

  /** Receives a bucket's changes. */
  interface ChangeConsumer {
    void acceptChange(Change change) throws IOException;
  }

  /** What was written to a bucket's file. Each chunk ends with the checksum up to it. */
  private static final class SpilledFile {
    final CRC32C checksum = new CRC32C();
    long chunkCount;
    long sizeBytes;
    int maxChunkBytes;
  }

  private final Map<Integer, SpilledFile> spilledFilesByIndex = new HashMap<>();
  private final Map<Integer, ChangeBuckets> partsByIndex = new HashMap<>();
  private final ToIntFunction<Key> findIndex;
  private final long maxBufferedBytes;
  private final Path parentDirectory;
  private final WireWriter[] buffers;
  private @Nullable Path directory;
  private long bufferedBytes;

  ChangeBuckets(long expectedBytes, long maxBufferedBytes, Path parentDirectory) {
    this(computeBucketCount(expectedBytes), null, maxBufferedBytes, parentDirectory);
  }

  /** The ascending {@code firstKeys} start each bucket but the first. Without them, slots do. */
  private ChangeBuckets(
      int bucketCount, @Nullable List<Key> firstKeys, long maxBufferedBytes, Path parentDirectory) {
    this.maxBufferedBytes = maxBufferedBytes;
    this.parentDirectory = parentDirectory;
    buffers = new WireWriter[bucketCount];
    Arrays.setAll(buffers, index -> new WireWriter(0));
    findIndex =
        firstKeys == null
            ? key -> key.getSlot() / getSlotsPerBucket()
            : key -> Math.abs(Collections.binarySearch(firstKeys, key) + 1);
  }

  private static int computeBucketCount(long expectedBytes) {
    long bucketCount = Long.highestOneBit(2 * expectedBytes / TARGET_BUCKET_BYTES);
    return (int) Math.max(SlotRanges.COUNT, Math.min(Key.SLOT_COUNT, bucketCount));
  }

  int getSlotsPerBucket() {
    return Key.SLOT_COUNT / buffers.length;
  }

  /** Changes must be added in timestamp order. */
  void addChange(Change change) throws IOException {
    int index = findIndex.applyAsInt(change.write().key());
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

  /** Divides each large bucket into parts. Call it once, after the last {@link #addChange}. */
  void divideLargeBuckets() throws IOException {
    for (int index = 0; index < buffers.length; index++) {
      SpilledFile spilled = spilledFilesByIndex.get(index);
      if (spilled != null && spilled.sizeBytes > MAX_UNDIVIDED_BYTES) {
        spillBuffers(0, buffers.length);
        Path ownDirectory = Objects.requireNonNull(directory);
        List<Key> firstKeys = chooseFirstKeys(index, spilled.sizeBytes);
        ChangeBuckets parts =
            new ChangeBuckets(firstKeys.size() + 1, firstKeys, maxBufferedBytes, ownDirectory);
        partsByIndex.put(index, parts);
        readBucket(index, parts::addChange);
        parts.spillBuffers(0, parts.buffers.length);
        Files.delete(getFile(ownDirectory, index));
      }
    }
  }

  /** Returns keys that divide a bucket of {@code sizeBytes} into parts of about equal size. */
  private List<Key> chooseFirstKeys(int index, long sizeBytes) throws IOException {
    long intervalBytes =
        Math.max(TARGET_BUCKET_BYTES, sizeBytes / MAX_PART_COUNT) / SAMPLES_PER_PART;
    List<Key> samples = new ArrayList<>();
    AtomicLong readBytes = new AtomicLong();
    readBucket(
        index,
        change -> {
          long endOffset = readBytes.addAndGet(CODEC.encode(change).length);
          while (samples.size() * intervalBytes < endOffset) {
            samples.add(change.write().key());
          }
        });
    Collections.sort(samples);
    return IntStream.range(1, samples.size() / SAMPLES_PER_PART)
        .mapToObj(partIndex -> samples.get(partIndex * SAMPLES_PER_PART))
        .distinct()
        .toList();
  }

  /** Counts the parts, which are in key order, of the bucket that has {@code slot}. */
  int countParts(int slot) {
    ChangeBuckets parts = partsByIndex.get(slot / getSlotsPerBucket());
    return parts == null ? 1 : parts.buffers.length;
  }

  /**
   * Passes the changes of a part of the bucket that has {@code slot} to {@code consumer}, in order.
   * They are valid only if it returns.
   */
  void readPart(int slot, int partIndex, ChangeConsumer consumer) throws IOException {
    int index = slot / getSlotsPerBucket();
    ChangeBuckets parts = partsByIndex.get(index);
    if (parts == null) {
      readBucket(index, consumer);
    } else {
      parts.readBucket(partIndex, consumer);
    }
  }

  private void readBucket(int index, ChangeConsumer consumer) throws IOException {
    SpilledFile spilled = spilledFilesByIndex.get(index);
    if (spilled != null) {
      readFile(getFile(Objects.requireNonNull(directory), index), spilled, consumer);
    }
    decodeChanges(new WireReader(buffers[index].getBuffer(), 0, buffers[index].size()), consumer);
  }

  private static void readFile(Path file, SpilledFile expected, ChangeConsumer consumer)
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

  private static void decodeChanges(WireReader input, ChangeConsumer consumer) throws IOException {
    while (input.hasRemaining()) {
      consumer.acceptChange(CODEC.read(input));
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
          spilled.sizeBytes += buffers[index].size();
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
    for (ChangeBuckets parts : partsByIndex.values()) {
      parts.close();
    }
    if (directory != null) {
      for (int index = 0; index < buffers.length; index++) {
        Files.deleteIfExists(getFile(directory, index));
      }
      Files.delete(directory);
    }
  }
}
