package io.probekv.core.txn;

import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits the open transactions of a label while most of them wait long for locks. They reach the
 * overloaded keys holding other locks, when they may no longer be refused, so the label predicts
 * that at their start. Transactions without a label have nothing in common, and are not limited.
 * See journal/contention-admission.md.
 */
final class LabelLimits {
  private static final long MIN_SLOW_WAIT_MS = 1000;
  private static final int SLOW_WAITS_PER_LOCK_TIMEOUT = 10;
  private static final long ADAPTATION_INTERVAL_MS = 250;
  private static final long IDLE_TIMEOUT_MS = 2000;

  /** Longer than the backlog of a failover or a stall lasts. */
  private static final long MIN_OVERLOAD_MS = 3000;

  private static final int MIN_SAMPLE_COUNT = 24;
  private static final int MIN_LIMIT = 32;
  private static final int MAX_LABEL_COUNT = 64;
  private static final double DECREASE_FACTOR = 0.9;
  private static final double INCREASE_FACTOR = 1.02;

  private static final class LabelState {
    double limit = Double.POSITIVE_INFINITY;
    int openCount;
    // Since the last adaptation: transactions that became slow, and that ended without being slow.
    int slowCount;
    int fastCount;
    long lastFastMs;
    long expiresAtMs;

    LabelState(long nowMs) {
      lastFastMs = nowMs;
    }
  }

  private final Loop loop;
  private final Map<String, LabelState> statesByLabel = new HashMap<>();
  private final Interval adaptationInterval = new Interval(ADAPTATION_INTERVAL_MS);

  LabelLimits(Loop loop) {
    this.loop = loop;
  }

  /**
   * Records a shard's report that {@code transaction} is in a lock queue, {@code waitedMs} after
   * its request.
   */
  void recordQueued(Transaction transaction, long waitedMs, long lockTimeoutMs) {
    if (transaction.hasWaitedLong
        || transaction.getLabel().isEmpty()
        || waitedMs < Math.max(MIN_SLOW_WAIT_MS, lockTimeoutMs / SLOW_WAITS_PER_LOCK_TIMEOUT)) {
      return;
    }
    transaction.hasWaitedLong = true;
    if (statesByLabel.size() < MAX_LABEL_COUNT) {
      statesByLabel.putIfAbsent(transaction.getLabel(), new LabelState(loop.getMonotonicMs()));
    }
    LabelState state = findState(transaction);
    if (state != null) {
      state.slowCount++;
      state.expiresAtMs = loop.getMonotonicMs() + IDLE_TIMEOUT_MS;
    }
  }

  boolean admitsTransaction(Transaction transaction) {
    LabelState state = findState(transaction);
    if (state == null) {
      return true;
    }
    if (state.openCount >= state.limit) {
      state.expiresAtMs = loop.getMonotonicMs() + IDLE_TIMEOUT_MS;
      return false;
    }
    state.openCount++;
    return true;
  }

  void recordEnd(Transaction transaction) {
    LabelState state = findState(transaction);
    if (state != null) {
      state.openCount--;
      state.fastCount += transaction.hasWaitedLong ? 0 : 1;
    }
  }

  void tick(Collection<Transaction> openTransactions) {
    long nowMs = loop.getMonotonicMs();
    if (statesByLabel.isEmpty() || !adaptationInterval.tryStart(nowMs)) {
      return;
    }
    statesByLabel.values().removeIf(state -> state.expiresAtMs <= nowMs);
    statesByLabel.values().forEach(state -> state.openCount = 0);
    for (Transaction transaction : openTransactions) {
      LabelState state = findState(transaction);
      if (state != null) {
        state.openCount++;
      }
    }
    statesByLabel.values().forEach(state -> adaptLimit(state, nowMs));
  }

  private static void adaptLimit(LabelState state, long nowMs) {
    if (state.slowCount + state.fastCount < MIN_SAMPLE_COUNT) {
      return;
    }
    if (state.slowCount <= state.fastCount) {
      state.lastFastMs = nowMs;
      state.limit *= INCREASE_FACTOR;
    } else if (Double.isFinite(state.limit) || nowMs - state.lastFastMs >= MIN_OVERLOAD_MS) {
      state.limit = Math.max(MIN_LIMIT, Math.min(state.limit, DECREASE_FACTOR * state.openCount));
    }
    state.slowCount = 0;
    state.fastCount = 0;
  }

  private @Nullable LabelState findState(Transaction transaction) {
    return statesByLabel.isEmpty() ? null : statesByLabel.get(transaction.getLabel());
  }
}
