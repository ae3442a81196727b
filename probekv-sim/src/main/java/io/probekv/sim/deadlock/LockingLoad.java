package io.probekv.sim.deadlock;

import io.probekv.bench.generator.WeightedSampler;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimTransaction;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Transactions that lock keys step by step, write them all, and retry like the Java client. */
final class LockingLoad {
  private final DeadlockFixture fixture;
  private final Simulator simulator;
  private final Supplier<List<Key[]>> drawSteps;
  final LongArrayList commitTimesMs = new LongArrayList();
  final LongArrayList latenciesMicros = new LongArrayList();
  final LongArrayList refusalLatenciesMicros = new LongArrayList();
  final Map<ErrorCode, Integer> abortCounts = new EnumMap<>(ErrorCode.class);

  /** The failures that are not retried. */
  List<ErrorCode> finalCodes = List.of();

  /**
   * If positive, the limit of open arrivals. They then first lock a private key, so that the
   * servers defer none.
   */
  int concurrencyCap;

  /** The number of attempts that read in shared mode, so that their commits upgrade. */
  int sharedAttemptCount;

  private final ArrayDeque<Long> backlogArrivalMicros = new ArrayDeque<>();
  private int openCount;

  /** {@code drawSteps} returns the keys of each of a transaction's lock requests. */
  LockingLoad(DeadlockFixture fixture, Supplier<List<Key[]>> drawSteps) {
    this.fixture = fixture;
    this.simulator = fixture.simulator;
    this.drawSteps = drawSteps;
  }

  /**
   * Returns a load that locks 2 to 5 of {@code walletCount} wallets, one at a time in random order.
   */
  static LockingLoad createGroupTransfers(DeadlockFixture fixture, int walletCount) {
    RandomGenerator random = fixture.simulator.getRandom();
    return new LockingLoad(
        fixture,
        () ->
            Arrays.stream(drawKeys(random, random.nextInt(2, 6), walletCount))
                .map(key -> new Key[] {key})
                .toList());
  }

  /** Returns a load that locks 4 of {@code keyCount} keys in one request. */
  static LockingLoad createParallelLocking(DeadlockFixture fixture, int keyCount) {
    return new LockingLoad(
        fixture, () -> List.<Key[]>of(drawKeys(fixture.simulator.getRandom(), 4, keyCount)));
  }

  /** Returns {@code upgrade-storm}: a first attempt reads 4 of 20 keys in shared mode. */
  static LockingLoad createUpgradeStorm(DeadlockFixture fixture) {
    LockingLoad load = createParallelLocking(fixture, 20);
    load.sharedAttemptCount = 1;
    return load;
  }

  /**
   * Returns a load that locks {@code lockCount} accounts in turn. Skewed accounts approximate Zipf
   * with exponent 1.
   */
  static LockingLoad createTransfers(
      DeadlockFixture fixture, int lockCount, int accountCount, boolean isSkewed) {
    return new LockingLoad(
        fixture,
        () ->
            fixture
                .simulator
                .getRandom()
                .doubles()
                .mapToInt(
                    fraction ->
                        (int)
                            (isSkewed
                                ? Math.pow(accountCount + 1, fraction)
                                : accountCount * fraction))
                .distinct()
                .limit(lockCount)
                .mapToObj(index -> new Key[] {Key.of("account:" + index)})
                .toList());
  }

  /** Returns the checkouts of {@code payments-locking} . */
  static LockingLoad createCheckouts(DeadlockFixture fixture, int feeAccountCount) {
    RandomGenerator random = fixture.simulator.getRandom();
    WeightedSampler merchants = WeightedSampler.createZipf(10_000, 0.99);
    return new LockingLoad(
        fixture,
        () -> {
          List<String> names = new ArrayList<>(List.of("customer:" + random.nextInt(40_000_000)));
          for (int remaining = random.nextInt(10) == 0 ? random.nextInt(2, 4) : 1;
              remaining > 0;
              remaining--) {
            names.add("merchant:" + merchants.sampleIndex(random));
          }
          names.add("fee:" + random.nextInt(feeAccountCount));
          return names.stream().map(name -> new Key[] {Key.of(name)}).toList();
        });
  }

  static Key[] drawKeys(RandomGenerator random, int count, int keyCount) {
    return random
        .ints(0, keyCount)
        .distinct()
        .limit(count)
        .mapToObj(index -> Key.of("wallet:" + index))
        .toArray(Key[]::new);
  }

  /** Schedules Poisson arrivals for the next {@code durationMs}. */
  void scheduleArrivals(double ratePerSecond, long durationMs) {
    for (double micros = 0;
        micros < durationMs * 1000;
        micros += simulator.getRandom().nextExponential() * 1e6 / ratePerSecond) {
      simulator.scheduleMicros(
          (long) micros,
          () -> {
            backlogArrivalMicros.add(simulator.getNowMicros());
            startArrivals();
          });
    }
  }

