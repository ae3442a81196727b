package io.probekv.sim.disk;

import static java.util.Objects.requireNonNull;

import io.probekv.core.storage.log.LogFiles;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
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

  /** By segment and offset, what the disk has where a failed sync has left other bytes readable. */
  private final Map<Integer, Map<Integer, Byte>> staleBytes = new HashMap<>();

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

  /**
   * Fails the sync of the unsynced writes, and returns whether there were any. As on Linux they
   * stay readable until a power loss, and no later sync writes them.
   */
  boolean failSync() {
    boolean hasFailed = !unsyncedWrites.isEmpty();
    while (!unsyncedWrites.isEmpty()) {
      UnsyncedWrite write = unsyncedWrites.removeLast();
      for (int i = 0; i < write.previousBytes.length; i++) {
        staleBytes
            .computeIfAbsent(write.segment, segment -> new HashMap<>())
            .put(write.offset + i, write.previousBytes[i]);
      }
    }
    return hasFailed;
  }

  /** Keeps all, none or random sectors of each unsynced write. */
  void losePower(RandomGenerator random) {
    staleBytes.forEach(
        (segment, bytes) ->
            bytes.forEach(
                (offset, value) -> requireNonNull(segments.get(segment))[offset] = value));
    staleBytes.clear();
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
    byte[] previousBytes = Arrays.copyOfRange(file, offset, offset + length);
    Map<Integer, Byte> stale = staleBytes.get(segment);
    for (int i = 0; stale != null && i < length; i++) {
      previousBytes[i] = Objects.requireNonNullElse(stale.remove(offset + i), previousBytes[i]);
    }
    unsyncedWrites.add(new UnsyncedWrite(segment, offset, previousBytes));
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
    staleBytes.remove(segment);
    recycledFile = segments.remove(segment);
  }
}
