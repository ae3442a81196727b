package io.probekv.core.txn;

import io.probekv.core.flow.PeerHealth;
import io.probekv.protocol.peer.ShardMessage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** A message to one shard that is resent until it is answered: to a new leader, or after a loss. */
final class ShardCall {
  /** A shard reports each queued call every 250 ms, so this much silence suggests a loss. */
  private static final long RESEND_AFTER_MS = 600;

  /** Replicas may name each other during an election; further redirects wait for the search. */
  private static final int MAX_IMMEDIATE_REDIRECTS = 2;

  /**
   * The timeout of an idempotent transaction's call to a silent shard, if this server may be the
   * one that is cut off. The client can then retry on another. Otherwise the shard must be
   * unavailable, because a retry would only add to the backlog of one that is slow.
   */
  private static final long IDEMPOTENT_TIMEOUT_MS = 1000;

  /** A larger request may be slow without a lock wait, and small messages pass bulk ones. */
  private static final int MAX_SMALL_KEY_COUNT = 8;

  final Operation operation;
  final int shardId;
  final int waitId;

  /** Whether the deadlock detector was told of this call. */
  final boolean takesLocks;

  /** The positions, in the operation's request, of the keys that this call reads. */
  @Nullable IntArrayList keyIndexes;

  final ShardLinks.Link link;
  private final Coordinator coordinator;
  private final ShardLinks links;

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

  ShardCall(Operation operation, ShardMessage.Call message, int fixedServerId, boolean takesLocks) {
    this.operation = operation;
    this.message = message;
    this.fixedServerId = fixedServerId;
    this.takesLocks = takesLocks;
    shardId = message.shardId();
    waitId = message.waitId();
    coordinator = operation.coordinator;
    links = coordinator.links;
    link = links.getLink(shardId);
    if (message instanceof ShardMessage.Prepare) {
      isPendingPrepare = true;
      link.prepareLimit.addPending(1);
    }
    lastReportMs = links.getRunningMs();
  }

  /** Returns the position in the operation's request of this call's key at {@code index}. */
  int getKeyIndex(int index) {
    return keyIndexes == null ? index : keyIndexes.getInt(index);
  }

  void sendMessage() {
    serverId = fixedServerId != 0 ? fixedServerId : coordinator.router.getLeader(shardId);
    resendAtMs = links.getRunningMs() + RESEND_AFTER_MS;
    sequence = ++link.sentSequence;
    if (fixedServerId == 0) {
      link.recordCall();
    }
    if (serverId != 0) {
      coordinator.loop.send(serverId, message);
    }
  }

  private void resendMessage() {
    if (coordinator.loop.isUnreachable(serverId)) {
      coordinator.admission.recordFailover();
    }
    if (takesLocks) {
      // The receiver may know nothing of what the detector told the previous one.
      coordinator.detector.onWaitStarted(operation.transaction, waitId, shardId);
    }
    sendMessage();
    coordinator.loop.chargeRepair(serverId);
  }

  void replaceMessage(ShardMessage.Call replacement) {
    message = replacement;
    sendMessage();
  }

  void recordAnswer() {
    if (fixedServerId == 0) {
      link.recordAnswer();
      link.answeredSequence = Math.max(link.answeredSequence, sequence);
    }
    releasePrepareLimit();
  }

  /** A prepare counts until it is answered, is in a lock queue, or its transaction ends. */
  void releasePrepareLimit() {
    if (isPendingPrepare) {
      isPendingPrepare = false;
      link.prepareLimit.addPending(-1);
    }
  }

  /** Notes that {@code senderId} has the call in a lock queue. */
  void recordQueued(int senderId) {
    if (senderId == serverId) {
      lastReportMs = links.getRunningMs();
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

  void followRedirect(int senderId, int leaderId) {
    if (senderId != serverId) {
      return;
    }
    if (leaderId != 0 && leaderId != senderId && redirectCount++ < MAX_IMMEDIATE_REDIRECTS) {
      coordinator.router.recordLeader(shardId, leaderId);
      resendMessage();
    } else {
      resendAtMs = links.getRunningMs() + PeerHealth.MIN_BACKOFF_MS;
      link.findLeader();
    }
  }

  /** Resends the call if that is due, and returns whether it has failed. */
  boolean checkProgress() {
    long overdueMs = links.getRunningMs() - resendAtMs;
    boolean isDue = overdueMs >= 0 && overdueMs >= link.getBackoffMs();
    if (fixedServerId != 0
        ? isDue
        : (coordinator.router.getLeader(shardId) != serverId || (isDue && !link.isSuspected()))) {
      resendMessage();
    }
    return hasTimedOut()
        || (fixedServerId == 0
            ? link.isUnavailable()
            : isDue && coordinator.loop.isUnreachable(fixedServerId));
  }

  long getQueuedMs() {
    return Math.max(0, lastReportMs - firstQueuedReportMs);
  }

  /**
   * Returns whether the shard has reported the call in a lock queue, or has answered a later call
   * while this small lock request is pending. The latter is known sooner, but a disk read or a lost
   * message looks the same.
   */
  boolean isQueued() {
    return firstQueuedReportMs != Long.MAX_VALUE
        || (link.answeredSequence > sequence
            && message instanceof ShardMessage.Acquire acquire
            && acquire.keys().size() <= MAX_SMALL_KEY_COUNT);
  }

  long getSilentMs() {
    return links.getRunningMs() - lastReportMs;
  }

  boolean hasTimedOut() {
    long silentMs = getSilentMs();
    return silentMs >= coordinator.settings.commitTimeoutMs()
        || (silentMs >= IDEMPOTENT_TIMEOUT_MS
            && operation.transaction.options.idempotent()
            && (links.mayBeCutOff() ? link.isSuspected() : link.isUnavailable()));
  }
}
