package io.probekv.sim.oracle;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * The contention of one seed. Each probability is 0 in some seeds, so that one kind of abort cannot
 * hide a cycle that the detector misses.
 */
record RandomWorkload(
    int linkDelayMs,
    int clientCount,
    int keyCount,
    int maxStepCount,
    double sharedProbability,
    double parallelProbability,
    double blindWriteProbability,
    double rollbackProbability,
    double shortTimeoutProbability,
    double stallProbability,
    double wideProbability) {
  private static final int MIN_WIDE_KEY_COUNT = 10;
  private static final int MAX_WIDE_KEY_COUNT = 40;

  /**
   * A large workload may read every key in shared mode, which gives storms of upgrades. In a wide
   * one, some transactions request 10 to 40 keys in each step.
   */
  static RandomWorkload drawWorkload(Simulator simulator, boolean isLarge, boolean isWide) {
    int clientCount =
        simulator.drawElement(isLarge ? List.of(100, 200, 500) : List.of(4, 8, 16, 16, 32, 48));
    return new RandomWorkload(
        simulator.drawElement(List.of(1, 1, 1, 5, 50)),
        clientCount,
        simulator
                .getRandom()
                .nextInt(3, 4 + (isLarge && simulator.drawBoolean(0.3) ? 30 : clientCount))
            + (isWide ? MAX_WIDE_KEY_COUNT : 0),
        simulator.drawElement(List.of(2, 2, 3, 5)),
        simulator.drawElement(isLarge ? List.of(0.0, 0.3, 0.7, 1.0) : List.of(0.0, 0.3, 0.7)),
        simulator.drawElement(List.of(0.0, 0.2, 0.6)),
        simulator.drawElement(List.of(0.0, 0.5)),
        simulator.drawElement(List.of(0.0, 0.2, 0.4)),
        simulator.drawElement(List.of(0.0, 0.2)),
        simulator.drawElement(List.of(0.0, 0.0, 0.005)),
        isWide ? simulator.drawElement(List.of(0.05, 0.3)) : 0);
  }

  LockPlan drawPlan(Simulator simulator) {
    RandomGenerator random = simulator.getRandom();
    List<LockPlan.Step> steps = new ArrayList<>();
    Set<Key> writtenKeys = new LinkedHashSet<>();
    boolean isWide = wideProbability > 0 && simulator.drawBoolean(wideProbability);
    for (int remaining = random.nextInt(2, maxStepCount + 1); remaining > 0; remaining--) {
      int narrowKeyCount = simulator.drawBoolean(parallelProbability) ? random.nextInt(2, 4) : 1;
      List<Key> keys =
          drawKeys(
              random,
              isWide ? random.nextInt(MIN_WIDE_KEY_COUNT, MAX_WIDE_KEY_COUNT + 1) : narrowKeyCount);
      if (remaining == 1 && simulator.drawBoolean(blindWriteProbability)) {
        writtenKeys.addAll(keys);
        break;
      }
      long delayMicros = random.nextLong(simulator.drawBoolean(stallProbability) ? 800_000 : 1000);
      steps.add(new LockPlan.Step(keys, !simulator.drawBoolean(sharedProbability), delayMicros));
      if (random.nextBoolean()) {
        writtenKeys.addAll(keys);
      }
    }
    return new LockPlan(
        steps,
        writtenKeys.stream().map(key -> drawWrite(random, key)).toList(),
        simulator.drawBoolean(shortTimeoutProbability)
            ? random.nextInt(1, 30 * linkDelayMs)
            : LockPlan.LONG_LOCK_TIMEOUT_MS,
        simulator.drawBoolean(rollbackProbability) ? random.nextLong(1, 30_000L * linkDelayMs) : 0);
  }

  /** Returns a transaction that holds one key for longer than any cycle may last. */
  LockPlan drawIdlePlan(Simulator simulator) {
    RandomGenerator random = simulator.getRandom();
    LockPlan.Step step = new LockPlan.Step(drawKeys(random, 1), random.nextBoolean(), 4_000_000);
    return new LockPlan(List.of(step), List.of(), LockPlan.LONG_LOCK_TIMEOUT_MS, 0);
  }

  private List<Key> drawKeys(RandomGenerator random, int count) {
    return random
        .ints(0, keyCount)
        .distinct()
        .limit(count)
        .mapToObj(index -> Key.of("k" + index))
        .toList();
  }

  /** Values stay near the floor 0, so escrow makes some adds exclusive and refuses others. */
  private static Write drawWrite(RandomGenerator random, Key key) {
    return switch (random.nextInt(3)) {
      case 0 -> SimTransaction.createPut(key, "3");
      case 1 -> new Write.Add(key, 1, Write.NO_FLOOR);
      default -> new Write.Add(key, -2, 0);
    };
  }
}
