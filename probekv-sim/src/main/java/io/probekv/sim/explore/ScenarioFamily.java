package io.probekv.sim.explore;

import io.probekv.protocol.LockMode;
import io.probekv.sim.explore.Scenario.LockRequest;
import io.probekv.sim.explore.Scenario.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Every assignment of two-request programs to {@code transactionCount} transactions, up to a
 * renaming of keys. A program locks two keys in any of {@code modes}, or upgrades one key.
 *
 * @param includesParallelRequests a program may also send its two requests at once
 * @param usesOneShard all keys are on one shard, instead of each on its own
 */
public record ScenarioFamily(
    int transactionCount,
    int keyCount,
    List<LockMode> modes,
    boolean includesParallelRequests,
    boolean usesOneShard) {
  public ScenarioFamily {
    if (transactionCount < 2
        || keyCount < 1
        || Math.max(transactionCount, keyCount) > Scenario.MAX_SIZE) {
      throw new IllegalArgumentException(
          "transactionCount "
              + transactionCount
              + " must be 2 to "
              + Scenario.MAX_SIZE
              + ", and keyCount "
              + keyCount
              + " 1 to "
              + Scenario.MAX_SIZE);
    }
  }

  /** Explores the scenarios in parallel, and throws an {@link AssertionError} for a violation. */
  public ExplorationResult exploreScenarios(ExplorationBounds bounds) {
    List<Scenario> scenarios = new ArrayList<>();
    addScenarios(List.of(), listPrograms(), scenarios);
    return scenarios.parallelStream()
        .map(scenario -> new Explorer(scenario, bounds).exploreStates())
        .reduce(new ExplorationResult(0, 0, 0, 0, 0, 0), ExplorationResult::mergeWith);
  }

  private List<Program> listPrograms() {
    List<LockRequest> requests = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      for (LockMode mode : modes) {
        requests.add(new LockRequest(keyIndex, mode));
      }
    }
    List<Program> programs = new ArrayList<>();
    for (LockRequest first : requests) {
      for (LockRequest second : requests) {
        if (first.keyIndex() != second.keyIndex()
            || (first.mode() != LockMode.EXCLUSIVE && first.mode() != second.mode())) {
          programs.add(new Program(List.of(List.of(first), List.of(second))));
        }
        if (includesParallelRequests && first.keyIndex() < second.keyIndex()) {
          programs.add(new Program(List.of(List.of(first, second))));
        }
      }
    }
    return programs;
  }

  private void addScenarios(
      List<Program> prefix, List<Program> programs, List<Scenario> scenarios) {
    if (!usesKeysInOrder(prefix)) {
      return;
    }
    if (prefix.size() == transactionCount) {
      scenarios.add(new Scenario(prefix, usesOneShard ? 1 : keyCount));
      return;
    }
    for (Program program : programs) {
      List<Program> extended = new ArrayList<>(prefix);
      extended.add(program);
      addScenarios(extended, programs, scenarios);
    }
  }

  /** Selects one scenario of those that differ only in the names of keys. */
  private static boolean usesKeysInOrder(List<Program> programs) {
    int[] keyIndexes =
        programs.stream()
            .flatMap(program -> program.listRequests().stream())
            .mapToInt(LockRequest::keyIndex)
            .distinct()
            .toArray();
    return IntStream.range(0, keyIndexes.length).allMatch(index -> keyIndexes[index] == index);
  }
}
