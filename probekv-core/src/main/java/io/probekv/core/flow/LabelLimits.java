package io.probekv.core.flow;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Limits one coordinator's open transactions of a label while most of them wait long for locks.
 * They reach the overloaded keys holding other locks, so the label predicts that at their start.
 * Transactions without a label are not limited. See journal/decisions/contention-admission.md.
 */
public final class LabelLimits {
  private static final long ADAPTATION_INTERVAL_MS = 250;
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
    long lastExcessMs;
  }

  private final FlowSettings settings;
  private final Map<String, LabelState> statesByLabel = new HashMap<>();
  private long nextAdaptationMs = Long.MIN_VALUE;

  public LabelLimits(FlowSettings settings) {
    this.settings = settings;
  }

  /** Returns whether a lock wait of {@code waitedMs} is slow, and then counts it. */
  public boolean recordWait(String label, long waitedMs, long lockTimeoutMs, long nowMs) {
    if (label.isEmpty() || waitedMs < Math.max(settings.slowLockWaitMs(), lockTimeoutMs / 10)) {
      return false;
    }
    LabelState state = findState(label);
    if (state == null && statesByLabel.size() < MAX_LABEL_COUNT) {
      state = new LabelState();
      state.lastFastMs = nowMs;
      statesByLabel.put(label, state);
    }
    if (state != null) {
      state.slowCount++;
      state.lastExcessMs = nowMs;
    }
    return true;
  }

  public boolean tryAdmit(String label, long nowMs) {
    LabelState state = findState(label);
    if (state != null && state.openCount >= state.limit) {
      state.lastExcessMs = nowMs;
      return false;
    }
    if (state != null) {
      state.openCount++;
    }
    return true;
  }

  public void recordEnd(String label, boolean wasSlow) {
    LabelState state = findState(label);
    if (state != null) {
      state.openCount--;
      state.fastCount += wasSlow ? 0 : 1;
    }
  }

  /** {@code openLabels} lists the label of each open transaction. */
  public void tick(Supplier<Stream<String>> openLabels, long nowMs) {
    if (statesByLabel.isEmpty() || nowMs < nextAdaptationMs) {
      return;
    }
    nextAdaptationMs = nowMs + ADAPTATION_INTERVAL_MS;
    statesByLabel.values().removeIf(s -> nowMs - s.lastExcessMs >= 2L * settings.slowLockWaitMs());
    statesByLabel.values().forEach(state -> state.openCount = 0);
    openLabels
        .get()
        .filter(statesByLabel::containsKey)
        .map(statesByLabel::get)
        .forEach(state -> state.openCount++);
    statesByLabel.values().forEach(state -> adaptLimit(state, nowMs));
  }

  private void adaptLimit(LabelState state, long nowMs) {
    if (state.slowCount + state.fastCount < MIN_LIMIT * 3 / 4) {
      return;
    }
    if (state.slowCount <= state.fastCount) {
      state.lastFastMs = nowMs;
      state.limit *= INCREASE_FACTOR;
    } else if (Double.isFinite(state.limit)
        || nowMs - state.lastFastMs >= settings.maxBurstMs() - settings.slowLockWaitMs()) {
      state.limit = Math.max(MIN_LIMIT, Math.min(state.limit, DECREASE_FACTOR * state.openCount));
    }
    state.slowCount = 0;
    state.fastCount = 0;
  }

  private @Nullable LabelState findState(String label) {
    return statesByLabel.isEmpty() ? null : statesByLabel.get(label);
  }
}
