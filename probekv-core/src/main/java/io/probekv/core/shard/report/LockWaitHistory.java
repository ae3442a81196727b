package io.probekv.core.shard.report;

import io.probekv.core.lock.Lock;
import io.probekv.core.lock.Waiter;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.locking.LockService;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockWaitReport;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.WaitEdge;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The latest lock waits of one loop's shards, for the slow log. It samples the queues, so a request
 * does no work for it.
 */
final class LockWaitHistory {
  /** A shorter wait would mostly displace those of slow transactions. */
  private static final long MIN_WAIT_MS = 5;

  private static final int MAX_WAITERS_PER_SAMPLE = 2048;
  private static final int MAX_WAITERS_PER_LOCK = 256;
  private static final long MAX_BYTES = 2 << 20;
  private static final long ENTRY_OVERHEAD_BYTES = 400;

  private record WaitId(TxnId txnId, Key key, long startMs) {}

  private final Loop loop;

  /** In the order of their latest samples. */
  private final Map<WaitId, LockWaitReport> reportsById = new LinkedHashMap<>();

  private long sizeBytes;

  LockWaitHistory(Loop loop) {
    this.loop = loop;
  }

  List<LockWaitReport> listReports(Set<TxnId> txnIds) {
    return reportsById.values().stream().filter(report -> txnIds.contains(report.txnId())).toList();
  }

  /** The next sample follows in about {@code intervalMs}. */
  void sampleWaits(List<LockService> lockServices, long intervalMs) {
    int remainingCount = MAX_WAITERS_PER_SAMPLE;
    for (LockService locks : lockServices) {
      for (Lock lock : locks.getTable().getContendedLocks()) {
        if (remainingCount == 0) {
          break;
        }
        List<Waiter> waiters =
            lock.listWaiters(waiter -> true, Math.min(remainingCount, MAX_WAITERS_PER_LOCK));
        remainingCount -= waiters.size();
        ShardTransaction holder = ContentionSampler.findBlocker(lock);
        waiters.forEach(waiter -> recordWait(waiter, holder, intervalMs));
      }
    }
    for (Iterator<WaitId> ids = reportsById.keySet().iterator();
        sizeBytes > MAX_BYTES;
        ids.remove()) {
      sizeBytes -= estimateBytes(ids.next());
    }
  }

  private void recordWait(Waiter waiter, @Nullable ShardTransaction holder, long intervalMs) {
    long startMs = ShardTransaction.getWaitStartMs(waiter);
    long waitedMs = loop.getMonotonicMs() - startMs;
    if (waitedMs < MIN_WAIT_MS) {
      return;
    }
    WaitId id =
        new WaitId(waiter.getOwner().getTxnId(), waiter.getLock().getKey().getBaseKey(), startMs);
    LockWaitReport earlier = reportsById.remove(id);
    sizeBytes += earlier == null ? estimateBytes(id) : 0;
    TxnId holderId = holder == null ? null : holder.getTxnId();
    String holderLabel = holder == null ? "" : holder.getLabel();
    if (earlier != null && earlier.holderId() != null) {
      holderId = earlier.holderId();
      holderLabel = earlier.holderLabel();
    }
    // If this is its last sample, it ends half an interval later on average.
    reportsById.put(
        id,
        new LockWaitReport(
            id.txnId(),
            waiter.getWaitId(),
            waiter.getWaitId() == WaitEdge.DIRECT_WAIT_ID,
            id.key(),
            loop.getWallClockMicros() / 1000 - waitedMs,
            waitedMs + intervalMs / 2,
            holderId,
            holderLabel));
  }

  private static long estimateBytes(WaitId id) {
    return ENTRY_OVERHEAD_BYTES + id.key().getBytes().length;
  }
}
