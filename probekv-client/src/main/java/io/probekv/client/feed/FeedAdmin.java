package io.probekv.client.feed;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Configures and inspects a cluster's change feed. Each call may be repeated after a failure. */
public interface FeedAdmin {
  /**
   * Turns the feed on, or changes its retention. A zero {@code retention} turns it off. It needs
   * the admin role.
   */
  FeedSummary setRetention(Duration retention);

  /** Likewise. With {@code endsLeases}, it also ends the leases of all backups. */
  FeedSummary setRetention(Duration retention, boolean endsLeases);

  CompletableFuture<FeedSummary> setRetentionAsync(Duration retention, boolean endsLeases);

  /** Takes or releases the lease of a backup, which retains the changes that it has not read. */
  FeedSummary setLease(long leaseId, boolean isHeld);

  CompletableFuture<FeedSummary> setLeaseAsync(long leaseId, boolean isHeld);

  FeedSummary fetchSummary();

  CompletableFuture<FeedSummary> fetchSummaryAsync();
}
