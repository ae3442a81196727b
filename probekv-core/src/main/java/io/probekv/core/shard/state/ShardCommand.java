package io.probekv.core.shard.state;

import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.legacy.ShardFormat1;
import io.probekv.core.legacy.ShardFormat2;
import io.probekv.core.replication.ForkIncarnations;
import io.probekv.core.shard.data.RetainedSnapshot;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.control.ChangeBatch;
import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.control.WriteMode;
import io.probekv.protocol.peer.LogicalWrites;
import io.probekv.protocol.peer.Vote;
import io.probekv.protocol.snapshot.SnapshotCatalog;
import io.probekv.protocol.stripe.StripedKey;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import io.probekv.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record in a shard's replicated log. */
public sealed interface ShardCommand {
  /** One log entry: the commands of one loop turn. */
  record Batch(int formatVersion, List<ShardCommand> commands) {
    public static final Codec<Batch> CODEC = Codec.of(Batch.class);

    public Batch {
      if (formatVersion != ShardFormat2.VERSION) {
        ShardMetadata.requireKnownVersion(formatVersion);
      }
    }

    public Batch(List<ShardCommand> commands) {
      this(ShardMetadata.FORMAT_VERSION, commands);
    }

    /** Decodes a log entry of this or an earlier format. Its prepares share {@code entry}. */
    public static Batch decodeEntry(byte[] entry) {
      return ShardFormat1.hasVersion(entry)
          ? ShardFormat1.decodeBatch(entry)
          : ShardFormat2.upgradeBatch(CODEC.decode(new WireReader(entry).shareBuffer()));
    }
  }

  /**
   * This shard's part of a transaction.
   *
   * @param timestamp the shard's clock when it had granted every lock
   * @param shardTime where the TTLs of {@code writes} start, or {@link #NO_SHARD_TIME} without any
   * @param writes puts and deletes under exclusive locks, and adds under add locks
   * @param replacements the results of adds under exclusive locks
   * @param readKeys keys that are locked and not written
   * @param dependencies earlier prepares whose writes it read or replaces; it commits only after
   *     them
   * @param lossEpoch that of the leader that logged it. Only adds to stripes with epoch sums, which
   *     need cluster version 2, apply differently by it.
   */
  @Tag(0)
  record Prepare(
      TxnId txnId,
      @Fixed long age,
      @Fixed long startTimestamp,
      @Fixed long timestamp,
      long shardTime,
      int[] participants,
      WriteList writes,
      List<Replacement> replacements,
      List<Key> readKeys,
      List<TxnId> dependencies,
      @Since(value = ClusterVersions.SECOND, ignorable = true) long lossEpoch)
      implements ShardCommand {
    public static final long NO_SHARD_TIME = 0;

    /** Returns whether applying this record commits the transaction. */
    public boolean isCommit() {
      return participants.length == 1 && dependencies.isEmpty();
    }

    /**
     * Returns this prepare without the dependency {@code writerId}, and ordered after its commit.
     */
    Prepare resolveDependency(TxnId writerId, long commitTimestamp) {
      List<TxnId> remaining = new ArrayList<>(dependencies);
      remaining.remove(writerId);
      return copyWith(Math.max(timestamp, commitTimestamp + 1), writes, remaining);
    }

    /** Returns this prepare without a reference to its log entry. */
    @SuppressWarnings("ReferenceEquality") // A detached list returns itself.
    Prepare detachEntry() {
      WriteList detached = writes.detachBuffer();
      return detached == writes ? this : copyWith(timestamp, detached, dependencies);
    }

    private Prepare copyWith(long newTimestamp, WriteList newWrites, List<TxnId> newDependencies) {
      return new Prepare(
          txnId,
          age,
          startTimestamp,
          newTimestamp,
          shardTime,
          participants,
          newWrites,
          replacements,
          readKeys,
          newDependencies,
          lossEpoch);
    }
  }

  /** A counter's new value, and the expiry time that it keeps. */
  record Replacement(Key key, byte[] value, long expiry) {}

  /** The commit timestamp of a prepared transaction, or {@code ShardMessage.ABORTED}. */
  @Tag(1)
  record Outcome(TxnId txnId, @Fixed long commitTimestamp) implements ShardCommand {}

  /** This shard has not prepared the transaction and never will. */
  @Tag(2)
  record Fence(TxnId txnId, @Fixed long startTimestamp, Vote.Refused vote)
      implements ShardCommand {}

  /**
   * Refuses every prepare that arrives later and started before {@code timestamp}, which replaces
   * their fences.
   */
  @Tag(3)
  record RaiseMinStartTimestamp(@Fixed long timestamp) implements ShardCommand {}

