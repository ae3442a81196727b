package io.probekv.core.shard.admission;

import io.probekv.core.flow.CongestedKeys;
import io.probekv.core.flow.FlowSettings;
import io.probekv.core.flow.PermitPool;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.peer.ShardMessage.PermitMessage;

/** What a leader has recently learned about the load of its pools. Each fact expires by itself. */
final class PoolStatus {
  private final Loop loop;
  private final FlowSettings settings;
  private long fullUntilMs;
  private long backlogUntilMs = Long.MIN_VALUE;
  private long longBacklogUntilMs = Long.MIN_VALUE;
  private long overloadedUntilMs = Long.MIN_VALUE;
  private long largeLimitedUntilMs = Long.MIN_VALUE;

  /** The pool counts as full until the monotonic time {@code fullUntilMs}. */
  PoolStatus(Loop loop, FlowSettings settings, long fullUntilMs) {
    this.loop = loop;
    this.settings = settings;
    this.fullUntilMs = fullUntilMs;
  }

  void recordFullPool(PermitMessage.Backlog backlog) {
    long untilMs = loop.getMonotonicMs() + PermitPool.LEASE_MS;
    fullUntilMs = Math.max(fullUntilMs, untilMs);
    backlogUntilMs = backlog == PermitMessage.Backlog.NONE ? backlogUntilMs : untilMs;
    longBacklogUntilMs = backlog == PermitMessage.Backlog.LONG ? untilMs : longBacklogUntilMs;
  }

  void recordRefusal() {
    overloadedUntilMs = loop.getMonotonicMs() + settings.maxBurstMs();
  }

  void recordLargeConflict() {
    largeLimitedUntilMs = loop.getMonotonicMs() + CongestedKeys.TTL_MS;
  }

  boolean isFull() {
    return loop.getMonotonicMs() < fullUntilMs;
  }

  boolean hasBacklog() {
    return loop.getMonotonicMs() < backlogUntilMs;
  }

  boolean hasLongBacklog() {
    return loop.getMonotonicMs() < longBacklogUntilMs;
  }

  boolean isOverloaded() {
    return loop.getMonotonicMs() < overloadedUntilMs;
  }

  boolean limitsLargeTransactions() {
    return loop.getMonotonicMs() < largeLimitedUntilMs;
  }
}
