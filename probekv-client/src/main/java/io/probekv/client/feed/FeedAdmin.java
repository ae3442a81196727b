package io.probekv.client.feed;

import io.probekv.client.ProbeKvException;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.feed.FeedRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Configures and inspects a cluster's change feed. Each call may be repeated after a failure. */
public final class FeedAdmin {
  private static final long POLL_INTERVAL_MICROS = 20_000;
  private static final long START_TIMEOUT_MICROS = 30_000_000;

  private final FeedTransport transport;

  /** Applications call {@code ProbeKvClient.getFeedAdmin}. */
  public FeedAdmin(FeedTransport transport) {
    this.transport = transport;
  }

  /**
   * Turns the feed on, or changes its retention. A zero {@code retention} turns it off. It needs
   * the admin role.
   */
  public FeedSummary setRetention(Duration retention) {
    return setRetention(retention, false);
  }

  /** Likewise. With {@code endsLeases}, it also ends the leases of all backups. */
  public FeedSummary setRetention(Duration retention, boolean endsLeases) {
    return transport.awaitResult(() -> setRetentionAsync(retention, endsLeases), () -> {});
  }

  public CompletableFuture<FeedSummary> setRetentionAsync(Duration retention, boolean endsLeases) {
    return sendRequest(new FeedRequest.SetRetention(retention.toMillis(), endsLeases));
  }

  /** Takes or releases the lease of a backup; see {@link FeedRequest}. */
  public FeedSummary setLease(long leaseId, boolean isHeld) {
    return transport.awaitResult(() -> setLeaseAsync(leaseId, isHeld), () -> {});
  }

  public CompletableFuture<FeedSummary> setLeaseAsync(long leaseId, boolean isHeld) {
    return sendRequest(new FeedRequest.SetLease(leaseId, isHeld));
  }

  public FeedSummary fetchSummary() {
    return transport.awaitResult(this::fetchSummaryAsync, () -> {});
  }

  public CompletableFuture<FeedSummary> fetchSummaryAsync() {
    return ShardRound.sendToAllShards(transport, new FeedRequest.GetStatus())
        .thenApply(FeedSummary::ofStatuses);
  }

  /**
   * Returns a summary once a subscription can start, and will get every transaction that begins
   * later; or at once if the feed is off.
   */
  CompletableFuture<FeedSummary> awaitStart() {
    return fetchSummaryAsync()
        .thenCompose(first -> awaitStart(first, transport.getNowMicros() + START_TIMEOUT_MICROS));
  }

  private CompletableFuture<FeedSummary> sendRequest(FeedRequest request) {
    return ShardRound.sendToAllShards(transport, request).thenCompose(unused -> awaitStart());
  }

  private CompletableFuture<FeedSummary> awaitStart(FeedSummary summary, long deadlineMicros) {
    if (!summary.isRecording() || summary.resolvedTimestamp() >= summary.startTimestamp()) {
      return CompletableFuture.completedFuture(summary);
    }
    if (transport.getNowMicros() >= deadlineMicros) {
      return CompletableFuture.failedFuture(
          new ProbeKvException(
              ErrorCode.UNAVAILABLE, "the change feed waits for a transaction that is in doubt"));
    }
    CompletableFuture<Boolean> delay = new CompletableFuture<>();
    transport.schedule(POLL_INTERVAL_MICROS, () -> delay.complete(true));
    return delay
        .thenCompose(unused -> fetchSummaryAsync())
        .thenCompose(next -> awaitStart(next, deadlineMicros));
  }
}
