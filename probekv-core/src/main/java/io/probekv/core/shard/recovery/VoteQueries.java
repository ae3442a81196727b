package io.probekv.core.shard.recovery;

import io.probekv.core.flow.PeerHealth;
import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.ShardBroadcast;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.protocol.peer.ShardMessage.QueryVote;
import io.probekv.protocol.peer.ShardMessage.VoteReport;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import it.unimi.dsi.fastutil.objects.ObjectSortedSet;
import java.util.function.Predicate;

/**
 * Sends a shard's recovery queries, and repeats each until its vote is no longer needed. The
 * participant may be slow because of its load, so its answers pace the queries: it has a window of
 * unanswered ones, and without progress it gets only probes, with backoff. See
 * journal/decisions/bounded-backlog.md.
 */
final class VoteQueries {
  /** The window grows by one with each vote, and is this again after a loss. */
  private static final int MIN_WINDOW = 16;

  private static final int MAX_WINDOW = 1024;

  /** A query is presumed lost once the participant answers one that was sent this much later. */
  private static final long LOSS_TIMEOUT_MS = 250;

  /** A probe also repeats one of this many queries that were answered without the needed vote. */
  private static final int DEFERRED_PER_REPETITION = 16;

  /** Lengthens the interval of probes, unless a server has just failed. */
  private static final long IDLE_BACKOFF_MS = 500;

  private static final long TICK_PERIOD_MS = 50;

  /** The queries for one participant. Each is in one of three queues, oldest first. */
  private final class Target {
    private final ObjectLinkedOpenHashSet<QueryVote> unsent = new ObjectLinkedOpenHashSet<>(0);
    private final Object2LongLinkedOpenHashMap<QueryVote> sendTimesMs =
        new Object2LongLinkedOpenHashMap<>(0);

    /** The participant has answered these, and reports again by itself unless it fails. */
    private final ObjectLinkedOpenHashSet<QueryVote> deferred = new ObjectLinkedOpenHashSet<>(0);

    /** Only an answer that ends a query counts. */
    private final PeerHealth progress = new PeerHealth();

    /** The sender of a recent answer, or 0. */
    private int leaderId;

    /** A deposed leader may answer too, and each change of {@link #leaderId} repeats queries. */
    private final Interval leaderChangeInterval = new Interval(LOSS_TIMEOUT_MS);

    private int window = MIN_WINDOW;

    private void addQuery(QueryVote query) {
      unsent.add(query);
      sendQueries();
    }

    /** {@code applyVote} may add and remove queries, so the answer is recorded before it runs. */
    private void handleAnswer(int senderId, QueryVote query, Runnable applyVote) {
      long sendMs = sendTimesMs.getOrDefault(query, 0);
      boolean wasSent = sendTimesMs.keySet().remove(query);
      boolean wasAwaited = wasSent || unsent.remove(query) || deferred.remove(query);
      if (senderId == leaderId) {
        repeatSentBefore(sendMs - LOSS_TIMEOUT_MS);
      } else if (leaderChangeInterval.tryStart(context.loop.getMonotonicMs())) {
        repeatSentBefore(Long.MAX_VALUE);
        repeatDeferred(deferred.size());
        leaderId = senderId;
      }

      applyVote.run();

      if (wasAwaited && isNeeded.test(query)) {
        deferred.add(query);
      } else if (wasAwaited) {
        progress.recordAnswer();
        if (wasSent) {
          window = Math.min(MAX_WINDOW, window + 1);
          repeatDeferred(2);
        }
      }
      sendQueries();
    }

    private void repeatSentBefore(long timeMs) {
      while (!sendTimesMs.isEmpty() && sendTimesMs.getLong(sendTimesMs.firstKey()) < timeMs) {
        unsent.add(sendTimesMs.firstKey());
        sendTimesMs.removeFirstLong();
        window = MIN_WINDOW;
      }
    }

