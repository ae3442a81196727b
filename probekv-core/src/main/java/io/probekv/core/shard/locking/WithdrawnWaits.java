package io.probekv.core.shard.locking;

import io.probekv.core.lock.Waiter;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The waits that withdrawals have interrupted. Each commit returns for the same key, and the
 * contention report counts both requests as one wait.
 */
final class WithdrawnWaits {
  private static final int MAX_ENTRY_COUNT = 4096;
  private static final long RETENTION_MS = 2000;

  record Entry(Key key, long queuedAtMs) {}

  private final Map<TxnId, Entry> entries = new LinkedHashMap<>();

  void addEntry(Waiter waiter) {
    if (entries.size() < MAX_ENTRY_COUNT) {
      entries.put(
          waiter.getOwner().getTxnId(),
          new Entry(waiter.getLock().getKey(), waiter.getQueuedAtMs()));
    }
  }

  @Nullable Entry removeEntry(TxnId txnId) {
    return entries.isEmpty() ? null : entries.remove(txnId);
  }

  void removeExpiredEntries(long nowMs) {
    Iterator<Entry> iterator = entries.values().iterator();
    while (iterator.hasNext() && nowMs - iterator.next().queuedAtMs() > RETENTION_MS) {
      iterator.remove();
    }
  }
}
