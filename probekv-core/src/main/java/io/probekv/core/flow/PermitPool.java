package io.probekv.core.flow;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.ShardMessage.PermitMessage;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Limits the transactions that run on the congested keys of a group of shards, and adapts the limit
 * to their conflict rate. It affects only throughput, so it lives in one leader's memory.
 */
public final class PermitPool {
  /** Requests and permits expire unless their shard repeats them. */
  public static final long LEASE_MS = 1000;

  private static final int MIN_PERMIT_COUNT = 4;
  private static final double MIN_PERMITS_PER_KEY = 0.08;

  /** The limit on the depth of waits hides conflicts, so the adaptation alone may not stop. */
  private static final double MAX_PERMITS_PER_KEY = 0.5;

  private static final double ADAPTATION_GAIN = 0.002;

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
  private final Object2ObjectLinkedOpenHashMap<TxnId, Entry> backlog =
      new Object2ObjectLinkedOpenHashMap<>();
  private final PermitLeases permits = new PermitLeases();
  private final Map<Integer, Entry> lastRequestByShard = new LinkedHashMap<>();
  private int congestedKeyCount;
  private long nextNoticeMs = Long.MIN_VALUE;
  private PermitMessage.Backlog noticedBacklog = PermitMessage.Backlog.NONE;
  private double permitsPerKey = 2 * MIN_PERMITS_PER_KEY;

  /** {@code sender} sends a message to a server. */
  public PermitPool(
      FlowSettings settings, int shardId, ObjIntConsumer<PermitMessage> sender, long nowMs) {
    this.settings = settings;
    this.shardId = shardId;
    this.sender = sender;
    policy = new QueuePolicy(settings, settings.permitWaitMs(), nowMs);
  }

  /** Returns the least limit of a pool with {@code keyCount} congested keys. */
  public static int computeMinLimit(int keyCount) {
    return computeLimit(MIN_PERMITS_PER_KEY, keyCount);
  }

  private static int computeLimit(double permitsPerKey, int keyCount) {
    return MIN_PERMIT_COUNT + (int) (permitsPerKey * keyCount);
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
    if (request.isAdmitted()) {
      backlog.remove(request.txnId());
      adaptLimit(request.conflictSample());
      renewLease(entry);
      entry.otherCalls().forEach(call -> sendReply(call, PermitMessage.Status.GRANTED));
    } else if (permits.hasLease(request.txnId())) {
      permits.chargeKeys(request);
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
    if (permits.getUsedCount(nowMs) >= getLimit()) {
      sendFullNotices(nowMs);
    }
  }

  public void releasePermit(PermitMessage.ReleasePermit release, long nowMs) {
    backlog.remove(release.txnId());
    permits.removeLease(release.txnId());
    adaptLimit(release.conflictSample());
    grantPermits(nowMs);
  }

  public void tick(long nowMs) {
    if (!lastRequestByShard.isEmpty()) {
      permits.removeExpiredLeases(nowMs);
      lastRequestByShard.values().removeIf(e -> nowMs - e.lastSeenMs() >= CongestedKeys.TTL_MS);
      congestedKeyCount =
          lastRequestByShard.values().stream().mapToInt(e -> e.request().congestedKeyCount()).sum();
      grantPermits(nowMs);
    }
    while (policy.refusesHead(getHeadWaitMs(nowMs), backlog.size(), nowMs)) {
      sendReply(backlog.removeFirst(), PermitMessage.Status.REFUSED);
    }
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
        : computeLimit(permitsPerKey, congestedKeyCount);
  }

  private void grantPermits(long nowMs) {
    while (!backlog.isEmpty() && permits.getUsedCount(nowMs) < getLimit()) {
      Entry entry = backlog.removeFirst();
      if (nowMs - entry.lastSeenMs() < LEASE_MS) {
        renewLease(entry);
        sendReply(entry, PermitMessage.Status.GRANTED);
      }
    }
  }

  private void renewLease(Entry entry) {
    permits.renewLease(entry.request(), entry.lastSeenMs());
    entry.otherCalls().forEach(call -> permits.chargeKeys(call.request()));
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
