package io.probekv.bench.driver;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Names a payment record. {@code number} is unique by itself; {@code payerId} selects the hash tag.
 */
public record RecordId(int payerId, long number) {
  public static final int VALUE_BYTES = 128;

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

  public static long decodeAmount(byte[] value) {
    return ByteBuffer.wrap(value).getLong();
  }
}
