package io.probekv.core.placement.group;

import static io.probekv.protocol.cluster.ClusterMap.PLACEMENT_GROUP_ID;

import io.probekv.core.placement.ActiveVersion;
import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.placement.map.ServerMap;
import io.probekv.core.replication.LossEpochs;
import io.probekv.core.replication.ReplicatedLog;
import io.probekv.core.replication.StateMachine;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Loop;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.backup.BackupJob;
import io.probekv.protocol.cluster.ClusterEpoch;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.MapDelta;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage.Downtime;
import io.probekv.protocol.snapshot.SnapshotCatalog;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Since;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated state of group 0: the cluster version, the map, and the counters of ids. */
public final class PlacementGroup implements StateMachine {
  /** A server that is further behind gets the whole map. */
  private static final int MAX_RETAINED_DELTAS = 512;

  /** Exceeds the ids that a lost log may have given to servers that no map shows. */
  private static final int SKIPPED_SERVER_ID_COUNT = 100;

  /** Exceeds the ids that a lost log may have reserved for splits that no map shows yet. */
  private static final int SKIPPED_SHARD_ID_COUNT = 1000;

  private static final String DIRECTORY = "placement";
  public static final List<KeyRange> KEY_RANGES =
      List.of(StoreKeys.getMetadataRange(PLACEMENT_GROUP_ID, DIRECTORY));
  private static final byte[] STATE_KEY =
      StoreKeys.encodeMetadataKey(PLACEMENT_GROUP_ID, DIRECTORY + "/state");
  private static final Codec<State> STATE_CODEC = Codec.of(State.class);
  static final Codec<Command> COMMAND_CODEC = Codec.of(Command.class);

