package io.probekv.sim.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.storage.LogStore;
import io.probekv.core.storage.log.LogSettings;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.Simulator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class SharedLogTest {
  private static final int SEED_COUNT = Integer.getInteger("probekv.logSeeds", 200);

  @Test
  void crashKeepsEverySyncedChangeAndOnlyPowerLossEndsContinuity() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      LogFixture fixture = new LogFixture(seed);
      for (int crashCount = 0; crashCount < 15; crashCount++) {
        long continuityId = fixture.getLog(0).getContinuityId();
        fixture.disk.setFull(fixture.simulator.drawBoolean(0.1));
        fixture.makeRandomChanges(fixture.simulator.getRandom().nextInt(80));
        boolean powerLoss = fixture.simulator.drawBoolean(0.6);
        fixture.disk.crash(powerLoss);
        fixture.disk.setFull(false);
        assertThat(fixture.startServer() != continuityId).as("seed %d", seed).isEqualTo(powerLoss);
        assertThat(fixture.disk.getDamageCount()).as("seed %d", seed).isZero();
        fixture.checkRecovery(false);
      }
    }
  }

  @Test
  void frameWhoseSyncFailedLeavesNoHoleAfterARestartAndAPowerLoss() {
    int failedSyncCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      LogFixture fixture = new LogFixture(seed);
      for (int crashCount = 0; crashCount < 6; crashCount++) {
        fixture.makeRandomChanges(fixture.simulator.getRandom().nextInt(40));
        if (crashCount % 3 == 2) {
          fixture.disk.crash(true);
        } else if (fixture.disk.crashAtFailedSync()) {
          failedSyncCount++;
        }
        fixture.startServer();
        assertThat(fixture.disk.getDamageCount()).as("seed %d", seed).isZero();
        fixture.checkRecovery(false);
      }
    }
    assertThat(failedSyncCount).isGreaterThan(SEED_COUNT / 2);
  }

  @Test
  void fuzzedSegmentsYieldTheWholeLogOrAnEarlierStateWithoutContinuity() {
    int damagedCount = 0;
    for (int seed = 0; seed < 5 * SEED_COUNT; seed++) {
      LogFixture fixture = new LogFixture(seed);
      long continuityId = fixture.getLog(0).getContinuityId();
      fixture.makeRandomChanges(fixture.simulator.getRandom().nextInt(200));
      fixture.disk.crash(false);
      mutateSegment(fixture.disk.getLogFiles().segments, fixture.simulator.getRandom());
      fixture.checkRecovery(fixture.startServer() != continuityId);
      damagedCount += fixture.disk.getDamageCount();
    }
    assertThat(damagedCount).isBetween(SEED_COUNT, 5 * SEED_COUNT - 1);
  }

  @Test
  void releaseIsDueAtHalfOfTheEntryLimit() {
    Simulator simulator = new Simulator(1);
    SimDisk disk = new SimDisk(simulator, new LogSettings(2048, 1 << 30, 1000));
    disk.open(new SimNetwork(simulator).startProcess(1, 1));
    LogStore log = disk.getLogStore(0);
    for (int index = 1; index <= 700; index++) {
      log.appendEntry(0, index, new LogEntry(1, 0, new byte[1]));
      if (index % 50 == 0) {
        simulator.runForMs(1000);
      }
      if (index == 500) {
        assertThat(log.isReleaseNeeded(0)).isFalse();
      }
    }
    assertThat(log.isReleaseNeeded(0)).isTrue();
  }

  @Test
  void bitFlipBeforeTheLastFrameIsDamageAndNotATornTail() {
    LogFixture fixture = new LogFixture(1);
    appendEntries(fixture, 0, 1, 3);
    fixture.disk.crash(true);
    fixture.disk.getLogFiles().segments.lastEntry().getValue()[100] ^= 1;
    fixture.startServer();
    assertThat(fixture.disk.getDamageCount()).isOne();
  }

  @Test
  void diskThatIsOneSyncOldLosesContinuityAtEveryRestore() {
    LogFixture fixture = new LogFixture(2);
    long continuityId = fixture.getLog(0).getContinuityId();
    appendEntries(fixture, 0, 1, 3);
    SimDisk.Image image = fixture.disk.copyImage();
    appendEntries(fixture, 0, 4, 4);
    for (int restoreCount = 0; restoreCount < 3; restoreCount++) {
      fixture.disk.crash(false);
      fixture.disk.restoreImage(image);
      assertThat(fixture.startServer()).isNotEqualTo(continuityId);
    }
  }

  @Test
  void originalDiskLosesContinuityAfterARunOnAnEmptyDisk() {
    LogFixture fixture = new LogFixture(3);
    long continuityId = fixture.getLog(0).getContinuityId();
    appendEntries(fixture, 0, 1, 3);
    fixture.disk.crash(false);
    SimDisk.Image image = fixture.disk.copyImage();
    fixture.disk.wipe();
    long emptyDiskId = fixture.startServer();
    fixture.disk.crash(false);
    fixture.disk.restoreImage(image);
    assertThat(List.of(continuityId, emptyDiskId, fixture.startServer())).doesNotHaveDuplicates();
  }

  @Test
  void groupThatNeverReleasesKeepsItsEntriesWithoutGrowingTheLog() {
    LogFixture fixture = new LogFixture(4);
    fixture.getLog(1).saveHardState(1, new byte[] {7});
    appendEntries(fixture, 1, 1, 3);
    boolean releaseRequested = false;
    for (int index = 1; index <= 1000; index++) {
      appendEntries(fixture, 0, index, index);
      fixture.getLog(0).releaseEntries(0, index);
      releaseRequested |= fixture.getLog(1).isReleaseNeeded(1);
      assertThat(fixture.disk.getLogFiles().segments.size()).isLessThanOrEqualTo(8);
    }
    assertThat(releaseRequested).isTrue();
    assertThat(fixture.readEntries(0, fixture.getLog(0).getFirstIndex(0) - 1, 1)).isEmpty();
    assertThat(fixture.readEntries(0, 990, 1)).hasSize(1);
    fixture.disk.crash(true);
    fixture.startServer();
    assertThat(fixture.getRecoveredLog(1).hardState()).containsExactly(7);
    assertThat(fixture.readEntries(1, 1, 1000))
        .extracting(LogEntry::term)
        .containsExactly(1L, 2L, 3L);
  }

  @Test
  void readThatRacesWithRelocationReturnsTheUnreleasedEntry() {
    LogFixture fixture = new LogFixture(6);
    appendEntries(fixture, 1, 1, 1);
    List<Integer> resultSizes = new ArrayList<>();
    for (int index = 1; index <= 5000; index++) {
      fixture.getLog(0).appendEntry(0, index, new LogEntry(1, 0, new byte[500]));
      fixture.getLog(0).releaseEntries(0, index);
      fixture.getLog(1).readEntries(1, 1, 1, 1000, entries -> resultSizes.add(entries.size()));
      fixture.simulator.runForMs(1);
    }
    fixture.simulator.runForMs(10);
    assertThat(resultSizes).hasSize(5000).containsOnly(1);
  }

  @Test
  void readWhoseSegmentIsDeletedAfterTheLookupReturnsTheRelocatedEntry() {
    LogFixture fixture = new LogFixture(7);
    appendEntries(fixture, 1, 1, 1);
    int originalSegment = fixture.disk.getLogFiles().segments.lastKey();
    CompletableFuture<List<LogEntry>> read = new CompletableFuture<>();
    // Only this read starts while the disk is slow.
    fixture.disk.setExtraLatencyMicros(10_000_000);
    fixture.getLog(1).readEntries(1, 1, 1, 1000, read::complete);
    fixture.simulator.runForMs(5);
    fixture.disk.setExtraLatencyMicros(0);

    for (int index = 1; index <= 1000; index++) {
      appendEntries(fixture, 0, index, index);
      fixture.getLog(0).releaseEntries(0, index);
    }
    assertThat(fixture.disk.getLogFiles().segments).doesNotContainKey(originalSegment);
    assertThat(read).isNotDone();

    fixture.simulator.runUntil("the read", 10_000, read::isDone);
    assertThat(read.join()).extracting(LogEntry::term).containsExactly(1L);
  }

  @Test
  void fullDiskDelaysSyncUntilThereIsSpace() {
    LogFixture fixture = new LogFixture(5);
    fixture.disk.setFull(true);
    appendEntries(fixture, 0, 1, 50);
    CompletableFuture<Boolean> synced = new CompletableFuture<>();
    fixture.getLog(0).sync(() -> synced.complete(true));
    assertThat(fixture.simulator.tryRunUntil(5000, synced::isDone)).isFalse();
    fixture.disk.setFull(false);
    fixture.simulator.runUntil("the sync", 1000, synced::isDone);
    fixture.disk.crash(true);
    fixture.startServer();
    assertThat(fixture.getRecoveredLog(0).terms()).hasSize(50);
  }

  private static void appendEntries(
      LogFixture fixture, int groupId, int firstIndex, int lastIndex) {
    for (int index = firstIndex; index <= lastIndex; index++) {
      fixture.getLog(groupId).appendEntry(groupId, index, new LogEntry(index, 0, new byte[100]));
      fixture.simulator.runForMs(3);
    }
  }

  private static void mutateSegment(
      NavigableMap<Integer, byte[]> segments, RandomGenerator random) {
    int segment = random.nextInt(segments.firstKey(), segments.lastKey() + 1);
    byte[] bytes = segments.get(segment);
    int start = random.nextInt(bytes.length);
    int length = random.nextInt(bytes.length - start) + 1;
    switch (random.nextInt(6)) {
      case 0 -> bytes[start] ^= (byte) (1 << random.nextInt(8));
      case 1 -> Arrays.fill(bytes, start, start + length, (byte) random.nextInt(-1, 2));
      case 2 ->
          System.arraycopy(bytes, random.nextInt(bytes.length - length + 1), bytes, start, length);
      case 3 -> segments.put(segment, Arrays.copyOf(bytes, start));
      case 4 ->
          segments.put(
              segment,
              segments.get(random.nextInt(segments.firstKey(), segments.lastKey() + 1)).clone());
      default -> segments.remove(segment);
    }
  }
}
