package io.probekv.cli.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** What a power loss or a failing disk can do to a file. */
public enum FileDamage {
  TRUNCATED,
  EMPTIED,
  ZERO_FILLED,
  BIT_FLIPPED,
  MISSING;

  /**
   * Damages {@code file}. A random offset lies before any trailing zeros, which pad log segments.
   */
  public void damageFile(Path file, RandomGenerator random) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int usedBytes = bytes.length;
    while (usedBytes > 1 && bytes[usedBytes - 1] == 0) {
      usedBytes--;
    }
    int offset = random.nextInt(Math.max(1, usedBytes));
    switch (this) {
      case TRUNCATED -> Files.write(file, Arrays.copyOf(bytes, offset));
      case EMPTIED -> Files.write(file, new byte[0]);
      case ZERO_FILLED -> Files.write(file, new byte[bytes.length]);
      case BIT_FLIPPED -> {
        if (bytes.length > 0) {
          bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
          Files.write(file, bytes);
        }
      }
      case MISSING -> Files.delete(file);
    }
  }
}
