package io.probekv.protocol;

import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.MalformedMessageException;
import io.probekv.protocol.wire.Since;

/** What a stored value is. It is stored beside the value, so no bytes can imitate another kind. */
public enum ValueKind {
  /** An application's value. A missing key also has this kind. */
  PLAIN,
  /** An {@link IdempotencyRecord}. */
  RECORD,
  /** Written in disk format 1, which stored no kind: a plain value or a format 1 record. */
  UNTYPED,
  /**
   * The base value of a {@code StripedCounter}, or a binary {@code StripeValue}. Clients only ever
   * see the plain sum.
   */
  STRIPED,
  /** Reserved. */
  @Since(value = ClusterVersions.SECOND, section = 3)
  STRIPED_WITH_MOVES,
  /** How a {@link #STRIPED} value is written and stored if it has {@code EpochSums}. */
  @Since(value = ClusterVersions.SECOND, section = 3)
  STRIPED_WITH_EPOCHS;

  /** The kinds of a reply whose values are all {@link #PLAIN}. */
  public static final byte[] ALL_PLAIN = new byte[0];

  private static final ValueKind[] VALUES = values();

  public boolean isStriped() {
    return this == STRIPED || this == STRIPED_WITH_EPOCHS;
  }

  /** Returns the byte that represents this kind in a reply. */
  @SuppressWarnings("EnumOrdinal") // The ordinal is the documented encoding.
  public byte toByte() {
    return (byte) ordinal();
  }

  /** Reverses {@link #toByte}, or throws {@link MalformedMessageException}. */
  public static ValueKind fromByte(int code) {
    if (code < 0 || code >= VALUES.length) {
      throw new MalformedMessageException("unknown value kind " + code);
    }
    return VALUES[code];
  }

  /**
   * Returns the kind of the value at {@code index} of a reply. {@code kinds} has one byte per
   * value, or is empty if all are {@link #PLAIN}.
   */
  public static ValueKind decodeKind(byte[] kinds, int index) {
    return kinds.length == 0 ? PLAIN : VALUES[kinds[index]];
  }
}
