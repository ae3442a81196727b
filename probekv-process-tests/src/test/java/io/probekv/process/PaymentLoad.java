package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.Transaction;
import io.probekv.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Sends idempotent payments between accounts until it is audited. */
final class PaymentLoad implements AutoCloseable {
  private static final int THREAD_COUNT = 8;
  private static final int ACCOUNT_COUNT = 64;
  private static final long PAUSE_NANOS = 20_000_000;

  private final ProbeKvClient client;
  private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
  private final AtomicLongArray expectedBalances = new AtomicLongArray(ACCOUNT_COUNT);
  private final AtomicLong paymentCount = new AtomicLong();
  private final List<CompletableFuture<Void>> workers;
  private volatile boolean isStopped;

  PaymentLoad(String addresses) {
    client = ProbeKvClient.connect(addresses);
    workers =
        IntStream.range(0, THREAD_COUNT)
            .mapToObj(seed -> CompletableFuture.runAsync(() -> sendPayments(seed), executor))
            .toList();
  }

  /** Waits for {@code count} more payments, and throws any error that a payment has met. */
  void waitForPayments(int count) {
    long expectedCount = paymentCount.get() + count;
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              workers.forEach(worker -> worker.getNow(null));
              return paymentCount.get() >= expectedCount;
            });
  }

  /** Stops the load, and checks that exactly the acknowledged payments have applied, each once. */
  void auditAccounts() {
    isStopped = true;
    workers.forEach(CompletableFuture::join);
    for (int account = 0; account < ACCOUNT_COUNT; account++) {
      assertThat(client.getLong(getBalanceKey(account)))
          .as(getBalanceKey(account))
          .isEqualTo(expectedBalances.get(account));
    }
    assertThat(client.getLong("payment-count")).isEqualTo(paymentCount.get());
  }

  @Override
  public void close() {
    isStopped = true;
    executor.shutdown();
    client.close();
  }

  private void sendPayments(int seed) {
    Random random = new Random(seed);
    for (int index = 0; !isStopped; index++) {
      int payer = random.nextInt(ACCOUNT_COUNT);
      int payee = random.nextInt(1 + random.nextInt(ACCOUNT_COUNT));
      long amount = 1L + random.nextInt(1000);
      String key = "{account:" + payer + "}:payment:" + seed + ":" + index;
      while (!tryPayment(key, payer, payee, amount)) {
        LockSupport.parkNanos(PAUSE_NANOS);
      }
      expectedBalances.addAndGet(payer, -amount);
      expectedBalances.addAndGet(payee, amount);
      paymentCount.incrementAndGet();
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }

  /** Returns false if the payment must be sent again with the same key. */
  private boolean tryPayment(String key, int payer, int payee, long amount) {
    try {
      client.runIdempotentWithoutResult(
          key,
          txn -> {
            changeBalance(txn, payer, -amount);
            changeBalance(txn, payee, amount);
            txn.add("payment-count", 1);
          });
      return true;
    } catch (ProbeKvException e) {
      if (e.getCode() != ErrorCode.OUTCOME_UNKNOWN && !e.getCode().isRetryable()) {
        throw e;
      }
      return false;
    }
  }

  private static void changeBalance(Transaction txn, int account, long delta) {
    txn.putLong(getBalanceKey(account), txn.getLongForUpdate(getBalanceKey(account)) + delta);
  }

  private static String getBalanceKey(int account) {
    return "{account:" + account + "}:balance";
  }
}
