package io.probekv.sim.lock;

import static io.probekv.core.lock.AcquireResult.CONDITION_FAILED;
import static io.probekv.core.lock.AcquireResult.GRANTED;
import static io.probekv.core.lock.AcquireResult.QUEUED;
import static io.probekv.protocol.LockMode.ADD;
import static io.probekv.protocol.LockMode.EXCLUSIVE;
import static io.probekv.protocol.LockMode.SHARED;
import static io.probekv.protocol.Write.NO_FLOOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.lock.AcquireResult;
import io.probekv.core.lock.AgeInheritance;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.InheritedAge;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class LockTableTest {
  private static final Key KEY = Key.of("key");
  private final LockTableFixture fixture = new LockTableFixture(1);
  private final LockTable<LockOwner> table = fixture.table;

  @Test
  void releaseGrantsCompatibleWaitersInAgeOrder() {
    LockOwner holder = requestLock("holder", EXCLUSIVE, GRANTED);
    requestLock("reader1", SHARED, QUEUED);
    requestLock("reader2", SHARED, QUEUED);
    requestLock("writer", EXCLUSIVE, QUEUED);
    requestLock("reader3", SHARED, QUEUED);
    table.releaseAll(holder);
    assertThat(fixture.endedWaits).containsExactly("reader1 GRANTED", "reader2 GRANTED");
  }

  @Test
  void abortedWaiterLeavesTheMiddleOfTheQueueAtOnce() {
    requestLock("holder", SHARED, GRANTED);
    LockOwner head = requestLock("head", EXCLUSIVE, QUEUED);
    LockOwner middle = requestLock("middle", EXCLUSIVE, QUEUED);
    requestLock("reader", SHARED, QUEUED);
    table.releaseAll(middle);
    assertThat(table.findLock(KEY).getWaiterCount()).isEqualTo(2);
    table.releaseAll(head);
    assertThat(fixture.endedWaits).containsExactly("reader GRANTED");
  }

  @Test
  void upgradeIsGrantedFirstAndThenTheOldestWaiter() {
    LockOwner oldest = fixture.createOwner("oldest");
    LockOwner reader = requestLock("reader", SHARED, GRANTED);
    LockOwner upgrader = requestLock("upgrader", SHARED, GRANTED);
    requestLock("earlier", EXCLUSIVE, QUEUED);
    table.acquire(oldest, 1, KEY, EXCLUSIVE);
    assertThat(table.acquire(upgrader, 2, KEY, EXCLUSIVE)).isEqualTo(QUEUED);
    table.releaseAll(reader);
    table.releaseAll(upgrader);
    assertThat(fixture.endedWaits).containsExactly("upgrader GRANTED", "oldest GRANTED");
  }

  @Test
  void ownersSecondWaitOnOneKeyDoesNotStayBehindAWaiterThatItBlocks() {
    LockOwner holder = requestLock("holder", EXCLUSIVE, GRANTED);
    LockOwner owner = requestLock("owner", SHARED, QUEUED);
    requestLock("writer", EXCLUSIVE, QUEUED);
    table.acquire(owner, 2, KEY, EXCLUSIVE);
    table.releaseAll(holder);
    assertThat(fixture.endedWaits).containsExactly("owner GRANTED", "owner GRANTED");
    assertThat(table.getHeldMode(owner, KEY)).isEqualTo(EXCLUSIVE);
  }

  @Test
  void debitIsGrantedFailedOrQueuedAccordingToPendingOutcomes() {
    fixture.counterValue = OptionalLong.of(100);
    LockOwner debit = requestAdd("debit", -60, 0, GRANTED);
    LockOwner credit = requestAdd("credit", 10, NO_FLOOR, GRANTED);
    requestAdd("failed", -111, 0, CONDITION_FAILED);
    LockOwner undecided = requestAdd("undecided", -41, 0, QUEUED);
    table.releaseAll(debit);
    assertThat(fixture.endedWaits).isEmpty();
    table.releaseAll(credit);
    assertThat(table.getHeldMode(undecided, KEY)).isEqualTo(ADD);
  }

  @Test
  void debitsBeyondTheBalanceFailTogetherAndDelayCreditsByOneBatch() {
    LockOwner pendingCredit = requestAdd("pending", 2, NO_FLOOR, GRANTED);
    LockOwner first = requestAdd("first", -1, 0, QUEUED);
    requestAdd("credit", 1, NO_FLOOR, QUEUED);
    LockOwner second = requestAdd("second", -1, 0, QUEUED);
    requestAdd("third", -1, 0, QUEUED);
    requestAdd("fourth", -1, 0, QUEUED);

    fixture.counterValue = OptionalLong.of(2);
    table.releaseAll(pendingCredit);
    assertThat(fixture.endedWaits).containsExactly("first GRANTED", "second GRANTED");

    fixture.endedWaits.clear();
    fixture.counterValue = OptionalLong.of(0);
    List.of(first, second).forEach(table::releaseAll);
    assertThat(fixture.endedWaits)
        .containsExactly("third CONDITION_FAILED", "fourth CONDITION_FAILED", "credit GRANTED");
  }

  @Test
  void debitWithoutAFloorRespectsTheFloorOfARestoredHolder() {
    fixture.counterValue = OptionalLong.of(100);
    table.restoreLock(fixture.createOwner("restored"), KEY, ADD, -60, 0);
    requestAdd("safe", -40, NO_FLOOR, GRANTED);
    requestAdd("unsafe", -1, NO_FLOOR, QUEUED);
  }

  @Test
  void addThatMayOverflowBecomesExclusive() {
    fixture.counterValue = OptionalLong.of(Long.MAX_VALUE - 10);
    requestAdd("first", 10, NO_FLOOR, GRANTED);
    requestAdd("second", 1, NO_FLOOR, QUEUED);
  }

  @Test
  void queuedDebitIsCheckedAgainstTheValueAtItsGrant() {
    fixture.counterValue = OptionalLong.of(100);
    LockOwner writer = requestLock("writer", EXCLUSIVE, GRANTED);
    requestAdd("debit", -50, 0, QUEUED);
    fixture.counterValue = OptionalLong.of(49);
    table.releaseAll(writer);
    assertThat(fixture.endedWaits).containsExactly("debit CONDITION_FAILED");
    assertThat(table.getLocks()).isEmpty();
  }

  @Test
  void addsPassAWriterOnlyWhileTheStalledHolderRemains() {
    LockOwner stalled = requestAdd("stalled", 1, NO_FLOOR, GRANTED);
    requestLock("writer", EXCLUSIVE, QUEUED);
    LockOwner early = requestAdd("early", 1, NO_FLOOR, QUEUED);
    advancePastConvoyDelay();
    LockOwner late = requestAdd("late", 1, NO_FLOOR, GRANTED);
    table.releaseAll(stalled);
    requestAdd("last", 1, NO_FLOOR, QUEUED);
    advancePastConvoyDelay();
    table.releaseAll(early);
    table.releaseAll(late);
    assertThat(fixture.endedWaits).containsExactly("early GRANTED", "writer GRANTED");
  }

  @Test
  void readersFormNoConvoyPastABacklogOfWriters() {
    requestLock("stalled", SHARED, GRANTED);
    requestLock("writer", EXCLUSIVE, QUEUED);
    advancePastConvoyDelay();
    requestLock("early", SHARED, GRANTED);

    requestLock("writer", EXCLUSIVE, QUEUED);

    requestLock("late", SHARED, QUEUED);
    advancePastConvoyDelay();
    assertThat(fixture.endedWaits).isEmpty();
  }

  @Test
  void writerIsGrantedAlthoughOverlappingReadersNeverLeaveTheKeyFree() {
    LockOwner reader = requestLock("reader", SHARED, GRANTED);
    LockOwner writer = requestLock("writer", EXCLUSIVE, QUEUED);
    for (int generation = 0; generation < 2; generation++) {
      advancePastConvoyDelay();
      LockOwner nextReader = fixture.createOwner("reader");
      table.acquire(nextReader, 1, KEY, SHARED);
      table.releaseAll(reader);
      reader = nextReader;
    }
    assertThat(table.getHeldMode(writer, KEY)).isEqualTo(EXCLUSIVE);
  }

  @Test
  void waiterThatBlocksOthersIsPromotedFromTheTailOfALongQueue() {
    LockOwner holder = requestLock("holder", EXCLUSIVE, GRANTED);
    for (int i = 0; i < 500; i++) {
      requestLock("waiter", EXCLUSIVE, QUEUED);
    }
    requestLock("blocker", EXCLUSIVE, QUEUED).setFlag(LockOwner.Flag.BLOCKS_OTHERS);
    table.releaseAll(holder);
    assertThat(fixture.endedWaits).containsExactly("blocker GRANTED");
  }

  @Test
  void waitersThatBlockOthersPassTheHeadAtMostEightTimes() {
    LockOwner holder = requestLock("holder", EXCLUSIVE, GRANTED);
    requestLock("head", EXCLUSIVE, QUEUED);
    for (int i = 0; i < 9; i++) {
      LockOwner blocker = requestLock("blocker", EXCLUSIVE, QUEUED);
      blocker.setFlag(LockOwner.Flag.BLOCKS_OTHERS);
      table.releaseAll(holder);
      holder = blocker;
    }
    assertThat(fixture.endedWaits.indexOf("head GRANTED")).isEqualTo(8);
  }

  @Test
  void firstLockIsGrantedAlthoughOtherRequestsNeverLeaveACongestedKeyFree() {
    for (LockMode mode : List.of(SHARED, EXCLUSIVE)) {
      Key key = Key.of(mode.name());
      LockOwner holder = fixture.createOwner("holder");
      table.acquire(holder, 1, key, mode);
      LockOwner first = fixture.createOwner("first");
      first.setFirstRequest(true);
      table.acquire(first, 3, key, EXCLUSIVE);
      for (int i = 0; i < 20; i++) {
        LockOwner next = fixture.createOwner("next");
        table.acquire(next, 4, key, mode);
        table.releaseAll(holder);
        holder = next;
      }
      assertThat(table.getHeldMode(first, key)).isEqualTo(EXCLUSIVE);
    }
  }

  @Test
  void noAddPassesAnExclusiveWaiterAfterItsConvoy() {
    LockOwner first = requestAdd("first", 1, Write.NO_FLOOR, AcquireResult.GRANTED);
    requestLock("settlement", LockMode.EXCLUSIVE, AcquireResult.QUEUED);
    advancePastConvoyDelay();
    LockOwner stalled = requestAdd("stalled", 1, Write.NO_FLOOR, AcquireResult.GRANTED);
    table.releaseAll(first);

    requestAdd("add", 1, Write.NO_FLOOR, AcquireResult.QUEUED);
    fixture.simulator.runForMs(5000);
    table.tick();
    assertThat(fixture.endedWaits).isEmpty();
    table.releaseAll(stalled);
    assertThat(fixture.endedWaits).containsExactly("settlement GRANTED");
  }

  @Test
  void holderInheritsFromTheOldestWaiterOfAnotherTransaction() {
    LockOwner upgrader = requestLock("upgrader", SHARED, GRANTED);
    requestLock("reader", SHARED, GRANTED);
    LockOwner older = fixture.createOwner("older");
    table.acquire(upgrader, 2, KEY, EXCLUSIVE);
    requestLock("younger", EXCLUSIVE, QUEUED);
    table.acquire(older, 1, KEY, EXCLUSIVE);

    AgeInheritance inheritance = new AgeInheritance(table.findLock(KEY));

    assertThat(table.findLock(KEY).listHolds())
        .map(hold -> inheritance.getInheritedAge(hold).age())
        .containsExactly(older.getAge() - 1, upgrader.getAge() - 1);
  }

  @Test
  void waiterPrecedesADonorWhoseAgeHasFallenSince() {
    requestLock("holder", EXCLUSIVE, GRANTED);
    LockOwner donor = requestLock("donor", EXCLUSIVE, QUEUED);
    LockOwner blocker = requestLock("blocker", EXCLUSIVE, QUEUED);
    InheritedAge stale =
        InheritedAge.NONE.extendChain(donor.getTxnId(), donor.getAge(), blocker.getTxnId());
    table.inheritAge(donor.listWaiters().get(0), new InheritedAge(-10, List.of()));

    table.inheritAge(blocker.listWaiters().get(0), stale);

    assertThat(table.findLock(KEY).getHead().getOwner()).isSameAs(blocker);
  }

  @Test
  void donorDoesNotPassItsBlockerWhoseAgeCameFromAnotherChain() {
    LockOwner holder = requestLock("holder", EXCLUSIVE, GRANTED);
    LockOwner donor = requestLock("donor", EXCLUSIVE, QUEUED);
    LockOwner blocker = requestLock("blocker", EXCLUSIVE, QUEUED);
    InheritedAge age =
        new InheritedAge(-5, List.of(holder.getTxnId()))
            .selectOlder(new InheritedAge(-4, List.of(donor.getTxnId())));
    table.inheritAge(blocker.listWaiters().get(0), age);

    // The donor's own age has passed through the blocker earlier.
    table.inheritAge(
        donor.listWaiters().get(0),
        new InheritedAge(-10, List.of(holder.getTxnId(), blocker.getTxnId())));

    assertThat(table.findLock(KEY).getHead().getOwner()).isSameAs(blocker);
  }

  @Test
  void ageDoesNotOutliveItsOriginIndefinitely() {
    InheritedAge age = InheritedAge.NONE;
    LockOwner waiter = fixture.createOwner("origin");
    for (int index = 0; index < 200; index++) {
      LockOwner holder = fixture.createOwner("holder");
      age = age.extendChain(waiter.getTxnId(), waiter.getAge(), holder.getTxnId());
      waiter = holder;
    }

    assertThat(age.age()).isGreaterThan(100);
  }

  @Test
  void inheritedAgeOrdersTheQueueUntilItExpires() {
    requestLock("holder", EXCLUSIVE, GRANTED);
    LockOwner older = requestLock("older", EXCLUSIVE, QUEUED);
    LockOwner younger = requestLock("younger", EXCLUSIVE, QUEUED);
    table.inheritAge(younger.listWaiters().get(0), new InheritedAge(older.getAge() - 1, List.of()));

    fixture.simulator.runForMs(500);
    table.expireInheritedAges(600);
    assertThat(table.findLock(KEY).getHead().getOwner()).isSameAs(younger);

    fixture.simulator.runForMs(200);
    table.expireInheritedAges(600);
    assertThat(table.findLock(KEY).getHead().getOwner()).isSameAs(older);
  }

  @Test
  void addsPassTheNextReaderForThreeTimesAsLongAsTheLastOneBlockedThem() {
    LockOwner first = requestAdd("first", 1, Write.NO_FLOOR, AcquireResult.GRANTED);
    LockOwner settlement = requestLock("settlement", LockMode.EXCLUSIVE, AcquireResult.QUEUED);
    requestLock("next settlement", LockMode.EXCLUSIVE, AcquireResult.QUEUED);
    LockOwner queued = requestAdd("queued", 1, Write.NO_FLOOR, AcquireResult.QUEUED);
    table.releaseAll(first);
    fixture.simulator.runForMs(10);
    table.releaseAll(settlement);
    assertThat(fixture.endedWaits).containsExactly("settlement GRANTED", "queued GRANTED");

    fixture.simulator.runForMs(29);
    LockOwner passing = requestAdd("passing", 1, Write.NO_FLOOR, AcquireResult.GRANTED);
    table.releaseAll(queued);
    fixture.simulator.runForMs(1);
    requestAdd("late", 1, Write.NO_FLOOR, AcquireResult.QUEUED);
    table.releaseAll(passing);
    assertThat(fixture.endedWaits).last().isEqualTo("next settlement GRANTED");
  }

  private void advancePastConvoyDelay() {
    fixture.simulator.runForMs(LockTable.CONVOY_DELAY_MS);
    table.tick();
  }

  private LockOwner requestLock(String label, LockMode mode, AcquireResult expected) {
    LockOwner owner = fixture.createOwner(label);
    assertThat(table.acquire(owner, 1, KEY, mode)).as(label).isEqualTo(expected);
    return owner;
  }

  private LockOwner requestAdd(String label, long delta, long floor, AcquireResult expected) {
    LockOwner owner = fixture.createOwner(label);
    assertThat(table.acquireAdd(owner, 1, KEY, delta, floor)).as(label).isEqualTo(expected);
    return owner;
  }
}
