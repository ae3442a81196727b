package io.probekv.client.internal;

import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCommit;
import io.probekv.client.feed.FeedCursor;
import io.probekv.protocol.Write;
import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.feed.IdlePeriod;
import java.util.ArrayList;
import java.util.List;

/** Every {@link FeedBatch}. Backups copy its entries without decoding them. */
public final class EntryBatch implements FeedBatch {
  private final List<FeedEntry> entries;
  private final FeedCursor cursor;

  EntryBatch(List<FeedEntry> entries, FeedCursor cursor) {
    this.entries = entries;
    this.cursor = cursor;
  }

  @Override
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

  @Override
  public long getResolvedTimestamp() {
    return cursor.timestamp();
  }

  @Override
  public String getCursor() {
    return cursor.toString();
  }
}
