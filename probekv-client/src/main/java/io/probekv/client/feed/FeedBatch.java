package io.probekv.client.feed;

import io.probekv.protocol.Write;
import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.feed.IdlePeriod;
import java.util.ArrayList;
import java.util.List;

/** The commits after the previous batch, up to and including a resolved timestamp. */
public final class FeedBatch {
  private final List<FeedEntry> entries;
  private final FeedCursor cursor;

  FeedBatch(List<FeedEntry> entries, FeedCursor cursor) {
    this.entries = entries;
    this.cursor = cursor;
  }

  /** Decodes the commits, in timestamp order. There may be none. */
  public List<FeedCommit> listCommits() {
    List<FeedCommit> commits = new ArrayList<>();
    for (int end = 0; end < entries.size(); ) {
      FeedEntry first = entries.get(end);
      if (IdlePeriod.isEncodedIn(first)) {
        end++;
        continue;
      }
      List<Write> writes = new ArrayList<>();
      for (; end < entries.size() && entries.get(end).txnId().equals(first.txnId()); end++) {
        writes.addAll(entries.get(end).decodeWrites());
      }
      commits.add(new FeedCommit(first.txnId().toString(), first.timestamp(), writes));
    }
    return commits;
  }

  /** Returns the commits' parts as the shards store them, in order. */
  public List<FeedEntry> getEntries() {
    return entries;
  }

  /** Returns the timestamp at or before which no later batch has a commit. */
  public long getResolvedTimestamp() {
    return cursor.timestamp();
  }

  /** Returns what to save with this batch's output, for {@link FeedOptions#withCursor}. */
  public String getCursor() {
    return cursor.toString();
  }
}
