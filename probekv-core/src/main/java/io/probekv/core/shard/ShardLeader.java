package io.probekv.core.shard;

import io.probekv.core.shard.commit.Participant;
import io.probekv.core.shard.drain.Splitter;
import io.probekv.core.shard.drain.TransferDrain;
import io.probekv.core.shard.environment.CommandLog;
import io.probekv.core.shard.feed.FeedService;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.locking.DirectLocker;
import io.probekv.core.shard.locking.LockService;
import io.probekv.core.shard.read.HistoryReadQueue;
import io.probekv.core.shard.read.QueuedPrepareReporter;
import io.probekv.core.shard.read.QueuedPrepareTracker;
import io.probekv.core.shard.read.ReadBarrier;
import io.probekv.core.shard.read.ScanService;
import io.probekv.core.shard.read.SnapshotPins;
import io.probekv.core.shard.read.SnapshotReader;
import io.probekv.core.shard.recovery.InDoubtResolver;
import io.probekv.core.shard.recovery.OutcomeCollector;
import io.probekv.core.shard.recovery.OwnerMonitor;
import io.probekv.core.shard.recovery.UnresolvedReporter;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import org.jspecify.annotations.Nullable;

/** Creates the parts of a shard's leader, and delivers each message to the part that handles it. */
final class ShardLeader {
  private final LeaderContext context;
  private final LockService locks;
  private final ReadBarrier barrier;
  private final SnapshotReader snapshots;
  private final HistoryReadQueue historyReads;
  private final ScanService scans;
  private final QueuedPrepareTracker queuedPrepareTracker;
  private final QueuedPrepareReporter queuedPrepareReporter;
  private final Participant participant;
  private final InDoubtResolver resolver;
  private final OwnerMonitor owners;
  private final OutcomeCollector collector;
  private final UnresolvedReporter reporter;
  private final Splitter splitter;
  private final DirectLocker directLocker;
  private @Nullable TransferDrain drain;

  ShardLeader(LeaderContext context, SnapshotPins pins) {
    this.context = context;
    participant = new Participant(context);
    locks = participant.getLocks();
    barrier = new ReadBarrier(context, locks);
    historyReads = new HistoryReadQueue(context);
    snapshots = new SnapshotReader(context, locks, participant.getVoter(), barrier, historyReads);
    scans = new ScanService(context, barrier, historyReads, pins);
    queuedPrepareTracker = new QueuedPrepareTracker(context, locks.getRegistry(), barrier);
    queuedPrepareReporter = new QueuedPrepareReporter(context, locks.getRegistry());
    resolver = new InDoubtResolver(context, participant);
    owners = new OwnerMonitor(context, locks, resolver);
    collector = new OutcomeCollector(context);
    reporter = new UnresolvedReporter(context, locks.getRegistry());
    splitter = new Splitter(context, participant);
    directLocker = new DirectLocker(context, locks, () -> drain != null || splitter.isSplitting());
    participant.restorePrepares();
  }

  LockService getLocks() {
    return locks;
  }

  CommandLog getLog() {
    return context.log;
  }

  FeedService getFeed() {
    return context.feed;
  }

  Splitter getSplitter() {
    return splitter;
  }

  int getInDoubtCount() {
    return resolver.getInDoubtCount();
  }

  void drainTransactions(boolean isShutdown, Runnable onDrained) {
    drain = new TransferDrain(context, locks.getRegistry(), isShutdown, onDrained);
    drain.pollTransactions();
  }

  boolean isDraining() {
    return drain != null;
  }

  /** Returns whether {@code message} should be left to the next leader. */
  boolean shouldDefer(ShardMessage message) {
    return drain != null && drain.shouldDefer(message);
  }

  DirectLocker getDirectLocker() {
    return directLocker;
  }

