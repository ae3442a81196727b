package io.probekv.backup;

import io.probekv.client.ProbeKvException;
import io.probekv.protocol.Printable;
import java.io.PrintWriter;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** Lets a command that runs until it is stopped start while its cluster is unavailable. */
public final class OutageRetries {
  private static final long RETRY_DELAY_MS = 500;
  private static final long WARNING_INTERVAL_SECONDS = 10;

  private OutageRetries() {}

  /** Repeats {@code step} while its failure is retryable, and reports that to {@code warnings}. */
  public static <T> T retryUntilAvailable(Supplier<T> step, PrintWriter warnings)
      throws InterruptedException {
    AtomicReference<String> reason =
        new AtomicReference<>("a server or shard has not answered yet");
    Runnable printWarning = () -> warnings.println("Waiting for the cluster: " + reason.get());
    // One attempt can outlast several intervals.
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    var unused =
        timer.scheduleWithFixedDelay(
            printWarning, WARNING_INTERVAL_SECONDS, WARNING_INTERVAL_SECONDS, TimeUnit.SECONDS);
    try {
      for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
        try {
          return step.get();
        } catch (ProbeKvException e) {
          if (!e.isRetryable()) {
            throw e;
          }
          reason.set(Printable.escapeText(String.valueOf(e.getMessage())));
          if (isFirstAttempt) {
            printWarning.run();
          }
        }
        Thread.sleep(RETRY_DELAY_MS);
      }
    } finally {
      timer.shutdownNow();
    }
  }
}
