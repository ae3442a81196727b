package io.probekv.sim.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.AsyncTransaction;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that read keys with shared locks and then write them. */
class ClientUpgradeTest extends SimClientFixture {
  private static final List<Key> KEYS =
      IntStream.range(0, 20).mapToObj(i -> Key.of("counter:" + i)).toList();

  private final Random random = new Random(1);
  private int abortCount;
  private final TransactionOptions options =
      TransactionOptions.DEFAULT.withAbortListener(failure -> abortCount++);

  ClientUpgradeTest() {
    super(3, 3);
  }

  @Test
  void upgradersOfOneKeyDeadlockAtMostOnceEach() {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      calls.add(
          client.runTransactionAsync(
              options, transaction -> incrementCounters(transaction, KEYS.subList(0, 1))));
    }
    calls.forEach(this::awaitResult);
    assertThat(abortCount).isBetween(1, 9);
    assertThat(sumCounters()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stormCommitsEveryCallWithFewerAbortsThanCommits(boolean readsAtOnce) {
    List<CompletableFuture<?>> workers = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      workers.add(runWorker(10, readsAtOnce));
    }
    workers.forEach(this::awaitResult);
    assertThat(sumCounters()).isEqualTo(4 * 1_000);
    assertThat(abortCount).isLessThan(1_000);
  }

  @Test
  void readersShareAKeyAgainAfterTheStorm() {
    List<Key> key = KEYS.subList(0, 1);
    IntStream.range(0, 50)
        .mapToObj(i -> client.runTransactionAsync(txn -> incrementCounters(txn, key)))
        .toList()
        .forEach(this::awaitResult);
    for (int i = 0; i < 20; i++) {
      awaitResult(client.runTransactionAsync(transaction -> transaction.getAll(key)));
    }
    awaitResult(client.beginAsyncTransaction().getAll(key));
    awaitResult(client.runTransactionAsync(options, transaction -> transaction.getAll(key)));
    assertThat(abortCount).isZero();
  }

  private CompletableFuture<?> runWorker(int callCount, boolean readsAtOnce) {
    if (callCount == 0) {
      return CompletableFuture.completedFuture(null);
    }
    List<Key> keys = random.ints(0, KEYS.size()).distinct().limit(4).mapToObj(KEYS::get).toList();
    return client
        .runTransactionAsync(
            options,
            transaction -> {
              CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
              for (List<Key> group :
                  readsAtOnce ? List.of(keys) : keys.stream().map(List::of).toList()) {
                done = done.thenCompose(unused -> incrementCounters(transaction, group));
              }
              return done;
            })
        .thenCompose(unused -> runWorker(callCount - 1, readsAtOnce));
  }

  private static CompletableFuture<Void> incrementCounters(
      AsyncTransaction transaction, List<Key> keys) {
    return transaction
        .getAll(keys)
        .thenAccept(
            values -> {
              for (int i = 0; i < keys.size(); i++) {
                Key key = keys.get(i);
                transaction.putLong(key, Decimals.parseLong(values.get(i)).orElseThrow() + 1);
              }
            });
  }

  private long sumCounters() {
    return awaitResult(client.getAllAsync(KEYS)).stream()
        .mapToLong(value -> Decimals.parseLong(value).orElseThrow())
        .sum();
  }
}
