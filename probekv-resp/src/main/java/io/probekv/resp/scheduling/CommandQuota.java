package io.probekv.resp.scheduling;

import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.runtime.Loop;

/**
 * Limits the commands that one connection parses and runs, by its own use and its loop's. A parsed
 * command is about ten times the size of its input, so the rest stays in the socket.
 */
final class CommandQuota {
  /** What the connections of one loop share: active jobs, and a quarter of its memory budget. */
  static final class Pool {
    private final MemoryBudget memory;
    private final long limitBytes;
    private long usedBytes;
    private int activeCount;

    Pool(Loop loop) {
      memory = loop.getMemory();
      limitBytes = memory.getLimitBytes() / 4 / loop.getLoopCount();
    }
  }

  /** Bounds the {@code TXN.BEGIN} and {@code TXN.EXEC} commands that run or wait for a key. */
  static final int MAX_ACTIVE_JOBS = 256;

  /** Beyond this many on a loop, each connection has only {@link #GUARANTEED_ACTIVE_JOBS}. */
  private static final int MAX_POOL_ACTIVE_JOBS = 2_048;

  private static final int GUARANTEED_ACTIVE_JOBS = 2;

  /** A connection may have this much, running commands included, however full the pool is. */
  private static final long GUARANTEED_BYTES = 8 << 10;

  private static final long MAX_QUEUED_BYTES = 1 << 20;

  /** The limit behind a lock wait, since the commit that ends it may still be in the socket. */
  private static final long MAX_EXTENDED_BYTES = 8 << 20;

  private final Pool pool;
  private long bufferedBytes;
  private long runningBytes;
  private int activeCount;
  private boolean isExtended;

  CommandQuota(Pool pool) {
    this.pool = pool;
  }

  boolean hasRoom() {
    return bufferedBytes < GUARANTEED_BYTES
        || (getQueuedBytes() < MAX_QUEUED_BYTES && pool.usedBytes < pool.limitBytes)
        || (isExtended
            && getQueuedBytes() < MAX_EXTENDED_BYTES
            && pool.memory.hasRoomFor(MAX_EXTENDED_BYTES));
  }

  boolean mayActivateJob() {
    return activeCount
        < (pool.activeCount < MAX_POOL_ACTIVE_JOBS ? MAX_ACTIVE_JOBS : GUARANTEED_ACTIVE_JOBS);
  }

  void addActiveJobs(int delta) {
    activeCount += delta;
    pool.activeCount += delta;
  }

  void releaseAll() {
    addActiveJobs(-activeCount);
    addBufferedBytes(-bufferedBytes);
  }

  void setExtended(boolean value) {
    isExtended = value;
  }

  long getBufferedBytes() {
    return bufferedBytes;
  }

  /** Returns the bytes of the commands that wait to start, or whose replies wait. */
  long getQueuedBytes() {
    return bufferedBytes - runningBytes;
  }

  void addBufferedBytes(long delta) {
    bufferedBytes += delta;
    pool.usedBytes += delta;
  }

  void addRunningBytes(long delta) {
    runningBytes += delta;
  }
}
