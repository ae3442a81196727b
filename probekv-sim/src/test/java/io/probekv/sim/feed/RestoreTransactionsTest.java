package io.probekv.sim.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.backup.RestoreTransactions;
import io.probekv.core.txn.context.TxnSettings;
import io.probekv.protocol.Write;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class RestoreTransactionsTest extends FeedFixture {
  @Test
  void transactionCommitsAfterAPauseBeyondTheIdleTimeout() {
    CompletableFuture<Boolean> pauseEnd = new CompletableFuture<>();
    CompletableFuture<Boolean> result =
        RestoreTransactions.runTransaction(
            client,
            transaction ->
                transaction
                    .getForUpdate(firstKey)
                    .thenCompose(unused -> pauseEnd)
                    .thenApply(
                        unused -> {
                          transaction.write(new Write.Put(firstKey, new byte[] {7}, 0));
                          return true;
                        }));
    simulator.runForMs(TxnSettings.DEFAULT.idleTimeoutMs() + 2000);
    pauseEnd.complete(true);

    assertThat(clients.awaitResult(result)).isTrue();
    assertThat(clients.awaitResult(client.getAllAsync(List.of(firstKey))).get(0))
        .containsExactly(7);
  }
}
