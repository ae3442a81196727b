package io.probekv.sim.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.client.AsyncTransaction;
import io.probekv.client.Operations;
import io.probekv.client.ScanPage;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Key;
import io.probekv.protocol.Outcome;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.Write;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Slow scans and outcome queries through the production client. */
class ClientReadTest extends SimClientFixture {
  private static final Key PREFIX = Key.of("{queue}:");

  ClientReadTest() {
    super(3, 2);
  }

  @Test
  void scanOfACallOutlastsTheIdleTimeoutBetweenAndAfterItsPages() {
    awaitResult(client.writeAsync(List.of(createPut("{queue}:1"), createPut("{queue}:2"))));
    CompletableFuture<AsyncTransaction> started = new CompletableFuture<>();
    CompletableFuture<Void> finished = new CompletableFuture<>();
    CompletableFuture<Void> call =
        client.runTransactionAsync(
            TransactionOptions.READ_ONLY.withMaxAttempts(1),
            transaction -> {
              started.complete(transaction);
              return finished;
            });
    AsyncTransaction transaction = awaitResult(started);

    ScanPage first = awaitResult(transaction.scanPage(PREFIX, new byte[0], 1));
    simulator.runForMs(36_000);
    ScanPage second = awaitResult(transaction.scanPage(PREFIX, first.nextCursor(), 10));
    simulator.runForMs(36_000);
    finished.complete(null);
    awaitResult(call);

    assertThat(second.entries()).map(ScanEntry::key).containsExactly(Key.of("{queue}:2"));
  }

  @Test
  void abandonedScanOfAnExplicitTransactionStillTimesOut() {
    AsyncTransaction transaction = client.beginAsyncTransaction(TransactionOptions.READ_ONLY);
    awaitResult(transaction.scanPage(PREFIX, new byte[0], 1));

    simulator.runForMs(36_000);

    assertThatThrownBy(() -> awaitResult(transaction.commit()))
        .hasMessageStartingWith("TXN_TIMEOUT");
  }

  @Test
  void outcomeIsReadWithoutExecutingAnything() {
    assertThat(awaitResult(client.getOutcomeAsync("paid"))).isNull();
    awaitResult(client.executeAsync("paid", new Operations().add("balance", 5)));
    assertThatThrownBy(
            () ->
                awaitResult(
                    client.executeAsync("declined", new Operations().add("balance", -6, 0))))
        .hasMessageStartingWith("CONDITION_FAILED");
    awaitResult(
        client.runIdempotentAsync("function", transaction -> transaction.getLong("balance")));

    assertThat(awaitResult(client.getOutcomeAsync("paid"))).isEqualTo(Outcome.COMMITTED);
    assertThat(awaitResult(client.getOutcomeAsync("function"))).isEqualTo(Outcome.COMMITTED);
    assertThat(awaitResult(client.getOutcomeAsync("declined"))).isEqualTo(Outcome.DECLINED);
    assertThatThrownBy(() -> awaitResult(client.getOutcomeAsync("balance")))
        .hasMessageStartingWith("IDEMPOTENCY_MISMATCH");
  }

  private static Write createPut(String key) {
    return SimTransaction.createPut(Key.of(key), "value");
  }
}
