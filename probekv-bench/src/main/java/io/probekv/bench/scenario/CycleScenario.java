package io.probekv.bench.scenario;

import io.probekv.bench.driver.Namespace;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.bench.generator.ArrivalHandler;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.payments.Ledger;
import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Constructs one wait cycle per arrival on keys of its own, with a younger waiter outside it. In a
 * near-cycle one member's rollback is acknowledged just before the closing request is sent.
 */
public final class CycleScenario implements ArrivalHandler {
  private static final long DEADLINE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private final ProbeKvClient client;
  private final Ledger ledger;
  private final Settings settings;
  private final boolean nearCycle;
  private final String name;

  /**
   * {@code settleMs} is the time for the other requests to queue before the closing one is sent.
   */
  public record Settings(int minLength, int maxLength, int settleMs) {}

  public CycleScenario(ProbeKvClient client, Ledger ledger, Settings settings, boolean nearCycle) {
    this.client = client;
    this.ledger = ledger;
    this.settings = settings;
    this.nearCycle = nearCycle;
    name = nearCycle ? "near_cycles" : "cycles";
  }

  @Override
  public CompletableFuture<?> handleArrival(
      RandomGenerator random, long arrivalNanos, RunRecorder recorder) {
    Cycle cycle = new Cycle(random, arrivalNanos, recorder);
    return TargetErrors.handleFailure(cycle.runCycle(), code -> cycle.countEvent("setup_failed"))
        .whenComplete((result, error) -> cycle.transactions.forEach(AsyncTransaction::close));
  }

  static String getBreakCounter(long breakNanos) {
    return breakNanos <= DEADLINE_NANOS ? "broken_within_2s" : "broken_late";
  }

  /** Transaction {@code i} holds key {@code i}. The one at index {@code length} is the outsider. */
  private final class Cycle {
    private final int length;
    private final int rollbackIndex;
    private final String keyPrefix;
    private final long arrivalNanos;
    private final RunRecorder recorder;
    private final List<AsyncTransaction> transactions;
    private final CompletableFuture<Long> firstGrantNanos = new CompletableFuture<>();

    /** The error of each failed second request, by transaction index. */
    private final Map<Integer, ErrorCode> errors = new ConcurrentHashMap<>();

    private volatile long closingNanos;
    private volatile long lastGrantNanos;

    Cycle(RandomGenerator random, long arrivalNanos, RunRecorder recorder) {
      length = random.nextInt(settings.minLength(), settings.maxLength() + 1);
      rollbackIndex = random.nextInt(length - 1);
      keyPrefix = "cycle:" + Long.toHexString(random.nextLong()) + ":";
      this.arrivalNanos = arrivalNanos;
      this.recorder = recorder;
      transactions =
          IntStream.rangeClosed(0, length)
              .mapToObj(
                  i ->
                      client.beginAsyncTransaction(
                          TransactionOptions.DEFAULT.withLabel(
                              name + (i < length ? " member " + i : " outsider"))))
              .toList();
    }

    CompletableFuture<?> runCycle() {
      return CompletableFuture.allOf(
              IntStream.range(0, length)
                  .mapToObj(i -> lockKey(i, i))
                  .toArray(CompletableFuture<?>[]::new))
          .thenCompose(unused -> lockKey(length, length))
          .thenCompose(unused -> sendWaitingRequests())
          .thenRun(this::checkOutcome);
    }

    private CompletableFuture<?> sendWaitingRequests() {
      CompletableFuture<?>[] requests = new CompletableFuture<?>[length + 1];
      for (int i = 0; i < length - 1; i++) {
        requests[i] = waitForKey(i, i + 1);
      }
      requests[length] = waitForKey(length, 0);
      requests[length - 1] =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, settings.settleMs(), TimeUnit.MILLISECONDS)
              .thenCompose(
                  unused ->
                      nearCycle
                          ? transactions.get(rollbackIndex).rollback().thenApply(ignored -> true)
                          : CompletableFuture.completedFuture(true))
              .thenCompose(
                  unused -> {
                    closingNanos = System.nanoTime();
                    return waitForKey(length - 1, 0);
                  });
      return CompletableFuture.allOf(requests);
    }

    private CompletableFuture<?> waitForKey(int transactionIndex, int keyIndex) {
      CompletableFuture<?> granted =
          lockKey(transactionIndex, keyIndex)
              .thenRun(
                  () -> {
                    if (transactionIndex < length) {
                      lastGrantNanos = System.nanoTime();
                      firstGrantNanos.complete(lastGrantNanos);
                    }
                  });
      return TargetErrors.handleFailure(granted, code -> errors.put(transactionIndex, code))
          .thenRun(transactions.get(transactionIndex)::close);
    }

    private CompletableFuture<?> lockKey(int transactionIndex, int keyIndex) {
      return transactions
          .get(transactionIndex)
          .getForUpdate(Namespace.BENCH.createKey(keyPrefix + keyIndex));
    }

    private void checkOutcome() {
      long victimCount =
          errors.values().stream().filter(code -> code == ErrorCode.DEADLOCK).count();
      boolean disturbed =
          errors.values().stream()
              .anyMatch(code -> code != ErrorCode.DEADLOCK && code != ErrorCode.LOCK_TIMEOUT);
      if (victimCount > (nearCycle ? 0 : 1) || errors.get(length) == ErrorCode.DEADLOCK) {
        recordViolation("false_victims", "aborted a transaction that was in no cycle");
      } else if (nearCycle) {
        countEvent("without_victim");
      } else if (victimCount == 1 && firstGrantNanos.isDone()) {
        long breakNanos = firstGrantNanos.join() - closingNanos;
        recorder.recordDuration("cycle_break", arrivalNanos, breakNanos);
        countEvent(getBreakCounter(breakNanos));
      } else if (errors.containsValue(ErrorCode.LOCK_TIMEOUT) && !disturbed) {
        recordViolation("timed_out", "ended in a lock timeout");
      } else {
        // A leader change drops unprepared locks, which breaks the cycle with no DEADLOCK.
        countEvent("broken_by_lost_lock");
        if (firstGrantNanos.isDone()) {
          recorder.recordDuration(
              "cycle_lost_lock", arrivalNanos, Math.max(0, lastGrantNanos - closingNanos));
        }
      }
    }

    private void recordViolation(String counter, String description) {
      countEvent(counter);
      ledger.recordViolation(
          name
              + " "
              + keyPrefix
              + " of length "
              + length
              + " "
              + description
              + "; errors by member: "
              + errors);
    }

    void countEvent(String counter) {
      recorder.countEvent(name + "." + counter, arrivalNanos);
    }
  }
}
