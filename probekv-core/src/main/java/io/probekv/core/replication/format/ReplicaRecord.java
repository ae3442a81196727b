package io.probekv.core.replication.format;

import io.probekv.core.legacy.ReplicaFormat1;
import io.probekv.core.replication.CopyEditor.SkippedSplit;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoreWriter;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage.ForkPoint;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the store holds of a replica. It is written atomically with the state that it describes.
 *
 * @param applied the last entry that the stored state includes
 * @param creationContinuityId the disk's continuity id if the replica was created with its group,
 *     or 0
 * @param forkPoint null unless this replica was forked from a local parent
 * @param inheritedIncarnations what that parent had recorded
 * @param partialRanges null if the state is complete; otherwise the ranges that a snapshot has
 *     partly filled
 * @param retainedCopy set if {@code partialRanges} hold a consistent state that may be outdated
 * @param isCopyAccepted reserved
 */
public record ReplicaRecord(
    int version,
    int groupId,
    LogPosition applied,
    Membership membership,
    @Fixed long creationContinuityId,
    @Nullable ForkPoint forkPoint,
    List<Incarnation> inheritedIncarnations,
    @Nullable List<KeyRange> partialRanges,
    @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true)
        @Nullable RetainedCopy retainedCopy,
    @Since(value = ClusterVersions.SECOND, section = 3) boolean isCopyAccepted) {
  /**
   * A state that is kept in case it is the last one. Only an accepted loss puts it to use.
   *
   * @param appliedIndex the last local entry that it includes, committed or not
   * @param timestamp orders the copies of one group; 0 until the local log has been applied
   * @param splits those of the applied entries
   */
  public record RetainedCopy(long appliedIndex, long timestamp, List<SkippedSplit> splits) {}

  public static final int VERSION = 2;
  private static final Codec<ReplicaRecord> CODEC = Codec.of(ReplicaRecord.class);

  /** No group has this id, so records are outside every snapshot and one scan lists them. */
  private static final int DIRECTORY_GROUP_ID = -1;

  private static final String DIRECTORY = "replica";

  /**
   * A group's initial state counts as entry 1, so that it is more up to date than an empty replica.
   */
  public static ReplicaRecord createInitial(
      int groupId, long term, Membership membership, long continuityId) {
    return new ReplicaRecord(
        VERSION,
        groupId,
        new LogPosition(term, 1),
        membership.withIndex(1),
        continuityId,
        null,
        List.of(),
        null,
        null,
        false);
  }

  public static ReplicaRecord createEmpty(int groupId) {
    return new ReplicaRecord(
        VERSION,
        groupId,
        LogPosition.EMPTY,
        Membership.UNKNOWN,
        0,
        null,
        List.of(),
        List.of(),
        null,
        false);
  }

  public static List<ReplicaRecord> readAll(Store store) {
    List<ReplicaRecord> records = new ArrayList<>();
    try (StoreView view = store.openView()) {
      view.scan(
          StoreKeys.getMetadataRange(DIRECTORY_GROUP_ID, DIRECTORY),
          (key, value) -> records.add(decode(value)));
    }
    return records;
  }

  static ReplicaRecord decode(byte[] bytes) {
    return StoredFormats.readVersion(CODEC, bytes) == 1
        ? ReplicaFormat1.decodeRecord(bytes)
        : StoredFormats.decodeVersioned(CODEC, VERSION, "replica record", bytes);
  }

  public static byte[] encodeKey(int groupId) {
    return StoreKeys.encodeMetadataKey(DIRECTORY_GROUP_ID, DIRECTORY + "/" + groupId);
  }

  public void writeTo(StoreWriter writer) {
    writer.put(encodeKey(groupId), CODEC.encode(this));
  }

  /** Returns 0 only without a retained copy. */
  public long getRetainedTimestamp() {
    return retainedCopy == null ? 0 : Math.max(1, retainedCopy.timestamp());
  }

  public boolean isEmpty() {
    return applied.index() == 0 && retainedCopy == null;
  }

  public ReplicaRecord withCompleteState(LogPosition position, Membership appliedMembership) {
    return new ReplicaRecord(
        version,
        groupId,
        position,
        appliedMembership,
        creationContinuityId,
        forkPoint,
        inheritedIncarnations,
        null,
        null,
        false);
  }

  public ReplicaRecord withPartialState(List<KeyRange> ranges) {
    return withPartialState(ranges, null);
  }

  public ReplicaRecord withPartialState(List<KeyRange> ranges, @Nullable RetainedCopy copy) {
    return new ReplicaRecord(
        version,
        groupId,
        applied,
        membership,
        creationContinuityId,
        forkPoint,
        inheritedIncarnations,
        ranges,
        copy,
        false);
  }

  public ReplicaRecord withParent(ForkPoint point, List<Incarnation> parentIncarnations) {
    return new ReplicaRecord(
        version,
        groupId,
        applied,
        membership,
        creationContinuityId,
        point,
        parentIncarnations,
        partialRanges,
        retainedCopy,
        isCopyAccepted);
  }
}
