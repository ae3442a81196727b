package io.probekv.core.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.Shortcut;
import io.probekv.protocol.peer.Shortcut.LockId;
import io.probekv.protocol.peer.Shortcut.StalledHold;
import io.probekv.protocol.peer.Shortcut.Step;
import io.probekv.protocol.peer.WaitEdge;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DenseComponentSearchTest {
  private static final int LOCK_COUNT = 12;

  @Test
  void transactionVerticesGiveTheSameVictimsAsAShortcutForEachPair() {
    int victimCount = 0;
    for (int seed = 0; seed < 3000; seed++) {
      Random random = new Random(seed);
      List<Shortcut> pairShortcuts = new ArrayList<>();
      List<Shortcut> vertexShortcuts = new ArrayList<>();
      Set<LockId> upgradedLocks = new HashSet<>();
      for (int age = 1; age <= 6; age++) {
        List<LockId> heldLocks = drawLocks(random);
        List<LockId> awaitedLocks = drawLocks(random);
        // A shard resolves two upgrades of one lock without a search.
        awaitedLocks.removeIf(lock -> heldLocks.contains(lock) && !upgradedLocks.add(lock));
        List<Shortcut> pairs = createShortcuts(age, heldLocks, awaitedLocks);
        pairShortcuts.addAll(pairs);
        if (random.nextBoolean()) {
          List<LockId> vertex = List.of(heldLocks.get(0).createTransactionVertex(createHold(age)));
          vertexShortcuts.addAll(createShortcuts(age, heldLocks, vertex));
          vertexShortcuts.addAll(createShortcuts(age, vertex, awaitedLocks));
        } else {
          vertexShortcuts.addAll(pairs);
        }
      }
      Collections.shuffle(vertexShortcuts, random);
      List<TxnId> expected = findVictims(pairShortcuts);
      assertThat(findVictims(vertexShortcuts)).as("seed %s", seed).isEqualTo(expected);
      victimCount += expected.size();
    }
    assertThat(victimCount).isGreaterThan(3000);
  }

  @Test
  void joinedPathToAVertexFormsACycleWithAnUpgrade() {
    LockId upgraded = createLock(1);
    LockId other = createLock(2);
    LockId vertex = upgraded.createTransactionVertex(createHold(2));
    List<Shortcut> shortcuts =
        List.of(
            new Shortcut(0, upgraded, List.of(createStep(2, vertex))),
            new Shortcut(0, upgraded, List.of(createStep(1, other), createStep(2, vertex))),
            new Shortcut(0, vertex, List.of(createStep(2, upgraded))));

    assertThat(findVictims(shortcuts)).containsExactly(createHold(2).txnId());
  }

  @Test
  void oneSearchFindsACycleForEachSoftWaitOfATransaction() {
    LockId vertex = createLock(100).createTransactionVertex(createHold(2));
    List<Shortcut> shortcuts = createShortcuts(2, List.of(createLock(100)), List.of(vertex));
    for (int serial = 1; serial <= LOCK_COUNT; serial++) {
      LockId lock = createLock(serial);
      Step softStep = new Step(createHold(2), 2, 1, serial, LockMode.SHARED, false, lock);
      shortcuts.add(new Shortcut(0, vertex, List.of(softStep)));
      shortcuts.addAll(createShortcuts(1, List.of(lock), List.of(createLock(100))));
    }
    Set<Step> softSteps = new HashSet<>();

    new DenseComponentSearch(shortcuts)
        .advanceSearch(
            steps -> steps.stream().filter(step -> !step.isHard()).forEach(softSteps::add));

    assertThat(softSteps).hasSize(LOCK_COUNT);
  }

  private static List<TxnId> findVictims(List<Shortcut> shortcuts) {
    List<List<WaitEdge>> cycles = new ArrayList<>();
    assertThat(
            new DenseComponentSearch(shortcuts)
                .advanceSearch(steps -> cycles.add(Shortcuts.listEdges(steps))))
        .isTrue();
    return cycles.stream()
        .map(cycle -> Collections.max(cycle, WaitPaths.BY_WAITER_AGE).waiter())
        .toList();
  }

  private static List<Shortcut> createShortcuts(
      int age, List<LockId> sources, List<LockId> targets) {
    List<Shortcut> shortcuts = new ArrayList<>();
    for (LockId source : sources) {
      targets.stream()
          .filter(target -> !target.equals(source))
          .forEach(
              target -> shortcuts.add(new Shortcut(0, source, List.of(createStep(age, target)))));
    }
    return shortcuts;
  }

  private static List<LockId> drawLocks(Random random) {
    return new ArrayList<>(
        random
            .ints(1 + random.nextInt(4), 1, LOCK_COUNT + 1)
            .distinct()
            .mapToObj(DenseComponentSearchTest::createLock)
            .toList());
  }

  private static LockId createLock(int serial) {
    return new LockId(1, 1, 1, serial, false);
  }

  private static StalledHold createHold(int age) {
    return new StalledHold(new TxnId(1, 0, 1, age), age, LockMode.SHARED);
  }

  private static Step createStep(int age, LockId target) {
    return new Step(createHold(age), age, 1, age, LockMode.EXCLUSIVE, true, target);
  }
}
