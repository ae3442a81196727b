package io.probekv.server.feed;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.client.internal.MergedSubscription;
import io.probekv.client.internal.ShardControl;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.feed.FeedFilter;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.resp.attempt.ClientIdentity;
import io.probekv.resp.feed.FeedRead;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A server's {@link FeedSession}s, which share a budget of memory. It is used on one thread. */
final class FeedSessions {
  private static final long IDLE_TIMEOUT_MS = 10_000;
  private static final int MIN_SESSION_LIMIT = 4;
  private static final int MAX_SESSION_LIMIT = 1024;

  /** A session can hold this many times its credit: as pages, as a batch, and as objects. */
  private static final int HEAP_BYTES_PER_CREDIT_BYTE = 8;

  private final ScheduledExecutorService executor;
  private final long totalCreditBytes;
  private final LargePageBudget largePages;

  private final Set<FeedSession> sessions = new HashSet<>();

  /** The sessions without a command, from the least recently used, with their timers. */
  private final Map<FeedSession, Future<?>> idleTimers = new LinkedHashMap<>();

  private int openingCount;

  FeedSessions(ScheduledExecutorService executor, long heapBytes) {
    this.executor = executor;
    totalCreditBytes = heapBytes / HEAP_BYTES_PER_CREDIT_BYTE;
    largePages = new LargePageBudget(totalCreditBytes);
  }

  /** Takes the session that continues at the cursor of {@code read}, or opens one. */
  CompletableFuture<FeedSession> acquireSession(
      ProbeKvClient localClient, ClientIdentity client, FeedRead read, boolean mayReuse) {
    FeedCursor cursor = read.cursor() == null ? null : FeedCursor.parseText(read.cursor());
    for (FeedSession session : idleTimers.keySet()) {
      if (mayReuse && cursor != null && session.canContinue(client, read.filter(), cursor)) {
        cancelTimer(session);
        return CompletableFuture.completedFuture(session);
      }
    }
    FeedCursor serverCursor = cursor == null ? null : FeedSession.removeKeyFilter(cursor, client);
    makeRoom(localClient.getClusterMap().shards().size());
    FeedFilter filter = read.filter();
    LargePageBudget.Share share = largePages.new Share();
    CompletableFuture<Subscription> opening =
        MergedSubscription.open(
            ShardControl.of(localClient).getTransport(),
            new FeedOptions(
                serverCursor,
                filter.prefix(),
                filter.partitionIndex(),
                filter.partitionCount(),
                FeedRequest.NO_LEASE,
                filter.otherPrefixes()),
            share::tryReserve);
    openingCount++;
    return opening
        .thenApply(subscription -> new FeedSession(subscription, filter, client, share))
        .whenCompleteAsync((session, error) -> openingCount--, executor)
        .thenApply(this::addSession);
  }

  /** Keeps {@code session} for the next command. */
  void releaseSession(FeedSession session) {
    if (session.hasLastBatch() && !session.hasCommits()) {
      closeSession(session);
      return;
    }

    idleTimers.put(
        session,
        executor.schedule(() -> closeSession(session), IDLE_TIMEOUT_MS, TimeUnit.MILLISECONDS));
  }

  void closeSession(FeedSession session) {
    cancelTimer(session);
    sessions.remove(session);
    session.close();
  }

  /** Frees what was read ahead for clients that may never return. */
  void closeIdleSessionsWithLargePages() {
    idleTimers.keySet().stream()
        .filter(FeedSession::hasLargePages)
        .toList()
        .forEach(this::closeSession);
  }

  private void makeRoom(int shardCount) {
    long limit = totalCreditBytes / shardCount / MergedSubscription.MIN_SHARD_CREDIT_BYTES;
    limit = Math.max(MIN_SESSION_LIMIT, Math.min(MAX_SESSION_LIMIT, limit));
    while (sessions.size() + openingCount >= limit) {
      if (idleTimers.isEmpty()) {
        throw new ProbeKvException(
            ErrorCode.OVERLOADED,
            "this server already runs its limit of " + limit + " FEED.READ commands");
      }
      closeSession(idleTimers.keySet().iterator().next());
    }
  }

  private FeedSession addSession(FeedSession added) {
    sessions.add(added);
    sessions.forEach(
        session ->
            session.subscription.limitCredit(totalCreditBytes / (sessions.size() + openingCount)));
    return added;
  }

  private void cancelTimer(FeedSession session) {
    Future<?> timer = idleTimers.remove(session);
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
