package io.probekv.client.internal;

import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCommit;
import io.probekv.client.feed.FeedCursor;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.feed.FeedEntry;
import java.util.ArrayList;
import java.util.List;

/** Every {@link FeedBatch}. Backups copy its entries without decoding them. */
public final class EntryBatch implements FeedBatch {
  /** A consumer gets the client's own TTL unless this much of it had passed by the commit. */
  private static final long MIN_TTL_REDUCTION_MS = 2000;

  private final List<FeedEntry> entries;
  private final FeedCursor cursor;

  EntryBatch(List<FeedEntry> entries, FeedCursor cursor) {
    this.entries = entries;
    this.cursor = cursor;
  }

  @Override
  public List<FeedCommit> listCommits() {
    return decodeCommits(entries);
  }

  /** {@code entries} are in order, and have all parts of their transactions. */
  public static List<FeedCommit> decodeCommits(List<FeedEntry> entries) {
    List<FeedCommit> commits = new ArrayList<>();
    TxnId lastTxnId = null;
    for (FeedEntry entry : entries) {
      if (entry.decodeContent() instanceof FeedEntry.Writes part) {
        // The parts of one transaction are adjacent.
        if (!entry.txnId().equals(lastTxnId)) {
          lastTxnId = entry.txnId();
          commits.add(new FeedCommit(lastTxnId.toString(), entry.timestamp(), new ArrayList<>()));
        }
        long waitMs = part.elapsedTtlMs() + part.uncountedWaitMs();
        commits
            .get(commits.size() - 1)
            .writes()
            .addAll(part.listWritesAfter(waitMs < MIN_TTL_REDUCTION_MS ? 0 : waitMs));
      }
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
