package io.probekv.core.shard;

import io.probekv.core.shard.commit.Participant;
import io.probekv.core.shard.control.ControlService;
import io.probekv.core.shard.drain.Splitter;
import io.probekv.core.shard.drain.TransferDrain;
import io.probekv.core.shard.environment.CommandLog;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.feed.FeedService;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.locking.DirectLocker;
import io.probekv.core.shard.locking.LockService;
import io.probekv.core.shard.locking.TransactionRegistry;
import io.probekv.core.shard.read.HistoryReadQueue;
import io.probekv.core.shard.read.NamedSnapshotService;
import io.probekv.core.shard.read.QueuedPrepareReporter;
import io.probekv.core.shard.read.QueuedPrepareTracker;
import io.probekv.core.shard.read.ReadBarrier;
import io.probekv.core.shard.read.ScanService;
import io.probekv.core.shard.read.SnapshotPins;
import io.probekv.core.shard.read.SnapshotReader;
import io.probekv.core.shard.recovery.InDoubtResolver;
import io.probekv.core.shard.recovery.LostVoteResolver;
import io.probekv.core.shard.recovery.OutcomeCollector;
import io.probekv.core.shard.recovery.OwnerMonitor;
import io.probekv.core.shard.recovery.UnresolvedReporter;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates the components of a shard's leader, and passes them its messages and ticks. */
final class ShardLeader {
  private final LeaderContext context;
  private final Participant participant;
  private final LockService locks;
  private final InDoubtResolver resolver;
  private final Splitter splitter;
  private final DirectLocker directLocker;
  private final ControlService control;

  /** They tick in this order, and close in the reverse. */
  private final List<LeaderComponent> components;

  private final IdentityHashMap<Class<?>, LeaderComponent> receiversByMessageType =
      new IdentityHashMap<>();
  private @Nullable TransferDrain drain;

  ShardLeader(LeaderContext context, SnapshotPins pins) {
    this.context = context;
    participant = new Participant(context);
    locks = participant.getLocks();
    TransactionRegistry registry = locks.getRegistry();
    ReadBarrier barrier = new ReadBarrier(context, locks);
    HistoryReadQueue historyReads = new HistoryReadQueue(context);
    ScanService scans = new ScanService(context, barrier, historyReads, pins);
    resolver = new InDoubtResolver(context, participant);
    splitter = new Splitter(context, participant);
    control = new ControlService(context, locks);
    directLocker =
        new DirectLocker(
            context,
            locks,
            () -> drain != null || splitter.isSplitting() || context.writeGate.isRestricted());
    components =
        List.of(
            context.backlog,
            directLocker,
            locks,
            participant,
            resolver,
            new LostVoteResolver(context, participant),
            new OwnerMonitor(context, locks, resolver),
            locks.getStripes(),
            new OutcomeCollector(context),
            new UnresolvedReporter(context, registry),
            splitter,
            new SnapshotReader(context, locks, participant.getVoter(), barrier, historyReads),
            new QueuedPrepareTracker(context, registry, barrier),
            new QueuedPrepareReporter(context, registry),
            historyReads,
            scans,
            new NamedSnapshotService(context, barrier, pins),
            context.expiry,
            control,
            context.feed);
    context.feed.setPrepareFinder(registry::findVotedPrepare);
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

  ControlService getControl() {
    return control;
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
    // The frequent messages are tested by their classes. In JDK 17, a test of an interface writes
    // to a field of the class, which all loops share.
    if (message instanceof ShardMessage.Acquire acquire) {
      handleLockingCall(acquire);
    } else if (message instanceof ShardMessage.Prepare prepare) {
      handleLockingCall(prepare);
    } else if (message instanceof ShardMessage.Decide decide) {
      participant.getVoter().handleDecision(decide);
    } else if (message instanceof ShardMessage.FindLeader find) {
      context.environment.sendLocation(
          senderId,
          find.loopIndex(),
          find.shardId(),
          CoordinatorMessage.Location.LEADER,
          context.loop.getServerId());
    } else {
      getReceiver(message).handleMessage(senderId, message);
    }
  }

  private void handleLockingCall(ShardMessage.LockingCall call) {
    if (!splitter.interceptCall(call)) {
      participant.handleLockingCall(call);
    }
  }

  private LeaderComponent getReceiver(ShardMessage message) {
    LeaderComponent receiver = receiversByMessageType.get(message.getClass());
    if (receiver != null) {
      return receiver;
    }
    for (LeaderComponent component : components) {
      Class<?> family = component.getMessageFamily();
      if (family != null && family.isInstance(message)) {
        receiversByMessageType.put(message.getClass(), component);
        return component;
      }
    }
    throw new IllegalArgumentException("no leader component handles " + message.getClass());
  }

  void tick() {
    components.forEach(LeaderComponent::tick);
    context.log.flushIdleCommands();
  }

  void close() {
    context.log.close();
    for (int i = components.size() - 1; i >= 0; i--) {
      components.get(i).close();
    }
  }
}
