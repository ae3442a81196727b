package io.probekv.core.replication.recovery;

/**
 * Below its loss epoch, an incarnation number has a count in its low 24 bits, which each refusal
 * raises by one. The next 24 bits have the count at the last skip.
 */
final class IncarnationNumbers {
  private static final int COUNT_BITS = 24;
  private static final long COUNT_MASK = (1L << COUNT_BITS) - 1;

  private IncarnationNumbers() {}

  /**
   * Returns a number above all that refusals alone can have derived from {@code number} or from a
   * skip at a lower count. Skipping it again changes nothing.
   */
  static long skipUnconfirmedClaims(long number) {
    return (number & ~(COUNT_MASK << COUNT_BITS)) | (number & COUNT_MASK) << COUNT_BITS;
  }
}
