package io.probekv.core.flow;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.ShardMessage.PermitMessage;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Limits the transactions that run on the congested keys of a group of shards, or the large ones.
 * It affects only throughput, so it lives in one leader's memory.
 */
public final class PermitPool {
  /** Requests and permits expire unless their shard repeats them. */
  public static final long LEASE_MS = 1000;

  /**
   * A retry that passes the backlog takes {@code firstSeenMs} and {@code age} from its head.
   *
   * @param otherCalls the transaction's queued requests from other shards, which share the permit
   */
  private record Entry(
      int serverId,
      PermitMessage.RequestPermit request,
      long firstSeenMs,
      long age,
      long lastSeenMs,
      List<Entry> otherCalls) {

    /** Returns this entry and {@code otherCalls}, without the call of {@code shardId}. */
    List<Entry> listCallsExcept(int shardId) {
      Entry ownCall = new Entry(serverId, request, firstSeenMs, age, lastSeenMs, List.of());
      return Stream.concat(Stream.of(ownCall), otherCalls.stream())
          .filter(call -> call.request().senderShardId() != shardId)
          .toList();
    }
  }

  private final FlowSettings settings;
  private final int shardId;
  private final ObjIntConsumer<PermitMessage> sender;
  private final QueuePolicy policy;
  private final PermitLimit limit;
  private final PoolMetrics metrics;
  private final Object2ObjectLinkedOpenHashMap<TxnId, Entry> backlog =
      new Object2ObjectLinkedOpenHashMap<>();

  /** The latest request of each lease. */
  private final Map<TxnId, Entry> leasesByHolder = new LinkedHashMap<>();

  private final Map<Integer, Entry> lastRequestByShard = new LinkedHashMap<>();
  private int congestedKeyCount;
  private long nextNoticeMs = Long.MIN_VALUE;
  private PermitMessage.Backlog noticedBacklog = PermitMessage.Backlog.NONE;

  /** {@code sender} sends a message to a server. */
  public PermitPool(
      FlowSettings settings,
      PermitLimit limit,
      PoolMetrics metrics,
      int shardId,
      ObjIntConsumer<PermitMessage> sender,
      long nowMs) {
    this.limit = limit;
    this.metrics = metrics;
    this.settings = settings;
    this.shardId = shardId;
    this.sender = sender;
    policy = new QueuePolicy(settings, settings.permitWaitMs(), nowMs);
  }

  public void requestPermit(int senderId, PermitMessage.RequestPermit request, long nowMs) {
    Entry queued = backlog.get(request.txnId());
    Entry head = findHead();
    boolean passesHead = queued == null && head != null && request.age() < head.age();
    Entry position = passesHead ? head : queued;
    Entry entry =
        new Entry(
            senderId,
            request,
            position == null ? nowMs : position.firstSeenMs(),
            position == null ? request.age() : position.age(),
            nowMs,
            queued == null ? List.of() : queued.listCallsExcept(request.senderShardId()));
    Entry previous = lastRequestByShard.put(request.senderShardId(), entry);
    congestedKeyCount +=
        request.congestedKeyCount()
            - (previous == null ? 0 : previous.request().congestedKeyCount());
    limit.recordLongQueues(request.longQueueCount(), congestedKeyCount);
    if (request.isAdmitted()) {
      backlog.remove(request.txnId());
      limit.adaptLimit(request.conflictSample(), false, !backlog.isEmpty());
      renewLease(entry);
      entry.otherCalls().forEach(call -> sendReply(call, PermitMessage.Status.GRANTED));
    } else if (leasesByHolder.containsKey(request.txnId())) {

      sendReply(entry, PermitMessage.Status.GRANTED);
    } else if (queued != null) {
      backlog.put(request.txnId(), entry);
      sendReply(entry, PermitMessage.Status.QUEUED);
    } else if (passesHead) {
      // An aborted attempt has already waited in the backlog.
      backlog.putAndMoveToFirst(request.txnId(), entry);
      grantPermits(nowMs);
    } else if (policy.refusesArrival(
        getHeadWaitMs(nowMs), request.remainingMs(), backlog.size() > getLimit() / 2, nowMs)) {
      sendReply(entry, PermitMessage.Status.REFUSED);
    } else {
      backlog.put(request.txnId(), entry);
      grantPermits(nowMs);
    }
    if (leasesByHolder.size() >= getLimit()) {
      sendFullNotices(nowMs);
    }
  }

