package io.probekv.core.legacy;

import io.probekv.core.replication.format.HardState;
import io.probekv.core.replication.format.ReplicaRecord;
import io.probekv.core.storage.KeyRange;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Fixed;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the replication records of stored format 1. */
public final class ReplicaFormat1 {
  private static final Codec<StoredMembership> MEMBERSHIP_CODEC = Codec.of(StoredMembership.class);
  private static final Codec<StoredHardState> HARD_STATE_CODEC = Codec.of(StoredHardState.class);
  private static final Codec<StoredRecord> RECORD_CODEC = Codec.of(StoredRecord.class);

  /** A joint membership lists the staying voters first, and its third voter as a learner too. */
  record StoredMembership(long index, List<Integer> voters, List<Integer> learners) {
    Membership convert() {
      boolean isJoint = voters.size() == 4 && learners.contains(voters.get(2));
      return new Membership(
          index,
          voters,
          learners.stream().filter(id -> !voters.contains(id)).toList(),
          isJoint ? List.copyOf(voters.subList(0, 2)) : List.of());
    }
  }

  record StoredTombstone(int groupId, long commitIndex, StoredMembership membership) {}

  record StoredHardState(
      int version,
      long term,
      int votedFor,
      @Fixed long continuityId,
      boolean hasLostData,
      long recoveredIndex,
      @Nullable StoredTombstone tombstone) {}

  record StoredRecord(
      int version,
      int groupId,
      LogPosition applied,
      StoredMembership membership,
      @Fixed long creationContinuityId,
      @Nullable List<KeyRange> partialRanges) {}

  private ReplicaFormat1() {}

  public static Membership decodeMembership(byte[] bytes) {
    return MEMBERSHIP_CODEC.decode(bytes).convert();
  }

  public static HardState decodeHardState(byte[] bytes) {
    StoredHardState old = HARD_STATE_CODEC.decode(bytes);
    StoredTombstone tombstone = old.tombstone();
    return new HardState(
        HardState.VERSION,
        old.term(),
        old.votedFor(),
        old.continuityId(),
        old.hasLostData(),
        old.recoveredIndex(),
        0,
        List.of(),
        tombstone == null
            ? null
            : new RaftMessage.Removed(
                tombstone.groupId(), tombstone.commitIndex(), tombstone.membership().convert()),
        null);
  }

  public static ReplicaRecord decodeRecord(byte[] bytes) {
    StoredRecord old = RECORD_CODEC.decode(bytes);
    return new ReplicaRecord(
        ReplicaRecord.VERSION,
        old.groupId(),
        old.applied(),
        old.membership().convert(),
        old.creationContinuityId(),
        null,
        List.of(),
        old.partialRanges(),
        null,
        false);
  }
}
