package io.probekv.server.storage;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the size of the stored entries that writes replace, by reading a few of them. It has
 * one thread.
 *
 * <p>It reads one random key of each group of writes, and counts it for the whole group. The groups
 * grow during a period, so a million writes cost about 350 reads.
 */
final class ReplacedSizeSampler {
  private static final Duration PERIOD = Duration.ofSeconds(10);

  /** A group is this many times smaller than the writes that precede it in its period. */
  private static final int GROUP_DIVISOR = 32;

  private final Function<byte[], byte @Nullable []> readValue;
  private long periodEndNanos = System.nanoTime() + PERIOD.toNanos();
  private long writeCount;
  private long groupSize = 1;
  private long groupEndIndex = 1;
  private long sampledIndex;
  private long replacedBytes;

  ReplacedSizeSampler(Function<byte[], byte @Nullable []> readValue) {
    this.readValue = readValue;
  }

  /** Precedes a write of the key. */
  void recordWrite(byte[] key, int offset, int length) {
    if (writeCount == sampledIndex) {
      byte[] value = readValue.apply(Arrays.copyOfRange(key, offset, offset + length));
      replacedBytes +=
          value == null ? 0 : groupSize * (RocksFileSet.KEY_TRAILER_BYTES + length + value.length);
    }
    if (++writeCount == groupEndIndex) {
      startGroup();
    }
  }

  /** Returns and resets the estimate. */
  long takeReplacedBytes() {
    if (System.nanoTime() - periodEndNanos >= 0) {
      periodEndNanos = System.nanoTime() + PERIOD.toNanos();
      writeCount = 0;
      startGroup();
    }
    long byteCount = replacedBytes;
    replacedBytes = 0;
    return byteCount;
  }

  private void startGroup() {
    groupSize = 1 + writeCount / GROUP_DIVISOR;
    groupEndIndex = writeCount + groupSize;
    sampledIndex = writeCount + ThreadLocalRandom.current().nextLong(groupSize);
  }
}