  private void startArrivals() {
    while (!backlogArrivalMicros.isEmpty() && (concurrencyCap == 0 || openCount < concurrencyCap)) {
      startTransaction(backlogArrivalMicros.remove(), this::startArrivals);
    }
  }

  /**
   * Starts a client that runs one transaction after another until the simulator's time is {@code
   * endMs}.
   */
  void startClient(long endMs) {
    if (simulator.getNowMs() < endMs) {
      startTransaction(simulator.getNowMicros(), () -> startClient(endMs));
    }
  }

  /**
   * Holds one wallet for 1 s under load. Returns the time from its release until the first 250 ms
   * that have 90% of {@code ratePerSecond}, or 6000 if none has.
   */
  long measureRecoveryMs(double ratePerSecond) {
    scheduleArrivals(ratePerSecond, 9000);
    simulator.runForMs(1000);
    ScriptedTransaction stalled = fixture.beginHolder(Key.of("wallet:0"));
    simulator.runForMs(1000);
    stalled.rollBack();
    long stallEndMs = simulator.getNowMs();
    simulator.runForMs(250);
    long recoveryMs = 0;
    while (recoveryMs < 6000
        && 4 * countCommits(stallEndMs + recoveryMs, simulator.getNowMs()) < 0.9 * ratePerSecond) {
      recoveryMs += 50;
      simulator.runForMs(50);
    }
    return recoveryMs;
  }

  /**
   * Runs {@code clientCount} clients for 6 s and returns the commits per second of the last 4 s.
   */
  long measureCommitRate(int clientCount) {
    long endMs = simulator.getNowMs() + 6000;
    for (int i = 0; i < clientCount; i++) {
      startClient(endMs);
    }
    simulator.runForMs(6000);
    return countCommits(endMs - 4000, endMs) / 4;
  }

  int getStartedCount() {
    return openCount + commitTimesMs.size();
  }

  void awaitCompletion(long timeoutMs) {
    simulator.runUntil("all transactions to commit", timeoutMs, () -> openCount == 0);
  }

  long countCommits(long startMs, long endMs) {
    return commitTimesMs.longStream().filter(timeMs -> timeMs >= startMs && timeMs < endMs).count();
  }

  private void startTransaction(long startMicros, Runnable onEnd) {
    List<Key[]> steps = new ArrayList<>(drawSteps.get());
    long age = fixture.allocateAge();
    if (concurrencyCap > 0) {
      steps.add(0, new Key[] {Key.of("{" + steps.get(0)[0] + "}" + age)});
    }
    openCount++;
    runAttempt(
        steps,
        age,
        0,
        isCommitted -> {
          openCount--;
          if (isCommitted) {
            commitTimesMs.add(simulator.getNowMs());
            latenciesMicros.add(simulator.getNowMicros() - startMicros);
          } else {
            refusalLatenciesMicros.add(simulator.getNowMicros() - startMicros);
          }
          onEnd.run();
        });
  }

  private void runAttempt(List<Key[]> steps, long age, int failureCount, Consumer<Boolean> onEnd) {
    ScriptedTransaction transaction =
        fixture.beginTransaction(fixture.getInitialLeaderId(steps.get(0)[0]), age);
    runStep(transaction, steps, 0, failureCount < sharedAttemptCount);
    transaction.runOnOutcome(
        reply -> {
          if (reply instanceof Reply.Failure failure) {
            abortCounts.merge(failure.code(), 1, Integer::sum);
            if (finalCodes.contains(failure.code())) {
              onEnd.accept(false);
              return;
            }
            long limitMicros =
                (failure.code() == ErrorCode.DEADLOCK ? 200L : 10_000L)
                    << Math.min(failureCount, 5);
            simulator.scheduleMicros(
                simulator.getRandom().nextLong(limitMicros / 2, limitMicros),
                () -> runAttempt(steps, age, failureCount + 1, onEnd));
          } else {
            onEnd.accept(true);
          }
        });
  }

  private static void runStep(
      ScriptedTransaction transaction, List<Key[]> steps, int index, boolean isShared) {
    if (index < steps.size()) {
      ScriptedTransaction.runOnGrant(
          isShared
              ? transaction.lockShared(steps.get(index))
              : transaction.lockExclusive(steps.get(index)),
          () -> runStep(transaction, steps, index + 1, isShared));
    } else {
      transaction.commitWrites(
          steps.stream()
              .flatMap(Arrays::stream)
              .distinct()
              .map(key -> SimTransaction.createPut(key, "1"))
              .toArray(Write[]::new));
    }
  }
}
