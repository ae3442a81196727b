package io.probekv.core.txn.state;

import io.probekv.core.deadlock.PendingWait;
import io.probekv.core.flow.Costs;
import io.probekv.core.flow.PeerHealth;
import io.probekv.core.txn.context.CoordinatorContext;
import io.probekv.core.txn.context.ShardLinks;
import io.probekv.protocol.peer.ShardMessage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** A message to one shard that is resent until it is answered: to a new leader, or after a loss. */
public final class ShardCall extends PendingWait {
  /**
   * A shard reports each queued call every 250 ms, so this long without a report suggests a loss.
   */
  private static final long RESEND_AFTER_MS = 600;

  /** A large call also gets the time to cross a link at 2 MiB/s, since a copy would delay it. */
  private static final long TRANSFER_MS_PER_BULK_BYTES = 32;

  private static final long MAX_TRANSFER_MS = 3000;

  /** Replicas may name each other during an election; further redirects wait for the search. */
  private static final int MAX_IMMEDIATE_REDIRECTS = 2;

  /**
   * The timeout of an idempotent transaction's call to an unresponsive shard, if this server may be
   * the one that is partitioned. The client can then retry on another. Otherwise the shard must be
   * unavailable, because a retry would only add to the backlog of one that is slow.
   */
  private static final long IDEMPOTENT_TIMEOUT_MS = 1000;

  /** The same for a call to any shard, once most peers are silent. Its own shards lack a quorum. */
  private static final long ISOLATED_TIMEOUT_MS = 50;

  /** A larger request may be slow without a lock wait, and small messages pass bulk ones. */
  private static final int MAX_SMALL_KEY_COUNT = 8;

  private final CoordinatorContext context;
  private final PendingRequest request;

  private final ShardLinks.Link link;
  private final boolean isIdempotent;

  /** The cluster epoch in which it was first sent. */
  private final long epochId;

  /** The indexes, in the request, of the keys that this call reads, or null for all. */
  private @Nullable IntArrayList keyIndexes;

  /** The only server that can answer, or 0 for the shard's leader. */
  private final int fixedServerId;

  private ShardMessage.Call message;
  private boolean isPendingPrepare;
  private int serverId;
  private int redirectCount;
  private long sequence;
  private long resendAtMs;
  private long lastReportMs;
  private long firstQueuedReportMs = Long.MAX_VALUE;

  public ShardCall(
      CoordinatorContext context,
      PendingRequest request,
      ShardMessage.Call message,
      int fixedServerId,
      boolean isLockWait,
      boolean isIdempotent) {
    super(message.waitId(), message.shardId(), isLockWait);
    this.context = context;
    this.request = request;
    this.message = message;
    this.fixedServerId = fixedServerId;

    this.isIdempotent = isIdempotent;
    epochId = context.loop().getEpochId();

    link = context.links().getLink(getShardId());
    if (message instanceof ShardMessage.Prepare) {
      isPendingPrepare = true;
      link.addPendingPrepares(1);
    }
    lastReportMs = context.links().getRunningMs();
  }

  public PendingRequest getRequest() {
    return request;
  }

  /** Loads the call into the CPU's cache, and returns a meaningless sum. */
  public int prefetchFields() {
    return getWaitId() + (int) (firstQueuedReportMs + request.getCostBytes());
  }

  public void setKeyIndexes(IntArrayList indexes) {
    keyIndexes = indexes;
  }

  /** Returns the index in the request of this call's key at {@code index}. */
  public int getKeyIndex(int index) {
    return keyIndexes == null ? index : keyIndexes.getInt(index);
  }

  public void sendMessage() {
    if (epochId != context.loop().getEpochId() && message instanceof ShardMessage.Prepare prepare) {
      // Its writes may rest on a lost log, such as a credit to a stripe that its base has
      // forgotten.
      message =
          new ShardMessage.Cancel(
              getShardId(), prepare.txnId(), getWaitId(), prepare.startTimestamp());
    }
    serverId = fixedServerId != 0 ? fixedServerId : context.router().getLeader(getShardId());
    resendAtMs =
        context.links().getRunningMs()
            + RESEND_AFTER_MS
            + Math.min(
                MAX_TRANSFER_MS,
                Costs.estimateMessage(message) / Costs.BULK_BYTES * TRANSFER_MS_PER_BULK_BYTES);
    sequence = link.allocateSequence();
    if (fixedServerId == 0) {
      link.recordCall();
    }
    if (serverId != 0) {
      context.loop().send(serverId, message);
    }
  }

