package io.probekv.core.replication.context;

import io.probekv.core.replication.LossEpochs;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.RaftMessage.Fork;
import io.probekv.protocol.peer.RaftMessage.ForkPoint;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the loops of one server know of its disks: which incarnations the current one has claimed,
 * and how much of each log a lost one may have applied.
 */
public final class DiskHistory {
  /** The arguments of {@link #setForkLimits}, as versions of {@link LossEpochs}. */
  private record ForkLimits(@Nullable ForkPoint origin, long lostVersion, long unprovenVersion) {}

  private static final ForkLimits UNKNOWN_LIMITS =
      new ForkLimits(null, Long.MAX_VALUE, Long.MAX_VALUE);

  private final Map<Integer, ForkLimits> forkLimitsByGroup = new TreeMap<>();
  private final Map<Long, Long> highestNumbersByContinuityId = new HashMap<>();
  private boolean isLoaded;

  /** Notes that all hosts have added their stored incarnations. */
  public synchronized void markLoaded() {
    isLoaded = true;
  }

  public synchronized boolean isLoaded() {
    return isLoaded;
  }

  /** Notes one of this server's incarnations that a host found at its start. */
  public synchronized void addStoredIncarnation(Incarnation incarnation) {
    highestNumbersByContinuityId.merge(incarnation.continuityId(), incarnation.number(), Math::max);
  }

  /**
   * Returns whether this disk claimed {@code incarnation} before this start. The claim may be in
   * any group, because a member's replica inherits the records of its parent.
   */
  public synchronized boolean hasClaimed(Incarnation incarnation) {
    return incarnation.number()
        <= highestNumbersByContinuityId.getOrDefault(incarnation.continuityId(), 0L);
  }

  /**
   * Notes which entries of a group, now in {@code term}, are later than this server's disk faults.
   *
   * @param origin the limits prove nothing about a log that an earlier fork of the group began
   * @param lostIndex no lost disk has applied an entry after it
   * @param unprovenIndex the disk is proven current since before any entry after it committed
   */
  public synchronized void setForkLimits(
      int groupId, @Nullable ForkPoint origin, long term, long lostIndex, long unprovenIndex) {
    long minVersion = origin == null ? 0 : LossEpochs.encodeVersion(origin.term(), 0);
    forkLimitsByGroup.put(
        groupId,
        new ForkLimits(
            origin,
            Math.max(minVersion, encodeLimit(term, lostIndex)),
            Math.max(minVersion, encodeLimit(term, unprovenIndex))));
  }

  /** After an accepted loss, a fault may be later than any entry of the earlier epochs. */
  private static long encodeLimit(long term, long index) {
    return index == 0 ? 0 : LossEpochs.encodeVersion(term, index);
  }

  /** Returns whether a lost disk of this server may have held the child of {@code forkPoint}. */
  public synchronized boolean mayHaveForkedOnLostDisk(ForkPoint forkPoint) {
    return !isProvenSince(forkPoint)
        && LossEpochs.encodeVersion(forkPoint.term(), forkPoint.index())
            <= getLimits(forkPoint.parentGroupId(), forkPoint).lostVersion();
  }

  /** Returns whether this disk provably has all that the server wrote since {@code forkPoint}. */
  public synchronized boolean isProvenSince(ForkPoint forkPoint) {
    return forkPoint
        .streamForks()
        .anyMatch(
            fork ->
                LossEpochs.encodeVersion(fork.term(), fork.index())
                    > getLimits(fork.parentGroupId(), forkPoint).unprovenVersion());
  }

  /**
   * A group that was forked after a loss may have been forked before, and that log may have had the
   * same epochs. So its limits hold only if {@code descendant} comes from the same fork.
   */
  private ForkLimits getLimits(int groupId, ForkPoint descendant) {
    ForkLimits limits = forkLimitsByGroup.getOrDefault(groupId, UNKNOWN_LIMITS);
    ForkPoint origin = limits.origin();
    return origin == null
            || !LossEpochs.isAfterLoss(origin.term())
            || descendant
                .ancestors()
                .contains(new Fork(origin.parentGroupId(), origin.index(), origin.term()))
        ? limits
        : UNKNOWN_LIMITS;
  }
}
