package io.probekv.sim.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.lock.AcquireResult;
import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.peer.InheritedAge;
import io.probekv.sim.Simulator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the table's invariants after each step of seeded random histories. */
class LockTableInvariantTest {
  private record PendingAdd(LockOwner owner, long delta, long floor) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdersNeverConflictAndNoGrantableHeadWaitsAndNothingLeaks(boolean inheritsAges) {
    for (int seed = 0; seed < 200; seed++) {
      LockTableFixture fixture = new LockTableFixture(seed);
      List<LockOwner> owners = new ArrayList<>();
      for (int i = 0; i < 6; i++) {
        owners.add(fixture.createOwner("owner" + i));
      }
      for (int step = 0; step < 500; step++) {
        runRandomStep(fixture, owners, step);
        if (inheritsAges) {
          long age = fixture.simulator.getRandom().nextInt(-8, 8);
          fixture
              .simulator
              .drawElement(owners)
              .listWaiters()
              .forEach(
                  waiter -> fixture.table.inheritAge(waiter, new InheritedAge(age, List.of())));
        }
        fixture.table.getLocks().forEach(LockTableInvariantTest::checkLock);
      }
      owners.forEach(owner -> fixture.table.releaseAll(owner));
      assertThat(fixture.table.getLocks()).isEmpty();
      assertThat(fixture.table.getContendedLocks()).isEmpty();
      assertThat(fixture.table.getWaitingOwnerCount()).isZero();
    }
  }

  /** Locks and owners have enough holds and waiters to build their indexes. */
  @Test
  void indexesAgreeWithTheListsOfHoldsAndWaiters() {
    for (int seed = 0; seed < 5; seed++) {
      LockTableFixture fixture = new LockTableFixture(seed);
      RandomGenerator random = fixture.simulator.getRandom();
      List<LockOwner> owners =
          IntStream.range(0, 40).mapToObj(i -> fixture.createOwner("owner" + i)).toList();
      for (int step = 0; step < 8000; step++) {
        LockOwner owner = fixture.simulator.drawElement(owners);
        Key key = Key.of("key" + random.nextInt(40));
        int waitId = random.nextInt(12);
        LockMode mode =
            step % 4000 > 2000 && random.nextInt(30) == 0 ? LockMode.EXCLUSIVE : LockMode.SHARED;
        fixture.table.acquire(owner, waitId, key, mode);
        Lock lock = fixture.table.findLock(key);
        checkLock(lock);
        if (random.nextInt(60) == 0) {
          fixture.table.releaseAll(fixture.simulator.drawElement(owners));
        }

        LockOwner other = fixture.simulator.drawElement(owners);
        assertThat(lock.findHold(other))
            .isEqualTo(
                lock.listHolds().stream()
                    .filter(hold -> hold.getOwner() == other)
                    .findAny()
                    .orElse(null));
        assertThat(other.listWaiters(waitId))
            .isEqualTo(
                other.listWaiters().stream().filter(next -> next.getWaitId() == waitId).toList());
        assertThat(other.listWaiters()).hasSize(other.getWaiterCount());
      }
      owners.forEach(fixture.table::releaseAll);
      assertThat(fixture.table.getLocks()).isEmpty();
    }
  }

  @Test
  void requestForAFreeLockNeverWaitsForItsOwnHold() {
    for (int seed = 0; seed < 300; seed++) {
      LockTableFixture fixture = new LockTableFixture(seed);
      Simulator simulator = fixture.simulator;
      List<LockOwner> owners =
          IntStream.range(0, 5).mapToObj(i -> fixture.createOwner("owner" + i)).toList();
      for (int step = 0; step < 500; step++) {
        if (simulator.drawBoolean(0.25)) {
          fixture.table.acquireWhenFree(
              simulator.drawElement(owners),
              step,
              Key.of("key0"),
              simulator.drawBoolean(0.7) ? LockMode.SHARED : LockMode.EXCLUSIVE);
        } else {
          runRandomStep(fixture, owners, step);
        }
        InheritedAge age = new InheritedAge(simulator.getRandom().nextInt(-8, 8), List.of());
        simulator
            .drawElement(owners)
            .listWaiters()
            .forEach(waiter -> fixture.table.inheritAge(waiter, age));
        for (Lock lock : fixture.table.getContendedLocks()) {
          assertThat(lock.listHolds())
              .anyMatch(hold -> hold.getOwner() != lock.getHead().getOwner());
        }
      }
      owners.forEach(fixture.table::releaseAll);
      assertThat(fixture.table.getLocks()).isEmpty();
    }
  }

