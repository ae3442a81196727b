package io.probekv.core.shard;

import io.probekv.core.feed.FeedLog;
import io.probekv.core.flow.FlowSettings;
import io.probekv.core.replication.CopyEditor;
import io.probekv.core.replication.ReplicatedLog;
import io.probekv.core.replication.StateMachine;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.core.runtime.TickSchedule;
import io.probekv.core.shard.data.KeyLoader;
import io.probekv.core.shard.data.ValueTable;
import io.probekv.core.shard.environment.ShardEnvironment;
import io.probekv.core.shard.locking.DirectLocker;
import io.probekv.core.shard.read.SnapshotPins;
import io.probekv.core.shard.report.ContentionSampler;
import io.probekv.core.shard.state.ShardState;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.stripe.StripeSettings;
import io.probekv.protocol.ContentionReport;
import io.probekv.protocol.LockWaitReport;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.FeedMessage;
import io.probekv.protocol.peer.ShardMessage;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The shard replicas of one loop: opens them, delivers their messages and drives their timers. */
public final class ShardHost {
  static final long TICK_MS = 25;

  /** With at most this many idle shards, each still gets every tick. */
  private static final int IDLE_SHARDS_PER_TICK = 32;

  private final ShardEnvironment environment;
  private final ValueTable cache;
  private final SnapshotPins pins;
  private final ContentionSampler contention;
  private final SnapshotSpaceMonitor snapshotSpace;
  private final ShardPrefetcher prefetcher;
  private final Int2ObjectLinkedOpenHashMap<Shard> shards = new Int2ObjectLinkedOpenHashMap<>();
  private final TickSchedule tickSchedule = new TickSchedule();
  private long tickCount;

  public ShardHost(
      Loop loop,
      ShardRouter router,
      HybridClock clock,
      Store store,
      BooleanSupplier isDiskFull,
      IntSupplier clusterVersion,
      long cacheBytes,
      StripeSettings stripeSettings,
      FlowSettings flow,
      Map<TxnId, Long> shutdownHolders) {
    cache = new ValueTable(cacheBytes);
    KeyLoader keyLoader = new KeyLoader(store, cache, loop.getMeters(), loop::getMonotonicMicros);
    this.environment =
        new ShardEnvironment(
            loop,
            router,
            clock,
            keyLoader,
            isDiskFull,
            clusterVersion,
            stripeSettings,
            flow,
            shutdownHolders);
    pins = new SnapshotPins(loop, store, environment.readBudget);
    prefetcher = new ShardPrefetcher(keyLoader, this::findShard);
    contention = new ContentionSampler(loop);
    snapshotSpace = new SnapshotSpaceMonitor(environment);
    loop.schedule(TICK_MS, this::tick);
  }

  /** See {@link KeyLoader#getReadAgeMs}. */
  public long getReadAgeMs() {
    return environment.keyLoader.getReadAgeMs();
  }

  /** Returns the stored state of an empty shard. */
  public static StoreBatch createInitialState(int shardId, int firstSlot, int endSlot) {
    return ShardState.createInitialState(shardId, firstSlot, endSlot);
  }

  /** Loads a shard from the store. It is hosted until it is closed. */
  public StateMachine openShard(int shardId, ReplicatedLog log) {
    Shard shard =
        new Shard(
            shardId,
            environment,
            pins,
            prefetcher,
            loadState(shardId),
            log,
            new ShardActivity(shardId, tickSchedule, tickCount * TICK_MS),
            () -> {
              shards.remove(shardId);
              tickSchedule.removeGroup(shardId);
            });
    shards.put(shardId, shard);
    tickSchedule.addGroup(shardId);
    return shard;
  }

  public CopyEditor openCopy(int shardId) {
    return new ShardCopyEditor(loadState(shardId), environment);
  }

  private ShardState loadState(int shardId) {
    return new ShardState(
        shardId,
        environment.keyLoader,
        environment.clock,
        environment.loop::readMonotonicMicros,
        environment.loop::recordKeyWork,
        environment.clusterVersion);
  }

  public @Nullable Shard findShard(int shardId) {
    return shards.get(shardId);
  }

  public Collection<Shard> getShards() {
    return Collections.unmodifiableCollection(shards.values());
  }

  /** Returns the last hour's lock waiting on this loop, with several reports for a key. */
  public List<ContentionReport> listContention() {
    return contention.listReports();
  }

  public List<LockWaitReport> listLockWaits(Set<TxnId> txnIds) {
    return contention.listLockWaits(txnIds);
  }

  public long getCacheBytes() {
    return cache.getAllocatedBytes();
  }

