package io.probekv.protocol.peer;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.wire.Fixed;
import java.util.List;
import java.util.stream.Stream;

/**
 * An age that a lock holder inherits from a chain of waiters.
 *
 * @param donors the nearest members of that chain, starting with the holder's own waiter
 */
public record InheritedAge(@Fixed long age, List<TxnId> donors) {
  public static final InheritedAge NONE = new InheritedAge(Long.MAX_VALUE, List.of());

  /** An age needs several seconds for this many edges, which no cycle outlasts. */
  private static final int MAX_DONOR_COUNT = 32;

  /**
   * Returns what {@code holder} inherits from {@code waiter}, which has inherited this age. It is
   * lower by one, unless {@code holder} is a donor itself.
   */
  public InheritedAge extendChain(TxnId waiter, long waiterAge, TxnId holder) {
    return waiterAge <= age
        ? new InheritedAge(waiterAge - 1, List.of(waiter))
        : new InheritedAge(
            donors.contains(holder) ? age : age - 1,
            Stream.concat(Stream.of(waiter), donors.stream())
                .distinct()
                .limit(MAX_DONOR_COUNT)
                .toList());
  }

  public InheritedAge selectOlder(InheritedAge other) {
    return other.age < age ? other : this;
  }
}
