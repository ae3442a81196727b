package io.probekv.server.storage;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.probekv.core.clock.ClockStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link ClockStore} in a data directory: a time and its complement, overwritten in place.
 * Without a valid file, a server takes its time from its peers or the wall clocks.
 */
public final class ClockFile implements ClockStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockFile.class);
  private static final int SIZE_BYTES = 2 * Long.BYTES;

  private final Path path;
  private final Executor writer;
  private final long savedMicros;

  /** 0 while no write is queued. */
  private final AtomicLong pendingMicros = new AtomicLong();

  private boolean hasFailed;

  /** Reads the file in {@code dataDirectory}, which a thread of its own then writes. */
  public ClockFile(Path dataDirectory) {
    this(
        dataDirectory,
        Executors.newSingleThreadExecutor(new DefaultThreadFactory("clock-file", true)));
  }

  ClockFile(Path dataDirectory, Executor writer) {
    path = dataDirectory.resolve("clock");
    this.writer = writer;
    savedMicros = readTime(path);
  }

  @Override
  public long getSavedMicros() {
    return savedMicros;
  }

  @Override
  public void saveTime(long timeMicros) {
    if (pendingMicros.getAndSet(timeMicros) == 0) {
      writer.execute(() -> writeTime(pendingMicros.getAndSet(0)));
    }
  }

  private static long readTime(Path path) {
    if (Files.notExists(path)) {
      return 0;
    }
    try (InputStream input = Files.newInputStream(path)) {
      ByteBuffer bytes = ByteBuffer.wrap(input.readNBytes(SIZE_BYTES));
      if (bytes.remaining() == SIZE_BYTES && bytes.getLong(0) == ~bytes.getLong(Long.BYTES)) {
        return bytes.getLong(0);
      }
      LOGGER.warn("{} is damaged and will be rewritten", path);
    } catch (IOException e) {
      LOGGER.warn("Cannot read {}: {}", path, e.toString());
    }
    return 0;
  }

  private void writeTime(long timeMicros) {
    try {
      Files.write(
          path,
          ByteBuffer.allocate(SIZE_BYTES).putLong(timeMicros).putLong(~timeMicros).array(),
          StandardOpenOption.CREATE,
          StandardOpenOption.WRITE,
          StandardOpenOption.DSYNC);
      hasFailed = false;
    } catch (IOException e) {
      if (!hasFailed) {
        LOGGER.warn("Cannot write {}: {}", path, e.toString());
      }
      hasFailed = true;
    }
  }
}
