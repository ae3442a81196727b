package io.probekv.cli.common;

import io.probekv.client.ProbeKvException;
import io.probekv.protocol.Printable;
import java.io.PrintWriter;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Lets a command that runs until it is stopped start while its cluster is unavailable. */
public final class OutageRetries {
  private static final long RETRY_DELAY_MS = 500;
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private OutageRetries() {}

  /** Repeats {@code step} while its failure is retryable, and reports that to {@code warnings}. */
  public static <T> T retryUntilAvailable(Supplier<T> step, PrintWriter warnings)
      throws InterruptedException {
    long nextWarningNanos = System.nanoTime();
    while (true) {
      try {
        return step.get();
      } catch (ProbeKvException e) {
        if (!e.isRetryable()) {
          throw e;
        }
        if (System.nanoTime() - nextWarningNanos >= 0) {
          nextWarningNanos = System.nanoTime() + WARNING_INTERVAL_NANOS;
          warnings.println(
              "Waiting for the cluster: " + Printable.escapeText(String.valueOf(e.getMessage())));
        }
      }
      Thread.sleep(RETRY_DELAY_MS);
    }
  }
}
