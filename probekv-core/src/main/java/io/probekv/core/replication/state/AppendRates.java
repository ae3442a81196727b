package io.probekv.core.replication.state;

import java.util.ArrayDeque;

/** The highest rate at which a log has grown since any of its entries was appended. */
final class AppendRates {
  private record Peak(long lastIndex, long periodBytes) {}

  /** Oldest first. Each is over an eighth above the next, which bounds their number. */
  private final ArrayDeque<Peak> peaks = new ArrayDeque<>();

  /** The entries up to here came from an earlier process, at an unknown rate. */
  private long unmeasuredIndex = Long.MAX_VALUE;

  private long periodBytes;
  private long lastPeriodBytes;

  void recordAppend(long firstIndex, long byteCount) {
    unmeasuredIndex = Math.min(unmeasuredIndex, firstIndex - 1);
    periodBytes += byteCount;
  }

  void endPeriod(long lastIndex) {
    long peakBytes = periodBytes;
    while (!peaks.isEmpty() && peaks.getLast().periodBytes() <= periodBytes + periodBytes / 8) {
      peakBytes = Math.max(peakBytes, peaks.removeLast().periodBytes());
    }
    peaks.add(new Peak(lastIndex, peakBytes));
    lastPeriodBytes = periodBytes;
    periodBytes = 0;
  }

  /**
   * Returns how many bytes the log now appends in the least time that it can have taken for {@code
   * byteCount} bytes from {@code index} on.
   */
  long scaleToCurrentRate(long index, long byteCount) {
    if (index <= unmeasuredIndex) {
      return 0;
    }
    for (Peak peak : peaks) {
      if (peak.lastIndex() >= index) {
        return byteCount * lastPeriodBytes / Math.max(1, peak.periodBytes());
      }
    }
    return byteCount;
  }
}
