package io.probekv.sim.disk;

import static java.util.Objects.requireNonNull;

import io.probekv.core.storage.log.LogFiles;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Segment files in memory. Deleted files are recycled, and a power loss drops or tears unsynced
 * writes.
 */
final class SimLogFiles implements LogFiles {
  private record UnsyncedWrite(int segment, int offset, byte[] previousBytes) {}

  private static final int SECTOR_BYTES = 32;
  final TreeMap<Integer, byte[]> segments = new TreeMap<>();
  private final ArrayDeque<UnsyncedWrite> unsyncedWrites = new ArrayDeque<>();
  private final int segmentBytes;
  private final BooleanSupplier isFull;
  private byte @Nullable [] recycledFile;
  private int lastWriteSegment;
  private int lastWriteOffset;
  private long savedSequence;

  SimLogFiles(int segmentBytes, BooleanSupplier isFull) {
    this.segmentBytes = segmentBytes;
    this.isFull = isFull;
  }

  SimLogFiles copyFiles() {
    SimLogFiles copy = new SimLogFiles(segmentBytes, isFull);
    segments.forEach((segment, bytes) -> copy.segments.put(segment, bytes.clone()));
    copy.savedSequence = savedSequence;
    return copy;
  }

  void zeroLastFrame() {
    byte[] file = requireNonNull(segments.get(lastWriteSegment));
    Arrays.fill(file, lastWriteOffset, file.length, (byte) 0);
  }

  @Override
  public boolean saveSyncedSequence(long sequence) {
    savedSequence = sequence;
    return true;
  }

  @Override
  public long getRequiredSequence() {
    return savedSequence;
  }

  /** Keeps all, none or random sectors of each unsynced write. */
  void losePower(RandomGenerator random) {
    while (!unsyncedWrites.isEmpty()) {
      UnsyncedWrite write = unsyncedWrites.removeLast();
      double lossProbability = random.nextInt(3) / 2.0;
      for (int start = 0; start < write.previousBytes.length; start += SECTOR_BYTES) {
        if (random.nextDouble() < lossProbability) {
          System.arraycopy(
              write.previousBytes,
              start,
              segments.get(write.segment),
              write.offset + start,
              Math.min(SECTOR_BYTES, write.previousBytes.length - start));
        }
      }
    }
  }

  @Override
  public int[] listSegments() {
    return segments.keySet().stream().mapToInt(Integer::intValue).toArray();
  }

  @Override
  public boolean createSegment(int segment) {
    if (isFull.getAsBoolean()) {
      return false;
    }
    segments.put(segment, recycledFile == null ? new byte[segmentBytes] : recycledFile);
    recycledFile = null;
    return true;
  }

  @Override
  public boolean writeBytes(int segment, int offset, byte[] source, int length) {
    byte[] file = requireNonNull(segments.get(segment));
    if (offset + length > file.length) {
      if (isFull.getAsBoolean()) {
        return false;
      }
      file = Arrays.copyOf(file, offset + length);
      segments.put(segment, file);
    }
    unsyncedWrites.add(
        new UnsyncedWrite(segment, offset, Arrays.copyOfRange(file, offset, offset + length)));
    System.arraycopy(source, 0, file, offset, length);
    lastWriteSegment = segment;
    lastWriteOffset = offset;
    return true;
  }

  @Override
  public void syncSegment(int segment) {
    unsyncedWrites.removeIf(write -> write.segment == segment);
  }

  @Override
  public byte[] readBytes(int segment, int offset, int maxLength) {
    byte[] file = segments.getOrDefault(segment, new byte[0]);
    return Arrays.copyOfRange(
        file,
        Math.min(offset, file.length),
        (int) Math.min((long) offset + maxLength, file.length));
  }

  @Override
  public void deleteSegment(int segment, boolean mayRecycle) {
    recycledFile = segments.remove(segment);
  }
}
