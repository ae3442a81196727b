package io.probekv.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs compactions at the lowest CPU priority, or at the normal one if they are urgent. A thread
 * without privileges cannot raise its priority again, so each priority has its own threads.
 */
final class CompactionThreads implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompactionThreads.class);
  private static final Duration CLOSE_TIMEOUT = Duration.ofMinutes(1);

  private final ExecutorService yieldingPool;
  private final ExecutorService urgentPool;

  CompactionThreads(Consumer<Throwable> onFailure) {
    yieldingPool = createPool(CompactionThreads::lowerPriority, onFailure);
    urgentPool = createPool(() -> {}, onFailure);
  }

  void execute(boolean isUrgent, Runnable compaction) {
    (isUrgent ? urgentPool : yieldingPool).execute(compaction);
  }

  /** Waits for the compactions in progress, which must end before RocksDB closes. */
  @Override
  public void close() {
    for (ExecutorService pool : List.of(yieldingPool, urgentPool)) {
      pool.shutdown();
      try {
        if (!pool.awaitTermination(CLOSE_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
          throw new IllegalStateException(
              "a compaction did not end within " + CLOSE_TIMEOUT.toSeconds() + " s");
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException("interrupted while compactions were in progress", e);
      }
    }
  }

  private static ExecutorService createPool(Runnable onStart, Consumer<Throwable> onFailure) {
    return Executors.newFixedThreadPool(
        Compactor.MAX_ACTIVE_MERGES,
        task -> {
          Thread thread =
              new Thread(
                  () -> {
                    onStart.run();
                    task.run();
                  },
                  "probekv-compact");
          thread.setDaemon(true);
          thread.setUncaughtExceptionHandler((failedThread, error) -> onFailure.accept(error));
          return thread;
        });
  }

  /** The JVM ignores Java's priorities on Linux, and JDK 17 cannot call {@code setpriority}. */
  private static void lowerPriority() {
    try {
      Path threadId = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName();
      new ProcessBuilder("renice", "-n", "19", "-p", String.valueOf(threadId))
          .redirectErrorStream(true)
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .start()
          .getOutputStream()
          .close();
    } catch (IOException e) {
      LOGGER.debug("Compactions keep the normal CPU priority: {}", e.toString());
    }
  }
}
