package io.probekv.protocol.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.IdempotencyRecord.ResultType;
import io.probekv.protocol.Key;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.ValueKind;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Matches a request with the value under its idempotency key.
 *
 * <p>A record's own digest identifies the operations of a {@link TxnRequest.Execute}, so the
 * caller's request digest ends its payload, in hexadecimal.
 */
public final class StoredOutcomes {
  /** Precedes the request digest. UTF-8 text never has this byte. */
  private static final byte DIGEST_SEPARATOR = (byte) 0xFF;

  private StoredOutcomes() {}

  /** Returns the record of a commit, or of a decline if {@code declineMessage} is not null. */
  public static IdempotencyRecord createRecord(
      byte[] operationDigest, byte[] requestDigest, @Nullable String declineMessage) {
    byte[] suffix = encodeSuffix(requestDigest);
    if (declineMessage == null) {
      return new IdempotencyRecord(operationDigest, ResultType.NONE, suffix);
    }
    byte[] message = declineMessage.getBytes(StandardCharsets.UTF_8);
    return new IdempotencyRecord(
        operationDigest,
        ResultType.CONDITION_FAILED,
        ByteBuffer.allocate(message.length + suffix.length).put(message).put(suffix).array());
  }

  /**
   * Returns the reply to a request that finds {@code value} under {@code key}. Request digests
   * count only if both sides have one, because {@code TXN.EXEC} and release 1.0.0 store none.
   */
  public static Reply decodeOutcome(
      Key key, byte[] value, ValueKind kind, byte[] operationDigest, byte[] requestDigest) {
    try {
      IdempotencyRecord record =
          IdempotencyRecord.decodeRecord(
              key, value, kind, stored -> isSameRequest(stored, operationDigest, requestDigest));
      byte[] payload = record.payload();
      return record.type() == ResultType.CONDITION_FAILED
          ? Reply.Failure.of(
              ErrorCode.CONDITION_FAILED,
              new String(payload, 0, findSuffixOffset(payload), StandardCharsets.UTF_8))
          : new Reply.Ok();
    } catch (RequestException e) {
      return Reply.Failure.of(e.getCode(), e.getMessage());
    }
  }

  private static boolean isSameRequest(
      IdempotencyRecord record, byte[] operationDigest, byte[] requestDigest) {
    byte[] payload = record.payload();
    byte[] suffix = Arrays.copyOfRange(payload, findSuffixOffset(payload), payload.length);
    return Arrays.equals(record.digest(), operationDigest)
        && (suffix.length == 0
            || requestDigest.length == 0
            || Arrays.equals(suffix, encodeSuffix(requestDigest)));
  }

  private static byte[] encodeSuffix(byte[] requestDigest) {
    return requestDigest.length == 0
        ? requestDigest
        : ByteBuffer.allocate(1 + 2 * requestDigest.length)
            .put(DIGEST_SEPARATOR)
            .put(HexFormat.of().formatHex(requestDigest).getBytes(StandardCharsets.US_ASCII))
            .array();
  }

  private static int findSuffixOffset(byte[] payload) {
    return IntStream.range(0, payload.length)
        .filter(offset -> payload[offset] == DIGEST_SEPARATOR)
        .findFirst()
        .orElse(payload.length);
  }
}
