package io.probekv.core.replication.format;

import io.probekv.core.legacy.ReplicaFormat1;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's small durable state in the log.
 *
 * @param votedFor a server id, 0 before the first vote, or {@link #NO_VOTE_LEFT}
 * @param continuityId the disk's continuity id when the replica last finished recovery
 * @param hasLostData whether the replica must recover whatever the continuity id says
 * @param recoveredIndex the last log index when recovery finished; a lost disk may have applied
 *     entries up to it
 * @param lostIndex the same for the last recovery from a disk that was not intact
 * @param incarnations the newest known one of each server that has ever recovered in this group
 * @param tombstone set once the replica is removed
 * @param history null if it is empty; see {@link #getHistory}
 */
public record HardState(
    int version,
    long term,
    int votedFor,
    @Fixed long continuityId,
    boolean hasLostData,
    long recoveredIndex,
    long lostIndex,
    List<Incarnation> incarnations,
    RaftMessage.@Nullable Removed tombstone,
    @Since(value = ClusterVersions.SECOND, ignorable = true) @Nullable ReplicaHistory history) {
  /** The replica may have voted in this term before it lost its disk. No server has this id. */
  static final int NO_VOTE_LEFT = Integer.MAX_VALUE;

  public static final int VERSION = 2;
  private static final Codec<HardState> CODEC = Codec.of(HardState.class);
  private static final Comparator<RaftMessage.Removed> REMOVAL_ORDER =
      Comparator.comparingLong(RaftMessage.Removed::lossEpoch)
          .thenComparingLong(removal -> removal.membership().index());
  public static final HardState INITIAL =
      new HardState(VERSION, 0, 0, 0, false, 0, 0, List.of(), null, null);

  public static HardState decode(byte[] bytes) {
    return StoredFormats.readVersion(CODEC, bytes) == 1
        ? ReplicaFormat1.decodeHardState(bytes)
        : StoredFormats.decodeVersioned(CODEC, VERSION, "hard state", bytes);
  }

  public byte[] encode() {
    return CODEC.encode(this);
  }

  public @Nullable Incarnation findIncarnation(int serverId) {
    for (Incarnation incarnation : incarnations) {
      if (incarnation.serverId() == serverId) {
        return incarnation;
      }
    }
    return null;
  }

  public ReplicaHistory getHistory() {
    return history == null ? ReplicaHistory.EMPTY : history;
  }

  public HardState withHistory(ReplicaHistory newHistory) {
    return new HardState(
        version,
        term,
        votedFor,
        continuityId,
        hasLostData,
        recoveredIndex,
        lostIndex,
        incarnations,
        tombstone,
        newHistory);
  }

  /** Makes {@code claim} its server's incarnation, and adds the previous one to the history. */
  public HardState withClaim(Incarnation claim) {
    Incarnation previous = findIncarnation(claim.serverId());
    return previous == null || previous.continuityId() == claim.continuityId()
        ? withIncarnation(claim)
        : withIncarnation(claim).withHistory(getHistory().withOwnIncarnation(previous));
  }

  public HardState withVote(long newTerm, int candidateId) {
    return new HardState(
        version,
        newTerm,
        candidateId,
        continuityId,
        hasLostData,
        recoveredIndex,
        lostIndex,
        incarnations,
        null,
        history);
  }

  /** Adds those of {@code others} that have a higher number than the server's known one. */
  public HardState withIncarnations(List<Incarnation> others) {
    return withNewestIncarnations(Stream.concat(incarnations.stream(), others.stream()).toList());
  }

  /** Adds {@code incarnation}, unless the server's known one has a higher number. */
  public HardState withIncarnation(Incarnation incarnation) {
    return withNewestIncarnations(
        Stream.concat(Stream.of(incarnation), incarnations.stream()).toList());
  }

  /** Keeps the first of each server's {@code candidates} that has the highest number. */
  private HardState withNewestIncarnations(List<Incarnation> candidates) {
    Map<Integer, Incarnation> newest = new TreeMap<>();
    for (Incarnation added : candidates) {
      newest.merge(
          added.serverId(),
          added,
          BinaryOperator.maxBy(Comparator.comparingLong(Incarnation::number)));
    }
    return new HardState(
        version,
        term,
        votedFor,
        continuityId,
        hasLostData,
        recoveredIndex,
        lostIndex,
        List.copyOf(newest.values()),
        tombstone,
        history);
  }

  public HardState withLostData() {
    return new HardState(
        version,
        term,
        votedFor,
        continuityId,
        true,
        recoveredIndex,
        lostIndex,
        incarnations,
        null,
        history);
  }

  public HardState withRecoveryFinished(
      long currentContinuityId, long lastIndex, boolean wasIntact) {
    return new HardState(
        version,
        term,
        NO_VOTE_LEFT,
        currentContinuityId,
        false,
        lastIndex,
        wasIntact ? lostIndex : lastIndex,
        incarnations,
        null,
        getHistory().withRecoveryFinished());
  }

  /**
   * Returns a tombstone with the newer of {@code removal} and the history's removal.
   *
   * @param provenContinuityId the disk's continuity id, or 0 if the replica is recovering
   */
  public HardState withTombstone(RaftMessage.Removed removal, long provenContinuityId) {
    RaftMessage.Removed previous = getHistory().removal();
    RaftMessage.Removed newest =
        previous != null && REMOVAL_ORDER.compare(previous, removal) > 0 ? previous : removal;
    return new HardState(
        version,
        term,
        NO_VOTE_LEFT,
        provenContinuityId,
        true,
        recoveredIndex,
        lostIndex,
        incarnations,
        newest,
        getHistory().withRemoval(null).withoutLog());
  }

  /** Returns what a new replica of the group on this server must keep. */
  public HardState toInitialState() {
    ReplicaHistory kept = history == null ? null : history.withoutLog();
    return new HardState(
        version,
        0,
        0,
        0,
        hasLostData,
        0,
        0,
        incarnations,
        null,
        tombstone == null ? kept : getHistory().withRemoval(tombstone));
  }
}
