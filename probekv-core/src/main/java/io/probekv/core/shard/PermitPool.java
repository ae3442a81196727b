package io.probekv.core.shard;

import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.OverloadDetector;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.ShardMessage.PermitMessage;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Limits the transactions that run on the congested keys of a group of shards, and adapts the limit
 * to their conflict rate. It affects only throughput, so it lives in one leader's memory.
 */
final class PermitPool {
  private static final int MIN_PERMIT_COUNT = 4;
  private static final double MIN_PERMITS_PER_KEY = 0.08;
  private static final double INITIAL_PERMITS_PER_KEY = 0.12;
  private static final double MAX_PERMITS_PER_KEY = 2;

  /** Throughput peaks when about this share of the transactions wait while they hold locks. */
  private static final double TARGET_BLOCKED_SHARE = 0.18;

  private static final double ADAPTATION_GAIN = 0.002;

  /** Requests and permits expire unless their shard repeats them. */
  private static final long LEASE_MS = 1000;

  /** The longest backlog of a burst, such as the one after a failover. */
  private static final long MAX_BACKLOG_MS = 2000;

  // A backlog that is longer than OVERLOAD_WAIT_MS for MAX_BURST_MS is cut to that length, until
  // none has been refused for OVERLOAD_HOLD_MS.
  private static final long OVERLOAD_WAIT_MS = 100;
  private static final long MAX_BURST_MS = 5000;
  private static final long OVERLOAD_HOLD_MS = 1000;

  /** On slow links a few requests reach {@code MAX_BACKLOG_MS} without any overload. */
  private static final int MIN_REFUSED_BACKLOG_SIZE = 128;

  private static final int MAX_BACKLOG_SIZE = 50_000;

  private record Entry(
      int serverId, PermitMessage.RequestPermit request, long firstSeenMs, long lastSeenMs) {}

  private final Loop loop;
  private final int shardId;

  private final Map<TxnId, Entry> backlog = new LinkedHashMap<>();
  private final Map<TxnId, Entry> permits = new LinkedHashMap<>();
  private final Map<Integer, Entry> lastRequestByShard = new LinkedHashMap<>();

  /**
   * The backlog by age. Arrival order would delay retried victims, and cluster each shard's keys
   * after a failover.
   */
  private final TreeSet<PermitMessage.RequestPermit> grantOrder =
      new TreeSet<>(
          Comparator.comparingLong(PermitMessage.RequestPermit::age)
              .thenComparing(PermitMessage.RequestPermit::txnId));

  private final OverloadDetector overload;
  private int congestedKeyCount;

  private double permitsPerKey = INITIAL_PERMITS_PER_KEY;

  PermitPool(Loop loop, int shardId) {
    this.shardId = shardId;
    this.loop = loop;
    overload =
        new OverloadDetector(
            OVERLOAD_WAIT_MS, MAX_BURST_MS, OVERLOAD_HOLD_MS, loop.getMonotonicMs());
  }

  void requestPermit(int senderId, PermitMessage.RequestPermit request) {
    long nowMs = loop.getMonotonicMs();
    Entry queued = backlog.get(request.txnId());
    Entry entry =
        new Entry(senderId, request, queued == null ? nowMs : queued.firstSeenMs(), nowMs);
    Entry previous = lastRequestByShard.remove(request.senderShardId());
    lastRequestByShard.put(request.senderShardId(), entry);
    congestedKeyCount +=
        request.congestedKeyCount()
            - (previous == null ? 0 : previous.request().congestedKeyCount());
    if (request.isRenewal()) {
      removeFromBacklog(request.txnId());
      adaptLimit(request.conflictSample());
      permits.put(request.txnId(), entry);
    } else if (permits.containsKey(request.txnId())) {
      sendReply(entry, PermitMessage.Status.GRANTED);
    } else if (queued != null) {
      backlog.put(request.txnId(), entry);
      sendReply(entry, PermitMessage.Status.QUEUED);
    } else if (isOverloaded()) {
      sendReply(entry, PermitMessage.Status.REFUSED);
    } else {
      backlog.put(request.txnId(), entry);
      grantOrder.add(request);
      grantPermits();
    }
  }

