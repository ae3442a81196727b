package io.probekv.core.replication.state;

import io.probekv.core.replication.context.Timeouts;
import java.util.ArrayDeque;

/**
 * Limits the stored entries that a busy group reads for each follower to a multiple of what it
 * appends, or did when they were new ({@link AppendRates}). Catching up then takes about as long as
 * the outage, and leaves the servers' CPUs to the clients. A group that is idle, whose loop is
 * mostly idle, or whose commits wait for the follower, is not limited. See
 * journal/decisions/failure-at-peak.md.
 */
final class CatchUpPacer {
  private static final int READ_BYTES_PER_APPENDED_BYTE = 2;
  private static final long MIN_BUSY_BYTES_PER_PERIOD = 32 << 10;
  private static final long MIN_BUSY_MS_PER_PERIOD = Timeouts.HEARTBEAT_MS / 4;
  private static final long MAX_CREDIT_BYTES = 1 << 20;

  /** At most one for each follower. */
  private final ArrayDeque<Runnable> waitingReads = new ArrayDeque<>();

  /** The reads that wait or are in progress, and so the followers that share the credit. */
  private int pendingReadCount;

  private long creditBytes;
  private long periodBytes;
  private long periodStartBusyMs;
  private long periodStartCommitIndex;
  private boolean isLimited;

  void recordAppend(long byteCount) {
    periodBytes += byteCount;
    creditBytes =
        Math.min(MAX_CREDIT_BYTES, creditBytes) + READ_BYTES_PER_APPENDED_BYTE * byteCount;
  }

  void recordRead(long byteCount) {
    creditBytes = isLimited ? creditBytes - byteCount / pendingReadCount : 0;
    pendingReadCount--;
  }

  void submitRead(Runnable read) {
    pendingReadCount++;
    waitingReads.add(read);
    startPermittedReads();
  }

  void endPeriod(long commitIndex) {
    isLimited = periodBytes >= MIN_BUSY_BYTES_PER_PERIOD && commitIndex > periodStartCommitIndex;
    periodBytes = 0;
    periodStartCommitIndex = commitIndex;
  }

  /** Follows {@link #endPeriod}. The writes that a follower missed may have been far faster. */
  void removeLimitIfLoopIsIdle(long totalBusyMs) {
    isLimited &= totalBusyMs - periodStartBusyMs >= MIN_BUSY_MS_PER_PERIOD;
    periodStartBusyMs = totalBusyMs;
  }

  void startPermittedReads() {
    while (!waitingReads.isEmpty() && (!isLimited || creditBytes > 0)) {
      waitingReads.remove().run();
    }
  }
}
