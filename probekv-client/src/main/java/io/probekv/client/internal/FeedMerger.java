package io.probekv.client.internal;

import io.probekv.client.ProbeKvException;
import io.probekv.client.feed.CursorExpiredException;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.Key;
import io.probekv.protocol.ReadScope;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.feed.FeedFilter;
import io.probekv.protocol.feed.FeedPosition;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.protocol.feed.FeedStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges the entries of all shards. A transaction has one timestamp on all its shards, so it is
 * whole once every shard has been read that far. All methods run on the client's loop.
 *
 * <p>Shards never merge, and a split's child commits only after all that its parent resolved before
 * the split. So a child's stream starts where its parent's was before it learned of the child.
 */
final class FeedMerger implements FeedFetcher.Receiver {
  private static final long POLL_INTERVAL_MICROS = 100_000;

  /** A smaller advance waits for the next page or tick, so that one period yields one batch. */
  private static final long MIN_BATCH_MICROS = 10_000;

  /** After this long without progress, the shards are told to suspend their retention. */
  private static final long STALL_MICROS = 500_000;

  private final FeedTransport transport;
  private final FeedOptions options;
  private final FeedFilter filter;
  private final FeedFetcher fetcher;
  private final Map<Integer, ShardStream> streamsByFirstSlot = new TreeMap<>();
  private final @Nullable LongPredicate largePageLimit;
  private FeedCursor cursor;

  /** The streams that are less than {@link #MIN_BATCH_MICROS} ahead of the cursor. */
  private int awaitedCount;

  private long progressMicros;
  private @Nullable CompletableFuture<FeedBatch> pendingPoll;
  private long pollDeadlineMicros;
  private @Nullable RuntimeException failure;
  private volatile @Nullable String delayReason;
  private volatile long savedTimestamp;

  FeedMerger(
      FeedTransport transport,
      FeedOptions options,
      FeedCursor cursor,
      @Nullable LongPredicate largePageLimit) {
    this.largePageLimit = largePageLimit;
    this.transport = transport;
    this.options = options;
    filter =
        new FeedFilter(
            options.prefix(),
            options.partitionIndex(),
            options.partitionCount(),
            options.otherPrefixes());
    fetcher = new FeedFetcher(transport, this);
    if (largePageLimit != null) {
      // Its owner divides one budget among its subscriptions, and may be slow to do so.
      fetcher.limitCredit(0);
    }
    this.cursor = cursor;
    progressMicros = transport.getNowMicros();
    FeedPosition position = FeedPosition.createAfter(cursor.timestamp());
    for (ShardInfo shard : transport.getClusterMap().shards()) {
      streamsByFirstSlot.put(shard.firstSlot(), new ShardStream(shard.firstSlot(), position));
    }
    awaitedCount = streamsByFirstSlot.size();
  }

  static ProbeKvException createFeedOffError() {
    return new ProbeKvException(
        ErrorCode.ERR,
        "the change feed is off; turn it on with 'probekv feed --retention DURATION', such as 24h");
  }

  /** Any thread may call it. */
  @Nullable String findDelayReason() {
    return delayReason;
  }

  /** Any thread may call it. */
  void setSavedTimestamp(long timestamp) {
    savedTimestamp = timestamp;
  }

  void limitCredit(long totalBytes) {
    fetcher.limitCredit(totalBytes);
  }

  @Override
  public boolean admitLargePage(long sizeBytes) {
    if (failure == null && largePageLimit != null && !largePageLimit.test(sizeBytes)) {
      stop(
          new ProbeKvException(
              ErrorCode.OVERLOADED,
              "the server's readers of the change feed hold too many bytes of large commits"));
    }
    return failure == null;
  }

  void startPoll(CompletableFuture<FeedBatch> poll, long timeoutMicros) {
    if (failure != null) {
      poll.completeExceptionally(failure);
    } else if (pendingPoll != null && !pendingPoll.isDone()) {
      poll.completeExceptionally(new IllegalStateException("another poll is pending"));
    } else {
      pendingPoll = poll;
      pollDeadlineMicros = transport.getNowMicros() + timeoutMicros;
      deliverBatch();
    }
  }

  void stop(RuntimeException cause) {
    failure = failure != null ? failure : cause;
    if (pendingPoll != null) {
      pendingPoll.completeExceptionally(failure);
    }
  }

  void tick() {
    if (transport.isClosed()) {
      stop(new ProbeKvException(ErrorCode.ERR, "the client is closed"));
    }
    if (failure == null) {
      transport.schedule(POLL_INTERVAL_MICROS, this::tick);
      if (computeCompleteTimestamp() > cursor.timestamp()) {
        // It is the consumer that is slow.
        progressMicros = transport.getNowMicros();
      }
      List.copyOf(streamsByFirstSlot.values()).forEach(fetcher::pollShard);
      deliverBatch();
    }
  }

