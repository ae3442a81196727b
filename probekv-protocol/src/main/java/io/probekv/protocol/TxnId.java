package io.probekv.protocol;

import io.probekv.protocol.wire.Fixed;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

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
  /** The first sequence of the attempts that a coordinator begins while it drains. */
  public static final long MIN_DRAIN_SEQUENCE = 1L << 48;

  private static final Comparator<TxnId> ORDER =
      Comparator.comparingLong(TxnId::incarnation)
          .thenComparingLong(TxnId::sequence)
          .thenComparingInt(TxnId::serverId)
          .thenComparingInt(TxnId::loopIndex);

  private static final Pattern TEXT_FORM =
      Pattern.compile("(\\d{1,9})\\.(\\d{1,9})-(\\p{XDigit}{1,16})-(\\d{1,18})");

  /** Parses the form of {@link #toString}, or throws {@link IllegalArgumentException}. */
  public static TxnId parseText(String text) {
    Matcher parts = TEXT_FORM.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "'"
              + Printable.escapeText(text)
              + "' is not a transaction id such as 2.0-5f3a9c1e7b2d4068-17");
    }
    return new TxnId(
        Integer.parseInt(parts.group(1)),
        Integer.parseInt(parts.group(2)),
        Long.parseUnsignedLong(parts.group(3), 16),
        Long.parseLong(parts.group(4)));
  }

  @Override
  public int compareTo(TxnId other) {
    return ORDER.compare(this, other);
  }

  // Explicit, because the generated methods are slow until compiled and these are on the hot path.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TxnId id
        && sequence == id.sequence
        && incarnation == id.incarnation
        && serverId == id.serverId
        && loopIndex == id.loopIndex;
  }

  @Override
  public int hashCode() {
    return (int) (incarnation + sequence);
  }

  @Override
  public String toString() {
    return serverId + "." + loopIndex + "-" + Long.toHexString(incarnation) + "-" + sequence;
  }
}
