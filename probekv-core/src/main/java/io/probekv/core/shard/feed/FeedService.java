package io.probekv.core.shard.feed;

import io.probekv.core.feed.FeedLog;
import io.probekv.core.runtime.Interval;
import io.probekv.core.shard.environment.CommandLog;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.environment.ShardEnvironment;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardState;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.ReadScope;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.control.WriteMode;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.protocol.feed.FeedStatus;
import io.probekv.protocol.peer.FeedMessage;
import io.probekv.protocol.peer.LogicalWrites;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.wire.ClusterVersions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard leader's side of the change feed.
 *
 * <p>While it has readers, it logs its clock's reading once a period for all of them. Every prepare
 * later in the log, under any leader, has a higher timestamp, so only the undecided prepares before
 * it can still commit below. The resolved timestamp therefore follows from the applied log alone,
 * and a deposed leader's merely stops. See journal/decisions/change-feed.md.
 */
public final class FeedService implements LeaderComponent {
  /** Bounds the log entries that any number of requests for the status cause. */
  private static final long MIN_CLOSE_INTERVAL_MS = 25;

  /** Each consumer gets one push a period from each server. */
  private static final long PERIOD_MS = 50;

  private static final long LARGE_CLUSTER_PERIOD_MS = 100;
  private static final int MIN_LARGE_SERVER_COUNT = 50;

  /** After this wait for the log, a reader is sent to look for another leader. */
  private static final long WAIT_TIMEOUT_MS = 1000;

  private static final long LEASE_RENEWAL_MS = 60_000;
  private static final long READER_TIMEOUT_MS = 1000;
  private static final int MAX_LEASE_COUNT = 64;

  /** For one user that is no admin, and for all those together. */
  private static final int MAX_USER_LEASE_COUNT = 16;

  private static final int MAX_NON_ADMIN_LEASE_COUNT = 48;

  private static final int MAX_WAITING_REQUESTS = 4096;
  private static final Reply OVERLOADED =
      Reply.Failure.of(ErrorCode.OVERLOADED, "too many requests wait for the change feed");
  private static final Reply STANDBY_REFUSAL =
      Reply.Failure.of(ErrorCode.ERR, "a standby has no change feed until it is promoted");
  private static final Reply NO_LEADER = ClusterReply.createRedirect(0);

  /** {@code commandCount} of this service's commands must be applied before the reply. */
  private record Waiter(
      FeedRequest request, Consumer<Reply> onReply, long commandCount, long deadlineMs) {}

  private final int shardId;
  private final ShardEnvironment environment;
  private final CommandLog log;
  private final ShardState state;
  private final FeedLog feed;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  /** The reads that have reached {@link #publishedTimestamp}. */
  private final ArrayDeque<Waiter> idleReads = new ArrayDeque<>();

  private final Interval closeInterval = new Interval(MIN_CLOSE_INTERVAL_MS);
  private final Set<TxnId> describedEarlierPrepares = new HashSet<>();
  private long readerDeadlineMs = Long.MIN_VALUE;

  /** The resolved timestamp when this leader's last reading of its clock was applied. */
  private long publishedTimestamp;

  private boolean isPeriodScheduled;
  private long proposedCommandCount;
  private long appliedCommandCount;
  private int unappliedSettingCount;

  /** The users of the proposals that may add a lease. */
  private final ArrayDeque<Long> unappliedLeaseUserIds = new ArrayDeque<>();

  private boolean hasStalledReader;
  private Function<TxnId, ShardCommand.@Nullable Prepare> findVotedPrepare = txnId -> null;

  public FeedService(int shardId, ShardEnvironment environment, ShardState state, CommandLog log) {
    this.shardId = shardId;
    this.environment = environment;
    this.log = log;
    this.state = state;
    feed = state.getFeed();
    // A large prepare has a later log entry than its description, and may have been lost alone.
    for (TxnId txnId : feed.listDescribedPrepares()) {
      if (!state.getTransactions().isUndecided(txnId)) {
        log.appendLazily(new ShardCommand.DescribePrepare(txnId, LogicalWrites.UNCHANGED));
      }
    }
  }

  @Override
  public Class<FeedMessage.ToShard> getMessageFamily() {
    return FeedMessage.ToShard.class;
  }

  @Override
  public void handleMessage(int senderId, ShardMessage message) {
    if (message instanceof FeedMessage.ReportFeedReader report) {
      recordRedirectedReader(report.leaseId());
    } else {
      describeEarlierPrepare((FeedMessage.PreparedWrites) message);
    }
  }

