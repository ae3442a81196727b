package io.probekv.core.storage.log;

import java.util.function.Consumer;

/**
 * Runs a {@link SharedLog} off the loops: on threads in a server, on events in the simulator. Loops
 * call it.
 */
public interface LogDriver {
  /**
   * Passes the log to {@code task} on the log's thread, in order, and then writes any queued
   * batches.
   */
  void submitTask(Consumer<SharedLog> task);

  /** Runs {@code read}, which blocks, without delaying syncs. The log's thread calls it. */
  void submitRead(Runnable read);

  boolean isDiskFull();
}
