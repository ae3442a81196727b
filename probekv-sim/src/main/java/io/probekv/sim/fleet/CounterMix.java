package io.probekv.sim.fleet;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * A random cluster, and a random load on a few hot counters.
 *
 * @param rates operations per second on each counter; an absent operation does not occur
 * @param pairShare the share of credits and debits that also credit another counter
 */
record CounterMix(
    long seed,
    int serverCount,
    int zoneRoundTripMs,
    int counterCount,
    Balance balance,
    double pairShare,
    Map<Operation, Double> rates) {
  static final long MEAN_CREDIT = 500;

  enum Operation {
    CREDIT,
    /** An add with floor 0. */
    DEBIT,
    SNAPSHOT_READ,
    LOCKING_READ,
    /** An exclusive read and a put, as in a settlement. */
    OVERWRITE,
    BLIND_OVERWRITE
  }

  enum Balance {
    FAR_FROM_FLOOR(1_000_000_000_000L, 1),
    RISING_FROM_FLOOR(0, 0.5),
    AT_FLOOR(0, 1.5);

    final long initialValue;

    /** The sum of the requested debits, divided by that of the credits. */
    final double debitRatio;

    Balance(long initialValue, double debitRatio) {
      this.initialValue = initialValue;
      this.debitRatio = debitRatio;
    }
  }

  static CounterMix drawMix(long seed) {
    RandomGenerator random = new SplittableRandom(seed).split();
    int counterCount = random.nextInt(1, 5);
    double creditRate = drawLogUniform(random, 600, 4000) / counterCount;
    Map<Operation, Double> rates = new EnumMap<>(Map.of(Operation.CREDIT, creditRate));
    rates.put(Operation.DEBIT, drawRate(random, 0.8, creditRate / 300, creditRate));
    rates.put(Operation.SNAPSHOT_READ, drawRate(random, 0.5, 0.5, 100));
    rates.put(Operation.LOCKING_READ, drawRate(random, 0.4, 0.2, 15));
    rates.put(Operation.OVERWRITE, drawRate(random, 0.4, 0.2, 10));
    rates.put(Operation.BLIND_OVERWRITE, drawRate(random, 0.25, 0.2, 10));
    rates.values().removeIf(rate -> rate == 0);
    return new CounterMix(
        seed,
        3 * random.nextInt(1, 5),
        random.nextBoolean() ? 0 : random.nextInt(1, 21),
        counterCount,
        Balance.values()[Math.floorMod(seed, Balance.values().length)],
        counterCount > 1 && random.nextBoolean() ? random.nextDouble() : 0,
        rates);
  }

  long computeMeanDebit() {
    double creditRate = requireNonNull(rates.get(Operation.CREDIT));
    double debitRate = requireNonNull(rates.get(Operation.DEBIT));
    double pairRate = pairShare * (creditRate + debitRate);
    return (long) (balance.debitRatio * MEAN_CREDIT * (creditRate + pairRate) / debitRate);
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%d servers, %d ms between zones, %d counters %s, %.0f%% pairs; each per second: %s",
        serverCount,
        zoneRoundTripMs,
        counterCount,
        balance,
        100 * pairShare,
        rates.entrySet().stream()
            .map(entry -> String.format(Locale.ROOT, "%.1f %s", entry.getValue(), entry.getKey()))
            .collect(Collectors.joining(", ")));
  }

  private static double drawRate(
      RandomGenerator random, double probability, double minRate, double maxRate) {
    return random.nextDouble() < probability ? drawLogUniform(random, minRate, maxRate) : 0;
  }

  private static double drawLogUniform(RandomGenerator random, double min, double max) {
    return min * StrictMath.pow(max / min, random.nextDouble());
  }
}