  /** {@code finder} returns a transaction's prepare on which this leader has voted, or null. */
  public void setPrepareFinder(Function<TxnId, ShardCommand.@Nullable Prepare> finder) {
    findVotedPrepare = finder;
  }

  /** Logs what the feed cannot tell from {@code prepare}. The caller appends that next. */
  public void describePrepare(ShardMessage.Prepare request, ShardCommand.Prepare prepare) {
    if (!feed.isRecording() && unappliedSettingCount == 0) {
      return;
    }
    LogicalWrites writes = addReplacements(request.writes(), request.logicalWrites(), prepare);
    if (!writes.isUnchanged()) {
      log.appendLazily(new ShardCommand.DescribePrepare(prepare.txnId(), writes));
    }
  }

  /** Describes a prepare that precedes the recording, whose start would otherwise await it. */
  private void describeEarlierPrepare(FeedMessage.PreparedWrites request) {
    ShardCommand.Prepare prepare = findVotedPrepare.apply(request.txnId());
    if (prepare != null
        && prepare.startTimestamp() == request.startTimestamp()
        && feed.isEarlierPrepare(prepare.txnId())
        && describedEarlierPrepares.add(prepare.txnId())) {
      log.appendCommand(
          new ShardCommand.DescribePrepare(
              prepare.txnId(), addReplacements(request.writes(), request.logicalWrites(), prepare)),
          () -> describedEarlierPrepares.remove(prepare.txnId()));
    }
  }

  /** Returns whether a client has recently asked for the resolved timestamp. */
  public boolean hasReaders() {
    return feed.isRecording() && environment.loop.getMonotonicMs() < readerDeadlineMs;
  }

  /** An add that keeps an expiry time appears as a put, so that every add ends a TTL. */
  private LogicalWrites addReplacements(
      List<Write> physicalWrites, LogicalWrites logical, ShardCommand.Prepare prepare) {
    if (prepare.replacements().isEmpty()) {
      return logical;
    }
    Map<Key, ShardCommand.Replacement> replacementsByKey = new HashMap<>();
    prepare.replacements().forEach(entry -> replacementsByKey.put(entry.key(), entry));
    Set<Key> hiddenKeys = new HashSet<>(logical.hiddenKeys());
    List<Write> writes = new ArrayList<>(logical.addedWrites());
    for (Write write : physicalWrites) {
      ShardCommand.Replacement replacement = replacementsByKey.get(write.key());
      if (replacement == null || hiddenKeys.contains(write.key().getBaseKey())) {
        continue;
      }
      writes.add(
          replacement.expiry() == StoredValues.NO_EXPIRY
              ? write
              : new Write.Put(
                  write.key(),
                  replacement.value(),
                  StoredValues.computeTtlMs(replacement.expiry(), prepare.shardTime())));
    }
    return new LogicalWrites(logical.hiddenKeys(), writes);
  }

  public void handleRequest(FeedRequest request, Consumer<Reply> onReply) {
    readerDeadlineMs = environment.loop.getMonotonicMs() + READER_TIMEOUT_MS;
    if (waiters.size() + idleReads.size() == MAX_WAITING_REQUESTS) {
      onReply.accept(OVERLOADED);
      return;
    }
    if (state.getControl().getMode().kind() == WriteMode.Kind.STANDBY
        && (request instanceof FeedRequest.Read
            || (request instanceof FeedRequest.SetLease setting && setting.isHeld()))) {
      onReply.accept(STANDBY_REFUSAL);
      return;
    }
    if (request instanceof FeedRequest.SetRetention setting) {
      proposeRetention(FeedRequest.NO_LEASE, setting.retentionMs());
      if (setting.endsLeases()) {
        feed.getLeaseIds().forEach(leaseId -> proposeRetention(leaseId, 0));
      }
    } else if (request instanceof FeedRequest.SetLease lease) {
      String refusal = changeLease(lease);
      if (refusal != null) {
        onReply.accept(Reply.Failure.of(ErrorCode.ERR, refusal));
        return;
      }
    } else if (request instanceof FeedRequest.Read read) {
      recordReader(read);
    } else {
      closeTimestampIfDue();
    }
    boolean isIdle =
        request instanceof FeedRequest.Read read
            && feed.canServe(read)
            && read.after().getCompleteTimestamp() >= publishedTimestamp;
    long deadlineMs = environment.loop.getMonotonicMs() + WAIT_TIMEOUT_MS;
    (isIdle ? idleReads : waiters)
        .add(new Waiter(request, onReply, proposedCommandCount, deadlineMs));
    answerWaiters();
  }

