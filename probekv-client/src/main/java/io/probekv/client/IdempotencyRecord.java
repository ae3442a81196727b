package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The value under an idempotency key: a type byte followed by the transaction's result. RESP stores
 * the record of a null result.
 */
public final class IdempotencyRecord {
  private IdempotencyRecord() {}

  /**
   * Encodes null, or a {@code byte[]}, {@code String}, {@code Long}, {@code Integer} or {@code
   * Boolean}.
   */
  public static byte[] encodeResult(@Nullable Object result) {
    byte[] payload =
        result instanceof byte[] bytes
            ? bytes
            : Objects.toString(result, "").getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(1 + payload.length).put(getTypeByte(result)).put(payload).array();
  }

  private static byte getTypeByte(@Nullable Object result) {
    if (result == null) {
      return 'N';
    }
    return switch (result.getClass().getTypeName()) {
      case "byte[]" -> 'B';
      case "java.lang.String" -> 'S';
      case "java.lang.Long" -> 'L';
      case "java.lang.Integer" -> 'I';
      case "java.lang.Boolean" -> 'Z';
      default ->
          throw new IllegalArgumentException(
              "runIdempotent cannot store a "
                  + result.getClass().getTypeName()
                  + "; expected null, byte[], String, Long, Integer or Boolean");
    };
  }

  // The caller's function returned a T when the record was written, and T may be nullable.
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals", "NullAway"})
  static <T extends @Nullable Object> T decodeResult(Key key, byte[] value) {
    byte[] payload = Arrays.copyOfRange(value, Math.min(1, value.length), value.length);
    String text = new String(payload, StandardCharsets.UTF_8);
    try {
      Object result =
          switch (value.length == 0 ? 0 : value[0]) {
            case 'B' -> payload;
            case 'S' -> text;
            case 'L' -> Long.valueOf(text);
            case 'I' -> Integer.valueOf(text);
            case 'Z' -> Boolean.valueOf(text);
            default -> null;
          };
      if (!Arrays.equals(encodeResult(result), value)) {
        throw new IllegalArgumentException("unknown encoding");
      }
      return (T) result;
    } catch (IllegalArgumentException e) {
      throw new ProbeKvException(
          ErrorCode.ERR, "the value of key " + key + " is not an idempotency record");
    }
  }

  static <T extends @Nullable Object> T storeResult(
      TransactionWriter transaction, Key key, TransactionOptions options, T result) {
    transaction.write(new Write.Put(key, encodeResult(result), options.recordTtl().toMillis()));
    return result;
  }
}
