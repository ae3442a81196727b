package io.probekv.protocol;

import io.probekv.protocol.wire.Fixed;
import java.util.Comparator;

/**
 * Names one attempt of a transaction.
 *
 * @param serverId the coordinator's server
 * @param loopIndex the coordinator's event loop on that server
 * @param incarnation drawn at random when the coordinator starts, so an old disk cannot repeat it
 * @param sequence counts the attempts of that incarnation
 */
public record TxnId(int serverId, int loopIndex, @Fixed long incarnation, long sequence)
    implements Comparable<TxnId> {
  private static final Comparator<TxnId> ORDER =
      Comparator.comparingLong(TxnId::incarnation)
          .thenComparingLong(TxnId::sequence)
          .thenComparingInt(TxnId::serverId)
          .thenComparingInt(TxnId::loopIndex);

  @Override
  public int compareTo(TxnId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return serverId + "." + loopIndex + "-" + Long.toHexString(incarnation) + "-" + sequence;
  }
}
