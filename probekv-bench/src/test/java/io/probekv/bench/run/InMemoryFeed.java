package io.probekv.bench.run;

import io.probekv.bench.driver.ChangeFeed;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCommit;
import io.probekv.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** The change feed of an {@link InMemoryTarget}, with a fault in every hundredth commit. */
final class InMemoryFeed implements ChangeFeed {
  enum Fault {
    NONE,
    LOSE_COMMIT,
    REPEAT_COMMIT,
    LOSE_BALANCE_WRITE,
    REORDER_COMMIT,
    OMIT_TTL,
    FAIL_POLL
  }

  private record Batch(List<FeedCommit> listCommits, long getResolvedTimestamp, String getCursor)
      implements FeedBatch {}

  private final Fault fault;
  private final List<FeedCommit> commits = new ArrayList<>();
  private long timestamp;

  InMemoryFeed(Fault fault) {
    this.fault = fault;
  }

  /** The last of {@code writes} is the record. */
  synchronized void appendCommit(List<Write> writes) {
    Fault active = ++timestamp % 100 == 0 ? fault : Fault.NONE;
    FeedCommit commit =
        new FeedCommit(
            "id", timestamp - (active == Fault.REORDER_COMMIT ? 50 : 0), new ArrayList<>(writes));
    if (active == Fault.LOSE_BALANCE_WRITE) {
      commit.writes().remove(0);
    } else if (active == Fault.OMIT_TTL) {
      Write.Put put = (Write.Put) commit.writes().remove(writes.size() - 1);
      commit.writes().add(new Write.Put(put.key(), put.value(), 0, put.kind()));
    } else if (active == Fault.REPEAT_COMMIT) {
      commits.add(commit);
    }
    if (active != Fault.LOSE_COMMIT) {
      commits.add(commit);
    }
  }

  @Override
  public FeedBatch pollBatch() {
    LockSupport.parkNanos(1_000_000);
    synchronized (this) {
      if (fault == Fault.FAIL_POLL && timestamp > 100) {
        throw new IllegalStateException("injected");
      }
      Batch batch = new Batch(List.copyOf(commits), timestamp, "");
      commits.clear();
      return batch;
    }
  }

  @Override
  public synchronized long readTimestamp() {
    return timestamp;
  }

  @Override
  public void close() {}
}
