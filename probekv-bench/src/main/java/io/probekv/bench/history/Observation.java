package io.probekv.bench.history;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The value that a committed attempt read; null if the key was missing. */
record Observation(Attempt reader, Key key, byte @Nullable [] value) {
  long parseNumber() {
    return Decimals.parseLong(value)
        .orElseThrow(() -> new HistoryViolation("unwritten value", toString()));
  }

  /** Returns what {@code adder} added to this counter. */
  long getDelta(Attempt adder) {
    return ((Write.Add) Objects.requireNonNull(adder.getWrites().get(key))).delta();
  }

  boolean includesAdd(Attempt adder) {
    return (parseNumber() & getDelta(adder)) != 0;
  }

  /** Returns whether the read must include every commit acknowledged before its attempt began. */
  boolean mustBeCurrent() {
    return reader.isLocking()
        || (reader.getPlan().reads().get(0) instanceof TransactionPlan.ReadKeys first
            && first.keys().contains(key));
  }

  @Override
  public String toString() {
    return reader + " read " + key + "=" + IdLists.formatValue(value);
  }
}
