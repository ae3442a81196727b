package io.probekv.core.deadlock;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.peer.DetectorMessage;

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

  /** Sends {@code message}, which carries {@code edgeCount} edges, or counts it as dropped. */
  void sendOrDrop(int serverId, DetectorMessage message, int edgeCount) {
    long nowMs = loop.getMonotonicMs();
    tokenCount = Math.min(CAPACITY, tokenCount + (nowMs - refilledAtMs) * TOKENS_PER_MS);
    refilledAtMs = nowMs;
    if (serverId == 0
        || (tokenCount < CAPACITY / 2 && loop.getRandom().nextInt(CAPACITY / 2) >= tokenCount)) {
      droppedCounter.increment();
      return;
    }
    tokenCount -= 1 + edgeCount / EDGES_PER_TOKEN;
    sentCounter.increment();
    loop.send(serverId, message);
  }
}
