package io.probekv.bench.driver;

import io.probekv.client.feed.FeedBatch;

/** A subscription to a target's change feed. Methods block. */
public interface ChangeFeed extends AutoCloseable {
  /** Returns the next batch, which is empty after a short time without progress. */
  FeedBatch pollBatch();

  /** Returns a timestamp that no acknowledged commit exceeds. Any thread may call it. */
  long readTimestamp();

  @Override
  void close();
}
