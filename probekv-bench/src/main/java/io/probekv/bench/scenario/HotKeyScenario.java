package io.probekv.bench.scenario;

import io.probekv.bench.driver.Namespace;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.bench.generator.ClosedLoopGenerator;
import io.probekv.bench.generator.TrafficSource;
import io.probekv.bench.measure.Metrics;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.payments.Ledger;
import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Keeps a fixed number of transactions queued for one key's exclusive lock. Each holds two private
 * keys and increments the hot key, whose final value is checked against the acknowledged commits.
 */
public record HotKeyScenario(ProbeKvClient client, Ledger ledger, Settings settings)
    implements Scenario {
  /** It has no label, because coordinators would limit that label and so shorten the queue. */
  private static final TransactionOptions WAITER =
      TransactionOptions.DEFAULT.withLockTimeout(Duration.ofSeconds(60));

  private static final TransactionOptions DEPENDENT = WAITER.withLabel("hot_key dependent");
  private static final long STALL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long CYCLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The shape of the queue.
   *
   * @param keyCount hot keys that each waiter requests at once; with more than 1, real deadlocks
   *     occur
   * @param blocksOthers gives each waiter a dependent transaction that waits for it
   * @param stallMs how long one holder keeps the lock, with 4 s between stalls; 0 for none
   * @param closesCycles makes one holder a second request a key of the last waiter
   */
  public record Settings(
      int waiterCount, int keyCount, boolean blocksOthers, int stallMs, boolean closesCycles) {}

  @Override
  public TrafficSource startTraffic(RunRecorder recorder, SplittableRandom random) {
    Waiters waiters = new Waiters(recorder, "hot-key:" + UUID.randomUUID() + ":");
    waiters.generator.startClients(settings.waiterCount());
    return waiters;
  }

  private final class Waiters implements TrafficSource {
    private final RunRecorder recorder;
    private final String keyPrefix;
    private final List<Key> hotKeys;
    private final ClosedLoopGenerator generator;
    private final AtomicLong nextSequence = new AtomicLong();
    private final CounterAudit audit;
    private final AtomicLong lastStallNanos;
    private final AtomicLong lastCycleNanos;
    private volatile long lastQueuedSequence;

    Waiters(RunRecorder recorder, String keyPrefix) {
      this.recorder = recorder;
      this.keyPrefix = keyPrefix;
      hotKeys =
          IntStream.range(0, settings.keyCount())
              .mapToObj(i -> Namespace.BENCH.createKey(keyPrefix + i))
              .toList();
      audit = new CounterAudit(hotKeys);
      lastStallNanos = new AtomicLong(recorder.getStartNanos());
      lastCycleNanos = new AtomicLong(recorder.getStartNanos());
      generator =
          new ClosedLoopGenerator(recorder.getEndNanos(), index -> runWaiter(), this::recordAbort);
    }

    @Override
    public void stopArrivals() {
      generator.stopArrivals();
    }

    @Override
    public void awaitCompletion() {
      generator.awaitCompletion();
      audit.checkCounters(client, ledger);
    }

    private void recordAbort(ErrorCode code) {
      if (code == ErrorCode.OUTCOME_UNKNOWN) {
        audit.recordUnknownOutcome(0);
      }
      recorder.countEvent("hot_key." + Metrics.ABORTS_PREFIX + code, System.nanoTime());
    }

    private CompletableFuture<?> runWaiter() {
      long sequence = nextSequence.getAndIncrement();
      AsyncTransaction waiter = client.beginAsyncTransaction(WAITER);
      return waiter
          .getAllForUpdate(List.of(getPrivateKey(sequence, 0), getPrivateKey(sequence, 1)))
          .thenCompose(
              unused ->
                  CompletableFuture.allOf(
                      runDependent(sequence), incrementHotKey(waiter, sequence)));
    }

    private CompletableFuture<?> runDependent(long sequence) {
      if (!settings.blocksOthers()) {
        return CompletableFuture.completedFuture(true);
      }
      AsyncTransaction dependent = client.beginAsyncTransaction(DEPENDENT);
      return TargetErrors.handleFailure(
          dependent.getForUpdate(getPrivateKey(sequence, 1)).thenRun(dependent::close),
          code -> recorder.countEvent("hot_key.dependent_aborts." + code, System.nanoTime()));
    }

    private CompletableFuture<?> incrementHotKey(AsyncTransaction waiter, long sequence) {
      lastQueuedSequence = sequence;
      return waiter
          .getAllForUpdate(hotKeys)
          .thenCompose(
              values -> {
                if (generator.isStopped()) {
                  return waiter.rollback().thenRun(() -> {});
                }
                waiter.putLong(hotKeys.get(0), Decimals.parseLong(values.get(0)).orElseThrow() + 1);
                return holdLock(waiter, sequence)
                    .thenCompose(unused -> waiter.commit())
                    .thenRun(
                        () -> {
                          audit.recordCommit(0);
                          recorder.countEvent("hot_key.handovers", System.nanoTime());
                        });
              });
    }

    private CompletableFuture<?> holdLock(AsyncTransaction holder, long sequence) {
      if (settings.stallMs() > 0
          && claimInterval(
              lastStallNanos,
              STALL_INTERVAL_NANOS + TimeUnit.MILLISECONDS.toNanos(settings.stallMs()))) {
        return new CompletableFuture<Boolean>()
            .completeOnTimeout(true, settings.stallMs(), TimeUnit.MILLISECONDS);
      }
      long waiterSequence = lastQueuedSequence;
      if (settings.closesCycles()
          && waiterSequence != sequence
          && claimInterval(lastCycleNanos, CYCLE_INTERVAL_NANOS)) {
        long closingNanos = System.nanoTime();
        return holder
            .getForUpdate(getPrivateKey(waiterSequence, 0))
            .whenComplete(
                (value, error) -> recorder.recordLatency("hot_key_cycle_break", closingNanos));
      }
      return CompletableFuture.completedFuture(true);
    }

    private Key getPrivateKey(long sequence, int index) {
      return Namespace.BENCH.createKey(keyPrefix + "waiter:" + sequence + ":" + index);
    }
  }

  private static boolean claimInterval(AtomicLong lastNanos, long intervalNanos) {
    long previousNanos = lastNanos.get();
    long nowNanos = System.nanoTime();
    return nowNanos - previousNanos >= intervalNanos
        && lastNanos.compareAndSet(previousNanos, nowNanos);
  }
}
