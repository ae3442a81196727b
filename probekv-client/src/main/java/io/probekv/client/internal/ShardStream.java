package io.probekv.client.internal;

import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.feed.FeedPosition;
import io.probekv.protocol.feed.FeedReply;
import java.util.ArrayDeque;
import java.util.List;

/** What a subscription has received from one shard and not yet delivered. */
final class ShardStream {
  final int firstSlot;

  /** Every entry up to here was received. */
  FeedPosition position;

  boolean isFetching;

  /** Whether the shard had more than the last page held. */
  boolean isBehind;

  private final ArrayDeque<FeedEntry> entries = new ArrayDeque<>();
  private long queuedBytes;

  ShardStream(int firstSlot, FeedPosition position) {
    this.firstSlot = firstSlot;
    this.position = position;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  void addPage(FeedReply.Page page, long resolvedTimestamp) {
    entries.addAll(page.entries());
    page.entries().forEach(entry -> queuedBytes += entry.getSizeBytes());
    position = page.end();
    isBehind = position.getCompleteTimestamp() < resolvedTimestamp;
  }

  /** Moves the entries at or before {@code timestamp} to {@code output}. */
  void drainEntries(long timestamp, List<FeedEntry> output) {
    while (!entries.isEmpty() && entries.element().timestamp() <= timestamp) {
      queuedBytes -= entries.element().getSizeBytes();
      output.add(entries.remove());
    }
  }
}
