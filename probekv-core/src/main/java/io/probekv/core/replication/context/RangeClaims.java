package io.probekv.core.replication.context;

import io.probekv.core.storage.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The key ranges that the replicas of one server use, on all of its loops.
 *
 * <p>A lagging parent and the child of its split would write the same store keys, so a replica
 * claims its ranges before it accepts a snapshot. No method is on the path of a transaction.
 */
public final class RangeClaims {
  private final Map<Object, List<KeyRange>> claimsByOwner = new LinkedHashMap<>();
  private boolean isLoaded;

  /** Permits new claims, once the stored replicas of all loops have claimed their ranges. */
  public synchronized void markLoaded() {
    isLoaded = true;
  }

  /** Replaces the claim of {@code owner}, whose data already occupies {@code ranges}. */
  public synchronized void setClaim(Object owner, List<KeyRange> ranges) {
    claimsByOwner.put(owner, ranges);
  }

  public synchronized void releaseClaim(Object owner) {
    claimsByOwner.remove(owner);
  }

  /** Returns the ranges of each owner that is not in {@code owners}, unless it has none. */
  public synchronized List<List<KeyRange>> listClaimsExcept(Set<?> owners) {
    return claimsByOwner.entrySet().stream()
        .filter(claim -> !owners.contains(claim.getKey()) && !claim.getValue().isEmpty())
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Returns whether {@code ranges} are known to overlap no claim except that of {@code owner}. */
  public synchronized boolean canClaim(@Nullable Object owner, List<KeyRange> ranges) {
    if (!isLoaded) {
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
  public synchronized boolean tryExtendClaim(Object owner, List<KeyRange> ranges) {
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