    private void repeatDeferred(int count) {
      for (int i = 0; i < count && hasNeededQuery(deferred); i++) {
        unsent.add(deferred.removeFirst());
      }
    }

    /** Returns false if no query is needed any more. */
    private boolean sendQueries() {
      if (!(hasNeededQuery(sendTimesMs.keySet())
          || hasNeededQuery(unsent)
          || hasNeededQuery(deferred))) {
        progress.recordAnswer();
        return false;
      }
      long nowMs = context.loop.getMonotonicMs();
      progress.recordRequest(context.loop.getTimeoutExtensionMs(), nowMs);
      if (leaderId == 0) {
        progress.expediteProbe(nowMs);
      }
      if (progress.isProbeDue(nowMs)) {
        sendProbe(nowMs);
      }
      while (leaderId != 0 && sendTimesMs.size() < window && hasNeededQuery(unsent)) {
        QueryVote query = unsent.removeFirst();
        sendTimesMs.put(query, nowMs);
        context.loop.send(leaderId, query);
      }
      return true;
    }

    /** Sends one query to every replica, since the leader may have changed. */
    private void sendProbe(long nowMs) {
      progress.tryStartProbe(
          context.environment.router.getClusterMap().shards().size(),
          context.loop.getRepairBackoffMs()
              + (context.loop.getPeerMonitor().hasUnresponsivePeers() ? 0 : IDLE_BACKOFF_MS),
          nowMs);
      repeatDeferred(Math.max(MIN_WINDOW, deferred.size() / DEFERRED_PER_REPETITION));
      QueryVote query =
          sendTimesMs.isEmpty() && hasNeededQuery(unsent)
              ? unsent.removeFirst()
              : sendTimesMs.firstKey();
      sendTimesMs.putAndMoveToLast(query, nowMs);
      ShardBroadcast.sendToReplicas(context.loop, context.environment.router, query);
    }
  }

  private final LeaderContext context;
  private final Predicate<QueryVote> isNeeded;
  private final Int2ObjectLinkedOpenHashMap<Target> targetsByShardId =
      new Int2ObjectLinkedOpenHashMap<>();
  private final Interval tickInterval = new Interval(TICK_PERIOD_MS);

  VoteQueries(LeaderContext context, Predicate<QueryVote> isNeeded) {
    this.context = context;
    this.isNeeded = isNeeded;
  }

  /** Takes each query once. */
  void addQuery(QueryVote query) {
    targetsByShardId.computeIfAbsent(query.shardId(), unused -> new Target()).addQuery(query);
  }

  /** Takes {@code report} from the server {@code senderId}, and runs {@code applyVote} once. */
  void handleAnswer(int senderId, VoteReport report, Runnable applyVote) {
    Target target = targetsByShardId.get(report.senderShardId());
    if (target == null) {
      applyVote.run();
    } else {
      target.handleAnswer(
          senderId,
          new QueryVote(
              report.senderShardId(), context.shardId, report.txnId(), report.startTimestamp()),
          applyVote);
    }
  }

  /** Returns whether {@code shardId} has provided none of the needed votes for 2 s. */
  boolean isStalled(int shardId) {
    Target target = targetsByShardId.get(shardId);
    return target != null && target.progress.isUnavailable(context.loop.getMonotonicMs());
  }

  void tick() {
    if (!targetsByShardId.isEmpty()
        && tickInterval.tryStart(context.loop.getMonotonicMs(), targetsByShardId.size())) {
      targetsByShardId.values().removeIf(target -> !target.sendQueries());
    }
  }

  /** Removes the leading {@code queries} that are not needed, and returns whether any remains. */
  private boolean hasNeededQuery(ObjectSortedSet<QueryVote> queries) {
    while (!queries.isEmpty() && !isNeeded.test(queries.first())) {
      queries.remove(queries.first());
    }
    return !queries.isEmpty();
  }
}
