package io.probekv.protocol;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Size limits that clients and servers both enforce. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 4 << 10;
  public static final int MAX_VALUE_BYTES = 1 << 20;
  public static final int MAX_TRANSACTION_KEYS = 100_000;

  /** Bounds the written keys and values of a transaction, and separately its locked keys. */
  public static final int MAX_TRANSACTION_BYTES = 9 << 20;

  /** Bounds the values in one reply. */
  public static final int MAX_REPLY_BYTES = 16 << 20;

  /** Bounds one frame. It exceeds the largest message that the limits above allow. */
  public static final int MAX_FRAME_BYTES = 32 << 20;

  public static final int MAX_LABEL_LENGTH = 128;
  public static final int MAX_SCAN_PAGE_KEYS = 10_000;
  public static final long MAX_TTL_MS = 100L * 365 * 24 * 3600 * 1000;

  /** The latest Unix time at which an idempotency record may expire: the start of the year 2100. */
  public static final long MAX_EXPIRY_MS = 4_102_444_800_000L;

  private static final String STRIPE_ACCESS = "a client cannot access the stripes of a counter";

  private Limits() {}

  /** Returns a message that names the first limit that {@code keys} exceed, or null. */
  public static @Nullable String checkKeys(List<Key> keys) {
    long totalBytes = 0;
    for (int i = 0; i < keys.size(); i++) {
      Key key = keys.get(i);
      String problem = checkKey(key);
      if (problem != null) {
        return problem;
      }
      totalBytes += key.getBytes().length;
    }
    return checkTotals(keys.size(), totalBytes);
  }

  /** Returns a message that names the first limit that {@code write} exceeds, or null. */
  public static @Nullable String checkWrite(Write write) {
    if (write instanceof Write.Put put && put.kind() == null) {
      return "cannot encode a put whose kind is null";
    }
    return write instanceof Write.Put put
        ? checkWrite(put.key(), put.kind().isStriped(), put.value().length, put.ttlMs())
        : checkWrite(write.key(), write.asAddStripes() != null, 0, 0);
  }

  /** Likewise, for the first of {@code writes} that exceeds one. */
  public static @Nullable String checkEachWrite(WriteList writes) {
    String problem = null;
    for (WriteCursor cursor = new WriteCursor().reset(writes); problem == null && cursor.next(); ) {
      problem = checkWrite(cursor);
    }
    return problem;
  }

  /** Returns the first of {@code problems} that is not null, or null. */
  public static @Nullable String findFirstProblem(@Nullable String... problems) {
    return Arrays.stream(problems).filter(Objects::nonNull).findFirst().orElse(null);
  }

  /** Likewise, for the write at {@code cursor}. */
  public static @Nullable String checkWrite(WriteCursor cursor) {
    return checkWrite(
        cursor,
        cursor.isStripeChange() || cursor.getValueKind().isStriped(),
        cursor.getValueLength(),
        cursor.getTtlMs());
  }

  private static @Nullable String checkWrite(
      KeyView key, boolean changesStripes, int valueLength, long ttlMs) {
    String problem = checkKey(key);
    if (problem != null || changesStripes) {
      return problem != null ? problem : STRIPE_ACCESS;
    }
    return valueLength > MAX_VALUE_BYTES
        ? describeExcess("value length", valueLength, MAX_VALUE_BYTES)
        : checkRange("ttlMs", ttlMs, 0, MAX_TTL_MS);
  }

  private static @Nullable String checkKey(KeyView key) {
    if (key.getKeyLength() > MAX_KEY_BYTES) {
      return describeExcess("key length", key.getKeyLength(), MAX_KEY_BYTES);
    }
    return key.isStripe() ? STRIPE_ACCESS : null;
  }

  /** Returns a message that names the first limit that {@code operation} exceeds, or null. */
  public static @Nullable String checkOperation(Operation operation) {
    if (operation instanceof Condition.Equals equals && equals.value().length > MAX_VALUE_BYTES) {
      return describeExcess("value length", equals.value().length, MAX_VALUE_BYTES);
    }
    return operation instanceof Write write ? checkWrite(write) : checkKey(operation.key());
  }

  /** Returns a message if a transaction of this size exceeds a limit, or null. */
  public static @Nullable String checkTotals(int keyCount, long totalBytes) {
    if (keyCount > MAX_TRANSACTION_KEYS) {
      return describeExcess("transaction key count", keyCount, MAX_TRANSACTION_KEYS);
    }
    return totalBytes > MAX_TRANSACTION_BYTES
        ? describeExcess("transaction size in bytes", totalBytes, MAX_TRANSACTION_BYTES)
        : null;
  }

  /** Returns a message unless {@code value} is from {@code minimum} to {@code maximum}, or null. */
  public static @Nullable String checkRange(
      String quantity, long value, long minimum, long maximum) {
    return value < minimum || value > maximum
        ? quantity + " " + value + " is outside " + minimum + " to " + maximum
        : null;
  }

  public static String describeExcess(String quantity, long actual, long limit) {
    return quantity + " " + actual + " exceeds the limit of " + limit;
  }

  /**
   * What a truncated read returns of a value. Any plain counter fits, and a striped one is never
   * truncated.
   */
  public static final int TRUNCATED_VALUE_BYTES = 32;

  /** What one truncated read may load from a shard's disk. */
  public static final int MAX_TRUNCATED_LOAD_BYTES = 128 << 20;
}
