package io.probekv.core.flow;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.ShardMessage.PermitMessage;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/**
 * Limits the transactions that run on the congested keys of a group of shards, and adapts the limit
 * to their conflict rate. It affects only throughput, so it lives in one leader's memory.
 */
public final class PermitPool {
  /** Requests and permits expire unless their shard repeats them. */
  public static final long LEASE_MS = 1000;

  private static final int MIN_PERMIT_COUNT = 4;
  private static final double MIN_PERMITS_PER_KEY = 0.08;
  private static final double MAX_PERMITS_PER_KEY = 2;
  private static final double ADAPTATION_GAIN = 0.002;

  private record Entry(
      int serverId, PermitMessage.RequestPermit request, long firstSeenMs, long lastSeenMs) {}

  private final FlowSettings settings;
  private final int shardId;
  private final ObjIntConsumer<PermitMessage> sender;
  private final QueuePolicy policy;
  private final Map<TxnId, Entry> backlog = new LinkedHashMap<>();
  private final Map<TxnId, Entry> permits = new LinkedHashMap<>();
  private final Map<Integer, Entry> lastRequestByShard = new LinkedHashMap<>();
  private int congestedKeyCount;
  private double permitsPerKey = 1.5 * MIN_PERMITS_PER_KEY;

  /** {@code sender} sends a message to a server. */
  public PermitPool(
      FlowSettings settings, int shardId, ObjIntConsumer<PermitMessage> sender, long nowMs) {
    this.settings = settings;
    this.shardId = shardId;
    this.sender = sender;
    policy = new QueuePolicy(settings, settings.permitWaitMs(), nowMs);
  }

  public void requestPermit(int senderId, PermitMessage.RequestPermit request, long nowMs) {
    Entry queued = backlog.get(request.txnId());
    Entry entry =
        new Entry(senderId, request, queued == null ? nowMs : queued.firstSeenMs(), nowMs);
    Entry previous = lastRequestByShard.put(request.senderShardId(), entry);
    congestedKeyCount +=
        request.congestedKeyCount()
            - (previous == null ? 0 : previous.request().congestedKeyCount());
    if (request.isRenewal()) {
      backlog.remove(request.txnId());
      adaptLimit(request.conflictSample());
      permits.put(request.txnId(), entry);
    } else if (permits.containsKey(request.txnId())) {
      sendReply(entry, PermitMessage.Status.GRANTED);
    } else if (queued != null) {
      backlog.put(request.txnId(), entry);
      sendReply(entry, PermitMessage.Status.QUEUED);
    } else if (policy.refusesArrival(
        getHeadWaitMs(nowMs), request.remainingMs(), backlog.size() > getLimit() / 2, nowMs)) {
      sendReply(entry, PermitMessage.Status.REFUSED);
    } else {
      backlog.put(request.txnId(), entry);
      grantPermits(nowMs);
    }
  }

  public void releasePermit(PermitMessage.ReleasePermit release, long nowMs) {
    backlog.remove(release.txnId());
    permits.remove(release.txnId());
    adaptLimit(release.conflictSample());
    grantPermits(nowMs);
  }

  public void tick(long nowMs) {
    if (!lastRequestByShard.isEmpty()) {
      permits.values().removeIf(entry -> nowMs - entry.lastSeenMs() >= LEASE_MS);
      lastRequestByShard.values().removeIf(e -> nowMs - e.lastSeenMs() >= CongestedKeys.TTL_MS);
      congestedKeyCount =
          lastRequestByShard.values().stream().mapToInt(e -> e.request().congestedKeyCount()).sum();
      grantPermits(nowMs);
    }
    while (policy.refusesHead(getHeadWaitMs(nowMs), backlog.size(), nowMs)) {
      sendReply(removeHead(), PermitMessage.Status.REFUSED);
    }
  }

  private void adaptLimit(int conflictSample) {
    // A limit that delays no request has no effect on the conflict rate.
    if (conflictSample != PermitMessage.NO_SAMPLE && !backlog.isEmpty()) {
      double error = settings.blockedShare() - conflictSample / permitsPerKey;
      double adapted = permitsPerKey * (1 + ADAPTATION_GAIN * error);
      permitsPerKey = Math.max(MIN_PERMITS_PER_KEY, Math.min(MAX_PERMITS_PER_KEY, adapted));
    }
  }

  /** A stalled key alone is no evidence of congestion, so there is no limit without such keys. */
  private int getLimit() {
    return congestedKeyCount == 0
        ? Integer.MAX_VALUE
        : MIN_PERMIT_COUNT + (int) (permitsPerKey * congestedKeyCount);
  }

  private void grantPermits(long nowMs) {
    while (!backlog.isEmpty() && permits.size() < getLimit()) {
      Entry entry = removeHead();
      if (nowMs - entry.lastSeenMs() < LEASE_MS) {
        permits.put(entry.request().txnId(), entry);
        sendReply(entry, PermitMessage.Status.GRANTED);
      }
    }
  }

  private long getHeadWaitMs(long nowMs) {
    return backlog.isEmpty() ? 0 : nowMs - backlog.values().iterator().next().firstSeenMs();
  }

  private Entry removeHead() {
    Entry head = backlog.values().iterator().next();
    backlog.remove(head.request().txnId());
    return head;
  }

  private void sendReply(Entry entry, PermitMessage.Status status) {
    PermitMessage.RequestPermit request = entry.request();
    sender.accept(
        new PermitMessage.PermitReply(
            request.senderShardId(), shardId, request.txnId(), status, !backlog.isEmpty()),
        entry.serverId());
  }
}
