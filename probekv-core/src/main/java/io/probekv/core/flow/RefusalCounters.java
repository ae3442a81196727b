package io.probekv.core.flow;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Counts the attempts that each rule of load control has ended. */
public final class RefusalCounters {
  /** The rules, which docs/load-control.md describes. */
  public enum Rule {
    START_RATE,
    PREPARE_LIMIT,
    LABEL_LIMIT,
    PERMIT,
    LOCK_QUEUE,
    LONG_WAIT,
    WAIT_DEPTH
  }

  private final Map<Rule, Counter> counters = new EnumMap<>(Rule.class);

  public RefusalCounters(MeterRegistry meters) {
    for (Rule rule : Rule.values()) {
      String name = rule.name().toLowerCase(Locale.ROOT);
      counters.put(rule, meters.counter("probekv.load.refusals", "rule", name));
    }
  }

  public void recordRefusal(Rule rule) {
    Objects.requireNonNull(counters.get(rule)).increment();
  }
}
