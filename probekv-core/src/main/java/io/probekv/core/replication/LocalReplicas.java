package io.probekv.core.replication;

import io.probekv.core.runtime.Loop;
import io.probekv.core.storage.KeyRange;
import io.probekv.protocol.peer.RaftMessage.ForkPoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link ReplicaHost}s of one server share: each other's addresses, their incarnation
 * numbers, the key ranges in use, and how much of each log a lost disk may have applied.
 *
 * <p>A lagging parent and the child of its split would write the same store keys, so a replica
 * claims its ranges before it accepts a snapshot. No method is on the path of a transaction.
 */
public final class LocalReplicas {
  private final Map<Integer, ReplicaHost> startedHosts = new TreeMap<>();
  private final Map<Object, List<KeyRange>> claimsByOwner = new LinkedHashMap<>();
  private final Map<Integer, Long> lostIndexesByGroup = new TreeMap<>();
  private boolean areAllHostsStarted;
  private long highestStoredIncarnationNumber;

  /** Notes the number of one of this server's incarnations that a host found at its start. */
  synchronized void addStoredIncarnationNumber(long number) {
    highestStoredIncarnationNumber = Math.max(highestStoredIncarnationNumber, number);
  }

  /** Returns the highest of those numbers, once all hosts have started. */
  synchronized OptionalLong findHighestStoredIncarnationNumber() {
    return areAllHostsStarted
        ? OptionalLong.of(highestStoredIncarnationNumber)
        : OptionalLong.empty();
  }

  /**
   * Notes that no lost disk of this server has applied an entry of the group after {@code index}.
   */
  synchronized void setLostIndex(int groupId, long index) {
    lostIndexesByGroup.put(groupId, index);
  }

  /** Returns whether a lost disk of this server may have held the child of {@code forkPoint}. */
  synchronized boolean mayHaveForkedOnLostDisk(ForkPoint forkPoint) {
    return forkPoint.index()
        <= lostIndexesByGroup.getOrDefault(forkPoint.parentGroupId(), Long.MAX_VALUE);
  }

  /** Registers a host whose stored replicas have all claimed their ranges. */
  synchronized void registerHost(Loop loop, ReplicaHost host) {
    startedHosts.put(loop.getLoopIndex(), host);
    areAllHostsStarted = startedHosts.size() == loop.getLoopCount();
    if (areAllHostsStarted) {
      startedHosts.forEach(
          (loopIndex, started) -> loop.runOnLoop(loopIndex, started::startRecoveries));
    }
  }

  synchronized @Nullable ReplicaHost findHost(int loopIndex) {
    return startedHosts.get(loopIndex);
  }

  /** Replaces the claim of {@code owner}, whose data already occupies {@code ranges}. */
  synchronized void setClaim(Object owner, List<KeyRange> ranges) {
    claimsByOwner.put(owner, ranges);
  }

  synchronized void releaseClaim(Object owner) {
    claimsByOwner.remove(owner);
  }

  /** Returns whether {@code ranges} are known to overlap no claim except that of {@code owner}. */
  synchronized boolean canClaim(@Nullable Object owner, List<KeyRange> ranges) {
    if (!areAllHostsStarted) {
      return false;
    }
    for (Map.Entry<Object, List<KeyRange>> claim : claimsByOwner.entrySet()) {
      if (!claim.getKey().equals(owner) && hasOverlap(claim.getValue(), ranges)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Adds {@code ranges} to the claim of {@code owner}, unless they overlap another owner's claim.
   */
  synchronized boolean tryExtendClaim(Object owner, List<KeyRange> ranges) {
    if (!canClaim(owner, ranges)) {
      return false;
    }
    List<KeyRange> extended = new ArrayList<>(claimsByOwner.getOrDefault(owner, List.of()));
    extended.addAll(ranges);
    claimsByOwner.put(owner, extended);
    return true;
  }

  private static boolean hasOverlap(List<KeyRange> claimed, List<KeyRange> requested) {
    for (KeyRange left : claimed) {
      for (KeyRange right : requested) {
        if (Arrays.compareUnsigned(left.start(), right.end()) < 0
            && Arrays.compareUnsigned(right.start(), left.end()) < 0) {
          return true;
        }
      }
    }
    return false;
  }
}