  void releasePermit(PermitMessage.ReleasePermit release) {
    removeFromBacklog(release.txnId());
    permits.remove(release.txnId());
    adaptLimit(release.conflictSample());
    grantPermits();
  }

  private void adaptLimit(int conflictSample) {
    // A limit that delays no request has no effect on the conflict rate.
    if (conflictSample != PermitMessage.NO_SAMPLE && !backlog.isEmpty()) {
      double factor = 1 + ADAPTATION_GAIN * (TARGET_BLOCKED_SHARE - conflictSample / permitsPerKey);
      permitsPerKey =
          Math.max(MIN_PERMITS_PER_KEY, Math.min(MAX_PERMITS_PER_KEY, permitsPerKey * factor));
    }
  }

  void tick() {
    long nowMs = loop.getMonotonicMs();
    permits.values().removeIf(this::hasExpired);
    refuseLastingBacklog(nowMs);
    while (!lastRequestByShard.isEmpty()
        && nowMs - getFirst(lastRequestByShard).lastSeenMs() >= CongestedKeys.TTL_MS) {
      congestedKeyCount -= removeFirst(lastRequestByShard).request().congestedKeyCount();
    }
    grantPermits();
  }

  private @Nullable Entry removeFromBacklog(TxnId txnId) {
    Entry entry = backlog.remove(txnId);
    if (entry != null) {
      grantOrder.remove(entry.request());
    }
    return entry;
  }

  private long getBacklogMs() {
    return backlog.isEmpty() ? 0 : loop.getMonotonicMs() - getFirst(backlog).firstSeenMs();
  }

  private void refuseLastingBacklog(long nowMs) {
    if (overload.recordWait(getBacklogMs(), nowMs)
        && (overload.isOverloaded(nowMs) || backlog.size() >= MIN_REFUSED_BACKLOG_SIZE)) {
      overload.recordRefusal(nowMs);
      while (getBacklogMs() > OVERLOAD_WAIT_MS) {
        Entry entry = getFirst(backlog);
        removeFromBacklog(entry.request().txnId());
        sendReply(entry, PermitMessage.Status.REFUSED);
      }
    }
  }

  private boolean isOverloaded() {
    return backlog.size() >= MAX_BACKLOG_SIZE
        || (backlog.size() >= MIN_REFUSED_BACKLOG_SIZE && getBacklogMs() >= MAX_BACKLOG_MS);
  }

  /**
   * A new leader asks without evidence of congestion, so a pool without congested keys has no
   * limit.
   */
  private boolean hasFreePermit() {
    return congestedKeyCount == 0
        || permits.size() < MIN_PERMIT_COUNT + (int) (permitsPerKey * congestedKeyCount);
  }

  private void grantPermits() {
    while (!backlog.isEmpty() && hasFreePermit()) {
      Entry entry = Objects.requireNonNull(removeFromBacklog(grantOrder.first().txnId()));
      if (!hasExpired(entry)) {
        permits.put(entry.request().txnId(), entry);
        sendReply(entry, PermitMessage.Status.GRANTED);
      }
    }
  }

  private void sendReply(Entry entry, PermitMessage.Status status) {
    loop.send(
        entry.serverId(),
        new PermitMessage.PermitReply(
            entry.request().senderShardId(), shardId, entry.request().txnId(), status));
  }

  private boolean hasExpired(Entry entry) {
    return loop.getMonotonicMs() - entry.lastSeenMs() >= LEASE_MS;
  }

  private static Entry getFirst(Map<?, Entry> entries) {
    return entries.values().iterator().next();
  }

  private static Entry removeFirst(Map<?, Entry> entries) {
    Iterator<Entry> iterator = entries.values().iterator();
    Entry first = iterator.next();
    iterator.remove();
    return first;
  }
}
