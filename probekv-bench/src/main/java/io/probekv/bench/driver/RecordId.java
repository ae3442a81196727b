package io.probekv.bench.driver;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Names a payment record. {@code number} is unique by itself; {@code payerId} selects the hash tag.
 */
public record RecordId(int payerId, long number) {
  public static final int VALUE_BYTES = 128;

  /** The TTL of a record that {@link Target#runIdempotent} stores. */
  public static final Duration IDEMPOTENT_TTL = Duration.ofSeconds(60);

  private static final int DIGEST_BYTES = 16;

  /**
   * Returns the record's value: {@code amount}, then incompressible bytes derived from the number.
   */
  public byte[] encodeValue(long amount) {
    RandomGenerator random = new SplittableRandom(number);
    byte[] value = new byte[VALUE_BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(value).putLong(amount);
    while (buffer.hasRemaining()) {
      buffer.putLong(random.nextLong());
    }
    return value;
  }

  /** Returns the request digest of the payment with {@code number}. */
  public static byte[] encodeDigest(long number) {
    return ByteBuffer.allocate(DIGEST_BYTES).putLong(number).putLong(~number).array();
  }

  public static long decodeAmount(byte[] value) {
    return ByteBuffer.wrap(value).getLong();
  }
}
