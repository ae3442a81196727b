package io.probekv.server.loop;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops the server after an error that may have left its state machines inconsistent. */
public final class FatalErrors {
  private static final Logger LOG = LoggerFactory.getLogger(FatalErrors.class);
  private static final int EXIT_CODE = 70;

  private FatalErrors() {}

  /** Exits as in a crash: shutdown hooks would run on the inconsistent state. */
  public static void haltProcess(Throwable cause) {
    try {
      LOG.error("Stopping the server after an unexpected error", cause);
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }

  /** Exits likewise, for a {@code reason} that the operator must remove. */
  public static void haltWithReason(String reason) {
    try {
      LOG.error("Stopping the server: {}", reason);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  /** Runs {@code task} and halts if it throws. Netty would only log the exception. */
  public static void runOrHalt(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      haltProcess(e);
    }
  }
}
