package io.probekv.server.storage;

import io.probekv.core.storage.DamagedStorageException;
import io.probekv.core.storage.log.LogFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The log's segments as files in one directory. */
final class SegmentFiles implements LogFiles, AutoCloseable {
  private static final int WRITE_BUFFER_BYTES = 1 << 20;
  private final ByteBuffer writeBuffer = ByteBuffer.allocateDirect(WRITE_BUFFER_BYTES);
  private final Path directory;
  private final DiskSpace diskSpace;
  private final int segmentBytes;
  private final FileNameCounter lastSegment;
  private final SyncedSequenceFile syncedSequence;
  private final SpareSegments spares;
  private @Nullable FileChannel channel;
  private int channelSegment;

  SegmentFiles(Path directory, int segmentBytes, DiskSpace diskSpace) throws IOException {
    this.directory = directory;
    this.diskSpace = diskSpace;
    this.segmentBytes = segmentBytes;
    this.lastSegment = new FileNameCounter(directory, "last-segment-");
    this.syncedSequence = new SyncedSequenceFile(directory, diskSpace);
    this.spares = new SpareSegments(directory, segmentBytes, diskSpace);
  }

  /** Deletes the only segment if a first start has ended before it acknowledged any frame. */
  void deleteUnusedFirstSegment() throws IOException {
    if (!Arrays.equals(listSegments(), new int[] {1})
        || getLastWrittenSegment() > 0
        || getRequiredSequence() > 0) {
      return;
    }
    // Release 1.0.0 recorded no sequence, so its only proof is a segment of zeros.
    byte[] bytes = readBytes(1, 0, Integer.MAX_VALUE);
    if (!syncedSequence.hasExisted() && !Arrays.equals(bytes, new byte[bytes.length])) {
      return;
    }
    Files.delete(getSegmentPath(1));
    DurableFiles.syncDirectory(directory);
  }

  /** Throws if the last segment is truncated, which no later frame could reveal. */
  void checkLastSegment() throws IOException {
    int segment = Arrays.stream(listSegments()).max().orElse(0);
    if (segment > 0 && Files.size(getSegmentPath(segment)) < segmentBytes) {
      throw new DamagedStorageException(
          "log segment " + segment + " is shorter than its " + segmentBytes + " allocated bytes");
    }
  }

  @Override
  public boolean markSegmentWritten(int segment) {
    return lastSegment.raiseValue(segment, diskSpace);
  }

  @Override
  public int getLastWrittenSegment() {
    return (int) Math.min(Integer.MAX_VALUE, lastSegment.getValue());
  }

  @Override
  public boolean saveSyncedSequence(long sequence) {
    return syncedSequence.saveSequence(sequence);
  }

  @Override
  public long getRequiredSequence() {
    return syncedSequence.getRequiredSequence();
  }

  @Override
  public int[] listSegments() {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("[0-9]{10}\\.log"))
          .mapToInt(name -> Integer.parseInt(name.substring(0, name.indexOf('.'))))
          .sorted()
          .toArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean createSegment(int segment) {
    try {
      if (!spares.moveSpare(getSegmentPath(segment))) {
        return false;
      }
    } catch (IOException e) {
      diskSpace.rethrowUnlessFull(e);
      return false;
    }
    DurableFiles.syncDirectory(directory);
    diskSpace.refreshFreeBytes();
    return true;
  }

  @Override
  public boolean writeBytes(int segment, int offset, byte[] source, int length) {
    try {
      FileChannel output = openChannel(segment);
      for (int writtenBytes = 0; writtenBytes < length; ) {
        writeBuffer
            .clear()
            .put(source, writtenBytes, Math.min(WRITE_BUFFER_BYTES, length - writtenBytes))
            .flip();
        writtenBytes += output.write(writeBuffer, (long) offset + writtenBytes);
      }
      return true;
    } catch (IOException e) {
      diskSpace.rethrowUnlessFull(e);
      return false;
    }
  }

  @Override
  public void syncSegment(int segment) {
    try {
      openChannel(segment).force(false);
    } catch (IOException e) {
      throw new UncheckedIOException("fdatasync of " + getSegmentPath(segment) + " failed", e);
    }
  }

  @Override
  public byte[] readBytes(int segment, int offset, int maxLength) {
    Path path = getSegmentPath(segment);
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      byte[] bytes = new byte[(int) Math.max(0, Math.min(maxLength, file.length() - offset))];
      file.seek(offset);
      file.readFully(bytes);
      return bytes;
    } catch (IOException e) {
      if (Files.notExists(path)) {
        return new byte[0];
      }
      throw new UncheckedIOException("cannot read " + path + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void deleteSegment(int segment, boolean mayRecycle) {
    spares.removeSegment(getSegmentPath(segment), mayRecycle);
  }

  @Override
  public void close() throws IOException {
    spares.close();
    syncedSequence.close();
    closeChannel();
  }

  private FileChannel openChannel(int segment) throws IOException {
    if (channel == null || channelSegment != segment) {
      closeChannel();
      channel = FileChannel.open(getSegmentPath(segment), StandardOpenOption.WRITE);
      channelSegment = segment;
    }
    return channel;
  }

  private void closeChannel() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }

  private Path getSegmentPath(int segment) {
    return directory.resolve(String.format(Locale.ROOT, "%010d.log", segment));
  }
}
