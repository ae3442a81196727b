package io.probekv.core.replication.context;

import io.probekv.protocol.peer.RaftMessage.ForkPoint;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * What the loops of one server know of its earlier disks: their incarnation numbers, and how much
 * of each log a lost disk may have applied.
 */
public final class DiskHistory {
  private final Map<Integer, Long> lostIndexesByGroup = new TreeMap<>();
  private long highestStoredIncarnationNumber;
  private boolean isLoaded;

  /** Notes that all hosts have added their stored incarnation numbers. */
  public synchronized void markLoaded() {
    isLoaded = true;
  }

  /** Notes the number of one of this server's incarnations that a host found at its start. */
  public synchronized void addStoredIncarnationNumber(long number) {
    highestStoredIncarnationNumber = Math.max(highestStoredIncarnationNumber, number);
  }

  /** Returns the highest of those numbers, once all hosts have started. */
  public synchronized OptionalLong findHighestStoredIncarnationNumber() {
    return isLoaded ? OptionalLong.of(highestStoredIncarnationNumber) : OptionalLong.empty();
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