  /**
   * Lets leaders serve snapshots up to {@code timestamp}. A later leader's clock starts there.
   *
   * @param clockReading that command, in entries that were logged at cluster version 1
   */
  @Tag(4)
  record RaiseMaxReadTimestamp(
      @Fixed long timestamp,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true)
          @Nullable ServedSlots servedSlots,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true)
          @Nullable ClockReading clockReading)
      implements ShardCommand {
    public RaiseMaxReadTimestamp(long timestamp) {
      this(timestamp, null, null);
    }
  }

  /**
   * No shard needs the outcome of a transaction that started before {@code timestamp}, unless it
   * has one of these participants or start timestamps.
   */
  @Tag(5)
  record Forget(@Fixed long timestamp, int[] unresponsiveShardIds, long[] unresolvedStartTimestamps)
      implements ShardCommand {}

  /** Moves the slots from {@code splitSlot} on, in which nothing is locked, to a new shard. */
  @Tag(6)
  record Split(
      int splitSlot,
      int childShardId,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true)
          @Nullable ForkIncarnations incarnations)
      implements ShardCommand {
    public Split(int splitSlot, int childShardId) {
      this(splitSlot, childShardId, null);
    }
  }

  /**
   * Expires the keys that {@code cutoff} covers.
   *
   * @param repeatsLockedValues whether its locked values are omitted, and equal the previous
   *     cutoff's
   */
  @Tag(8)
  record Expire(ExpiryCutoff cutoff, @Since(ClusterVersions.SECOND) boolean repeatsLockedValues)
      implements ShardCommand {
    public Expire(ExpiryCutoff cutoff) {
      this(cutoff, false);
    }
  }

  /** Occurs only in entries of format 2, and is decoded as an {@link Expire}. */
  @Tag(7)
  record Format2Expire(ShardFormat2.Cutoff cutoff) implements ShardCommand {}

  /** Sets the change feed's retention, or renews the lease {@code leaseId}. 0 removes either. */
  @Tag(16)
  record SetFeedRetention(
      @Fixed long timestamp,
      @Fixed long leaseId,
      long retentionMs,
      @Since(value = ClusterVersions.THIRD, ignorable = true) long savedTimestamp,
      @Since(ClusterVersions.FOURTH) long userId)
      implements ShardCommand {}

  /**
   * Every later prepare has a timestamp above {@code timestamp}.
   *
   * @param suspendsRetention whether a consumer has reported that the feed waits for some shard
   */
  @Tag(17)
  record CloseTimestamp(
      @Fixed long timestamp,
      @Since(value = ClusterVersions.SECOND, ignorable = true) boolean suspendsRetention)
      implements ShardCommand {}

  /**
   * Tells the change feed what the client wrote. The prepare follows, unless it was logged before
   * the recording began.
   */
  @Tag(18)
  record DescribePrepare(TxnId txnId, LogicalWrites writes) implements ShardCommand {}

  /** Starts to retain {@code snapshot}. Every commit at or before its timestamp precedes this. */
  @Tag(19)
  record StartSnapshot(RetainedSnapshot snapshot) implements ShardCommand {}

  /** Gives {@code snapshot} its stored {@code values} of the keys that changed before its start. */
  @Tag(20)
  record CompleteSnapshot(RetainedSnapshot snapshot, List<Key> keys, List<byte @Nullable []> values)
      implements ShardCommand {}

  /** Ends the retention of the snapshot {@code id}. */
  @Tag(21)
  record DropSnapshot(@Fixed long id) implements ShardCommand {}

  /** Restarts the lease of the snapshot {@code id} for later leaders. */
  @Tag(41)
  @Since(ClusterVersions.SECOND)
  record RenewSnapshotLease(@Fixed long id) implements ShardCommand {}

  /**
   * The leader's two clocks when it proposed this entry, which it starts. It tells the feed how
   * much of a gap between timestamps counted against TTLs.
   */
  @Tag(30)
  @Since(ClusterVersions.SECOND)
  record ClockReading(@Fixed long timestamp, long shardTime) implements ShardCommand {}

  /**
   * Records that every member has logged the listing of {@code stripes}, so credits may use them.
   */
  @Tag(40)
  @Since(ClusterVersions.SECOND)
  record ConfirmStripes(List<StripedKey> stripes) implements ShardCommand {}

  /** Starts and drops named snapshots, unless the shard has a newer catalog. */
  @Tag(60)
  @Since(ClusterVersions.THIRD)
  record SetSnapshotCatalog(SnapshotCatalog catalog) implements ShardCommand {}

  /** A command that {@link ControlState} applies. */
  sealed interface Control extends ShardCommand {}

  /** {@code timestamp} is a reading of the leader's clock. */
  @Tag(50)
  @Since(ClusterVersions.THIRD)
  record SetWriteMode(WriteMode mode, @Fixed long timestamp) implements Control {}

  @Tag(51)
  @Since(ClusterVersions.THIRD)
  record StageChanges(ChangeBatch changes) implements Control {}

  /**
   * Takes a later version of a standby's control.
   *
   * @param timestamp after every timestamp in {@code control}; the vote if that opens a round
   * @param shardTime where the TTLs of a round that it commits start, as in a {@link Prepare}
   */
  @Tag(52)
  @Since(ClusterVersions.THIRD)
  record SyncStandby(StandbyControl control, @Fixed long timestamp, long shardTime)
      implements Control {}

  /** The TTLs of all loads count from {@code shardTime}, until the shard accepts writes again. */
  @Tag(53)
  @Since(ClusterVersions.FOURTH)
  record SetLoadStartTime(long shardTime) implements Control {}

  /** Reserved: release 1.1.0 logged it after an accepted loss. */
  record ServedSlots(long lossEpoch, int endSlot) {}
}