  private void deliverBatch() {
    CompletableFuture<FeedBatch> poll = pendingPoll;
    if (poll == null || poll.isDone()) {
      return;
    }
    long timestamp = computeCompleteTimestamp();
    if (timestamp > cursor.timestamp()) {
      progressMicros = transport.getNowMicros();
      delayReason = null;
    } else if (transport.getNowMicros() < pollDeadlineMicros) {
      return;
    }
    cursor = cursor.withTimestamp(timestamp);
    pendingPoll = null;
    List<FeedEntry> entries = new ArrayList<>();
    awaitedCount = 0;
    for (ShardStream stream : streamsByFirstSlot.values()) {
      stream.drainEntries(timestamp, entries);
      awaitedCount += countIfAwaited(stream);
    }
    entries.sort(FeedEntry::compareEntries);
    FeedBatch batch = new EntryBatch(entries, cursor);
    List.copyOf(streamsByFirstSlot.values()).forEach(fetcher::continueShard);
    if (!poll.complete(batch)) {
      stop(new IllegalStateException("a poll was cancelled while its batch was delivered"));
    }
  }

  private long computeCompleteTimestamp() {
    long timestamp = Long.MAX_VALUE;
    for (ShardStream stream : streamsByFirstSlot.values()) {
      timestamp = Math.min(timestamp, stream.position.getCompleteTimestamp());
    }
    return timestamp;
  }

  private int countIfAwaited(ShardStream stream) {
    return stream.position.getCompleteTimestamp() - cursor.timestamp() < MIN_BATCH_MICROS ? 1 : 0;
  }

  @Override
  public boolean isStopped() {
    return failure != null;
  }

  @Override
  public boolean isStalled() {
    return transport.getNowMicros() - progressMicros > STALL_MICROS;
  }

  @Override
  public long getDeliveredTimestamp() {
    return cursor.timestamp();
  }

  @Override
  public int getShardCount() {
    return streamsByFirstSlot.size();
  }

  @Override
  public FeedRequest.Read createRead(FeedPosition after, int maxBytes) {
    return new FeedRequest.Read(
        options.leaseId(),
        after,
        filter,
        maxBytes,
        isStalled(),
        savedTimestamp,
        /* acceptsEncodedEntries= */ true,
        cursor.timestamp(),
        /* defersLargeEntries= */ true);
  }

  @Override
  public void onFailure(Reply.Failure cause) {
    delayReason = cause.message();
    if (cause.code() == ErrorCode.ERR) {
      stop(Conversions.toException(cause));
    }
  }

  @Override
  public void onResult(ShardStream stream, FeedReply.Result result) {
    FeedStatus status = result.status();
    FeedPosition position = stream.position;
    RuntimeException scopeChange =
        cursor.findScopeChange(new ReadScope(transport.getEpochId(), status.keyFilterId()));
    if (scopeChange != null) {
      stop(scopeChange);
      return;
    }
    if (cursor.scope() == null) {
      cursor = cursor.withScope(status.findScope(transport.getEpochId()));
    }
    if (result.page() == null) {
      stop(explainRefusal(status, position.getCompleteTimestamp()));
      return;
    }
    boolean wasBlocking = position.getCompleteTimestamp() <= cursor.timestamp();
    awaitedCount -= countIfAwaited(stream);
    stream.addPage(result.page());
    boolean hadDeferredEntry = stream.awaitsCursor;
    stream.awaitsCursor = result.page().hasDeferredEntry();
    awaitedCount += countIfAwaited(stream);
    if (status.endSlot() < Key.SLOT_COUNT && !streamsByFirstSlot.containsKey(status.endSlot())) {
      ShardStream child = new ShardStream(status.endSlot(), position);
      streamsByFirstSlot.put(child.firstSlot, child);
      awaitedCount += countIfAwaited(child);
      fetcher.pollShard(child);
    }
    if (awaitedCount == 0 || ((stream.isBehind || hadDeferredEntry) && wasBlocking)) {
      deliverBatch();
    }
  }

  private RuntimeException explainRefusal(FeedStatus status, long timestamp) {
    if (status.isRecording() && timestamp < status.startTimestamp()) {
      return new CursorExpiredException(timestamp, status.startTimestamp());
    }
    return options.leaseId() == FeedRequest.NO_LEASE
        ? createFeedOffError()
        : Conversions.toException(
            Reply.Failure.of(
                ErrorCode.ERR,
                FailureReason.FEED_LEASE_ENDED,
                "the backup's lease on the change feed has ended"));
  }
}
