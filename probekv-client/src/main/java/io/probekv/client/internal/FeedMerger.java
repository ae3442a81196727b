package io.probekv.client.internal;

import io.probekv.client.ProbeKvException;
import io.probekv.client.feed.CursorExpiredException;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.Key;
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
import org.jspecify.annotations.Nullable;

/**
 * Polls every shard and merges their entries. A transaction has one timestamp on all its shards, so
 * it is whole once every shard has been read that far. All methods run on the client's loop.
 *
 * <p>Shards never merge, and a split's child commits only after all that its parent resolved before
 * the split. So a child's stream starts where its parent's was before it learned of the child.
 */
final class FeedMerger {
  private static final long POLL_INTERVAL_MICROS = 100_000;

  /** The pages of all shards together. A stream holds at most two. */
  private static final int TOTAL_PAGE_BYTES = 16 << 20;

  private static final int MIN_PAGE_BYTES = 32 << 10;

  /** After this long without progress, the shards are told to suspend their retention. */
  private static final long STALL_MICROS = 500_000;

  private final FeedTransport transport;
  private final FeedOptions options;
  private final FeedFilter filter;
  private final Map<Integer, ShardStream> streamsByFirstSlot = new TreeMap<>();
  private FeedCursor cursor;
  private int fetchingCount;
  private long progressMicros;
  private @Nullable CompletableFuture<FeedBatch> pendingPoll;
  private long pollDeadlineMicros;
  private @Nullable RuntimeException failure;
  private volatile @Nullable String delayReason;
  private volatile long savedTimestamp;

  FeedMerger(FeedTransport transport, FeedOptions options, FeedCursor cursor) {
    this.transport = transport;
    this.options = options;
    filter = new FeedFilter(options.prefix(), options.partitionIndex(), options.partitionCount());
    this.cursor = cursor;
    progressMicros = transport.getNowMicros();
    FeedPosition position = FeedPosition.createAfter(cursor.timestamp());
    for (ShardInfo shard : transport.getClusterMap().shards()) {
      streamsByFirstSlot.put(shard.firstSlot(), new ShardStream(shard.firstSlot(), position));
    }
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
      List.copyOf(streamsByFirstSlot.values()).forEach(this::fetchPage);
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
    cursor = new FeedCursor(cursor.clusterId(), timestamp);
    pendingPoll = null;
    List<FeedEntry> entries = new ArrayList<>();
    for (ShardStream stream : streamsByFirstSlot.values()) {
      stream.drainEntries(timestamp, entries);
    }
    entries.sort(FeedEntry::compareEntries);
    FeedBatch batch = new EntryBatch(entries, cursor);
    List.copyOf(streamsByFirstSlot.values()).forEach(this::fetchBacklog);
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

  private void fetchBacklog(ShardStream stream) {
    if (stream.isBehind) {
      fetchPage(stream);
    }
  }

  private void fetchPage(ShardStream stream) {
    int pageBytes =
        Math.max(
            MIN_PAGE_BYTES,
            Math.min(FeedRequest.MAX_PAGE_BYTES, TOTAL_PAGE_BYTES / streamsByFirstSlot.size()));
    // Entries that share one timestamp can fill a stream before any of them is deliverable.
    boolean isFull =
        stream.getQueuedBytes() >= pageBytes
            && stream.position.getCompleteTimestamp() > cursor.timestamp();
    boolean isStalled = transport.getNowMicros() - progressMicros > STALL_MICROS;
    if (failure != null || stream.isFetching || (isFull && !isStalled)) {
      return;
    }
    stream.isFetching = true;
    fetchingCount++;
    // A full stream only reports the stall, and renews the lease.
    FeedPosition after = isFull ? FeedPosition.createAfter(Long.MAX_VALUE) : stream.position;
    transport.sendRequest(
        stream.firstSlot,
        new FeedRequest.Read(
            options.leaseId(), after, filter, pageBytes, isStalled, savedTimestamp),
        new FeedTransport.Listener() {
          @Override
          public void onResult(FeedReply.Result result) {
            stream.isFetching = false;
            fetchingCount--;
            if (!isFull) {
              handleResult(stream, result);
            }
          }

          @Override
          public boolean onFailure(Reply.Failure cause) {
            delayReason = cause.message();
            if (cause.code() == ErrorCode.ERR) {
              stop(Conversions.toException(cause));
            }
            return failure == null;
          }
        });
  }

  private void handleResult(ShardStream stream, FeedReply.Result result) {
    FeedStatus status = result.status();
    FeedPosition position = stream.position;
    if (result.page() == null) {
      stop(explainRefusal(status, position.getCompleteTimestamp()));
      return;
    }
    stream.addPage(result.page(), status.resolvedTimestamp());
    if (status.endSlot() < Key.SLOT_COUNT && !streamsByFirstSlot.containsKey(status.endSlot())) {
      ShardStream child = new ShardStream(status.endSlot(), position);
      streamsByFirstSlot.put(child.firstSlot, child);
      fetchPage(child);
    }
    if (fetchingCount == 0 || stream.isBehind) {
      fetchBacklog(stream);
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
