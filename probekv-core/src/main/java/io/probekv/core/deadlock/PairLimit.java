package io.probekv.core.deadlock;

import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.Waiter;
import io.probekv.protocol.TxnId;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the detector's work on one loop for dense transactions, which each wait for many others.
 * While several of them deadlock or the loop is saturated, the youngest are refused until the pairs
 * of the rest fit the limit. Every remaining pair is reported, so no cycle is hidden.
 */
public final class PairLimit {
  /** A shard's leader. */
  public interface Host {
    /**
     * Fails {@code txnId} with {@code OVERLOADED}, if its call or intents {@code waitId} wait here.
     */
    void refuseWait(TxnId txnId, int waitId);
  }

  private static final int MAX_WAITER_COUNT = 2048;

  private static final int MAX_NARROW_WAITER_COUNT = 8;

  private static final int DURATION_PERIODS = 4;

  /** A period that starts this long after it was due is late. */
  private static final long MAX_PERIOD_DELAY_MS = 100;

  /** A pause makes one period late, and its backlog perhaps another. */
  private static final int SATURATED_LATE_PERIOD_COUNT = 3;

  private static final class TransactionPairs {
    final LockOwner owner;
    final Map<Host, Integer> waitIdsByHost = new LinkedHashMap<>();
    int pairCount;

    TransactionPairs(LockOwner owner) {
      this.owner = owner;
    }
  }

  private static final Comparator<TransactionPairs> BY_AGE =
      Comparator.comparingLong((TransactionPairs pairs) -> pairs.owner.getAge())
          .thenComparing(pairs -> pairs.owner.getTxnId());

  private final Map<Host, Collection<Waiter>> waitersByHost = new LinkedHashMap<>();

  /** The last period's dense transactions. It is empty if the loop had few pairs. */
  private Map<TxnId, TransactionPairs> denseTransactions = Map.of();

  private @Nullable TxnId lastVictim;
  private int remainingPeriodCount;
  private long nextPeriodMs;

  /** Each late period adds one, and each other period subtracts one. */
  private int latePeriodCount;

  /** Takes one of {@code waiters} for each pair that {@code host} reports in this period. */
  public void recordPairs(Host host, Collection<Waiter> waiters) {
    waitersByHost.put(host, waiters);
  }

  public void removeHost(Host host) {
    waitersByHost.remove(host);
  }

  /** Takes a waiter whose edge on a cycle with {@code victim} has been confirmed. */
  public void recordConfirmedEdge(Waiter waiter, TxnId victim) {
    if (denseTransactions.containsKey(waiter.getOwner().getTxnId())) {
      if (lastVictim != null && !lastVictim.equals(victim)) {
        remainingPeriodCount = DURATION_PERIODS;
      }
      lastVictim = victim;
    }
  }

  /** Refuses any excess, once in a period. The loop calls it after its shards' ticks. */
  public void limitWaiters(long nowMs) {
    if (nowMs < nextPeriodMs) {
      return;
    }
    denseTransactions = collectDenseTransactions();
    waitersByHost.clear();
    latePeriodCount =
        nowMs - nextPeriodMs >= MAX_PERIOD_DELAY_MS
            ? Math.min(SATURATED_LATE_PERIOD_COUNT, latePeriodCount + 1)
            : Math.max(0, latePeriodCount - 1);
    if (denseTransactions.isEmpty()) {
      lastVictim = null;
    } else if (latePeriodCount == SATURATED_LATE_PERIOD_COUNT) {
      remainingPeriodCount = DURATION_PERIODS;
    }
    nextPeriodMs = nowMs + DetectorLimits.REFRESH_INTERVAL_MS;
    if (remainingPeriodCount > 0) {
      remainingPeriodCount--;
      refuseExcess();
    }
  }

  private Map<TxnId, TransactionPairs> collectDenseTransactions() {
    if (waitersByHost.values().stream().mapToInt(Collection::size).sum() <= MAX_WAITER_COUNT) {
      return Map.of();
    }
    Map<TxnId, TransactionPairs> transactions = new HashMap<>();
    waitersByHost.forEach(
        (host, waiters) -> {
          for (Waiter waiter : waiters) {
            LockOwner owner = waiter.getOwner();
            TransactionPairs pairs =
                transactions.computeIfAbsent(
                    owner.getTxnId(), unused -> new TransactionPairs(owner));
            pairs.waitIdsByHost.putIfAbsent(host, waiter.getWaitId());
            pairs.pairCount++;
          }
        });
    transactions.values().removeIf(pairs -> pairs.pairCount <= MAX_NARROW_WAITER_COUNT);
    return transactions;
  }

  private void refuseExcess() {
    Deque<TransactionPairs> excess = new ArrayDeque<>();
    int olderPairCount = 0;
    for (TransactionPairs pairs : denseTransactions.values().stream().sorted(BY_AGE).toList()) {
      if (olderPairCount >= MAX_WAITER_COUNT) {
        excess.addFirst(pairs);
      }
      olderPairCount += pairs.pairCount;
    }
    // The youngest go first, so that few locks are handed to a transaction that is refused next.
    for (TransactionPairs pairs : excess) {
      pairs.waitIdsByHost.forEach(
          (host, waitId) -> host.refuseWait(pairs.owner.getTxnId(), waitId));
    }
  }
}
