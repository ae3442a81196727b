package io.probekv.sim.fleet;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.client.AsyncTransaction;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.sim.fleet.CounterMix.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Runs a {@link CounterMix} through the Java client, and checks the counters. The mix alone
 * determines the operations and their start times, so that two runs differ only in the servers.
 */
final class CounterRun {
  /** The name of the latencies of all operations. Declines and failures count too. */
  static final String ALL = "all";

  /** The latency with which a failed operation counts. */
  private static final long FAILURE_LATENCY_MICROS = 60_000_000;

  private static final long MAX_SETTLEMENT = 1_000_000_000;
  private static final int SAMPLE_INTERVAL_MS = 250;

  private record Counter(Key key, CounterHistory history) {}

  /** What an attempt adds to a counter, or with {@code isPut} the value that it sets. */
  private record Effect(Counter counter, long amount, boolean isPut) {}

  /** {@code stripedShare} is the share of the measured time for which counters had stripes. */
  record Result(ClientResults results, double stripedShare) {}

  private final CounterMix mix;
  private final SimFleet fleet;
  private final FleetClient client;
  private final List<Counter> counters = new ArrayList<>();
  private ClientResults results = new ClientResults();
  private boolean isStopped;

  CounterRun(CounterMix mix, boolean disablesStripes) {
    this.mix = mix;
    FleetOptions options = new FleetOptions(mix.serverCount());
    options.seed = mix.seed();
    options.zoneRoundTripMs = mix.zoneRoundTripMs();
    options.clientCount = 1;
    options.hasFixedPauses = true;
    options.disablesStripes = disablesStripes;
    fleet = new SimFleet(options, new Accounts(2, 1, 1, 5), Map.of());
    client = fleet.clients.get(0);
    // One client machine stands for all applications, and must not be the bottleneck.
    client.machine.slowdown = 0.1;
    for (int index = 0; index < mix.counterCount(); index++) {
      counters.add(
          new Counter(
              Key.of("counter:" + mix.seed() + ":" + index),
              new CounterHistory(mix.balance().initialValue)));
    }
  }

  /** Throws an {@link AssertionError} if a read or a final balance is wrong. */
  Result runMix(int warmupSeconds, int seconds) {
    byte[] initialValue = Decimals.formatLong(mix.balance().initialValue);
    List<Write.Put> puts =
        counters.stream().map(counter -> new Write.Put(counter.key(), initialValue, 0)).toList();
    client.startOperation(() -> client.client.getClient().writeAsync(puts));
    fleet.stopLoad();
    SplittableRandom random = new SplittableRandom(mix.seed());
    for (Counter counter : counters) {
      mix.rates().keySet().forEach(type -> scheduleArrival(type, counter, random.split()));
    }
    fleet.runForMs(1000L * warmupSeconds);
    results = new ClientResults();
    int sampleCount = 1000 * seconds / SAMPLE_INTERVAL_MS;
    double stripedShare = 0;
    for (int sample = 0; sample < sampleCount; sample++) {
      fleet.runForMs(SAMPLE_INTERVAL_MS);
      stripedShare +=
          (double) counters.stream().filter(this::isStriped).count()
              / counters.size()
              / sampleCount;
    }
    isStopped = true;
    fleet.stopLoad();
    counters.forEach(counter -> client.startOperation(() -> checkFinalValue(counter)));
    fleet.stopLoad();
    return new Result(results, stripedShare);
  }

  private void scheduleArrival(Operation type, Counter counter, SplittableRandom random) {
    client
        .getSimulator()
        .scheduleMicros(
            (long) (1e6 * random.nextExponential() / requireNonNull(mix.rates().get(type))),
            () -> {
              if (!isStopped) {
                RandomGenerator operationRandom = random.split();
                client.startOperation(() -> measureOperation(type, counter, operationRandom));
                scheduleArrival(type, counter, random);
              }
            });
  }

