package io.probekv.backup;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.feed.FeedSummary;
import io.probekv.protocol.Printable;
import io.probekv.protocol.feed.FeedRequest;
import java.io.PrintWriter;

/**
 * A backup's lease, under which the shards retain the changes that it has not read. Thread-safe.
 */
public final class BackupLease {
  private final ProbeKvClient client;
  private final PrintWriter messages;
  private long leaseId = FeedRequest.NO_LEASE;
  private boolean isClosed;

  public BackupLease(ProbeKvClient client, PrintWriter messages) {
    this.client = client;
    this.messages = messages;
  }

  synchronized FeedSummary acquire(long backupId) {
    if (isClosed) {
      throw new IllegalStateException("the backup was stopped");
    }
    // Some shards may grant the lease even if the call fails.
    leaseId = backupId;
    return client.getFeedAdmin().setLease(backupId, true);
  }

  public synchronized void release() {
    if (leaseId == FeedRequest.NO_LEASE) {
      return;
    }
    try {
      client.getFeedAdmin().setLease(leaseId, false);
    } catch (ProbeKvException e) {
      messages.println(
          "The backup's lease will expire by itself: "
              + Printable.escapeText(String.valueOf(e.getMessage())));
    }
    leaseId = FeedRequest.NO_LEASE;
  }

  /** Releases the lease, and refuses a later {@link #acquire}. */
  public synchronized void close() {
    isClosed = true;
    release();
  }
}
