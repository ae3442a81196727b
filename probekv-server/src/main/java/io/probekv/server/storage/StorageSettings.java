package io.probekv.server.storage;

import io.probekv.core.storage.log.LogSettings;
import java.nio.file.Path;

/**
 * Resource limits of a server's storage.
 *
 * @param memoryBytes native memory for the store's write buffers and cache; at least 16 MiB
 * @param log the log's limits; a small disk lowers them to an eighth of its size
 * @param minSyncIntervalMicros the least time between the starts of two log syncs, which bounds
 *     their CPU cost
 * @param syncCounterDirectory a memory-backed directory; if it does not exist, no start has proof
 *     that its disk is current
 */
public record StorageSettings(
    long memoryBytes, LogSettings log, long minSyncIntervalMicros, Path syncCounterDirectory) {
  private static final long MIN_MEMORY_BYTES = 16 << 20;
  private static final long MAX_WRITE_BUFFER_BYTES = 320 << 20;
  public static final Path DEFAULT_SYNC_COUNTER_DIRECTORY = Path.of("/dev/shm");

  public StorageSettings {
    if (memoryBytes < MIN_MEMORY_BYTES) {
      throw new IllegalArgumentException(
          "storage memoryBytes " + memoryBytes + " is below the minimum of " + MIN_MEMORY_BYTES);
    }
  }

  public static StorageSettings forMemory(long memoryBytes) {
    return new StorageSettings(
        memoryBytes,
        new LogSettings(16 << 20, 1L << 30, 4_000_000),
        500,
        DEFAULT_SYNC_COUNTER_DIRECTORY);
  }

  public StorageSettings withSyncCounterDirectory(Path directory) {
    return new StorageSettings(memoryBytes, log, minSyncIntervalMicros, directory);
  }

  /** Returns the sync counter of a server whose settings come from {@link #forMemory}. */
  public static Path resolveSyncCounterFile(ServerIdentity identity) {
    return MappedSyncCounter.resolveFile(DEFAULT_SYNC_COUNTER_DIRECTORY, identity);
  }

  /** The buffer is direct memory, which the JVM limits to the size of the heap. */
  int computeWriteBufferBytes(long diskBytes) {
    return (int)
        Math.min(
            Math.min(MAX_WRITE_BUFFER_BYTES, memoryBytes * 5 / 16),
            Math.min(Runtime.getRuntime().maxMemory() / 6, diskBytes / 32));
  }

  LogSettings fitLogToDisk(long diskBytes) {
    return new LogSettings(
        log.segmentBytes(),
        Math.max(2L * log.segmentBytes(), Math.min(log.retainedBytes(), diskBytes / 8)),
        log.retainedEntryCount());
  }
}
