package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.Condition;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Utf8;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimTransaction;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader copies only a prefix of a large value to evaluate a condition. */
final class LargeValueConditionTest {
  private static final Key KEY = Key.of("large");
  private static final Reply OK = new Reply.Ok();

  private final SimCluster cluster =
      SimCluster.startCluster(1, new SimCluster.Settings(3, 1, 1, NodeSettings.DEFAULT));

  @Test
  void repeatedConditionsDoNotCopyTheValue() {
    int conditionCount = 1000;
    putValue(new byte[Limits.MAX_VALUE_BYTES], 0);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    Reply reply = commit(Collections.nCopies(conditionCount, new Condition.Exists(KEY)), List.of());

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
        .isPositive()
        .isLessThan(conditionCount / 10L * Limits.MAX_VALUE_BYTES);
    assertThat(reply).isEqualTo(OK);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3_600_000})
  void onlyTheWholeValueIsEqual(long ttlMs) {
    putValue(new byte[100], ttlMs);

    for (int length = 0; length < 100; length++) {
      assertConditionFails(new Condition.Equals(KEY, new byte[length]));
    }
    assertConditionFails(new Condition.Equals(KEY, new byte[101]));
    assertThat(commit(List.of(new Condition.Equals(KEY, new byte[100])), List.of())).isEqualTo(OK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "1"})
  void valueThatStartsWithDigitsIsNoCounter(String digit) {
    putValue((digit.repeat(200) + "x").getBytes(StandardCharsets.UTF_8), 0);

    assertConditionFails(new Condition.Addable(new Write.Add(KEY, 1, Write.NO_FLOOR)));
  }

  @ParameterizedTest
  @CsvSource({"BYTES,COMMITTED,DECLINED", "CONDITION_FAILED,DECLINED,COMMITTED"})
  void recordEqualsItsBytesAndTheNameOfItsOutcome(
      IdempotencyRecord.ResultType type, String name, String otherName) {
    Write.Put record =
        new IdempotencyRecord(new byte[272], type, new byte[100_000]).toWrite(KEY, 60_000);
    assertThat(commit(List.of(), List.of(record))).isEqualTo(OK);

    assertConditionFails(new Condition.Equals(KEY, Utf8.encodeText(otherName)));
    assertThat(
            commit(
                List.of(
                    new Condition.Equals(KEY, Utf8.encodeText(name)),
                    new Condition.Equals(KEY, record.value())),
                List.of()))
        .isEqualTo(OK);
  }

  private void putValue(byte[] value, long ttlMs) {
    assertThat(commit(List.of(), List.of(new Write.Put(KEY, value, ttlMs)))).isEqualTo(OK);
  }

  private void assertConditionFails(Condition condition) {
    assertThat(SimTransaction.getErrorCode(commit(List.of(condition), List.of())))
        .isEqualTo(ErrorCode.CONDITION_FAILED);
  }

  private Reply commit(List<Condition> conditions, List<Write> writes) {
    return cluster.awaitReply(
        cluster
            .openConnection(1)
            .sendRequest(new TxnRequest.Commit(1, TxnOptions.DEFAULT, writes, conditions)));
  }
}
