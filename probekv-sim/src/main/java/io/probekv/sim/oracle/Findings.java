package io.probekv.sim.oracle;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The counters and violations of one or more runs. */
final class Findings {
  enum Count {
    ATTEMPTS,
    COMMITS,
    ROLLBACKS,
    LOCK_TIMEOUTS,
    UNAVAILABLE,
    OTHER_FAILURES,
    /** Attempts that ended in {@code DEADLOCK}. */
    VICTIMS,
    /** Victims whose reported cycle was not whole when any of their nominations arrived. */
    PHANTOMS,
    /** Victims that were on no cycle of holder edges at the instant of their abort. */
    LATE_VICTIMS,
    /** Victims whose cycle was whole only with an edge in the table of a deposed leader. */
    DEPOSED_LEADER_VICTIMS,
    TERM_CHANGES,
    SPLITS,
    QUEUE_REORDERS,
    FAILED_VALIDATIONS,
    VIOLATIONS
  }

  private static final int MAX_RETAINED_VIOLATIONS = 20;

  private final Map<Count, Long> counts = new EnumMap<>(Count.class);
  private final List<String> violations = new ArrayList<>();
  private final Map<String, Long> longestCycleMsByCategory = new TreeMap<>();

  void addCount(Count count, long increment) {
    counts.merge(count, increment, Long::sum);
  }

  long getCount(Count count) {
    return counts.getOrDefault(count, 0L);
  }

  List<String> getViolations() {
    return violations;
  }

  void recordViolation(String description) {
    addCount(Count.VIOLATIONS, 1);
    retainViolation(description);
  }

  void recordCycleAge(String category, long ageMs) {
    longestCycleMsByCategory.merge(category, ageMs, Math::max);
  }

  void addAll(Findings other) {
    other.counts.forEach(this::addCount);
    other.violations.forEach(this::retainViolation);
    other.longestCycleMsByCategory.forEach(this::recordCycleAge);
  }

  private void retainViolation(String description) {
    if (violations.size() < MAX_RETAINED_VIOLATIONS) {
      violations.add(description);
    }
  }

  @Override
  public String toString() {
    return counts + ", longest cycles in ms " + longestCycleMsByCategory;
  }
}
