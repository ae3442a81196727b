package io.probekv.protocol.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.OperationDigest;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.ValueKind;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A request with an idempotency key. It alone decides what the key's record holds, and whether a
 * stored record is this request's, for every call that takes such a key.
 *
 * <p>A record has one digest. If a request has two, that of its operations is the record's, and the
 * caller's ends the payload, in hexadecimal.
 *
 * @param operationDigest empty if the operations do not identify the request
 * @param requestDigest the caller's; may be empty
 * @param isDigestDecisive whether an equal {@code requestDigest} suffices, whatever the operations
 * @param result what a commit stores, or null. A request with two digests has none.
 */
public record IdempotentRequest(
    Key key,
    byte[] operationDigest,
    byte[] requestDigest,
    boolean isDigestDecisive,
    byte @Nullable [] result) {
  /** Precedes the request digest. UTF-8 text never has this byte. */
  private static final byte DIGEST_SEPARATOR = (byte) 0xFF;

  private static final byte[] NO_BYTES = new byte[0];

  /** Returns the request of an interactive transaction, whose operations vary between attempts. */
  public static IdempotentRequest ofTransaction(Key key, byte[] requestDigest) {
    return new IdempotentRequest(key, IdempotencyRecord.NO_DIGEST, requestDigest, true, null);
  }

  public static IdempotentRequest ofExecute(TxnRequest.Execute execute, OperationDigest digester) {
    return new IdempotentRequest(
        execute.idempotencyKey(),
        execute.result() != null && execute.requestDigest().length > 0
            ? IdempotencyRecord.NO_DIGEST
            : digester.computeDigest(execute.operations()),
        execute.requestDigest(),
        execute.isDigestDecisive() || execute.result() != null,
        execute.result());
  }

  public IdempotencyRecord createCommitRecord() {
    return result == null
        ? createRecord(IdempotencyRecord.ResultType.NONE, NO_BYTES)
        : createRecord(IdempotencyRecord.ResultType.BYTES, result);
  }

  public IdempotencyRecord createDeclineRecord(String message) {
    return createRecord(
        IdempotencyRecord.ResultType.CONDITION_FAILED, message.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the record of an outcome of {@code type}, with this request's digests. */
  public IdempotencyRecord createRecord(IdempotencyRecord.ResultType type, byte[] payload) {
    if (operationDigest.length == 0 || requestDigest.length == 0) {
      return new IdempotencyRecord(
          operationDigest.length == 0 ? requestDigest : operationDigest, type, payload);
    }
    byte[] suffix = encodeSuffix();
    return new IdempotencyRecord(
        operationDigest,
        type,
        ByteBuffer.allocate(payload.length + suffix.length).put(payload).put(suffix).array());
  }

  /** Returns the decline that {@code record} holds, or null for a commit. */
  public static Reply.@Nullable Failure findDecline(IdempotencyRecord record) {
    return record.type() == IdempotencyRecord.ResultType.CONDITION_FAILED
        ? Reply.Failure.of(ErrorCode.CONDITION_FAILED, record.getPayloadText())
        : null;
  }

  /**
   * Decodes the {@code value} of the key as this request's record, whose payload is only the
   * result.
   *
   * @throws RequestException as {@link IdempotencyRecord#decodeRecord} does
   */
  public IdempotencyRecord decodeRecord(byte[] value, ValueKind kind) {
    IdempotencyRecord record =
        IdempotencyRecord.decodeRecord(key, value, kind, this::matchesRecord);
    int length = findSuffixOffset(record);
    return length == record.payload().length
        ? record
        : new IdempotencyRecord(
            record.digest(), record.type(), Arrays.copyOf(record.payload(), length));
  }

  /**
   * Returns the reply to this request if its key holds {@code value}, as {@link TxnRequest.Execute}
   * describes it.
   */
  public Reply decodeOutcome(byte[] value, ValueKind kind) {
    IdempotencyRecord record;
    try {
      record = decodeRecord(value, kind);
    } catch (RequestException e) {
      return Reply.Failure.of(e.getCode(), e.getMessage());
    }
    Reply.Failure decline = findDecline(record);
    if (decline != null) {
      return decline;
    }
    byte[] stored = record.type() == IdempotencyRecord.ResultType.NONE ? null : record.payload();
    return Arrays.equals(stored, result)
        ? new Reply.Ok()
        : new TxnReply.Values(Collections.singletonList(stored), 0);
  }

  /**
   * Returns the stored result of a request with {@code result} that has succeeded with {@code
   * reply}.
   */
  public static byte @Nullable [] selectResult(Reply reply, byte @Nullable [] result) {
    return reply instanceof TxnReply.Values stored ? stored.values().get(0) : result;
  }

  private boolean matchesRecord(IdempotencyRecord record) {
    boolean hasSameOperations = Arrays.equals(record.digest(), operationDigest);
    if (requestDigest.length == 0) {
      return hasSameOperations;
    }
    byte[] payload = record.payload();
    byte[] suffix = Arrays.copyOfRange(payload, findSuffixOffset(record), payload.length);
    return suffix.length > 0
        ? Arrays.equals(suffix, encodeSuffix()) && (hasSameOperations || isDigestDecisive)
        : (isDigestDecisive && Arrays.equals(record.digest(), requestDigest))
            || (hasSameOperations && operationDigest.length > 0);
  }

  private byte[] encodeSuffix() {
    return ByteBuffer.allocate(1 + 2 * requestDigest.length)
        .put(DIGEST_SEPARATOR)
        .put(HexFormat.of().formatHex(requestDigest).getBytes(StandardCharsets.US_ASCII))
        .array();
  }

  private static int findSuffixOffset(IdempotencyRecord record) {
    byte[] payload = record.payload();
    if (record.type() == IdempotencyRecord.ResultType.BYTES) {
      return payload.length;
    }
    int offset = 0;
    while (offset < payload.length && payload[offset] != DIGEST_SEPARATOR) {
      offset++;
    }
    return offset;
  }
}
