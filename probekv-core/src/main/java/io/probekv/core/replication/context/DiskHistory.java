package io.probekv.core.replication.context;

import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.RaftMessage.ForkPoint;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the loops of one server know of its disks: which incarnations the current one has claimed,
 * and how much of each log a lost one may have applied.
 */
public final class DiskHistory {
  private final Map<Integer, Long> lostIndexesByGroup = new TreeMap<>();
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
   * Notes that no lost disk of this server has applied an entry of the group after {@code index}.
   */
  public synchronized void setLostIndex(int groupId, long index) {
    lostIndexesByGroup.put(groupId, index);
  }

  /** Returns whether a lost disk of this server may have held the child of {@code forkPoint}. */
  public synchronized boolean mayHaveForkedOnLostDisk(ForkPoint forkPoint) {
    return forkPoint.index()
        <= lostIndexesByGroup.getOrDefault(forkPoint.parentGroupId(), Long.MAX_VALUE);
  }
}
