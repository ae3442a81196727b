package io.probekv.client.feed;

import java.util.List;

/** The commits after the previous batch, up to and including a resolved timestamp. */
public interface FeedBatch {
  /** Decodes the commits, in timestamp order. There may be none. */
  List<FeedCommit> listCommits();

  /** Returns the timestamp at or before which no later batch has a commit. */
  long getResolvedTimestamp();

  /** Returns what to save with this batch's output, for {@link FeedOptions#withCursor}. */
  String getCursor();
}
