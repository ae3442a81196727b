package io.probekv.protocol.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.ValueKind;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Matches a {@link TxnRequest.Execute} with the value under its idempotency key. */
public final class StoredOutcomes {
  private StoredOutcomes() {}

  /** Returns the digest that the request's record stores. */
  public static byte[] combineDigests(byte[] operationDigest, byte[] requestDigest) {
    return ByteBuffer.allocate(operationDigest.length + requestDigest.length)
        .put(operationDigest)
        .put(requestDigest)
        .array();
  }

  /**
   * Returns the reply to a request that finds {@code value} under {@code key}. Request digests
   * count only if both sides have one, because {@code TXN.EXEC} and release 1.0.0 store none.
   */
  public static Reply decodeOutcome(
      Key key, byte[] value, ValueKind kind, byte[] operationDigest, byte[] requestDigest) {
    byte[] digest = combineDigests(operationDigest, requestDigest);
    try {
      IdempotencyRecord record =
          IdempotencyRecord.decodeRecord(
              key,
              value,
              kind,
              stored ->
                  Arrays.equals(stored, digest)
                      || Arrays.equals(stored, operationDigest)
                      || Arrays.equals(Arrays.copyOf(stored, operationDigest.length), digest));
      return record.type() == IdempotencyRecord.ResultType.CONDITION_FAILED
          ? Reply.Failure.of(ErrorCode.CONDITION_FAILED, record.getPayloadText())
          : new Reply.Ok();
    } catch (RequestException e) {
      return Reply.Failure.of(e.getCode(), e.getMessage());
    }
  }
}
