package io.probekv.client.internal;

import io.probekv.client.ProbeKvException;
import io.probekv.client.feed.FeedAdmin;
import io.probekv.client.feed.FeedSummary;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.protocol.feed.FeedStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The {@link FeedAdmin}, which sends each request to every shard. */
public final class ShardFeedAdmin implements FeedAdmin {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final long POLL_INTERVAL_MICROS = 20_000;
  private static final long START_TIMEOUT_MICROS = 30_000_000;

  private final FeedTransport transport;

  public ShardFeedAdmin(FeedTransport transport) {
    this.transport = transport;
  }

  FeedTransport getTransport() {
    return transport;
  }

  @Override
  public FeedSummary setRetention(Duration retention) {
    return setRetention(retention, false);
  }

  @Override
  public FeedSummary setRetention(Duration retention, boolean endsLeases) {
    return transport.awaitResult(() -> setRetentionAsync(retention, endsLeases), () -> {});
  }

  @Override
  public CompletableFuture<FeedSummary> setRetentionAsync(Duration retention, boolean endsLeases) {
    return sendRequest(new FeedRequest.SetRetention(retention.toMillis(), endsLeases));
  }

  @Override
  public FeedSummary setLease(long leaseId, boolean isHeld) {
    return transport.awaitResult(() -> setLeaseAsync(leaseId, isHeld), () -> {});
  }

  @Override
  public CompletableFuture<FeedSummary> setLeaseAsync(long leaseId, boolean isHeld) {
    return sendRequest(new FeedRequest.SetLease(leaseId, isHeld));
  }

  /** Takes or renews a lease that keeps unsaved commits for a day. It needs the admin role. */
  public CompletableFuture<FeedSummary> takeLongLeaseAsync(long leaseId) {
    return sendRequest(new FeedRequest.SetLease(leaseId, true, true));
  }

  @Override
  public FeedSummary fetchSummary() {
    return transport.awaitResult(this::fetchSummaryAsync, () -> {});
  }

  @Override
  public CompletableFuture<FeedSummary> fetchSummaryAsync() {
    return sendToAllShards(new FeedRequest.GetStatus()).thenApply(this::summarizeStatuses);
  }

  /**
   * Returns a summary once a subscription can start, and will get every transaction that begins
   * later; or at once if the feed is off.
   */
  CompletableFuture<FeedSummary> awaitStart() {
    return fetchSummaryAsync()
        .thenCompose(first -> awaitStart(first, transport.getNowMicros() + START_TIMEOUT_MICROS));
  }

  private CompletableFuture<List<FeedStatus>> sendToAllShards(FeedRequest request) {
    return new ShardRound<FeedStatus>(
            transport,
            reply -> ((FeedReply.Result) ((ClusterReply.Feed) reply).reply()).status(),
            FeedStatus::endSlot)
        .sendRequests(
            ShardRound.listAllRanges(
                transport.getClusterMap(), slot -> new ClusterRequest.Feed(slot, request)),
            REQUEST_TIMEOUT);
  }

  private CompletableFuture<FeedSummary> sendRequest(FeedRequest request) {
    return sendToAllShards(request).thenCompose(unused -> awaitStart());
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

  private FeedSummary summarizeStatuses(List<FeedStatus> statuses) {
    return new FeedSummary(
        Duration.ofMillis(statuses.stream().mapToLong(FeedStatus::retentionMs).min().orElseThrow()),
        statuses.stream().allMatch(FeedStatus::isRecording),
        statuses.stream().mapToInt(FeedStatus::leaseCount).max().orElseThrow(),
        statuses.stream().mapToLong(FeedStatus::startTimestamp).max().orElseThrow(),
        statuses.stream().mapToLong(FeedStatus::resolvedTimestamp).min().orElseThrow(),
        statuses.stream().mapToLong(FeedStatus::storedBytes).sum(),
        statuses.get(0).findScope(transport.getEpochId()));
  }
}
