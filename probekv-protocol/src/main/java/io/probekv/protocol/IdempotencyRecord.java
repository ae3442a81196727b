package io.probekv.protocol;

import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.MalformedMessageException;
import io.probekv.protocol.wire.WireReader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The outcome that a transaction stored under its idempotency key.
 *
 * @param digest identifies the request, or is empty if the caller gave none
 * @param payload the result: its bytes, or its text in UTF-8
 */
public record IdempotencyRecord(byte[] digest, ResultType type, byte[] payload) {
  public static final byte[] NO_DIGEST = new byte[0];

  /** The longest digest that a caller may give. */
  public static final int MAX_DIGEST_BYTES = 256;

  /** The longest result of a request that sends its operations. */
  public static final int MAX_RESULT_BYTES = 64 << 10;

  /** The TTL of a record that {@code TxnOptions.expiryTimestamp} keeps alive. */
  public static final long UNTIL_EXPIRY_TTL_MS = 1;

  /** The least TTL for a request that carries no time, so that no server can tell its age. */
  public static final long MIN_UNDATED_TTL_MS = 3_600_000;

  /** Why a request may not commit any more. Released clients match this text. */
  public static final String MAY_HAVE_EXPIRED =
      "the request is too old for the TTL of its idempotency record";

  /** Bounds what an encoding needs beyond the digest and the payload. */
  private static final int MAX_OVERHEAD_BYTES = 16;

  private static final Codec<IdempotencyRecord> CODEC = Codec.of(IdempotencyRecord.class);
  private static final Codec<Header> HEADER_CODEC = Codec.of(Header.class);

  private static final String FORMAT_1_VALUE =
      "a value of disk format 1, which may be a record or an application's value, so the outcome"
          + " cannot be determined; check the request, and delete the key only if it never ran";

  /** The components that precede the payload. */
  public record Header(byte[] digest, ResultType type) {
    /** Exceeds the encoded size of any header. */
    public static final int MAX_BYTES = 2 * MAX_DIGEST_BYTES;
  }

  /** The type of a record's result. */
  public enum ResultType {
    /** A commit without a result. */
    NONE,
    BYTES,
    STRING,
    LONG,
    INTEGER,
    BOOLEAN,
    /** The request was declined; the payload is the message of its {@code CONDITION_FAILED}. */
    CONDITION_FAILED
  }

  /** Returns the TTL of the record of a request that asks for {@code ttlMs} and carries no time. */
  public static long computeUndatedTtlMs(long ttlMs) {
    return ttlMs <= 0 ? ttlMs : Math.max(ttlMs, MIN_UNDATED_TTL_MS);
  }

  /** Returns the write that stores this record. */
  public Write.Put toWrite(Key key, long ttlMs) {
    byte[] value = CODEC.encode(this, digest.length + payload.length + MAX_OVERHEAD_BYTES);
    return new Write.Put(key, value, ttlMs, ValueKind.RECORD);
  }

  public String getPayloadText() {
    return new String(payload, StandardCharsets.UTF_8);
  }

  /**
   * Decodes the {@code value} of {@code key} as a record that {@code isSameRequest}.
   *
   * @throws RequestException {@code IDEMPOTENCY_MISMATCH} if it is no record, or another request's,
   *     and {@code OUTCOME_UNKNOWN} for a format 1 value that may be this request's record
   */
  public static IdempotencyRecord decodeRecord(
      Key key, byte[] value, ValueKind kind, Predicate<IdempotencyRecord> isSameRequest) {
    IdempotencyRecord record = decodeAnyRecord(key, value, kind);
    if (!isSameRequest.test(record)) {
      throw createMismatch(
          key, kind == ValueKind.UNTYPED ? FORMAT_1_VALUE : "the record of another request");
    }
    if (kind == ValueKind.UNTYPED) {
      throw new RequestException(ErrorCode.OUTCOME_UNKNOWN, describeContent(key, FORMAT_1_VALUE));
    }
    return record;
  }

  /**
   * Returns the outcome of whichever request stored {@code value} under {@code key}, or null if
   * {@code value} is.
   *
   * @throws RequestException {@code IDEMPOTENCY_MISMATCH} if it is no record
   */
  public static @Nullable Outcome decodeOutcome(Key key, byte @Nullable [] value, ValueKind kind) {
    if (value != null && kind == ValueKind.UNTYPED) {
      throw createMismatch(key, FORMAT_1_VALUE);
    }
    return value == null ? null : toOutcome(decodeAnyRecord(key, value, kind).type);
  }

  /**
   * Returns the outcome in a {@code value} of kind {@link ValueKind#RECORD}, or null if it is
   * malformed. It needs only the {@link Header}.
   */
  public static @Nullable Outcome findOutcome(byte[] value) {
    try {
      return toOutcome(HEADER_CODEC.read(new WireReader(value)).type());
    } catch (MalformedMessageException e) {
      return null;
    }
  }

  private static Outcome toOutcome(ResultType type) {
    return type == ResultType.CONDITION_FAILED ? Outcome.DECLINED : Outcome.COMMITTED;
  }

  private static IdempotencyRecord decodeAnyRecord(Key key, byte[] value, ValueKind kind) {
    IdempotencyRecord record =
        switch (kind) {
          case PLAIN, STRIPED, STRIPED_WITH_MOVES, STRIPED_WITH_EPOCHS -> null;
          case RECORD -> tryDecode(value);
          case UNTYPED -> tryDecodeFormat1(value);
        };
    if (record == null) {
      throw createMismatch(key, "a value that is not an idempotency record");
    }
    return record;
  }

  private static RequestException createMismatch(Key key, String content) {
    return new RequestException(ErrorCode.IDEMPOTENCY_MISMATCH, describeContent(key, content));
  }

  private static String describeContent(Key key, String content) {
    return "idempotency key " + key + " holds " + content;
  }

  private static @Nullable IdempotencyRecord tryDecode(byte[] value) {
    try {
      return CODEC.decode(value);
    } catch (MalformedMessageException e) {
      return null;
    }
  }

  /** Format 1 stored a type letter and then the payload. */
  private static @Nullable IdempotencyRecord tryDecodeFormat1(byte[] value) {
    if (value.length == 0) {
      return null;
    }
    byte[] payload = Arrays.copyOfRange(value, 1, value.length);
    String text = new String(payload, StandardCharsets.UTF_8);
    long number = Decimals.parseLong(payload).orElse(0);
    boolean isNumber = text.equals(Long.toString(number));
    ResultType type =
        switch (value[0]) {
          case 'N' -> payload.length == 0 ? ResultType.NONE : null;
          case 'B' -> ResultType.BYTES;
          case 'S' ->
              Arrays.equals(text.getBytes(StandardCharsets.UTF_8), payload)
                  ? ResultType.STRING
                  : null;
          case 'L' -> isNumber ? ResultType.LONG : null;
          case 'I' -> isNumber && number == (int) number ? ResultType.INTEGER : null;
          case 'Z' -> text.equals("true") || text.equals("false") ? ResultType.BOOLEAN : null;
          default -> null;
        };
    return type == null ? null : new IdempotencyRecord(NO_DIGEST, type, payload);
  }
}
