package io.probekv.core.replication;

import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Fixed;
import org.jspecify.annotations.Nullable;

/**
 * A replica's small durable state in the log.
 *
 * @param votedFor a server id, 0 before the first vote, or {@link #NO_VOTE_LEFT}
 * @param continuityId the disk's continuity id when the replica last finished recovery
 * @param hasLostData whether the replica must recover whatever the continuity id says
 * @param recoveredIndex the last log index when recovery finished; a lost disk may have applied
 *     entries up to it
 * @param tombstone set once the replica is removed
 */
record HardState(
    int version,
    long term,
    int votedFor,
    @Fixed long continuityId,
    boolean hasLostData,
    long recoveredIndex,
    RaftMessage.@Nullable Removed tombstone) {
  /** The replica may have voted in this term before it lost its disk. No server has this id. */
  static final int NO_VOTE_LEFT = Integer.MAX_VALUE;

  private static final int VERSION = 1;
  private static final Codec<HardState> CODEC = Codec.of(HardState.class);
  static final HardState INITIAL = new HardState(VERSION, 0, 0, 0, false, 0, null);

  static HardState decode(byte[] bytes) {
    return StoredFormats.decodeVersioned(CODEC, VERSION, "hard state", bytes);
  }

  byte[] encode() {
    return CODEC.encode(this);
  }

  HardState withVote(long newTerm, int candidateId) {
    return new HardState(
        version, newTerm, candidateId, continuityId, hasLostData, recoveredIndex, null);
  }

  HardState withLostData() {
    return new HardState(version, term, votedFor, 0, true, recoveredIndex, null);
  }

  HardState withRecoveryFinished(long currentContinuityId, long lastIndex) {
    return new HardState(version, term, NO_VOTE_LEFT, currentContinuityId, false, lastIndex, null);
  }

  HardState withTombstone(RaftMessage.Removed removal) {
    return new HardState(version, term, NO_VOTE_LEFT, 0, true, 0, removal);
  }
}