  /** Proposes {@code request}, or returns why it is refused. */
  private @Nullable String changeLease(FeedRequest.SetLease request) {
    long leaseId = request.leaseId();
    // Before version 4 no owner is stored, and only a long lease is known to be an admin's.
    long userId =
        environment.clusterVersion.getAsInt() >= ClusterVersions.FOURTH
                || feed.getLeaseDurationMs(leaseId) > FeedRequest.LEASE_DURATION_MS
            ? request.userId()
            : FeedRequest.ADMIN_USER_ID;
    if (!feed.mayChangeLease(leaseId, userId)) {
      // Any user may prolong a lease, as by reading under it.
      renewLeaseIfDue(leaseId, 0);
      return request.isHeld()
          ? null
          : "permission denied: only its owner or an admin may end a lease";
    }
    String refusal =
        request.isHeld() && !feed.getLeaseIds().contains(leaseId) ? findLeaseExcess(userId) : null;
    if (refusal == null) {
      proposeRetention(leaseId, userId, request.getDurationMs(), 0);
    }
    return refusal;
  }

  private @Nullable String findLeaseExcess(long userId) {
    String limit = null;
    if (!hasFreeLease(ownerId -> true, MAX_LEASE_COUNT)) {
      limit = MAX_LEASE_COUNT + " running or interrupted backups";
    } else if (userId == FeedRequest.ADMIN_USER_ID) {
      return null;
    } else if (!hasFreeLease(ownerId -> ownerId == userId, MAX_USER_LEASE_COUNT)) {
      limit = MAX_USER_LEASE_COUNT + " running or interrupted backups of this user";
    } else if (!hasFreeLease(
        ownerId -> ownerId != FeedRequest.ADMIN_USER_ID, MAX_NON_ADMIN_LEASE_COUNT)) {
      limit =
          MAX_NON_ADMIN_LEASE_COUNT + " running or interrupted backups of users that are no admins";
    }
    return limit == null
        ? null
        : "shard " + shardId + " has the limit of " + limit + "; see 'probekv feed --end-leases'";
  }

  private boolean hasFreeLease(LongPredicate isOwner, int maxCount) {
    return feed.countLeases(isOwner) + unappliedLeaseUserIds.stream().filter(isOwner::test).count()
        < maxCount;
  }

  private void recordReader(FeedRequest.Read read) {
    hasStalledReader |= read.isStalled();
    if (read.deliveredTimestamp() > 0) {
      environment.feedMetrics.recordLag(
          environment.clock.readTimeMicros() - read.deliveredTimestamp());
    }
    if (!isPeriodScheduled) {
      startPeriod();
    }
    renewLeaseIfDue(read.leaseId(), read.savedTimestamp());
  }

  /**
   * Periods end at multiples of the cluster's time. So a loop's shards share one fsync, a server's
   * shards share one push, and no shard's resolved timestamp is a period behind another's.
   */
  private void startPeriod() {
    isPeriodScheduled = hasReaders() && !log.isClosed();
    if (isPeriodScheduled) {
      closeTimestamp();
      long periodMs =
          environment.router.getClusterMap().servers().size() < MIN_LARGE_SERVER_COUNT
              ? PERIOD_MS
              : LARGE_CLUSTER_PERIOD_MS;
      long delayMs =
          periodMs - Math.floorMod(environment.clock.getPhysicalMicros() / 1000, periodMs);
      // A timer that fires just before its multiple must not start two periods.
      environment.loop.schedule(
          delayMs < periodMs / 4 ? delayMs + periodMs : delayMs, this::startPeriod);
    }
  }

  /**
   * Keeps the entries and the lease {@code leaseId} for a reader that may not reach this server.
   */
  private void recordRedirectedReader(long leaseId) {
    hasStalledReader = true;
    closeTimestampIfDue();
    renewLeaseIfDue(leaseId, 0);
  }

  private void closeTimestampIfDue() {
    if (canCloseTimestamp() && closeInterval.tryStart(environment.loop.getMonotonicMs())) {
      closeTimestamp();
    }
  }

  private boolean canCloseTimestamp() {
    return feed.isRecording() && appliedCommandCount == proposedCommandCount;
  }

  private void closeTimestamp() {
    if (canCloseTimestamp()) {
      proposeCommand(
          new ShardCommand.CloseTimestamp(environment.clock.nextTimestamp(), hasStalledReader),
          this::publishTimestamp);
      hasStalledReader = false;
    }
  }

