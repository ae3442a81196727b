package io.probekv.core.shard.environment;

import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;

/**
 * Earlier readings of a hybrid clock. Their age is monotonic time, so a clock jump ages nothing.
 */
public final class ClockHistory {
  private static final int MAX_AGE_SECONDS = 15;

  private final Loop loop;
  private final HybridClock clock;
  private final Interval sampleInterval = new Interval(1000);
  private final long[] samples = new long[MAX_AGE_SECONDS + 1];

  ClockHistory(Loop loop, HybridClock clock) {
    this.loop = loop;
    this.clock = clock;
  }

  public void recordSample() {
    if (sampleInterval.tryStart(loop.readMonotonicMicros() / 1000)) {
      System.arraycopy(samples, 0, samples, 1, MAX_AGE_SECONDS);
      samples[0] = clock.nextTimestamp();
    }
  }

  /** Returns a reading that is at least {@code ageSeconds} old, or 0 if there is none yet. */
  public long getTimestamp(int ageSeconds) {
    return samples[ageSeconds];
  }
}
