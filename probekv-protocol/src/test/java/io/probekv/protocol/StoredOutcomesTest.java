package io.probekv.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.StoredOutcomes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoredOutcomesTest {
  private static final Key KEY = Key.of("payment");
  private static final byte[] OPERATION_DIGEST = new OperationDigest().computeDigest(List.of());

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "IFABSENT \u00ff is false")
  void requestDigestIsComparedAndKeepsTheRecordValidForRelease1(@Nullable String declineMessage) {
    byte[] value =
        StoredOutcomes.createRecord(OPERATION_DIGEST, new byte[] {-1, 0}, declineMessage)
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
            IdempotencyRecord.decodeRecord(KEY, value, ValueKind.RECORD, OPERATION_DIGEST).digest())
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
    return StoredOutcomes.decodeOutcome(
        KEY, value, ValueKind.RECORD, OPERATION_DIGEST, requestDigest);
  }
}
