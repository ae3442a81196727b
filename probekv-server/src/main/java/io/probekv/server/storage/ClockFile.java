package io.probekv.server.storage;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.probekv.core.clock.ClockStore;
import io.probekv.protocol.wire.ClusterVersions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link ClockStore} in a data directory: a time and a generation, each followed by its
 * complement, and overwritten in place. Release 1.2.0 reads and writes only the time. The
 * generation is a promise like a vote, so a directory without an intact file counts as an old disk.
 */
public final class ClockFile implements ClockStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockFile.class);
  private static final int FIELD_BYTES = 2 * Long.BYTES;

  private record Content(long timeMicros, long generation) {}

  private final Path path;
  private final Executor writer;
  private final Content savedContent;
  private final boolean wasIntact;

  /** Null while no write is queued. */
  private final AtomicReference<@Nullable Content> pendingContent = new AtomicReference<>();

  /** Includes a failed write, which deletes the file, so that it stops no cold start. */
  private volatile long writtenGeneration;

  private boolean hasFailed;

  /** Reads the file in {@code dataDirectory}, which a thread of its own then writes. */
  public ClockFile(Path dataDirectory, int clusterVersion) {
    this(
        dataDirectory,
        clusterVersion,
        Executors.newSingleThreadExecutor(new DefaultThreadFactory("clock-file", true)));
  }

  ClockFile(Path dataDirectory, int clusterVersion, Executor writer) {
    path = dataDirectory.resolve("clock");
    this.writer = writer;
    Content content = readContent(path, clusterVersion);
    wasIntact = content != null;
    savedContent = content != null ? content : new Content(0, 0);
    writtenGeneration = savedContent.generation();
  }

  /** Returns false if the file was missing or damaged at this start. */
  public boolean wasIntact() {
    return wasIntact;
  }

  @Override
  public long getSavedMicros() {
    return savedContent.timeMicros();
  }

  @Override
  public long getSavedGeneration() {
    return savedContent.generation();
  }

  @Override
  public boolean hasWritten(long generation) {
    return writtenGeneration >= generation;
  }

  @Override
  public void saveTime(long timeMicros, long generation) {
    if (pendingContent.getAndSet(new Content(timeMicros, generation)) == null) {
      writer.execute(() -> writeContent(Objects.requireNonNull(pendingContent.getAndSet(null))));
    }
  }

  private static @Nullable Content readContent(Path path, int clusterVersion) {
    if (Files.notExists(path)) {
      return null;
    }
    try (InputStream input = Files.newInputStream(path)) {
      ByteBuffer bytes = ByteBuffer.wrap(input.readNBytes(2 * FIELD_BYTES));
      boolean hasGeneration =
          bytes.limit() > FIELD_BYTES || clusterVersion >= ClusterVersions.FOURTH;
      if (hasField(bytes, 0) && (!hasGeneration || hasField(bytes, FIELD_BYTES))) {
        return new Content(bytes.getLong(0), hasGeneration ? bytes.getLong(FIELD_BYTES) : 0);
      }
      LOGGER.warn("{} is damaged and will be rewritten", path);
    } catch (IOException e) {
      LOGGER.warn("Cannot read {}: {}", path, e.toString());
    }
    return null;
  }

  private static boolean hasField(ByteBuffer bytes, int offset) {
    return bytes.limit() >= offset + FIELD_BYTES
        && bytes.getLong(offset) == ~bytes.getLong(offset + Long.BYTES);
  }

  private void writeContent(Content content) {
    try {
      Files.write(
          path,
          ByteBuffer.allocate(2 * FIELD_BYTES)
              .putLong(content.timeMicros())
              .putLong(~content.timeMicros())
              .putLong(content.generation())
              .putLong(~content.generation())
              .array(),
          StandardOpenOption.CREATE,
          StandardOpenOption.WRITE,
          StandardOpenOption.DSYNC);
      hasFailed = false;
    } catch (IOException e) {
      if (!hasFailed) {
        LOGGER.warn("Cannot write {}: {}", path, e.toString());
      }
      hasFailed = true;
      if (content.generation() > writtenGeneration && !deleteOutdatedFile()) {
        return;
      }
    }
    writtenGeneration = content.generation();
  }

  /** Returns whether no file with an earlier generation remains. */
  private boolean deleteOutdatedFile() {
    try {
      Files.deleteIfExists(path);
      return true;
    } catch (IOException e) {
      LOGGER.warn("Cannot delete {}: {}", path, e.toString());
      return false;
    }
  }
}