  /**
   * The checkpointed state. The initial counts set the number of shards that a grown cluster needs.
   *
   * @param skippedServerIds the ids that only a lost log may have used. After a loss at cluster
   *     version 1, {@code nextServerId} has not passed them.
   * @param survivingMapVersion the version from which the last accepted loss resumed, or 0. Only a
   *     loss before cluster version 4 needs it, because no epoch has that version.
   */
  record State(
      int clusterVersion,
      ClusterMap map,
      int nextServerId,
      int nextShardId,
      int initialServerCount,
      int initialShardCount,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true)
          List<Integer> skippedServerIds,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true)
          long survivingMapVersion,
      @Since(ClusterVersions.THIRD) @Nullable SnapshotCatalog snapshots,
      @Since(ClusterVersions.THIRD) List<BackupJob> backupJobs) {
    int getFreeServerId() {
      return computeIdAfter(skippedServerIds.stream(), nextServerId);
    }
  }

  record Command(
      int clusterVersion,
      MapDelta delta,
      int nextShardId,
      @Since(value = ClusterVersions.SECOND, section = 3) int skippedServerIdCount,
      @Since(ClusterVersions.THIRD) @Nullable SnapshotCatalog snapshots,
      @Since(ClusterVersions.THIRD) @Nullable BackupJobs backupJobs) {}

  /** All of the jobs, in a command that changes them. */
  record BackupJobs(List<BackupJob> jobs) {}

  private final Loop loop;
  private final ReplicatedLog log;
  private final PlacementSettings settings;
  private final ServerMap serverMap;
  private final ActiveVersion activeVersion;
  private final HybridClock clock;
  private final ArrayDeque<MapDelta> recentDeltas = new ArrayDeque<>();
  private List<Downtime> downtimes = List.of();
  private State state;
  private @Nullable PlacementLeader leader;
  private @Nullable MapRecovery recovery;
  private @Nullable Runnable onProposalApplied;

  public PlacementGroup(
      Loop loop,
      Store store,
      ReplicatedLog log,
      PlacementSettings settings,
      ServerMap serverMap,
      ActiveVersion activeVersion,
      HybridClock clock) {
    this.clock = clock;
    this.loop = loop;
    this.log = log;
    this.settings = settings;
    this.serverMap = serverMap;
    this.activeVersion = activeVersion;
    state = readState(store);
    activeVersion.raiseTo(state.clusterVersion());
    publishNewServers();
  }

  public static StoreBatch createInitialState(ClusterMap map) {
    int lastServerId = map.servers().get(map.servers().size() - 1).id();
    return createBatch(
        new State(
            ClusterVersions.FIRST,
            map,
            lastServerId + 1,
            getMaxShardId(map) + 1,
            map.servers().size(),
            map.shards().size(),
            List.of(),
            0,
            null,
            List.of()));
  }

  static State readState(Store store) {
    return STATE_CODEC.decode(
        Objects.requireNonNull(store.get(STATE_KEY), "the store holds no placement state"));
  }

  static StoreBatch createBatch(State state) {
    return writer -> writer.put(STATE_KEY, STATE_CODEC.encode(state));
  }

  State getState() {
    return state;
  }

  boolean isUnusedServerId(int serverId) {
    return serverId >= state.getFreeServerId() || state.skippedServerIds().contains(serverId);
  }

  /** Returns the version from which the first loss of this group after {@code version} resumed. */
  long findSurvivingVersion(long version) {
    return serverMap.getMap().epochs().stream()
        .filter(epoch -> epoch.hasResumed(PLACEMENT_GROUP_ID, 0))
        .filter(epoch -> ClusterEpoch.getNumber(epoch.id()) > LossEpochs.decodeEpoch(version))
        .findFirst()
        .map(ClusterEpoch::mapVersion)
        .filter(mapVersion -> mapVersion != 0)
        .orElse(state.survivingMapVersion());
  }

  ClusterMap getMap() {
    return state.map();
  }

  /**
   * Returns at least the state's version. It is higher if the group is new or has lost its log, and
   * the next command then records it.
   */
  int getClusterVersion() {
    return activeVersion.getClusterVersion();
  }

  public @Nullable PlacementLeader getLeader() {
    return leader;
  }

  /** Returns non-null while this replica leads, but must first recover the map. */
  public @Nullable MapRecovery getRecovery() {
    return recovery;
  }

  /** Proposes the recovered map, with a version above all that the lost log can have had. */
  public void advanceRecovery() {
    ClusterMap newest =
        recovery == null || onProposalApplied != null ? null : recovery.findNewestMap();
    if (newest == null) {
      return;
    }
    List<Integer> deletedServerIds =
        getMap().servers().stream()
            .map(ServerInfo::id)
            .filter(id -> newest.findServer(id) == null)
            .toList();
    onProposalApplied = () -> {};
    proposeDelta(
        getClusterVersion(),
        new MapDelta(
            getEpochVersion(),
            newest.servers(),
            deletedServerIds,
            newest.listGroups(),
            listNewEpochs()),
        Math.max(state.nextShardId(), getMaxShardId(newest) + 1) + SKIPPED_SHARD_ID_COUNT,
        null,
        null);
  }

  /** Returns the epochs if the state lacks one, and may therefore list a lost child. */
  private List<ClusterEpoch> listNewEpochs() {
    List<ClusterEpoch> epochs = serverMap.getMap().epochs();
    return epochs.size() > getMap().epochs().size() ? epochs : List.of();
  }

  private long getEpochVersion() {
    return LossEpochs.encodeVersion(log.getTerm(), 0);
  }

  private static int getMaxShardId(ClusterMap map) {
    return map.shards().stream()
        .mapToInt(ShardInfo::id)
        .filter(id -> id < ClusterMap.FIRST_SUBSTITUTE_SHARD_ID)
        .max()
        .orElseThrow();
  }

  /** Returns the changes after {@code version}, or null if they are no longer retained. */
  @Nullable List<MapDelta> findDeltasAfter(long version) {
    long missingCount = getMap().version() - version;
    if (missingCount <= 0) {
      return List.of();
    }
    return missingCount > recentDeltas.size()
        ? null
        : recentDeltas.stream().skip(recentDeltas.size() - missingCount).toList();
  }

  /**
   * Only one proposal is pending at a time, so each is validated against the state that it changes.
   */
  boolean canPropose() {
    return leader != null && onProposalApplied == null;
  }

  void proposeServer(ServerInfo server, Runnable onApplied) {
    propose(getClusterVersion(), List.of(server), List.of(), List.of(), 0, onApplied);
  }

  void proposeChanges(List<Integer> deletedServerIds, List<ShardInfo> groups, Runnable onApplied) {
    propose(getClusterVersion(), List.of(), deletedServerIds, groups, 0, onApplied);
  }

  void proposeClusterVersion(int clusterVersion, Runnable onApplied) {
    propose(clusterVersion, List.of(), List.of(), List.of(), 0, onApplied);
  }

  /** Reserves {@code count} consecutive shard ids and passes the first to {@code onReserved}. */
  void reserveShardIds(int count, IntConsumer onReserved) {
    int firstShardId = state.nextShardId();
    propose(
        getClusterVersion(),
        List.of(),
        List.of(),
        List.of(),
        count,
        () -> onReserved.accept(firstShardId));
  }

  private void propose(
      int clusterVersion,
      List<ServerInfo> servers,
      List<Integer> deletedServerIds,
      List<ShardInfo> groups,
      int reservedShardIdCount,
      Runnable onApplied) {
    MapDelta delta = startProposal(servers, deletedServerIds, groups, onApplied);
    proposeDelta(clusterVersion, delta, state.nextShardId() + reservedShardIdCount, null, null);
  }

  HybridClock getClock() {
    return clock;
  }

  SnapshotCatalog getSnapshots() {
    return Objects.requireNonNullElse(state.snapshots(), SnapshotCatalog.EMPTY);
  }

  void proposeSnapshots(SnapshotCatalog catalog, Runnable onApplied) {
    MapDelta delta = startProposal(List.of(), List.of(), List.of(), onApplied);
    proposeDelta(
        getClusterVersion(),
        delta,
        state.nextShardId(),
        new SnapshotCatalog(
            delta.version(),
            catalog.entries(),
            getClusterVersion() >= ClusterVersions.FOURTH
                ? catalog.removedRequestIds()
                : List.of()),
        null);
  }

  List<BackupJob> getBackupJobs() {
    return state.backupJobs();
  }

  void proposeBackupJobs(List<BackupJob> jobs, Runnable onApplied) {
    MapDelta delta = startProposal(List.of(), List.of(), List.of(), onApplied);
    proposeDelta(getClusterVersion(), delta, state.nextShardId(), null, new BackupJobs(jobs));
  }

  private MapDelta startProposal(
      List<ServerInfo> servers,
      List<Integer> deletedServerIds,
      List<ShardInfo> groups,
      Runnable onApplied) {
    if (!canPropose()) {
      throw new IllegalStateException(
          "the placement group cannot propose at version " + getMap().version());
    }
    onProposalApplied = onApplied;
    return new MapDelta(getMap().version() + 1, servers, deletedServerIds, groups, listNewEpochs());
  }

  private void proposeDelta(
      int clusterVersion,
      MapDelta delta,
      int nextShardId,
      @Nullable SnapshotCatalog snapshots,
      @Nullable BackupJobs jobs) {
    int skippedCount = recovery != null ? SKIPPED_SERVER_ID_COUNT : 0;
    log.propose(
        COMMAND_CODEC.encode(
            new Command(clusterVersion, delta, nextShardId, skippedCount, snapshots, jobs)));
  }

  @Override
  public void applyCommand(long index, byte[] bytes) {
    Command command = COMMAND_CODEC.decode(bytes);
    activeVersion.raiseTo(command.clusterVersion());
    MapDelta delta = command.delta();
    boolean startsEpoch = LossEpochs.decodeIndex(delta.version()) == 0;
    if (!startsEpoch && delta.version() != getMap().version() + 1) {
      throw new IllegalStateException(
          "map version "
              + delta.version()
              + " at index "
              + index
              + " does not follow "
              + getMap().version());
    }
    state = computeNextState(state, command);
    if (!delta.servers().isEmpty()) {
      publishNewServers();
    }
    if (recentDeltas.size() == MAX_RETAINED_DELTAS) {
      recentDeltas.removeFirst();
    }
    recentDeltas.addLast(delta);
    if (startsEpoch) {
      // Every server needs the whole map.
      recentDeltas.clear();
      if (recovery != null) {
        onLeadershipGained();
      }
    }
    Runnable onApplied = onProposalApplied;
    onProposalApplied = null;
    if (onApplied != null) {
      loop.runAtTurnEnd(onApplied);
    }
  }

  /**
   * Has this server save a join at once. The group may soon need the new server, and cannot answer
   * its next join without a leader.
   */
  private void publishNewServers() {
    if (getMap().version() > serverMap.getMap().version()
        && getMap().hasServerOutside(serverMap.getMap())) {
      serverMap.mergeMap(getMap());
    }
  }

  static State computeNextState(State state, Command command) {
    MapDelta delta = command.delta();
    int nextServerId =
        computeIdAfter(delta.servers().stream().map(ServerInfo::id), state.nextServerId());
    int firstSkippedId = Math.max(nextServerId, state.getFreeServerId());
    boolean startsEpoch = LossEpochs.decodeIndex(delta.version()) == 0;
    int skippedCount = startsEpoch ? SKIPPED_SERVER_ID_COUNT : 0;
    ClusterMap map = state.map().withVersion(delta.version() - 1).applyDeltas(List.of(delta));
    return new State(
        Math.max(state.clusterVersion(), command.clusterVersion()),
        map,
        nextServerId + command.skippedServerIdCount(),
        command.nextShardId(),
        state.initialServerCount(),
        state.initialShardCount(),
        Stream.concat(
                state.skippedServerIds().stream(),
                IntStream.range(firstSkippedId, firstSkippedId + skippedCount).boxed())
            .filter(id -> map.findServer(id) == null && !delta.deletedServerIds().contains(id))
            .toList(),
        startsEpoch ? state.map().version() : state.survivingMapVersion(),
        command.snapshots() != null ? command.snapshots() : state.snapshots(),
        command.backupJobs() != null ? command.backupJobs().jobs() : state.backupJobs());
  }

  private static int computeIdAfter(Stream<Integer> serverIds, int minId) {
    return serverIds.mapToInt(id -> id + 1).reduce(minId, Math::max);
  }

  /** Keeps the leader's latest {@code reportedDowntimes}, in case this replica succeeds it. */
  public void setDowntimes(List<Downtime> reportedDowntimes) {
    downtimes = reportedDowntimes;
  }

  @Override
  public void onLeadershipGained() {
    if (getMap().version() < getEpochVersion()) {
      recovery = new MapRecovery(loop, serverMap, getMap());
    } else {
      recovery = null;
      leader = new PlacementLeader(loop, this, settings, downtimes);
    }
  }

  @Override
  public void onLeadershipLost() {
    leader = null;
    recovery = null;
    onProposalApplied = null;
  }

  @Override
  public StoreBatch takeCheckpoint() {
    return createBatch(state);
  }

  @Override
  public void onCheckpointWritten() {}

  @Override
  public boolean isBacklogged() {
    return false;
  }

  @Override
  public List<KeyRange> getKeyRanges() {
    return KEY_RANGES;
  }

  @Override
  public void close() {
    onLeadershipLost();
  }
}