  @Test
  void noOrderOfCommitsAndAbortsCrossesTheFloorOfAGrantedAdd() {
    LockTableFixture fixture = new LockTableFixture(1);
    RandomGenerator random = fixture.simulator.getRandom();
    Key key = Key.of("counter");
    List<PendingAdd> granted = new ArrayList<>();
    int commitCount = 0;
    for (int step = 0; step < 100_000; step++) {
      PendingAdd add =
          new PendingAdd(
              fixture.createOwner(""), random.nextLong(-12, 10), random.nextLong(-10, 10));
      if (fixture.table.acquireAdd(add.owner(), 1, key, add.delta(), add.floor())
          == AcquireResult.GRANTED) {
        granted.add(add);
      } else {
        fixture.table.releaseAll(add.owner());
      }
      if (granted.size() > random.nextInt(6)) {
        PendingAdd ended = granted.remove(random.nextInt(granted.size()));
        if (random.nextBoolean()) {
          fixture.counterValue = OptionalLong.of(fixture.counterValue.getAsLong() + ended.delta());
          assertThat(fixture.counterValue.getAsLong()).isGreaterThanOrEqualTo(ended.floor());
          commitCount++;
        }
        fixture.table.releaseAll(ended.owner());
      }
    }
    assertThat(commitCount).isGreaterThan(5000);
  }

  private static void runRandomStep(LockTableFixture fixture, List<LockOwner> owners, int waitId) {
    Simulator simulator = fixture.simulator;
    RandomGenerator random = simulator.getRandom();
    LockTable<LockOwner> table = fixture.table;
    LockOwner owner = simulator.drawElement(owners);
    Key key = Key.of("key" + random.nextInt(3));
    switch (random.nextInt(owner.hasWaiters() ? 8 : 7)) {
      case 0, 1 -> table.acquire(owner, waitId, key, LockMode.SHARED);
      case 2 -> table.acquire(owner, waitId, key, LockMode.EXCLUSIVE);
      case 3 -> table.acquireAdd(owner, waitId, key, random.nextLong(-4, 5), -3);
      case 4 -> owner.setFlag(LockOwner.Flag.BLOCKS_OTHERS);
      case 5 -> table.releaseAll(owner);
      case 6 -> {
        simulator.runForMs(20);
        table.tick();
      }
      default -> table.reorderForCycle(simulator.drawElement(owner.listWaiters()));
    }
  }

  private static void checkLock(Lock lock) {
    List<Hold> holds = lock.listHolds();
    assertThat(holds).isNotEmpty().extracting(Hold::getOwner).doesNotHaveDuplicates();
    assertThat(holds.subList(1, holds.size()))
        .noneMatch(hold -> hold.getMode().conflictsWith(holds.get(0).getMode()));
    List<Waiter> waiters = lock.listWaiters(waiter -> true, Integer.MAX_VALUE);
    assertThat(waiters)
        .hasSize(lock.getWaiterCount())
        .allMatch(
            waiter ->
                waiter.isUpgrade()
                    == holds.stream().anyMatch(hold -> hold.getOwner() == waiter.getOwner()))
        .isSortedAccordingTo(Comparator.comparing(Waiter::isUpgrade).reversed());
    if (!waiters.isEmpty()) {
      Waiter head = waiters.get(0);
      assertThat(holds)
          .anyMatch(
              hold ->
                  hold.getOwner() != head.getOwner()
                      && hold.getMode().conflictsWith(head.getMode()));
    }
  }
}
