package io.probekv.core.replication.format;

import io.probekv.protocol.peer.Exclusion;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage.ForkPoint;
import io.probekv.protocol.peer.RaftMessage.Removed;
import io.probekv.protocol.peer.TermLeader;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Since;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link HardState} that describes what preceded the current replica.
 *
 * @param removal the tombstone that this replica has replaced, until its recovery has finished
 * @param ownIncarnations the earlier incarnations of this disk, oldest first, which members may
 *     still have as their record
 * @param forkPoint the origin of the group, as a member has reported it
 * @param learnerVoteTerm the last term in which this server may have voted for a candidate whose
 *     promotion it did not know to be committed, or 0
 * @param listedCopy reserved
 * @param exclusions the records that this replica has authored or held under release 1.2.0
 * @param termLeaders the leaders of the latest terms, newest first
 */
public record ReplicaHistory(
    @Nullable Removed removal,
    List<Incarnation> ownIncarnations,
    @Nullable ForkPoint forkPoint,
    @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true) long learnerVoteTerm,
    @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true)
        @Nullable ListedCopy listedCopy,
    @Since(ClusterVersions.THIRD) List<Exclusion> exclusions,
    @Since(value = ClusterVersions.FOURTH, ignorable = true) List<TermLeader> termLeaders) {
  /** Reserved: what the {@code accept-loss} of release 1.1.0 had offered. */
  public record ListedCopy(LogPosition position, long timestamp) {}

  static final ReplicaHistory EMPTY =
      new ReplicaHistory(null, List.of(), null, 0, null, List.of(), List.of());

  /** After a recovery, only a member that took no part in it has an earlier incarnation. */
  private static final int RETAINED_INCARNATION_COUNT = 8;

  public ReplicaHistory withForkPoint(ForkPoint point) {
    return new ReplicaHistory(
        removal, ownIncarnations, point, learnerVoteTerm, listedCopy, exclusions, termLeaders);
  }

  public ReplicaHistory withLearnerVoteTerm(long term) {
    return new ReplicaHistory(
        removal, ownIncarnations, forkPoint, term, listedCopy, exclusions, termLeaders);
  }

  public ReplicaHistory withExclusions(List<Exclusion> records) {
    return new ReplicaHistory(
        removal, ownIncarnations, forkPoint, learnerVoteTerm, listedCopy, records, termLeaders);
  }

  public ReplicaHistory withTermLeaders(List<TermLeader> leaders) {
    return new ReplicaHistory(
        removal, ownIncarnations, forkPoint, learnerVoteTerm, listedCopy, exclusions, leaders);
  }

  /** Omits what ends with the replica's log. */
  ReplicaHistory withoutLog() {
    return withExclusions(List.of()).withTermLeaders(List.of());
  }

  ReplicaHistory withRemoval(@Nullable Removed newRemoval) {
    return new ReplicaHistory(
        newRemoval,
        ownIncarnations,
        forkPoint,
        learnerVoteTerm,
        listedCopy,
        exclusions,
        termLeaders);
  }

  ReplicaHistory withOwnIncarnation(Incarnation incarnation) {
    return new ReplicaHistory(
        removal,
        Stream.concat(ownIncarnations.stream(), Stream.of(incarnation)).toList(),
        forkPoint,
        learnerVoteTerm,
        listedCopy,
        exclusions,
        termLeaders);
  }

  ReplicaHistory withRecoveryFinished() {
    int excessCount = Math.max(0, ownIncarnations.size() - RETAINED_INCARNATION_COUNT);
    return new ReplicaHistory(
        null,
        ownIncarnations.stream().skip(excessCount).toList(),
        forkPoint,
        learnerVoteTerm,
        null,
        exclusions,
        termLeaders);
  }
}
