package io.probekv.sim.commit;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Condition;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Operation;
import io.probekv.protocol.OperationDigest;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.sim.cluster.SimServer;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A one-request transaction applies once, and every repeat gets its first outcome. */
final class ExecutionTest extends TwoShardFixture {
  private final Key recordKey = cluster.findKey(1, "record");
  private final Operation[] transfer = {new Write.Add(secondKey, -5, 0), createAdd(firstKey, 5)};

  @Test
  void concurrentAndLaterRepeatsApplyOnce() {
    commitWrite(observer, createAdd(secondKey, 5));

    CompletableFuture<Reply> first = execute(coordinator, transfer);
    CompletableFuture<Reply> second = execute(observer, transfer);

    assertThat(List.of(cluster.awaitReply(first), cluster.awaitReply(second))).containsOnly(OK);
    replaceLeader(1);
    assertThat(cluster.awaitReply(execute(observer, transfer))).isEqualTo(OK);
    assertThat(readBothKeys()).containsExactly("5", "0");
  }

  @ParameterizedTest
  @CsvSource({"0, 11000", "500, 3000"})
  void blockedRepeatWithoutAWindowGetsItsOutcome(int lockTimeoutMs, long waitMs) {
    TxnRequest request =
        new TxnRequest.Execute(
            1,
            new TxnOptions(false, 0, lockTimeoutMs, ""),
            recordKey,
            6_000,
            List.of(createAdd(firstKey, 1)));
    assertThat(cluster.awaitReply(coordinator.openConnection(0).sendRequest(request)))
        .isEqualTo(OK);
    awaitValues(beginTransaction(observer).readForUpdate(firstKey));

    CompletableFuture<Reply> repeat = coordinator.openConnection(0).sendRequest(request);
    simulator.runForMs(waitMs);

    assertThat(repeat).isCompletedWithValue(OK);
  }

  @Test
  void declineIsRepeatedAfterItsCauseIsGone() {
    Reply.Failure decline = (Reply.Failure) cluster.awaitReply(execute(coordinator, transfer));
    commitWrite(observer, createAdd(secondKey, 5));

    Reply.Failure repeated = (Reply.Failure) cluster.awaitReply(execute(observer, transfer));

    assertThat(List.of(decline.code(), repeated.code())).containsOnly(ErrorCode.CONDITION_FAILED);
    assertThat(repeated.message()).isEqualTo(decline.message()).startsWith("ADDMIN");
    assertThat(readBothKeys()).containsExactly(null, "5");
  }

  @Test
  void declineOfTheOperationsAloneIsStored() {
    assertThat(
            awaitErrorCode(
                execute(coordinator, createPut(firstKey, "text"), createAdd(firstKey, 1))))
        .isEqualTo(ErrorCode.CONDITION_FAILED);
    assertThat(awaitErrorCode(execute(coordinator, createAdd(firstKey, 1))))
        .isEqualTo(ErrorCode.IDEMPOTENCY_MISMATCH);
  }

  @Test
  void otherOperationsOrPlainValueGiveMismatch() {
    assertThat(cluster.awaitReply(execute(coordinator, createAdd(firstKey, 1)))).isEqualTo(OK);
    assertThat(awaitErrorCode(execute(coordinator, createAdd(firstKey, 2))))
        .isEqualTo(ErrorCode.IDEMPOTENCY_MISMATCH);

    commitWrite(observer, createPut(recordKey, "Settled"));
    assertThat(awaitErrorCode(execute(coordinator, createAdd(firstKey, 1))))
        .isEqualTo(ErrorCode.IDEMPOTENCY_MISMATCH);
    assertThat(readBothKeys()).containsExactly("1", null);
  }

  private List<Key> storeUncachedValues() {
    List<Key> keys =
        IntStream.range(0, 40).mapToObj(i -> Key.of("{" + recordKey + "}" + i)).toList();
    keys.forEach(
        key -> commitWrite(observer, new Write.Put(key, new byte[Limits.MAX_VALUE_BYTES], 0)));
    simulator.runForMs(60_000);
    cluster.getServers().forEach(SimServer::kill);
    cluster.getServers().forEach(SimServer::start);
    cluster.waitUntilHealthy();

    return keys;
  }

  @Test
  void conditionsOnMoreUncachedBytesThanOneReplyAreAllChecked() {
    List<Key> keys = storeUncachedValues();
    Key lastKey = keys.get(keys.size() - 1);
    Operation[] conditions =
        keys.stream()
            .map(key -> key.equals(lastKey) ? new Condition.Absent(key) : new Condition.Exists(key))
            .toArray(Operation[]::new);

    assertThat(((Reply.Failure) cluster.awaitReply(execute(coordinator, conditions))).message())
        .isEqualTo("IFABSENT " + lastKey + " is false (operation " + (keys.size() - 1) + ")");
  }

  @Test
  void deletionOfMoreUncachedBytesThanOneReplySucceeds() {
    Operation[] deletes =
        storeUncachedValues().stream().map(Write.Delete::new).toArray(Operation[]::new);

    assertThat(cluster.awaitReply(execute(coordinator, deletes))).isEqualTo(OK);
  }

  @Test
  void operationOnTheIdempotencyKeyIsRefused() {
    assertThat(awaitErrorCode(execute(coordinator, createPut(recordKey, "1"))))
        .isEqualTo(ErrorCode.ERR);
  }

  @Test
  void digestOfStoredRecordsIsStable() {
    Key key = Key.of("k");
    byte[] value = {'v'};
    List<Operation> operations =
        List.of(
            new Write.Put(key, value, 5),
            new Write.Delete(key),
            new Write.Add(key, -1, 0),
            new Condition.Equals(key, value),
            new Condition.Absent(key),
            new Condition.Exists(key));

    assertThat(HexFormat.of().formatHex(new OperationDigest().computeDigest(operations)))
        .isEqualTo("61e2428c085db8e7c38bccdbe843b49d");
  }

  private CompletableFuture<Reply> execute(SimServer server, Operation... operations) {
    return server
        .openConnection(0)
        .sendRequest(
            new TxnRequest.Execute(1, TxnOptions.DEFAULT, recordKey, 0, List.of(operations)));
  }

  @Test
  void rangeChecksOfMergedAddsDoNotCountAsKeys() {
    Operation[] adds =
        IntStream.range(0, 120_000)
            .mapToObj(i -> createAdd(Key.of("k" + i / 3), i % 3 == 1 ? -2 : 1))
            .toArray(Operation[]::new);

    assertThat(cluster.awaitReply(execute(coordinator, adds))).isEqualTo(OK);
  }
}
