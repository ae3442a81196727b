package io.probekv.client.internal;

import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.feed.FeedPosition;
import io.probekv.protocol.feed.FeedReply;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a subscription has received from one shard and not yet delivered. */
final class ShardStream {
  final int firstSlot;

  /** Every entry up to here was received. */
  FeedPosition position;

  /** The request whose replies continue {@link #position}, or null. Any other's are ignored. */
  @Nullable Object request;

  /** The server that sent the last page, if it can stream. */
  FeedFetcher.@Nullable Leader leader;

  /** Whether the shard had more than the last page held. */
  boolean isBehind;

  /** Whether the shard has deferred a large entry until the cursor reaches {@link #position}. */
  boolean awaitsCursor;

  /** Its credit beyond an equal share. */
  int extraCreditBytes;

  /** The size of the entries since its last request. */
  long receivedBytes;

  private final ArrayDeque<FeedEntry> entries = new ArrayDeque<>();
  private long queuedBytes;

  ShardStream(int firstSlot, FeedPosition position) {
    this.firstSlot = firstSlot;
    this.position = position;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  void addPage(FeedReply.Page page) {
    for (FeedEntry entry : page.listEntries()) {
      entries.add(entry);
      queuedBytes += entry.getSizeBytes();
      receivedBytes += entry.getSizeBytes();
    }
    position = page.end();
  }

  /** Moves the entries at or before {@code timestamp} to {@code output}. */
  void drainEntries(long timestamp, List<FeedEntry> output) {
    while (!entries.isEmpty() && entries.element().timestamp() <= timestamp) {
      queuedBytes -= entries.element().getSizeBytes();
      output.add(entries.remove());
    }
  }
}
