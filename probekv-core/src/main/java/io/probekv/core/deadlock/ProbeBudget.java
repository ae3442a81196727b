package io.probekv.core.deadlock;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.runtime.Loop;

/**
 * A token bucket for probes, which may be dropped. Below half of its capacity it drops at random,
 * so that periodic senders share it equally whatever their phase.
 */
final class ProbeBudget {
  private static final int TOKENS_PER_MS = 20;
  private static final int CAPACITY = 8000;
  private static final int EDGES_PER_TOKEN = 16;

  private final Loop loop;
  private final Counter sentCounter;
  private final Counter droppedCounter;
  private long tokenCount = CAPACITY;
  private long refilledAtMs;

  ProbeBudget(Loop loop) {
    this.loop = loop;
    this.sentCounter = loop.getMeters().counter("probekv.deadlock.probes", "result", "sent");
    this.droppedCounter = loop.getMeters().counter("probekv.deadlock.probes", "result", "dropped");
    this.refilledAtMs = loop.getMonotonicMs();
  }

  /**
   * Returns whether {@code count} messages of {@code edgeCount} edges each may be sent, and counts
   * them as dropped otherwise.
   */
  boolean tryAcquire(int count, int edgeCount) {
    long nowMs = loop.getMonotonicMs();
    // On a congested loop most waits are long without any cycle, and messages make them longer.
    long tokensPerMs = Math.max(1, TOKENS_PER_MS / (1 + loop.getQueueingDelayMicros() / 1000));
    tokenCount = Math.min(CAPACITY, tokenCount + (nowMs - refilledAtMs) * tokensPerMs);
    refilledAtMs = nowMs;
    long remaining = tokenCount - (long) count * (1 + edgeCount / EDGES_PER_TOKEN);
    if (loop.getRepairBudget().isExhausted(loop.getMonotonicMicros())
        || (remaining < CAPACITY / 2 && loop.getRandom().nextInt(CAPACITY / 2) >= remaining)) {
      droppedCounter.increment(count);
      return false;
    }
    tokenCount = remaining;
    return true;
  }

  void recordSent(int count) {
    sentCounter.increment(count);
  }
}