  public void releasePermit(PermitMessage.ReleasePermit release, long nowMs) {
    backlog.remove(release.txnId());
    boolean endsLease = leasesByHolder.remove(release.txnId()) != null;
    limit.adaptLimit(release.conflictSample(), endsLease, !backlog.isEmpty());
    grantPermits(nowMs);
  }

  /** Ends the leases and requests that came from the servers that match {@code hasFailed}. */
  public void removeRequestsFrom(IntPredicate hasFailed) {
    leasesByHolder.values().removeIf(entry -> hasFailed.test(entry.serverId()));
    backlog.values().removeIf(entry -> hasFailed.test(entry.serverId()));
  }

  public void tick(long nowMs) {
    if (!lastRequestByShard.isEmpty()) {
      leasesByHolder.values().removeIf(e -> nowMs - e.lastSeenMs() >= LEASE_MS);
      lastRequestByShard.values().removeIf(e -> nowMs - e.lastSeenMs() >= CongestedKeys.TTL_MS);
      congestedKeyCount =
          lastRequestByShard.values().stream().mapToInt(e -> e.request().congestedKeyCount()).sum();
      grantPermits(nowMs);
    }
    while (policy.refusesHead(getHeadWaitMs(nowMs), backlog.size(), nowMs)) {
      sendReply(backlog.removeFirst(), PermitMessage.Status.REFUSED);
    }
    if (lastRequestByShard.isEmpty()) {
      metrics.removeGauges();
    } else {
      metrics.publishState(
          new PoolMetrics.State(
              getLimit(), leasesByHolder.size(), backlog.size(), congestedKeyCount));
    }
  }

  public void close() {
    metrics.removeGauges();
  }

  /** Each shard of the pool gets a notice twice per lease, and at once when the backlog grows. */
  private void sendFullNotices(long nowMs) {
    PermitMessage.Backlog level = getBacklogLevel();
    if (nowMs < nextNoticeMs && level.compareTo(noticedBacklog) <= 0) {
      return;
    }
    nextNoticeMs = nowMs + LEASE_MS / 2;
    noticedBacklog = level;

    lastRequestByShard.forEach(
        (memberShardId, entry) ->
            sender.accept(
                new PermitMessage.PoolFull(memberShardId, shardId, level), entry.serverId()));
  }

  private PermitMessage.Backlog getBacklogLevel() {
    if (backlog.isEmpty()) {
      return PermitMessage.Backlog.NONE;
    }
    return backlog.size() >= settings.minBacklogLength()
        ? PermitMessage.Backlog.LONG
        : PermitMessage.Backlog.SHORT;
  }

  private int getLimit() {
    return limit.getLimit(congestedKeyCount);
  }

  private void grantPermits(long nowMs) {
    while (!backlog.isEmpty() && leasesByHolder.size() < getLimit()) {
      Entry entry = backlog.removeFirst();
      if (nowMs - entry.lastSeenMs() < LEASE_MS) {
        renewLease(entry);
        sendReply(entry, PermitMessage.Status.GRANTED);
      }
    }
  }

  private void renewLease(Entry entry) {
    leasesByHolder.put(entry.request().txnId(), entry);
  }

  private long getHeadWaitMs(long nowMs) {
    Entry head = findHead();
    return head == null ? 0 : nowMs - head.firstSeenMs();
  }

  private @Nullable Entry findHead() {
    return backlog.isEmpty() ? null : backlog.get(backlog.firstKey());
  }

  private void sendReply(Entry entry, PermitMessage.Status status) {
    PermitMessage.RequestPermit request = entry.request();
    sender.accept(
        new PermitMessage.PermitReply(
            request.senderShardId(), shardId, request.txnId(), status, !backlog.isEmpty()),
        entry.serverId());
    if (status != PermitMessage.Status.QUEUED) {
      entry.otherCalls().forEach(call -> sendReply(call, status));
    }
  }
}