  private void resendMessage() {
    if (context.loop().getPeerMonitor().isSuspected(serverId)) {
      context.links().recordFailover();
    }
    sendMessage();
    context.loop().chargeRepair(serverId);
  }

  public void replaceMessage(ShardMessage.Call replacement) {
    message = replacement;
    sendMessage();
  }

  public void recordAnswer() {
    if (fixedServerId == 0) {
      link.recordAnswer();
      link.recordAnsweredSequence(sequence);
    }
    releasePrepareLimit();
  }

  public void recordDelay(int senderId, long queueingDelayMicros) {
    link.recordDelay(senderId, queueingDelayMicros);
  }

  /** A prepare counts until it is answered, is in a lock queue, or its transaction ends. */
  public void releasePrepareLimit() {
    if (isPendingPrepare) {
      isPendingPrepare = false;
      link.addPendingPrepares(-1);
    }
  }

  /** Notes that {@code senderId} has the call in a lock queue. */
  public void recordQueued(int senderId) {
    if (senderId == serverId) {
      lastReportMs = context.links().getRunningMs();
      firstQueuedReportMs = Math.min(firstQueuedReportMs, lastReportMs);
      // A prepare that is still queued shows that its cancellation has not arrived.
      resendAtMs =
          lastReportMs
              + (message instanceof ShardMessage.Cancel
                  ? 0
                  : RESEND_AFTER_MS + link.getCheckBackoffMs());
      recordAnswer();
    }
  }

  public void followRedirect(int senderId, int leaderId) {
    if (senderId != serverId) {
      return;
    }
    if (leaderId != 0 && leaderId != senderId && redirectCount++ < MAX_IMMEDIATE_REDIRECTS) {
      context.router().recordLeader(getShardId(), leaderId);
      resendMessage();
    } else {
      resendAtMs = context.links().getRunningMs() + PeerHealth.MIN_BACKOFF_MS;
      link.findLeader();
    }
  }

  /** Resends the call if that is due, and returns whether it has failed. */
  public boolean checkProgress() {
    long overdueMs = context.links().getRunningMs() - resendAtMs;
    boolean isDue = overdueMs >= 0 && overdueMs >= link.getBackoffMs();
    if (fixedServerId != 0
        ? isDue
        : (context.router().getLeader(getShardId()) != serverId
            || (isDue && !link.isSuspected()))) {
      resendMessage();
    }
    return hasTimedOut()
        || (fixedServerId == 0
            ? link.isUnavailable()
            : isDue && context.loop().isUnreachable(fixedServerId));
  }

  public long getQueuedMs() {
    return Math.max(0, lastReportMs - firstQueuedReportMs);
  }

  /** Returns whether the shard has reported the call in a lock queue. */
  public boolean isReportedQueued() {
    return firstQueuedReportMs != Long.MAX_VALUE;
  }

  /**
   * Returns whether this is a small lock request, and the shard has answered a later call. That
   * suggests a lock wait sooner than a report, but a disk read or a lost message looks the same.
   */
  public boolean isPresumedQueued() {
    return link.hasAnsweredAfter(sequence)
        && message instanceof ShardMessage.Acquire acquire
        && acquire.keys().size() <= MAX_SMALL_KEY_COUNT;
  }

  public long getUnansweredMs() {
    return context.links().getRunningMs() - lastReportMs;
  }

  public boolean hasTimedOut() {
    long unansweredMs = getUnansweredMs();
    return unansweredMs >= context.settings().commitTimeoutMs()
        || (unansweredMs >= ISOLATED_TIMEOUT_MS
            && isIdempotent
            && context.loop().getPeerMonitor().isIsolated())
        || (unansweredMs >= IDEMPOTENT_TIMEOUT_MS
            && isIdempotent
            && (context.links().mayBePartitioned() ? link.isSuspected() : link.isUnavailable()));
  }
}
