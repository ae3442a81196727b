package io.probekv.core.flow;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.ShardMessage.PermitMessage;
import it.unimi.dsi.fastutil.ints.Int2IntArrayMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * The permits that a {@link PermitPool}'s running transactions use. A transaction that starts on
 * many congested keys blocks as many others as several small ones do, so it uses several.
 */
final class PermitLeases {
  /** The pool's limits are tuned for transactions with about this many locks. */
  private static final int KEYS_PER_PERMIT = 3;

  private static final class Lease {
    final Int2IntMap keyCountByShard = new Int2IntArrayMap(1);
    int keyCount;
    int permitCount;
    final long startMs;
    long renewedMs;

    Lease(long startMs) {
      this.startMs = startMs;
    }
  }

  private final Map<TxnId, Lease> leases = new LinkedHashMap<>();

  /** The leases that use several permits. */
  private final Set<Lease> wideLeases = new LinkedHashSet<>();

  private int usedCount;

  /**
   * The earliest wide lease counts as one permit once it has lasted {@link PermitPool#LEASE_MS}, so
   * one stalled transaction cannot use the whole pool.
   */
  int getUsedCount(long nowMs) {
    Lease earliest = wideLeases.isEmpty() ? null : wideLeases.iterator().next();
    return earliest != null && nowMs - earliest.startMs >= PermitPool.LEASE_MS
        ? usedCount - earliest.permitCount + 1
        : usedCount;
  }

  boolean hasLease(TxnId txnId) {
    return leases.containsKey(txnId);
  }

  /** Starts or renews the lease of {@code request}'s transaction, with the keys of its sender. */
  void renewLease(PermitMessage.RequestPermit request, long receivedMs) {
    Lease lease = leases.computeIfAbsent(request.txnId(), unused -> new Lease(receivedMs));
    lease.renewedMs = receivedMs;
    chargeKeys(request);
  }

  /** Charges {@code request}'s keys to its transaction's lease, if any, once for each shard. */
  void chargeKeys(PermitMessage.RequestPermit request) {
    Lease lease = leases.get(request.txnId());
    if (lease != null) {
      int keyCount = request.requestedKeyCount();
      lease.keyCount += keyCount - lease.keyCountByShard.put(request.senderShardId(), keyCount);
      int permitCount = Math.max(1, lease.keyCount / KEYS_PER_PERMIT);
      usedCount += permitCount - lease.permitCount;
      lease.permitCount = permitCount;
      if (permitCount > 1) {
        wideLeases.add(lease);
      }
    }
  }

  void removeLease(TxnId txnId) {
    Lease lease = leases.remove(txnId);
    wideLeases.remove(lease);
    usedCount -= lease == null ? 0 : lease.permitCount;
  }

  void removeExpiredLeases(long nowMs) {
    if (leases.values().removeIf(lease -> nowMs - lease.renewedMs >= PermitPool.LEASE_MS)) {
      wideLeases.retainAll(Set.copyOf(leases.values()));
      usedCount = leases.values().stream().mapToInt(lease -> lease.permitCount).sum();
    }
  }
}
