package io.probekv.core.shard.state;

import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.control.ChangeBatch;
import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.control.WriteMode;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Since;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's write mode, and its part of a standby cluster: the control, the staged changes, and
 * the vote on the open round. The vote has the role of a prepare, with all shards as participants.
 */
public final class ControlState {
  private static final String DIRECTORY = ShardMetadata.DIRECTORY + "/control";

  /** Stored only once a command has changed it, which needs cluster version 3. */
  record Stored(
      WriteMode mode,
      @Since(ClusterVersions.FOURTH) long loadStartTime,
      @Nullable StandbyControl standby,
      long voteTimestamp,
      long minReadTimestamp,
      long[] stagedPositions) {
    static final Codec<Stored> CODEC = Codec.of(Stored.class);
  }

  private final int shardId;
  private final StagedChanges staged;
  private WriteMode mode = WriteMode.INITIAL;
  private long loadStartTime = ShardCommand.Prepare.NO_SHARD_TIME;
  private @Nullable StandbyControl standby;
  private long voteTimestamp;
  private long minReadTimestamp;
  private boolean isDirty;

  ControlState(Store store, int shardId) {
    this.shardId = shardId;
    staged = new StagedChanges(shardId, DIRECTORY + "/staged");
    byte[] bytes = store.get(encodeKey(shardId));
    if (bytes != null) {
      Stored stored = Stored.CODEC.decode(bytes);
      mode = stored.mode();
      loadStartTime = stored.loadStartTime();
      standby = stored.standby();
      voteTimestamp = stored.voteTimestamp();
      minReadTimestamp = stored.minReadTimestamp();
      staged.loadBatches(store, stored.stagedPositions());
    }
  }

  /** Returns the mode that follows {@code mode} once a shard takes {@code control}. */
  public static WriteMode computeMode(WriteMode mode, StandbyControl control) {
    return control.isPromoted() && mode.equals(WriteMode.of(WriteMode.Kind.STANDBY, control.id()))
        ? WriteMode.of(WriteMode.Kind.READ_WRITE, control.id())
        : mode;
  }

  public WriteMode getMode() {
    return mode;
  }

  /** Returns that of {@link ShardCommand.SetLoadStartTime}, or {@code NO_SHARD_TIME}. */
  public long getLoadStartTime() {
    return loadStartTime;
  }

  public @Nullable StandbyControl findStandby() {
    return standby;
  }

  /** Returns the least timestamp at which the open round can commit, or 0 without one. */
  public long getVoteTimestamp() {
    return voteTimestamp;
  }

  /** Returns the timestamp before which the keys are an incomplete copy of a primary. */
  public long getMinReadTimestamp() {
    return standby != null && standby.getPhase() == StandbyControl.Phase.CONNECTING
        ? Long.MAX_VALUE
        : minReadTimestamp;
  }

  /** Returns false until {@code standby start} has found the cluster empty. */
  public boolean followsPrimary(long standbyId) {
    return standby != null && standby.id() == standbyId;
  }

  /** Returns the latest timestamp up to {@code limit} at or before which no round can commit. */
  long computeResolvedTimestamp(long limit) {
    return voteTimestamp == 0 ? limit : Math.min(limit, voteTimestamp - 1);
  }

  void setMode(WriteMode newMode) {
    mode = newMode;
    setLoadStartTime(mode.isRestricted() ? loadStartTime : ShardCommand.Prepare.NO_SHARD_TIME);
  }

  void setLoadStartTime(long shardTime) {
    loadStartTime = shardTime;
    isDirty = true;
  }

  void stageChanges(ChangeBatch changes) {
    staged.addBatch(changes);
    isDirty = true;
  }

  /** Takes the control of {@code sync}. If that commits a round, its writes go to {@code sink}. */
  void syncStandby(ShardCommand.SyncStandby sync, Consumer<WriteCursor> sink) {
    StandbyControl next = sync.control();
    StandbyControl.Rounds rounds = next.rounds();
    StandbyControl previous = standby != null && standby.id() == next.id() ? standby : null;
    long votedNumber = previous == null || voteTimestamp == 0 ? -1 : previous.rounds().lastNumber();
    if (previous != null && rounds.committedNumber() == votedNumber) {
      staged.takeWrites(previous.getSourceTimestamp(), rounds.appliedTimestamp(), sink);
    }
    if (previous == null || next.isPromoted()) {
      staged.clear();
    }
    if (!rounds.isOpen()) {
      voteTimestamp = 0;
    } else if (rounds.lastNumber() != votedNumber) {
      voteTimestamp = sync.timestamp();
    }
    if (next.isCopying()) {
      minReadTimestamp = Long.MAX_VALUE;
    } else if (minReadTimestamp == Long.MAX_VALUE) {
      minReadTimestamp = rounds.commitTimestamp();
    }
    standby = next;
    setMode(computeMode(mode, next));
  }

  /** Returns the stored state of a shard that splits off. Each applies only its own slots. */
  StoreBatch forkState(int childShardId) {
    if (mode.equals(WriteMode.INITIAL)) {
      return writer -> {};
    }
    return combineBatches(childShardId, staged.forkState(childShardId));
  }

  StoreBatch takeCheckpoint() {
    if (!isDirty) {
      return writer -> {};
    }
    isDirty = false;
    return combineBatches(shardId, staged.takeCheckpoint());
  }

  private StoreBatch combineBatches(int ownerShardId, StoreBatch changes) {
    Stored stored =
        new Stored(
            mode,
            loadStartTime,
            standby,
            voteTimestamp,
            minReadTimestamp,
            staged.copyLastPositions());
    return writer -> {
      changes.writeTo(writer);
      writer.put(encodeKey(ownerShardId), Stored.CODEC.encode(stored));
    };
  }

  private static byte[] encodeKey(int shardId) {
    return StoreKeys.encodeMetadataKey(shardId, DIRECTORY + "/state");
  }
}
