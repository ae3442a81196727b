package io.probekv.bench.scenario;

import io.probekv.bench.driver.Retries;
import io.probekv.bench.payments.Ledger;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Checks counters that start at 0 against the increments that clients were told about. Thread-safe.
 */
final class CounterAudit {
  private final List<Key> keys;
  private final AtomicLongArray commitCounts;
  private final AtomicLongArray unknownCounts;

  CounterAudit(List<Key> keys) {
    this.keys = keys;
    commitCounts = new AtomicLongArray(keys.size());
    unknownCounts = new AtomicLongArray(keys.size());
  }

  void recordCommit(int keyIndex) {
    commitCounts.incrementAndGet(keyIndex);
  }

  void recordUnknownOutcome(int keyIndex) {
    unknownCounts.incrementAndGet(keyIndex);
  }

  /** Call after every increment has ended. */
  void checkCounters(ProbeKvClient client, Ledger ledger) {
    List<byte @Nullable []> values =
        Retries.retryIdempotent(
                () -> client.runTransactionAsync(transaction -> transaction.getAllForUpdate(keys)))
            .join();
    for (int i = 0; i < keys.size(); i++) {
      long value = Decimals.parseLong(values.get(i)).orElse(-1);
      if (value < commitCounts.get(i) || value > commitCounts.get(i) + unknownCounts.get(i)) {
        ledger.recordViolation(
            keys.get(i)
                + " is "
                + value
                + " after "
                + commitCounts.get(i)
                + " acknowledged and "
                + unknownCounts.get(i)
                + " unknown increments");
      }
    }
  }
}
