package io.probekv.server.standby;

import io.probekv.client.ProbeKvException;
import io.probekv.client.feed.CursorExpiredException;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.client.internal.EntryBatch;
import io.probekv.client.internal.MergedSubscription;
import io.probekv.client.internal.ShardControl;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.ReadScope;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.control.StandbyRequest;
import io.probekv.transport.ClientThreads;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings one partition of the primary to the standby's shards: first its ranges of the snapshot,
 * and then its share of the feed, which the shards stage until a round applies it.
 */
final class Puller extends StandbyWorker {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final long IDLE_DELAY_MICROS = 100_000;
  private static final long FULL_WINDOW_DELAY_MICROS = 10_000;

  /** Bounds the unapplied changes of all pullers together, and so the size of a round. */
  private static final long TOTAL_WINDOW_BYTES = 32 << 20;

  /** Bounds the pages that the pullers of one server read ahead. */
  private static final long SERVER_CREDIT_BYTES = 64 << 20;

  /** A chunk that a round up to {@code timestamp} applies. */
  private record StagedChunk(long timestamp, long sizeBytes) {}

  private final IntSupplier getPullerCount;
  private final SnapshotCopier copier = new SnapshotCopier(this);
  private final ArrayDeque<StagedChunk> unappliedChunks = new ArrayDeque<>();
  private @Nullable MergedSubscription subscription;
  private @Nullable ChangeRouter router;
  private int pullerCount;
  private long stagedTimestamp;
  private boolean isWaitingForFeed;

  /** {@code getPullerCount} returns how many pullers this server may run. */
  Puller(
      ShardControl shards,
      SourceConnection source,
      WorkerAssignment assignment,
      IntSupplier getPullerCount) {
    super(shards, source, assignment);
    this.getPullerCount = getPullerCount;
  }

  /** Returns the only scope whose pages a standby takes. */
  static ReadScope getSourceScope(StandbyControl control) {
    return new ReadScope(control.getPlan().sourceEpochId(), ReadScope.NO_KEY_FILTER);
  }

  /** A change of the key filter is not fatal, because no filtered page has been taken. */
  static RuntimeException explainScopeChange(ProbeKvException failure) {
    if (failure.getReason() == FailureReason.EPOCH_CHANGED) {
      return new StandbyBrokenException(
          "the primary has accepted a loss, and may lack commits that the standby has");
    }
    return failure.getReason() == FailureReason.KEY_FILTER_CHANGED
        ? new IllegalStateException(
            "the standby's user on the primary has key patterns; it continues once they are removed")
        : failure;
  }

  @Override
  int getCopiedCount() {
    return copier.getCopiedCount();
  }

  @Override
  long getStagedTimestamp() {
    return stagedTimestamp;
  }

  @Override
  @Nullable Throwable findDelayCause() {
    if (subscription == null || !isWaitingForFeed) {
      return null;
    }
    String reason =
        Objects.requireNonNullElse(subscription.findDelayReason(), "a transaction is in doubt");
    return new IllegalStateException("the primary's change feed waits: " + reason);
  }

  @Override
  boolean hasFailingSource() {
    return subscription != null && isWaitingForFeed && subscription.findDelayReason() != null;
  }

  @Override
  CompletableFuture<Long> runStep() {
    StandbyControl control = getControl();
    if (control.getPhase() == StandbyControl.Phase.COPYING) {
      return copier
          .copyRanges()
          .thenCompose(
              hasCopied -> sendReport().thenApply(unused -> hasCopied ? 0 : IDLE_DELAY_MICROS));
    }
    if (control.getPhase() != StandbyControl.Phase.FOLLOWING) {
      discardState();
      return CompletableFuture.completedFuture(IDLE_DELAY_MICROS);
    }
    if (subscription == null) {
      return subscribe(control);
    }
    subscription.confirmSaved(control.getSourceTimestamp());
    if (pullerCount != getPullerCount.getAsInt()) {
      limitCredit(subscription);
    }
    if (isWindowFull(control)) {
      return sendReport().thenApply(unused -> FULL_WINDOW_DELAY_MICROS);
    }
    return router != null && router.hasEntries() ? stageChunk(router) : pollBatch(subscription);
  }

