package io.probekv.core.deadlock;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.runtime.Loop;

/**
 * A token bucket for messages that may be dropped. Below half of its capacity it drops at random,
 * so that periodic senders share it equally whatever their phase.
 */
final class MessageBudget {
  private static final int TOKENS_PER_MS = 20;
  private static final int CAPACITY = 8000;
  private static final int EDGES_PER_TOKEN = 16;

  private final Loop loop;
  private final Counter sentCounter;
  private final Counter droppedCounter;
  private long tokenCount = CAPACITY;
  private long refilledAtMs;

  MessageBudget(Loop loop, String meterName) {
    this.loop = loop;
    this.sentCounter = loop.getMeters().counter(meterName, "result", "sent");
    this.droppedCounter = loop.getMeters().counter(meterName, "result", "dropped");
    this.refilledAtMs = loop.getMonotonicMs();
  }

  static MessageBudget createForProbes(Loop loop) {
    return new MessageBudget(loop, "probekv.deadlock.probes");
  }

  /**
   * Returns whether {@code count} messages of {@code edgeCount} edges each may be sent, and counts
   * them as dropped otherwise.
   */
  boolean tryAcquire(int count, int edgeCount) {
    long nowMs = loop.getMonotonicMs();
    tokenCount = Math.min(CAPACITY, tokenCount + (nowMs - refilledAtMs) * TOKENS_PER_MS);
    refilledAtMs = nowMs;
    long remaining = tokenCount - (long) count * (1 + edgeCount / EDGES_PER_TOKEN);
    if (remaining < CAPACITY / 2 && loop.getRandom().nextInt(CAPACITY / 2) >= remaining) {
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
