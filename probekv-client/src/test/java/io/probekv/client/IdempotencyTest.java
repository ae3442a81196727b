package io.probekv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.Utf8;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.IdempotentRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The records of {@code runIdempotent} and {@code execute}. */
class IdempotencyTest extends FakeClusterFixture {
  @Test
  void disconnectDuringIdempotentCommitReturnsTheStoredResult() {
    AtomicInteger runCount = new AtomicInteger();
    scriptReplies(
        SUCCEED,
        DISCONNECT,
        request -> {
          Write.Put stored =
              (Write.Put) leader.findRequests(TxnRequest.Commit.class).get(0).writes().get(0);
          return returnValue(stored.value(), stored.kind()).handleRequest(request);
        },
        SUCCEED);
    String result = client.runIdempotent("id", transaction -> "run " + runCount.incrementAndGet());
    assertThat(result).isEqualTo("run 1");
    assertThat(runCount).hasValue(1);
  }

  @Test
  void definiteFailureAfterUnknownOutcomeIsStillOutcomeUnknown() {
    scriptReplies(
        SUCCEED, DISCONNECT, request -> Reply.Failure.of(ErrorCode.UNAVAILABLE, "shard 1"));
    assertThatThrownBy(
            () ->
                client.runIdempotent(
                    "id", TransactionOptions.DEFAULT.withMaxAttempts(2), transaction -> 1L))
        .hasMessageStartingWith("OUTCOME_UNKNOWN");
  }

