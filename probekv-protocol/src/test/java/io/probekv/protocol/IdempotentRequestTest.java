package io.probekv.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.client.IdempotentRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class IdempotentRequestTest {
  private static final Key KEY = Key.of("payment");
  private static final byte[] OPERATION_DIGEST = new OperationDigest().computeDigest(List.of());

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "IFABSENT \u00ff is false")
  void requestDigestIsComparedAndKeepsTheRecordValidForRelease1(@Nullable String declineMessage) {
    IdempotentRequest request = createRequest(new byte[] {-1, 0});
    byte[] value =
        (declineMessage == null
                ? request.createCommitRecord()
                : request.createDeclineRecord(declineMessage))
            .toWrite(KEY, 0)
            .value();
    Reply expected =
        declineMessage == null
            ? new Reply.Ok()
            : Reply.Failure.of(ErrorCode.CONDITION_FAILED, declineMessage);

    assertThat(decodeOutcome(value, new byte[] {-1, 0})).isEqualTo(expected);
    assertThat(decodeOutcome(value, IdempotencyRecord.NO_DIGEST)).isEqualTo(expected);
    assertThat(((Reply.Failure) decodeOutcome(value, new byte[] {-1})).code())
        .isEqualTo(ErrorCode.IDEMPOTENCY_MISMATCH);
    assertThat(
            IdempotencyRecord.decodeRecord(KEY, value, ValueKind.RECORD, record -> true).digest())
        .isEqualTo(OPERATION_DIGEST);
  }

  @Test
  void digestThatOnlyStartsWithTheOperationDigestIsAMismatch() {
    byte[] digest = Arrays.copyOf(OPERATION_DIGEST, OPERATION_DIGEST.length + 1);
    byte[] value =
        new IdempotencyRecord(digest, IdempotencyRecord.ResultType.NONE, new byte[0])
            .toWrite(KEY, 0)
            .value();

    assertThat(((Reply.Failure) decodeOutcome(value, IdempotencyRecord.NO_DIGEST)).code())
        .isEqualTo(ErrorCode.IDEMPOTENCY_MISMATCH);
  }

  private static Reply decodeOutcome(byte[] value, byte[] requestDigest) {
    return createRequest(requestDigest).decodeOutcome(value, ValueKind.RECORD);
  }

  private static IdempotentRequest createRequest(byte[] requestDigest) {
    return new IdempotentRequest(KEY, OPERATION_DIGEST, requestDigest, false, null);
  }

  @Test
  void releasedRecordOfOtherOperationsMatchesOnlyADecisiveDigest() {
    byte[] digest = {7};
    byte[] value =
        new IdempotencyRecord(
                new byte[16], IdempotencyRecord.ResultType.NONE, new byte[] {-1, '0', '7'})
            .toWrite(KEY, 0)
            .value();

    assertThat(((Reply.Failure) decodeOutcome(value, digest)).code())
        .isEqualTo(ErrorCode.IDEMPOTENCY_MISMATCH);
    assertThat(
            new IdempotentRequest(KEY, OPERATION_DIGEST, digest, true, null)
                .decodeOutcome(value, ValueKind.RECORD))
        .isEqualTo(new Reply.Ok());
    assertThat(
            IdempotentRequest.ofTransaction(KEY, digest)
                .decodeRecord(value, ValueKind.RECORD)
                .payload())
        .isEmpty();
  }

  @Test
  void emptyResultSurvivesTheCodec() {
    var execute =
        new TxnRequest.Execute(
            1, TxnOptions.DEFAULT, KEY, 0, List.of(), null, new byte[0], false, new byte[0]);

    assertThat(((TxnRequest.Execute) Request.CODEC.decode(Request.CODEC.encode(execute))).result())
        .isEmpty();
  }
}
