package io.probekv.core.feed;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Bounds the threads and the memory that readers of the feed take from one loop. */
public final class FeedReadQueue {
  private static final int MAX_ACTIVE_READS = 2;
  private static final int MAX_QUEUED_READS = 4096;

  private final ArrayDeque<Consumer<Runnable>> queuedReads = new ArrayDeque<>();
  private int activeReadCount;
  private boolean isStarting;

  /**
   * Queues {@code read}, which must run its argument once it has ended. Returns false if the queue
   * is full.
   */
  public boolean trySubmit(Consumer<Runnable> read) {
    if (queuedReads.size() == MAX_QUEUED_READS) {
      return false;
    }
    queuedReads.add(read);
    startReads();
    return true;
  }

  private void startReads() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (activeReadCount < MAX_ACTIVE_READS && !queuedReads.isEmpty()) {
      activeReadCount++;
      queuedReads
          .remove()
          .accept(
              () -> {
                activeReadCount--;
                startReads();
              });
    }
    isStarting = false;
  }
}
