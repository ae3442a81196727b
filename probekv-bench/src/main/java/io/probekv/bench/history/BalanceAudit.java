package io.probekv.bench.history;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks floors, conservation, and each balance against the payment records in the same view. */
final class BalanceAudit {
  private record Leg(Attempt payment, Key recordKey, long delta) {}

  private final Map<Key, List<Leg>> legsByBalance = new LinkedHashMap<>();

  BalanceAudit(KeySpace keySpace, Collection<Attempt> writers) {
    for (Attempt payment : writers) {
      for (Write write : payment.getWrites().values()) {
        if (KeyKind.of(write.key()).isBalance()) {
          legsByBalance
              .computeIfAbsent(write.key(), unused -> new ArrayList<>())
              .add(
                  new Leg(
                      payment,
                      keySpace.getKey(KeyKind.RECORD, payment.getId()),
                      computeDelta(payment, write)));
        }
      }
    }
  }

  private static long computeDelta(Attempt payment, Write write) {
    return write instanceof Write.Put put
        ? Decimals.parseLong(put.value()).orElseThrow()
            - new Observation(payment, put.key(), payment.getReads().get(put.key())).parseNumber()
        : ((Write.Add) write).delta();
  }

  /** Returns the lowest value of {@code key} that {@code reader} has in any real-time order. */
  long computeLowestBalance(Key key, Attempt reader) {
    return legsByBalance.getOrDefault(key, List.of()).stream()
        .filter(
            leg ->
                leg.delta() < 0
                    ? leg.payment().getStartMicros() <= reader.getAcknowledgedMicros()
                    : leg.payment().getAcknowledgedMicros() < reader.getStartMicros())
        .mapToLong(Leg::delta)
        .sum();
  }

  /** Checks {@code view}, the keys and values that {@code reader} saw. */
  void checkView(Attempt reader, Map<Key, byte @Nullable []> view) {
    long total = 0;
    for (Key key : view.keySet()) {
      if (KeyKind.of(key).isBalance()) {
        Observation read = new Observation(reader, key, view.get(key));
        checkBalance(read, view);
        total += read.parseNumber();
      }
    }
    if (total != 0 && view.keySet().containsAll(legsByBalance.keySet())) {
      throw new HistoryViolation(
          "partial payment",
          "the balances that " + reader + " read sum to " + total + ", expected 0");
    }
  }

  /** Covers a balance that was read without its records, as a client does before it declines. */
  private void checkLowerBound(Observation read) {
    if (read.reader().isLocking()) {
      long lowest = computeLowestBalance(read.key(), read.reader());
      if (read.parseNumber() < lowest) {
        throw new HistoryViolation(
            "stale read", read + ", but acknowledged payments left at least " + lowest);
      }
    }
  }

  private void checkBalance(Observation read, Map<Key, byte @Nullable []> view) {
    if (read.parseNumber() < 0 && KeyKind.of(read.key()) == KeyKind.ACCOUNT) {
      throw new HistoryViolation("floor crossed", read.toString());
    }
    long expected = 0;
    for (Leg leg : legsByBalance.getOrDefault(read.key(), List.of())) {
      if (!view.containsKey(leg.recordKey())) {
        checkLowerBound(read);
        return;
      }
      expected += view.get(leg.recordKey()) == null ? 0 : leg.delta();
    }
    if (read.parseNumber() != expected) {
      throw new HistoryViolation(
          "balance mismatch", read + ", but its payment records sum to " + expected);
    }
  }
}
