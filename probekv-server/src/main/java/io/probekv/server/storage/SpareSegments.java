package io.probekv.server.storage;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Files that are ready to become segments. Their blocks are already written, so a log sync changes
 * no file system metadata. Only the log's thread calls it. Another thread fills, recycles and
 * deletes the files, in the order of the calls.
 */
final class SpareSegments implements AutoCloseable {
  private static final int MAX_SPARE_COUNT = 2;

  /** Zeros are synced in chunks of this size, so that they do not delay the log's own syncs. */
  private static final int FILL_CHUNK_BYTES = 1 << 20;

  /** Linux caches a file in units of its first writes, and each sync visits all pages of a unit. */
  private static final int FILL_WRITE_BYTES = 32 << 10;

  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("probekv-log-allocator", true));
  private final ArrayDeque<Path> unusedPaths = new ArrayDeque<>();
  private final ArrayDeque<Spare> spares = new ArrayDeque<>();
  private final ByteBuffer zeros = ByteBuffer.allocateDirect(FILL_WRITE_BYTES);
  private final Path directory;
  private final int segmentBytes;
  private final DiskSpace diskSpace;

  /** After a failure no later task runs, so the deletions leave no gap among the segments. */
  private CompletableFuture<Boolean> lastTask = CompletableFuture.completedFuture(true);

  private record Spare(Path path, CompletableFuture<Boolean> allocated) {}

  SpareSegments(Path directory, int segmentBytes, DiskSpace diskSpace) {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    this.diskSpace = diskSpace;
    for (int i = 0; i < MAX_SPARE_COUNT; i++) {
      unusedPaths.add(directory.resolve(i + ".spare"));
    }
    addSpare();
  }

  /**
   * Renames a spare file to {@code target}. Returns false if the disk is too full to allocate one.
   */
  boolean moveSpare(Path target) throws IOException {
    Spare spare = spares.getFirst();
    boolean allocated = spare.allocated.join();
    if (allocated) {
      Files.move(spare.path, target, StandardCopyOption.ATOMIC_MOVE);
    }
    unusedPaths.addFirst(spares.remove().path);
    if (spares.isEmpty()) {
      addSpare();
    }
    return allocated;
  }

  /** Deletes {@code file}. With {@code mayRecycle} it becomes a spare, unless there are enough. */
  void removeSegment(Path file, boolean mayRecycle) {
    Path sparePath = mayRecycle ? unusedPaths.peekFirst() : null;
    addTask(() -> moveOrDeleteFile(file, sparePath));
    if (sparePath != null) {
      addSpare();
    }
  }

  /** Throws if a task has failed. */
  void rethrowFailure() {
    if (lastTask.isDone()) {
      lastTask.join();
    }
  }

  private void addSpare() {
    Path path = unusedPaths.remove();
    addTask(() -> resizeFile(path));
    spares.add(new Spare(path, lastTask));
  }

  private void addTask(BooleanSupplier task) {
    lastTask = lastTask.thenApplyAsync(previousResult -> task.getAsBoolean(), executor);
  }

  /** Returns whether {@code file} was moved. */
  private boolean moveOrDeleteFile(Path file, @Nullable Path target) {
    boolean isMoved = target != null && tryMoveFile(file, target);
    try {
      if (!isMoved) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    DurableFiles.syncDirectory(directory);
    return isMoved;
  }

  private boolean tryMoveFile(Path file, Path target) {
    try {
      Files.move(file, target, StandardCopyOption.ATOMIC_MOVE);
      return true;
    } catch (IOException e) {
      diskSpace.rethrowUnlessFull(e);
      return false;
    }
  }

  private boolean resizeFile(Path path) {
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.truncate(segmentBytes);
      for (long size = channel.size(); size < segmentBytes; ) {
        size +=
            channel.write(
                zeros.slice(0, (int) Math.min(FILL_WRITE_BYTES, segmentBytes - size)), size);
        if (size % FILL_CHUNK_BYTES < FILL_WRITE_BYTES) {
          channel.force(false);
        }
      }
      // An earlier process may have written the full size without syncing it.
      channel.force(false);
      return true;
    } catch (IOException e) {
      try {
        diskSpace.rethrowUnlessFull(e);
        return false;
      } finally {
        // After a failed sync, the file's size no longer shows which of its blocks are written.
        var unused = path.toFile().delete();
      }
    }
  }

  @Override
  public void close() {
    try {
      lastTask.join();
    } finally {
      executor.shutdown();
    }
  }
}
