package io.probekv.protocol.peer;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * An age that a lock holder inherits from a chain of waiters.
 *
 * @param donors transactions that wait for the holder, directly or not, starting with the nearest
 * @param edgeCount the length of that chain
 */
public record InheritedAge(
    @Fixed long age,
    List<TxnId> donors,
    @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true) int edgeCount) {
  public static final InheritedAge NONE = new InheritedAge(Long.MAX_VALUE, List.of());

  /** An age needs several seconds for this many edges, which no cycle outlasts. */
  private static final int MAX_DONOR_COUNT = 32;

  public InheritedAge(long age, List<TxnId> donors) {
    this(age, donors, 0);
  }

  /**
   * Returns what {@code holder} inherits from {@code waiter}, which has inherited this age. It is
   * lower by one, unless {@code holder} is a donor itself. A long chain restarts, because
   * overlapping cycles would otherwise pass an ended transaction's age on indefinitely.
   */
  public InheritedAge extendChain(TxnId waiter, long waiterAge, TxnId holder) {
    return waiterAge <= age || edgeCount >= MAX_DONOR_COUNT
        ? new InheritedAge(waiterAge - 1, List.of(waiter), 1)
        : new InheritedAge(
            donors.contains(holder) ? age : age - 1,
            mergeDonors(List.of(waiter), donors),
            edgeCount + 1);
  }

  /** Returns the older of both ages, with the nearest donors of both. */
  public InheritedAge selectOlder(InheritedAge other) {
    InheritedAge older = other.age < age ? other : this;
    return new InheritedAge(older.age, mergeDonors(other.donors, donors), older.edgeCount);
  }

  private static List<TxnId> mergeDonors(List<TxnId> first, List<TxnId> second) {
    Set<TxnId> merged = new LinkedHashSet<>();
    for (int index = 0; index < Math.max(first.size(), second.size()); index++) {
      for (List<TxnId> source : List.of(first, second)) {
        if (index < source.size() && merged.size() < MAX_DONOR_COUNT) {
          merged.add(source.get(index));
        }
      }
    }
    return List.copyOf(merged);
  }
}
