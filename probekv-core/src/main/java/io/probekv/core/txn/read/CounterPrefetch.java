package io.probekv.core.txn.read;

import io.probekv.core.runtime.Loop;
import io.probekv.core.txn.lifecycle.Transaction;
import io.probekv.core.txn.state.Snapshot;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.TxnReply;
import java.util.List;

/**
 * Reads a hash tag's other striped counters for later scans, while their stripes have history. It
 * uses transactions of its own, because a shard that a scan does not need must not fail it.
 */
final class CounterPrefetch {
  /** How long an unavailable shard delays the scan, and the period of the retries. */
  private static final long CHECK_PERIOD_MS = 300;

  private static final int MAX_RETRY_COUNT = 100;

  private final Transaction transaction;
  private final Loop loop;
  private final Snapshot snapshot;
  private final long timestamp;
  private final int slot;
  private final Runnable continuation;
  private boolean hasContinued;
  private int retryCount;

  /** {@code continuation} runs once: after the reads, or after {@link #CHECK_PERIOD_MS}. */
  CounterPrefetch(Transaction transaction, int slot, Runnable continuation) {
    this.transaction = transaction;
    this.slot = slot;
    this.continuation = continuation;
    loop = transaction.getContext().loop();
    snapshot = transaction.getSnapshot();
    timestamp = snapshot.getTimestamp();
  }

  void readNextRound() {
    if (isObsolete()) {
      return;
    }
    List<Key> counters =
        snapshot.getOrCreateScans().listUnreadCounters(key -> key.getSlot() == slot).stream()
            .limit(ScanRead.MAX_COUNTERS_PER_ROUND)
            .toList();
    if (counters.isEmpty()) {
      continueScan();
      return;
    }
    new Round(counters).startRead();
  }

  private boolean isObsolete() {
    return transaction.hasEnded() || snapshot.getTimestamp() != timestamp;
  }

  private void continueScan() {
    if (!hasContinued) {
      hasContinued = true;
      continuation.run();
    }
  }

  private final class Round {
    private final Transaction reader = transaction.forkSnapshot();
    private final List<Key> counters;
    private boolean hasSucceeded;

    Round(List<Key> counters) {
      this.counters = counters;
    }

    void startRead() {
      loop.schedule(CHECK_PERIOD_MS, this::checkProgress);
      new SnapshotRead(reader, 0, counters, (read, reply) -> recordValues((TxnReply.Values) reply))
          .start(null);
    }

    private void recordValues(TxnReply.Values values) {
      hasSucceeded = true;
      reader.end(values);
      if (!isObsolete()) {
        snapshot.getOrCreateScans().recordCounters(counters, values);
        readNextRound();
      }
    }

    private void checkProgress() {
      if (hasSucceeded || isObsolete()) {
        return;
      }
      continueScan();
      if (!reader.hasEnded()) {
        loop.schedule(CHECK_PERIOD_MS, this::checkProgress);
      } else if (retryCount++ < MAX_RETRY_COUNT) {
        readNextRound();
      }
    }
  }
}
