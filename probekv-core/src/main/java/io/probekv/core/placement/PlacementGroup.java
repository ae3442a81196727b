package io.probekv.core.placement;

import static io.probekv.protocol.cluster.ClusterMap.PLACEMENT_GROUP_ID;

import io.probekv.core.replication.ReplicatedLog;
import io.probekv.core.replication.StateMachine;
import io.probekv.core.runtime.Loop;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.MapDelta;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.wire.Codec;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The replicated state of group 0: the cluster map and the counters of server and shard ids. */
final class PlacementGroup implements StateMachine {
  private static final int FORMAT_VERSION = 1;

  /** A server that is further behind gets the whole map. */
  private static final int MAX_RETAINED_DELTAS = 512;

  private static final String DIRECTORY = "placement";
  private static final byte[] STATE_KEY =
      StoreKeys.encodeMetadataKey(PLACEMENT_GROUP_ID, DIRECTORY + "/state");
  private static final Codec<State> STATE_CODEC = Codec.of(State.class);
  private static final Codec<Command> COMMAND_CODEC = Codec.of(Command.class);

  /**
   * The checkpointed state. The initial counts set the number of shards that a grown cluster needs.
   */
  record State(
      int formatVersion,
      ClusterMap map,
      int nextServerId,
      int nextShardId,
      int initialServerCount,
      int initialShardCount) {}

  private record Command(int formatVersion, MapDelta delta, int nextShardId) {}

  private final Loop loop;
  private final ReplicatedLog log;
  private final PlacementSettings settings;
  private final ArrayDeque<MapDelta> recentDeltas = new ArrayDeque<>();
  private State state;
  private @Nullable PlacementLeader leader;
  private @Nullable Runnable onProposalApplied;

  PlacementGroup(Loop loop, Store store, ReplicatedLog log, PlacementSettings settings) {
    this.loop = loop;
    this.log = log;
    this.settings = settings;
    state =
        STATE_CODEC.decode(
            Objects.requireNonNull(store.get(STATE_KEY), "the store holds no placement state"));
    checkFormatVersion(state.formatVersion());
  }

  static StoreBatch createInitialState(ClusterMap map) {
    int lastServerId = map.servers().get(map.servers().size() - 1).id();
    int lastShardId = map.shards().stream().mapToInt(ShardInfo::id).max().orElseThrow();
    return createBatch(
        new State(
            FORMAT_VERSION,
            map,
            lastServerId + 1,
            lastShardId + 1,
            map.servers().size(),
            map.shards().size()));
  }

  private static StoreBatch createBatch(State state) {
    return writer -> writer.put(STATE_KEY, STATE_CODEC.encode(state));
  }

  private static void checkFormatVersion(int formatVersion) {
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalStateException(
          "placement format version "
              + formatVersion
              + " is not the supported version "
              + FORMAT_VERSION);
    }
  }

  State getState() {
    return state;
  }

  ClusterMap getMap() {
    return state.map();
  }

  @Nullable PlacementLeader getLeader() {
    return leader;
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
    propose(List.of(server), List.of(), List.of(), 0, onApplied);
  }

  void proposeChanges(List<Integer> deletedServerIds, List<ShardInfo> groups, Runnable onApplied) {
    propose(List.of(), deletedServerIds, groups, 0, onApplied);
  }

  /** Reserves {@code count} consecutive shard ids and passes the first to {@code onReserved}. */
  void reserveShardIds(int count, IntConsumer onReserved) {
    int firstShardId = state.nextShardId();
    propose(List.of(), List.of(), List.of(), count, () -> onReserved.accept(firstShardId));
  }

  private void propose(
      List<ServerInfo> servers,
      List<Integer> deletedServerIds,
      List<ShardInfo> groups,
      int reservedShardIdCount,
      Runnable onApplied) {
    if (!canPropose()) {
      throw new IllegalStateException(
          "the placement group cannot propose at version " + getMap().version());
    }
    onProposalApplied = onApplied;
    MapDelta delta = new MapDelta(getMap().version() + 1, servers, deletedServerIds, groups);
    log.propose(
        COMMAND_CODEC.encode(
            new Command(FORMAT_VERSION, delta, state.nextShardId() + reservedShardIdCount)));
  }

  @Override
  public void applyCommand(long index, byte[] bytes) {
    Command command = COMMAND_CODEC.decode(bytes);
    checkFormatVersion(command.formatVersion());
    MapDelta delta = command.delta();
    if (delta.version() != getMap().version() + 1) {
      throw new IllegalStateException(
          "map version "
              + delta.version()
              + " at index "
              + index
              + " does not follow "
              + getMap().version());
    }
    int nextServerId =
        delta.servers().stream()
            .mapToInt(server -> server.id() + 1)
            .reduce(state.nextServerId(), Math::max);
    state =
        new State(
            FORMAT_VERSION,
            getMap().applyDeltas(List.of(delta)),
            nextServerId,
            command.nextShardId(),
            state.initialServerCount(),
            state.initialShardCount());
    if (recentDeltas.size() == MAX_RETAINED_DELTAS) {
      recentDeltas.removeFirst();
    }
    recentDeltas.addLast(delta);
    Runnable onApplied = onProposalApplied;
    onProposalApplied = null;
    if (onApplied != null) {
      loop.runAtTurnEnd(onApplied);
    }
  }

  @Override
  public void onLeadershipGained() {
    leader = new PlacementLeader(loop, this, settings);
  }

  @Override
  public void onLeadershipLost() {
    leader = null;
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
    return List.of(StoreKeys.getMetadataRange(PLACEMENT_GROUP_ID, DIRECTORY));
  }

  @Override
  public void close() {
    onLeadershipLost();
  }
}