  @Test
  void staleReadAfterUnknownOutcomeCannotReportADecline() {
    FakeServer.Handler findRecord = returnRecord(IdempotencyRecord.NO_DIGEST, "paid");
    for (boolean async : List.of(false, true)) {
      scriptReplies(
          SUCCEED,
          request -> Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, "timeout"),
          SUCCEED,
          request -> Reply.Failure.of(ErrorCode.UNAVAILABLE, "locks lost"),
          findRecord,
          SUCCEED);
      AtomicInteger runCount = new AtomicInteger();
      Supplier<String> payment =
          () -> {
            if (runCount.incrementAndGet() > 1) {
              throw new IllegalStateException("declined");
            }
            return "paid";
          };
      String result =
          async
              ? client
                  .runIdempotentAsync(
                      "id", transaction -> CompletableFuture.completedFuture(payment.get()))
                  .join()
              : client.runIdempotent("id", transaction -> payment.get());
      assertThat(result).isEqualTo("paid");
      assertThat(runCount).hasValue(2);
    }
  }

  @Test
  void recordPreservesEachResultType() {
    for (Object result : Arrays.asList(null, "", "text", 5L, 5, true, new byte[] {-1, 0})) {
      scriptReplies(returnRecord(IdempotencyRecord.NO_DIGEST, result), SUCCEED);
      assertThat(client.<Object>runIdempotent("id", transaction -> "new")).isEqualTo(result);
    }
  }

  @Test
  void neitherAPlainNorAFormat1ValueConfirmsACall() {
    scriptReplies(returnValue(Utf8.encodeText("Settled"), ValueKind.PLAIN), SUCCEED);
    assertThatThrownBy(() -> client.runIdempotent("id", transaction -> "paid"))
        .hasMessageStartingWith("IDEMPOTENCY_MISMATCH");
    scriptReplies(returnValue(Utf8.encodeText("L42"), ValueKind.UNTYPED), SUCCEED);
    assertThatThrownBy(() -> client.runIdempotent("id", transaction -> 1L))
        .hasMessageStartingWith("OUTCOME_UNKNOWN")
        .hasMessageContaining("cannot be determined");
    assertThat(listSentWrites()).isEmpty();
  }

  @Test
  void recordOfAnotherRequestIsAMismatch() {
    TransactionOptions options = TransactionOptions.DEFAULT.withRequestDigest(new byte[] {1});
    scriptReplies(returnRecord(new byte[] {1}, "first"), SUCCEED);
    assertThat(client.<String>runIdempotent("id", options, transaction -> "new"))
        .isEqualTo("first");
    scriptReplies(returnRecord(new byte[] {2}, "other"), SUCCEED);
    assertThatThrownBy(() -> client.runIdempotent("id", options, transaction -> "new"))
        .hasMessageStartingWith("IDEMPOTENCY_MISMATCH");
    scriptReplies(returnValue(Utf8.encodeText("Submitted"), ValueKind.UNTYPED), SUCCEED);
    assertThatThrownBy(() -> client.runIdempotent("id", options, transaction -> "new"))
        .hasMessageStartingWith("IDEMPOTENCY_MISMATCH");
  }

  @Test
  void functionThatWritesItsKeyOrCommitsHasNoEffect() {
    assertThatThrownBy(
            () ->
                client.runIdempotentWithoutResult(
                    "id", transaction -> transaction.put("id", "row")))
        .hasMessageStartingWith("ERR the function wrote its idempotency key id");
    assertThatThrownBy(
            () ->
                client.runIdempotentWithoutResult(
                    "id",
                    transaction -> {
                      transaction.add("k", 1);
                      transaction.commit();
                    }))
        .hasMessageContaining("must not call commit()");
    assertThatThrownBy(() -> client.runIdempotentWithoutResult("id", Transaction::rollback))
        .isInstanceOf(IllegalStateException.class);
    assertThat(listSentWrites()).isEmpty();
  }

  @Test
  void unpairedSurrogatesAreRefusedInKeysValuesAndResults() {
    for (String text : List.of("id\ud800", "\udc00id", "\udc00\ud800")) {
      assertThatThrownBy(() -> client.runIdempotent(text, transaction -> 1))
          .hasMessageContaining("unpaired surrogate");
      assertThatThrownBy(() -> client.runIdempotent("id", transaction -> text))
          .hasMessageContaining("unpaired surrogate");
      assertThatThrownBy(() -> new Operations().put("k", text))
          .hasMessageContaining("unpaired surrogate");
    }
    assertThat(listSentWrites()).isEmpty();
    assertThat(client.<String>runIdempotent("\ud83d\ude00", transaction -> "paid"))
        .isEqualTo("paid");
  }

  @Test
  void executeIsResentAfterAnUnknownOutcomeAndReportsTheStoredDecline() {
    scriptReplies(DISCONNECT, failWith(ErrorCode.CONDITION_FAILED));
    Operations payment = new Operations().ifAbsent("frozen").add("k", -5, 0);
    assertThatThrownBy(() -> client.execute("id", payment))
        .hasMessageStartingWith("CONDITION_FAILED");
    assertThat(Stream.concat(leader.requests.stream(), follower.requests.stream()))
        .extracting(request -> ((TxnRequest.Execute) request).operations())
        .containsExactly(payment.toList(), payment.toList());
  }

  @Test
  void declineWithoutAReadDoesNotSettleAnUnknownOutcome() {
    scriptReplies(DISCONNECT, failWith(ErrorCode.CONDITION_FAILED));
    assertThatThrownBy(
            () ->
                client.runTransactionWithoutResult(
                    TransactionOptions.DEFAULT.withIdempotent(true),
                    transaction -> transaction.add("k", -5, 0)))
        .hasMessageStartingWith("OUTCOME_UNKNOWN");
  }

  @Test
  void refusedConnectionSaysNothingAboutOtherCopies() {
    leader.handler = failWith(ErrorCode.ERR);
    follower.handler = leader.handler;
    assertThatThrownBy(() -> client.execute("id", new Operations().add("k", 1)))
        .hasMessageStartingWith("ERR");

    leader.refusesConnections = true;
    follower.refusesConnections = true;
    assertThatThrownBy(() -> client.runIdempotent("id", transaction -> 1))
        .hasMessageStartingWith("OUTCOME_UNKNOWN")
        .hasMessageContaining("refused the connection");
  }

  @Test
  void oversizedExecuteIsNotSent() {
    assertThatThrownBy(() -> client.execute("id", new Operations().put("k", new byte[2 << 20])))
        .hasMessageStartingWith("ERR value length");
    assertThat(leader.requests).isEmpty();
  }

  private static FakeServer.Handler returnRecord(byte[] digest, Object result) {
    IdempotentRequest request = IdempotentRequest.ofTransaction(Key.of("id"), digest);
    Write.Put put = IdempotencyKey.encodeResult(request, result).toWrite(request.key(), 0);
    return returnValue(put.value(), put.kind());
  }
}