  void handleMessage(int senderId, ShardMessage message) {
    if (message instanceof ShardMessage.Decide decide) {
      participant.getVoter().handleDecision(decide);
    } else if (message instanceof ShardMessage.LockingCall call) {
      if (!splitter.interceptCall(call)) {
        participant.handleLockingCall(call);
      }
    } else if (message instanceof ShardMessage.ReadSnapshot read) {
      snapshots.readSnapshot(read);
    } else if (message instanceof ShardMessage.Release release) {
      participant.releaseUnprepared(release);
    } else if (message instanceof ShardMessage.PermitMessage permit) {
      locks.getPermits().handleMessage(senderId, permit);
    } else if (message instanceof ShardMessage.CheckWaitDepth check) {
      locks.getDepthLimiter().checkWait(check);
    } else if (message instanceof ShardMessage.AbortDirectWait abort) {
      directLocker.abortWait(abort.txnId());
    } else if (message instanceof ShardMessage.Cancel cancel) {
      participant.getFencer().cancelPrepare(cancel);
    } else if (message instanceof ShardMessage.Withdraw withdraw) {
      participant.getFencer().handleWithdrawal(withdraw);
    } else if (message instanceof ShardMessage.QueryStripes query) {
      locks.getStripes().getPlanner().sendHint(senderId, query.loopIndex(), query.key());
    } else if (message instanceof ShardMessage.RefuseQueuedPrepare request) {
      splitter.refuseQueuedPrepare(request.txnId());
    } else if (message instanceof ShardMessage.ConfirmLocks confirm) {
      snapshots.confirmLocks(confirm);
    } else if (message instanceof ShardMessage.AwaitDependencies await) {
      snapshots.awaitDependencies(await);
    } else if (message instanceof ShardMessage.PinSnapshot pin) {
      scans.pinSnapshot(pin);
    } else if (message instanceof ShardMessage.RetainSnapshot retain) {
      scans.retainSnapshot(retain);
    } else if (message instanceof ShardMessage.SetSnapshotLease lease) {
      scans.setLease(lease);
    } else if (message instanceof ShardMessage.ReportFeedReader report) {
      context.feed.recordRedirectedReader(report.leaseId());
    } else if (message instanceof ShardMessage.FindLeader find) {
      context.environment.sendLocation(
          senderId,
          find.loopIndex(),
          find.shardId(),
          CoordinatorMessage.Location.LEADER,
          context.loop.getServerId());
    } else if (message instanceof ShardMessage.OwnerReport report) {
      owners.handleReport(report);
    } else if (message instanceof ShardMessage.QueryVote query) {
      resolver.answerQuery(senderId, query);
    } else if (message instanceof ShardMessage.VoteReport report) {
      resolver.handleReport(senderId, report);
    } else if (message instanceof ShardMessage.QueryQueuedPrepares query) {
      queuedPrepareReporter.addQuery(senderId, query);
    } else if (message instanceof ShardMessage.QueuedPreparesReport report) {
      queuedPrepareTracker.handleReport(report);
    } else if (message instanceof ShardMessage.PreparedWrites writes) {
      queuedPrepareTracker.handleWrites(writes);
    } else if (message instanceof ShardMessage.QueryUnresolved query) {
      reporter.answerQuery(senderId, query);
    } else {
      collector.handleReport((ShardMessage.UnresolvedReport) message);
    }
  }

  void tick() {
    locks.tick();
    participant.getVoter().abortStalledDependents();
    owners.checkOwners();
    locks.getStripes().getConfirmer().tick();
    locks.getStripes().getPlanner().tick(context.getEndSlot());
    collector.tick();
    splitter.tick();
    barrier.expireReads();
    queuedPrepareTracker.tick();
    queuedPrepareReporter.tick();
    historyReads.resumeReads();
    scans.tick();
    context.expiry.tick();
    context.feed.tick();
    context.log.flushIdleCommands();
  }

  void close() {
    context.log.close();
    context.feed.close();
    locks.close();
    directLocker.close();
  }
}