  public int getPinnedSnapshotCount() {
    return pins.size();
  }

  /** Loads what the shard messages among {@code items} will access into the CPU's cache. */
  public void prefetchMessages(List<?> items) {
    prefetcher.prefetchMessages(items);
  }

  public void handleMessage(int senderId, ShardMessage message) {
    if (message instanceof ShardMessage.ReadPage read) {
      pins.readPage(read);
      return;
    }
    if (message instanceof ShardMessage.ReadSnapshot read && pins.tryReadKeys(read)) {
      return;
    }
    if (message instanceof ShardMessage.ReleaseLocks release) {
      pins.releasePins(release.txnId());
    } else if (message instanceof ShardMessage.OwnerReport report) {
      pins.handleOwnerReport(report);
    }
    Shard shard = shards.get(message.shardId());
    if (shard != null) {
      shard.handleMessage(senderId, message);
    } else {
      environment.forwardRelease(
          senderId, message, environment.router.getLeader(message.shardId()));
      environment.redirectSender(senderId, message, CoordinatorMessage.Location.MOVED, 0);
    }
  }

  /** Grants or refuses {@code request} without a wait for any lock. */
  public void tryLock(TxnRequest.TryLock request, Consumer<Reply> onReply) {
    Shard shard = useShard(request.shardId());
    ShardLeader leader = shard == null ? null : shard.getLeader();
    if (leader == null) {
      onReply.accept(DirectLocker.REFUSED);
    } else {
      leader.getDirectLocker().tryLock(request, onReply);
    }
  }

  /** Answers {@code request} once, possibly inside this call. */
  public void handleFeedRequest(int shardId, FeedRequest request, Consumer<Reply> onReply) {
    ShardLeader leader = useLeader(shardId);
    if (leader != null) {
      leader.getFeed().handleRequest(request, onReply);
    } else {
      int leaderId = getLeaderId(shardId);
      if (request instanceof FeedRequest.Read read && leaderId != 0) {
        environment.loop.send(leaderId, new FeedMessage.ReportFeedReader(shardId, read.leaseId()));
      }
      onReply.accept(ClusterReply.createRedirect(leaderId));
    }
  }

  /** Answers {@code request} once, possibly inside this call. */
  public void handleControlRequest(int shardId, ShardRequest request, Consumer<Reply> onReply) {
    ShardLeader leader = useLeader(shardId);
    if (leader != null) {
      leader.getControl().handleRequest(request, onReply);
    } else {
      onReply.accept(ClusterReply.createRedirect(getLeaderId(shardId)));
    }
  }

  private @Nullable ShardLeader useLeader(int shardId) {
    Shard shard = useShard(shardId);
    return shard == null ? null : shard.getLeader();
  }

  private int getLeaderId(int shardId) {
    Shard shard = shards.get(shardId);
    return shard == null ? environment.router.getLeader(shardId) : shard.getLeaderId();
  }

  public void handleDetectorMessage(int senderId, DetectorMessage.ToShard message) {
    Shard shard = shards.get(message.shardId());
    ShardLeader leader = shard == null ? null : shard.getLeader();
    if (leader != null) {
      leader.getLocks().getDetector().handleMessage(senderId, message);
    }
  }

  private @Nullable Shard useShard(int shardId) {
    Shard shard = shards.get(shardId);
    if (shard != null) {
      shard.activity.recordRequest();
    }
    return shard;
  }

  private void tick() {
    environment.clockHistory.recordSample();
    environment.readBudget.refill();
    environment.setReplicaCount(shards.size());
    pins.checkOwners();
    snapshotSpace.checkReplicas(shards.values());
    tickCount++;
    List<Shard> dueShards = listDueShards();
    contention.sampleLocks(
        dueShards.stream()
            .map(Shard::getLeader)
            .filter(Objects::nonNull)
            .map(ShardLeader::getLocks)
            .toList());
    dueShards.forEach(shard -> shard.tick(tickCount * TICK_MS));
    environment.pairLimit.limitWaiters(environment.loop.getMonotonicMs());
    long feedBytes =
        FeedLog.computeMaxBytes(
            environment.keyLoader.getStore().getFreeDiskBytes(),
            shards.size() * environment.loop.getLoopCount());
    dueShards.forEach(shard -> shard.trimHistory(feedBytes));
    environment.loop.schedule(TICK_MS, this::tick);
  }

  private List<Shard> listDueShards() {
    return IntStream.concat(
            Arrays.stream(tickSchedule.listActiveIds()),
            Arrays.stream(tickSchedule.takeIdleIds(IDLE_SHARDS_PER_TICK)))
        .mapToObj(shards::get)
        .toList();
  }
}
