package io.probekv.core.shard.environment;

import io.probekv.core.runtime.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * One loop's command logs whose next entry can be one round trip late. They are flushed in the same
 * turn as the loop's next undelayed entry, and so share its fsyncs and packets. See
 * journal/decisions/second-participant.md.
 */
final class DelayedProposals {
  /** Bounds the cost where replication takes longer than the round trip that the entry has. */
  private static final long MAX_DELAY_MS = 5;

  /** If no entry was undelayed for this many delays, another is too unlikely to wait for. */
  private static final int MAX_IDLE_DELAY_COUNT = 2;

  private static final long LATENCY_STEP_MICROS = 50;

  private final Loop loop;
  private final List<CommandLog> logs = new ArrayList<>();
  private long medianLatencyMicros;
  private long lastUndelayedEntryMs;

  /** Lets a timer tell that its logs were already flushed. */
  private long flushCount;

  DelayedProposals(Loop loop) {
    this.loop = loop;
  }

  /** Takes the time from an entry's proposal to its application, which estimates a round trip. */
  void recordLatency(long latencyMicros) {
    // An estimate that rises and falls by equal steps settles at the median.
    medianLatencyMicros += LATENCY_STEP_MICROS * Long.signum(latencyMicros - medianLatencyMicros);
    medianLatencyMicros = Math.min(medianLatencyMicros, MAX_DELAY_MS * 1000);
  }

  /** Returns whether {@code log} is flushed with the next undelayed entry, or else by a timer. */
  boolean tryDelayFlush(CommandLog log) {
    long delayMs = Math.round(medianLatencyMicros / 1000.0);
    if (loop.getMonotonicMs() - lastUndelayedEntryMs >= MAX_IDLE_DELAY_COUNT * delayMs) {
      return false;
    }
    if (logs.isEmpty()) {
      long expectedFlushCount = flushCount;
      loop.schedule(
          delayMs,
          () -> {
            if (flushCount == expectedFlushCount) {
              flushLogs();
            }
          });
    }
    if (!logs.contains(log)) {
      logs.add(log);
    }
    return true;
  }

  void onUndelayedEntry() {
    lastUndelayedEntryMs = loop.getMonotonicMs();
    flushLogs();
  }

  private void flushLogs() {
    flushCount++;
    while (!logs.isEmpty()) {
      logs.remove(logs.size() - 1).flushCommands();
    }
  }
}
