package io.probekv.server.feed;

import io.probekv.client.ProbeKvException;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCommit;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.Subscription;
import io.probekv.client.internal.EntryBatch;
import io.probekv.client.internal.MergedSubscription;
import io.probekv.core.auth.KeyPatterns;
import io.probekv.core.auth.UserKeyFilter;
import io.probekv.protocol.ReadScope;
import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.feed.FeedFilter;
import io.probekv.resp.attempt.ClientIdentity;
import io.probekv.resp.codec.RespValue;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A subscription that successive {@code FEED.READ} commands share while each continues from the
 * cursor of the previous one. It is used on one thread.
 */
final class FeedSession {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(10);

  /** A reply ends at the first new timestamp beyond this size. */
  private static final int TARGET_REPLY_BYTES = 1 << 20;

  final MergedSubscription subscription;
  private final FeedFilter filter;
  private final KeyPatterns keys;
  private final UserKeyFilter keyFilter;
  private final LargePageBudget.Share largePages;

  /**
   * The commits after {@link #cursor} and up to {@link #resolvedCursor}. They stay encoded, as the
   * budgets count them: a small write takes ten times as much once it is decoded.
   */
  private final ArrayDeque<FeedEntry> entries = new ArrayDeque<>();

  private FeedCursor cursor;
  private FeedCursor resolvedCursor;
  private boolean hasLastBatch;
  private boolean hasReplied;

  private @Nullable CompletableFuture<?> poll;

  FeedSession(
      Subscription subscription,
      FeedFilter filter,
      ClientIdentity client,
      LargePageBudget.Share largePages) {
    this.largePages = largePages;
    this.subscription = (MergedSubscription) subscription;
    this.filter = filter;
    keys = client.keys();
    keyFilter = new UserKeyFilter(keys);
    cursor = addKeyFilter(subscription.getStartCursor());
    resolvedCursor = cursor;
  }

  /**
   * Returns the cursor for the server's own subscription, which has all keys. Throws if {@code
   * client} had other key patterns at {@code userCursor}.
   */
  static FeedCursor removeKeyFilter(FeedCursor userCursor, ClientIdentity client) {
    ReadScope scope = userCursor.scope();
    if (scope == null) {
      return userCursor;
    }
    ProbeKvException change =
        userCursor.findScopeChange(scope.withKeyFilterId(new UserKeyFilter(client.keys()).getId()));
    if (change != null) {
      throw change;
    }
    return userCursor.withScope(scope.withKeyFilterId(ReadScope.NO_KEY_FILTER));
  }

  private FeedCursor addKeyFilter(FeedCursor serverCursor) {
    ReadScope scope = serverCursor.scope();
    return serverCursor.withScope(scope == null ? null : scope.withKeyFilterId(keyFilter.getId()));
  }

  boolean canContinue(ClientIdentity client, FeedFilter otherFilter, FeedCursor otherCursor) {
    return cursor.equals(otherCursor) && filter.equals(otherFilter) && keys.equals(client.keys());
  }

  boolean hasCommits() {
    return !entries.isEmpty();
  }

  /** Returns whether it must be closed once it has no commits, which releases its large pages. */
  boolean hasLastBatch() {
    return hasLastBatch;
  }

  boolean hasLargePages() {
    return largePages.hasBytes();
  }

  boolean hasReplied() {
    return hasReplied;
  }

  void close() {
    subscription.close();
    largePages.close();
  }

  long getResolvedTimestamp() {
    return resolvedCursor.timestamp();
  }

  /** Returns a future that completes on {@code executor} once the next batch has been added. */
  CompletableFuture<?> pollBatch(Executor executor) {
    if (poll == null || (poll.isDone() && !poll.isCompletedExceptionally())) {
      poll = subscription.pollAsync(POLL_TIMEOUT).thenAcceptAsync(this::addBatch, executor);
    }
    return poll;
  }

  private void addBatch(FeedBatch batch) {
    for (FeedEntry entry : ((EntryBatch) batch).getEntries()) {
      hasLastBatch = hasLastBatch || largePages.hasBytes();

      FeedEntry selected = keys.isLimited() ? entry.selectKeys(keyFilter::selectsKey) : entry;
      if (selected != null) {
        entries.add(selected);
      }
    }
    resolvedCursor = addKeyFilter(FeedCursor.parseText(batch.getCursor()));
  }

  /**
   * Removes up to {@code maxCount} commits, and returns the reply. A cursor cannot separate commits
   * with one timestamp, so the first of those groups is returned whole.
   */
  RespValue takeReply(int maxCount) {
    List<RespValue> lines = new ArrayList<>();
    long sizeBytes = 0;
    hasReplied = true;

    while (!entries.isEmpty() && sizeBytes < TARGET_REPLY_BYTES) {
      List<FeedEntry> group = listFirstGroup();
      if (!lines.isEmpty()
          && lines.size() + group.stream().map(FeedEntry::txnId).distinct().count() > maxCount) {
        break;
      }
      group.forEach(unused -> entries.remove());
      for (FeedCommit commit : EntryBatch.decodeCommits(group)) {
        byte[] line = FeedJsonWriter.encodeCommit(commit);
        lines.add(new RespValue.BulkString(line));
        sizeBytes += line.length;
      }
    }
    cursor =
        entries.isEmpty()
            ? resolvedCursor
            : resolvedCursor.withTimestamp(entries.element().timestamp() - 1);
    return new RespValue.Aggregate(
        List.of(RespValue.encodeText(cursor.toString()), new RespValue.Aggregate(lines)));
  }

  private List<FeedEntry> listFirstGroup() {
    long timestamp = entries.element().timestamp();
    return entries.stream().takeWhile(entry -> entry.timestamp() == timestamp).toList();
  }
}