  private CompletableFuture<?> measureOperation(
      Operation type, Counter counter, RandomGenerator random) {
    long startMicros = client.getSimulator().getNowMicros();
    ClientResults startResults = results;
    List<Effect> effects = new ArrayList<>();
    TransactionOptions options =
        TransactionOptions.DEFAULT
            .withIdempotent(true)
            .withLabel(type.name())
            .withAbortListener(failure -> startResults.recordAbort(type.name(), failure));
    CompletableFuture<?> operation =
        type == Operation.SNAPSHOT_READ
            ? readSnapshot(counter)
            : client.client.runTransaction(options, createBody(type, counter, random, effects));
    return operation.handle(
        (value, error) -> {
          ErrorCode code = error == null ? null : TargetErrors.findCode(error);
          if (error != null && code == null) {
            throw new AssertionError(type + " of " + counter.key() + ": " + error, error);
          }
          long endMicros = client.getSimulator().getNowMicros();
          boolean hasFailed = error != null && code != ErrorCode.CONDITION_FAILED;
          if (hasFailed) {
            startResults.recordOutcome(type.name(), endMicros - startMicros, error);
          }
          long latencyMicros = hasFailed ? FAILURE_LATENCY_MICROS : endMicros - startMicros;
          startResults.getLatencies(ALL).recordValue(latencyMicros);
          startResults.getLatencies(type.name()).recordValue(latencyMicros);
          if (error == null || code == ErrorCode.OUTCOME_UNKNOWN) {
            recordEffects(effects, startMicros, hasFailed ? CounterHistory.UNKNOWN_END : endMicros);
          }
          return null;
        });
  }

  /** Like a payment, each transaction first locks a key of its own, on a random shard. */
  private Function<AsyncTransaction, CompletableFuture<Void>> createBody(
      Operation type, Counter counter, RandomGenerator random, List<Effect> effects) {
    String ownKey = "payer:" + random.nextLong();
    List<Effect> blindEffects = drawBlindEffects(type, counter, random);
    return transaction ->
        transaction
            .getForUpdate(ownKey)
            .thenCompose(
                unused ->
                    switch (type) {
                      case LOCKING_READ -> transaction.getLong(counter.key());
                      case OVERWRITE -> transaction.getLongForUpdate(counter.key());
                      default -> CompletableFuture.completedFuture(0L);
                    })
            .thenAccept(
                balance -> {
                  assertThat(balance).as("locked balance").isNotNegative();
                  effects.clear();
                  effects.addAll(blindEffects);
                  blindEffects.forEach(effect -> transaction.write(createWrite(effect)));
                  transaction.put(ownKey, "1");
                  if (type == Operation.OVERWRITE) {
                    long amount = Math.min(MAX_SETTLEMENT, balance / 2);
                    effects.add(new Effect(counter, -amount, false));
                    transaction.write(createWrite(new Effect(counter, balance - amount, true)));
                  }
                });
  }

  private List<Effect> drawBlindEffects(Operation type, Counter counter, RandomGenerator random) {
    long credit = random.nextLong(1, 2 * CounterMix.MEAN_CREDIT);
    if (type == Operation.BLIND_OVERWRITE) {
      return List.of(new Effect(counter, mix.balance().initialValue + credit, true));
    }
    if (type != Operation.CREDIT && type != Operation.DEBIT) {
      return List.of();
    }
    long delta =
        type == Operation.CREDIT ? credit : -random.nextLong(1, 2 * mix.computeMeanDebit());
    Effect add = new Effect(counter, delta, false);
    if (random.nextDouble() >= mix.pairShare()) {
      return List.of(add);
    }
    int otherIndex = counters.indexOf(counter) + random.nextInt(1, counters.size());
    return List.of(add, new Effect(counters.get(otherIndex % counters.size()), credit, false));
  }

  private static Write createWrite(Effect effect) {
    Key key = effect.counter().key();
    return effect.isPut()
        ? new Write.Put(key, Decimals.formatLong(effect.amount()), 0)
        : new Write.Add(key, effect.amount(), effect.amount() < 0 ? 0 : Write.NO_FLOOR);
  }

  private static void recordEffects(List<Effect> effects, long startMicros, long endMicros) {
    for (Effect effect : effects) {
      if (effect.isPut()) {
        effect.counter().history().recordPut(effect.amount(), startMicros, endMicros);
      } else {
        effect.counter().history().recordAdd(effect.amount(), startMicros, endMicros);
      }
    }
  }

  private CompletableFuture<Long> readSnapshot(Counter counter) {
    return client
        .client
        .readCommitted(List.of(counter.key()))
        .thenApply(
            values -> {
              long balance = Decimals.parseLong(values.get(0)).orElseThrow();
              assertThat(balance).as("snapshot balance").isNotNegative();
              return balance;
            });
  }

  private CompletableFuture<?> checkFinalValue(Counter counter) {
    return readSnapshot(counter)
        .thenAccept(
            balance ->
                assertThat(balance)
                    .as("final value of %s", counter.key())
                    .matches(counter.history()::allowsFinalValue, "follows from the writes"));
  }

  private boolean isStriped(Counter counter) {
    ShardInfo shard = fleet.getMap().findShard(counter.key().getSlot());
    byte[] value =
        fleet
            .getServer(shard.leaderHint())
            .server
            .getShard(shard.id())
            .readAppliedValue(counter.key());
    return Decimals.parseLong(value).isEmpty();
  }
}