  private void publishTimestamp() {
    publishedTimestamp = state.createFeedStatus().resolvedTimestamp();
    while (!idleReads.isEmpty()) {
      answerWaiter(idleReads.remove());
    }
  }

  private void renewLeaseIfDue(long leaseId, long savedTimestamp) {
    if (isOlder(leaseId, LEASE_RENEWAL_MS)) {
      proposeRetention(
          leaseId,
          FeedRequest.ADMIN_USER_ID,
          feed.getLeaseDurationMs(leaseId),
          savedTimestamp != 0 ? savedTimestamp : feed.getSavedTimestamp(leaseId));
    }
  }

  @Override
  public void tick() {
    redirectWaiters(environment.loop.getMonotonicMs());
    if (feed.isRecording()) {
      for (long leaseId : feed.getLeaseIds()) {
        // The last read may have been a whole renewal interval after the last renewal.
        if (isOlder(leaseId, feed.getLeaseDurationMs(leaseId) + LEASE_RENEWAL_MS)) {
          proposeRetention(leaseId, 0);
        }
      }
    }
  }

  @Override
  public void close() {
    redirectWaiters(Long.MAX_VALUE);
  }

  /** Sends the requests whose deadline is at most {@code timeMs} to look for another leader. */
  private void redirectWaiters(long timeMs) {
    redirectWaiters(waiters, timeMs);
    redirectWaiters(idleReads, timeMs);
  }

  private static void redirectWaiters(ArrayDeque<Waiter> queue, long timeMs) {
    while (!queue.isEmpty() && queue.element().deadlineMs() <= timeMs) {
      queue.remove().onReply().accept(NO_LEADER);
    }
  }

  /** Returns whether the lease exists, is not being changed, and was renewed that long ago. */
  private boolean isOlder(long leaseId, long ageMs) {
    return unappliedSettingCount == 0 && feed.getLeaseAgeMs(leaseId) > ageMs;
  }

  private void proposeRetention(long leaseId, long retentionMs) {
    proposeRetention(leaseId, FeedRequest.ADMIN_USER_ID, retentionMs, 0);
  }

  private void proposeRetention(long leaseId, long userId, long retentionMs, long savedTimestamp) {
    unappliedSettingCount++;
    boolean isTake = leaseId != FeedRequest.NO_LEASE && retentionMs > 0;
    if (isTake) {
      unappliedLeaseUserIds.add(userId);
    }
    proposeCommand(
        new ShardCommand.SetFeedRetention(
            environment.clock.nextTimestamp(), leaseId, retentionMs, savedTimestamp, userId),
        () -> {
          unappliedSettingCount--;
          if (isTake) {
            unappliedLeaseUserIds.remove();
          }
        });
  }

  private void proposeCommand(ShardCommand command, Runnable onApplied) {
    proposedCommandCount++;
    log.appendCommand(
        command,
        () -> {
          appliedCommandCount++;
          onApplied.run();
          answerWaiters();
        });
  }

  private void answerWaiters() {
    while (!waiters.isEmpty() && waiters.element().commandCount() <= appliedCommandCount) {
      answerWaiter(waiters.remove());
    }
  }

  private void answerWaiter(Waiter waiter) {
    if (!(waiter.request() instanceof FeedRequest.Read read)) {
      waiter.onReply().accept(createReply(state.createFeedStatus(), null));
    } else if (!environment.feedReads.trySubmit(
        onEnded -> readPage(read, waiter.onReply().andThen(reply -> onEnded.run())))) {
      waiter.onReply().accept(OVERLOADED);
    }
  }

  private void readPage(FeedRequest.Read read, Consumer<Reply> onReply) {
    FeedStatus status = state.createFeedStatus();
    if (log.isClosed()) {
      // A snapshot may be replacing the stored entries.
      onReply.accept(NO_LEADER);
    } else if (feed.canServe(read)) {
      feed.readPage(
          read,
          status.resolvedTimestamp(),
          page -> {
            environment.feedMetrics.recordPage(page.computeSizeBytes());
            onReply.accept(createReply(status, page));
          });
    } else {
      onReply.accept(createReply(status, null));
    }
  }

  private Reply createReply(FeedStatus status, FeedReply.@Nullable Page page) {
    return new ClusterReply.Feed(
        new FeedReply.Result(
            status.withScope(environment.clusterVersion.getAsInt(), ReadScope.NO_KEY_FILTER),
            page));
  }
}