  @Override
  void discardState() {
    if (subscription != null) {
      subscription.close();
    }
    subscription = null;
    router = null;
    isWaitingForFeed = false;
    unappliedChunks.clear();
  }

  /** The shards drop what an earlier subscription has staged after the last round. */
  private CompletableFuture<Long> subscribe(StandbyControl control) {
    StandbyControl.Plan plan = control.getPlan();
    stagedTimestamp = control.getSourceTimestamp();
    FeedOptions options =
        FeedOptions.DEFAULT
            .withCursor(
                new FeedCursor(plan.sourceClusterId(), stagedTimestamp, getSourceScope(control))
                    .toString())
            .withPartition(partitionIndex, plan.pullerSlots().size())
            .withLeaseId(standbyId);
    return callSource(client -> client.subscribeAsync(options))
        .thenApply(
            opened -> {
              subscription = (MergedSubscription) opened;
              limitCredit(subscription);
              return 0L;
            });
  }

  private void limitCredit(MergedSubscription current) {
    pullerCount = getPullerCount.getAsInt();
    current.limitCredit(SERVER_CREDIT_BYTES / Math.max(1, pullerCount));
  }

  /** The puller that holds back the rounds has nothing unapplied, so it never waits. */
  private boolean isWindowFull(StandbyControl control) {
    unappliedChunks.removeIf(chunk -> chunk.timestamp() <= control.getSourceTimestamp());
    return unappliedChunks.stream().mapToLong(StagedChunk::sizeBytes).sum()
        >= TOTAL_WINDOW_BYTES / control.getPlan().pullerSlots().size();
  }

  private CompletableFuture<Long> pollBatch(Subscription current) {
    return callSource(client -> current.pollAsync(POLL_TIMEOUT))
        .exceptionallyCompose(this::explainFeedError)
        .thenCompose(
            batch -> {
              isWaitingForFeed = batch.getResolvedTimestamp() <= stagedTimestamp;
              if (isWaitingForFeed) {
                return CompletableFuture.completedFuture(0L);
              }
              router = new ChangeRouter(partitionIndex, (EntryBatch) batch);
              return stageChunk(router);
            });
  }

  private CompletableFuture<FeedBatch> explainFeedError(Throwable error) {
    Throwable cause = ClientThreads.unwrapFailure(error);
    // Another server's puller may have advanced the lease. The next subscription starts there.
    boolean needsCursor =
        hasCurrentControl() && getControl().getSourceTimestamp() <= stagedTimestamp;
    boolean hasGap =
        (cause instanceof CursorExpiredException && needsCursor)
            || (cause instanceof ProbeKvException failure
                && failure.getReason() == FailureReason.FEED_LEASE_ENDED);
    return CompletableFuture.failedFuture(
        hasGap
            ? new StandbyBrokenException("the primary has dropped commits that the standby lacks")
            : cause instanceof ProbeKvException failure ? explainScopeChange(failure) : cause);
  }

  private CompletableFuture<Long> stageChunk(ChangeRouter current) {
    ChangeRouter.Chunk chunk = current.takeChunk(transport.getClusterMap());
    Map<ShardInfo, ShardRequest> requests = new LinkedHashMap<>();
    chunk
        .changesByShard()
        .forEach(
            (shard, changes) -> requests.put(shard, new StandbyRequest.Stage(standbyId, changes)));
    return shards
        .sendToShards(requests, REQUEST_TIMEOUT)
        .thenCompose(
            results -> {
              clearError();
              stagedTimestamp = chunk.completeTimestamp();
              if (chunk.sizeBytes() > 0) {
                unappliedChunks.add(new StagedChunk(stagedTimestamp, chunk.sizeBytes()));
              }
              return sendReport();
            });
  }
}
