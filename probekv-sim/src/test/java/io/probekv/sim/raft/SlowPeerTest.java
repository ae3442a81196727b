package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.flow.Costs;
import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.Limits;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams to a follower whose link, store or disk is slow or full. */
class SlowPeerTest {
  private static final int MIB = 1 << 20;

  private RaftCluster cluster = RaftCluster.startScenario();
  private final RaftServer follower = cluster.getServer(3);
  private final List<Envelope> requests = cluster.network.recordMessages(sent -> sent.to() == 3);
  private long linkIdleAtMicros;

  private long countSentBytes() {
    return requests.stream()
        .mapToLong(sent -> Costs.estimateMessage(sent.message()) - Costs.BASE_BYTES)
        .sum();
  }

  private long countInstallations() {
    return requests.stream()
        .filter(sent -> sent.message() instanceof RaftMessage.SnapshotChunk)
        .map(sent -> ((RaftMessage.SnapshotChunk) sent.message()).installationId())
        .distinct()
        .count();
  }

  private void restartFollowerBehindTheLog() {
    follower.killProcess();
    cluster.overflowLog(0);
    requests.clear();
    follower.startProcess();
  }

  @Test
  void snapshotCarriesAValueLargerThanAFrame() {
    byte[] key = StoreKeys.encodeMetadataKey(1, "list/large");
    byte[] value = new byte[Limits.MAX_FRAME_BYTES + 1];
    new Random(1).nextBytes(value);
    cluster.getServer(1).disk.getStore(0).write(writer -> writer.put(key, value), () -> {});
    restartFollowerBehindTheLog();

    cluster.awaitConvergence();

    assertThat(Arrays.mismatch(follower.disk.getStore(0).get(key), value)).isEqualTo(-1);
  }

  @Test
  void slowLinkCarriesEachChunkOnce() {
    restartFollowerBehindTheLog();
    cluster.network.addFilter(
        sent -> {
          if (sent.to() != 3) {
            return true;
          }
          long nowMicros = cluster.simulator.getNowMicros();
          linkIdleAtMicros =
              Math.max(linkIdleAtMicros, nowMicros) + 10 * Costs.estimateMessage(sent.message());
          cluster.simulator.scheduleMicros(
              linkIdleAtMicros - nowMicros, () -> cluster.network.deliverMessage(sent));
          return false;
        });

    cluster.awaitConvergence();

    assertThat(countSentBytes()).isLessThan(351 * 2100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeMessagesDeposeNoLeaderAndConfirmNoRead(boolean isFromLeader) {
    RaftServer leader = cluster.getServer(1);
    long term = leader.getOwnerStatus(0).term();
    for (int id : List.of(2, 3)) {
      cluster.network.occupyLink(isFromLeader ? 1 : id, isFromLeader ? id : 1, 3000);
    }
    CompletableFuture<Integer> read = leader.readLength(0);
    cluster.runForMs(2900);
    assertThat(read).isNotDone();

    cluster.runForMs(2000);

    assertThat(read).isDone();
    assertThat(leader.getOwnerStatus(0).term()).isEqualTo(term);
  }

  @Test
  void endlessMessagePostponesAnElectionOnlyForALimitedTime() {
    cluster.network.occupyLink(1, 2, 100_000);
    cluster.network.occupyLink(1, 3, 100_000);

    assertThat(cluster.awaitSuccessor(cluster.getServer(1)).id).isIn(2, 3);
  }

  @Test
  void snapshotThatTheLogAlwaysOutrunsStillEnds() {
    restartFollowerBehindTheLog();
    cluster.getServer(1).disk.setExtraStoreReadMicros(2_000_000);

    for (int i = 0; i < 5000; i++) {
      cluster.commitValues(0, 1, 2000);
      cluster.runForMs(20);
    }

    assertThat(cluster.findLeaderStatus(0).followers())
        .allSatisfy(status -> assertThat(status.lagEntries()).isLessThan(10));
  }

  @Test
  void nearlyFullDiskTakesABacklogOnlyAsFastAsItsStoreFlushes() {
    cluster = RaftCluster.startScenario(1L << 30);
    RaftServer lagging = cluster.getServer(3);
    lagging.killProcess();
    cluster.commitValues(0, 40, 300_000);
    lagging.disk.setNearlyFull(true);
    lagging.disk.setStoreStalled(true);
    lagging.startProcess();
    cluster.runForMs(5000);

    assertThat(lagging.findStatus().lastIndex()).isLessThan(10);
    lagging.disk.setStoreStalled(false);
    cluster.waitUntil("the whole backlog", () -> lagging.getOwner(0).getLength(0) == 41);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followerWithAStalledStoreKeepsItsLogWithinTheLimit(boolean isBacklog) {
    cluster = RaftCluster.startScenario(32 * MIB);
    RaftServer stalled = cluster.getServer(3);
    stalled.disk.setStoreStalled(true);
    cluster.commitValues(0, 48, MIB / 2);
    if (isBacklog) {
      stalled.killProcess();
    }
    cluster.commitValues(0, 48, MIB / 2);
    if (isBacklog) {
      stalled.startProcess();
    }
    cluster.runForMs(5000);
    assertThat(stalled.disk.getLogSizeBytes()).isLessThan(35 * MIB);
    stalled.disk.setStoreStalled(false);
    cluster.awaitConvergence();
  }

  @Test
  void logDoesNotGrowWhileItOutrunsSnapshots() {
    restartFollowerBehindTheLog();
    RaftServer leader = cluster.getServer(1);
    leader.disk.setExtraStoreReadMicros(3_000_000);
    long initialLogBytes = leader.disk.getLogSizeBytes();
    for (int i = 0; i < 6000; i++) {
      cluster.commitValues(0, 1, 2000);
      cluster.runForMs(20);
      assertThat(leader.disk.getLogSizeBytes()).isLessThan(initialLogBytes + (256 << 10));
    }
    assertThat(cluster.findLeaderStatus(0).followers())
        .allSatisfy(status -> assertThat(status.lagEntries()).isLessThan(10));
  }

  @Test
  void transferTargetThatWasPausedBeyondTheTimeoutDeposesNoLeader() {
    RaftServer leader = cluster.getServer(1);
    long term = leader.getOwnerStatus(0).term();
    follower.getProcess().pause();
    assertThat(leader.getHost().transferLeadership(1, 3)).isTrue();
    cluster.runForMs(2000);
    cluster.commitValue();
    follower.getProcess().resume();
    cluster.runForMs(2000);

    assertThat(leader.getOwnerStatus(0).term()).isEqualTo(term);
  }

  @Test
  void lostChunkIsResent() {
    restartFollowerBehindTheLog();
    Set<Long> chunkIndexesToDrop = new HashSet<>(List.of(0L, 2L));
    cluster.network.addFilter(
        sent ->
            !(sent.message() instanceof RaftMessage.SnapshotChunk chunk
                && chunkIndexesToDrop.remove(chunk.chunkIndex())));

    cluster.awaitConvergence();

    assertThat(chunkIndexesToDrop).isEmpty();
    assertThat(countInstallations()).isEqualTo(1);
    assertThat(countSentBytes()).isLessThan(2 * 351 * 2100);
  }

  @Test
  void snapshotOutlastsAStalledStore() {
    restartFollowerBehindTheLog();
    follower.disk.setStoreStalled(true);
    cluster.runForMs(60_000);
    follower.disk.setStoreStalled(false);

    cluster.awaitConvergence();

    assertThat(countInstallations()).isEqualTo(1);
    assertThat(countSentBytes()).isLessThan(351 * 2100);
  }

  @Test
  void fullDiskQueuesOneSnapshotAndFreesItsSender() {
    restartFollowerBehindTheLog();
    cluster.waitUntil("the first chunk", () -> countInstallations() == 1);
    follower.disk.setFull(true);
    cluster.runForMs(60_000);

    assertThat(countInstallations()).isEqualTo(1);
    cluster.transferLeadership(2);
    follower.disk.setFull(false);
    cluster.awaitConvergence();
  }

  @Test
  void fullDiskKeepsTheEntriesOfAllGroupsWithinTheMemoryBudget() {
    cluster = RaftCluster.startScenario(1L << 30);
    RaftServer full = cluster.getServer(3);
    for (int slot = 1; slot < 6; slot++) {
      cluster.awaitLeader(slot).proposeSplit(slot, slot + 1);
      cluster.runForMs(2000);
    }
    MemoryBudget memory = full.getProcess().getLoop(0).getMemory();
    memory.chargeBytes(memory.getLimitBytes() - 40 * MIB);
    full.disk.setFull(true);
    for (int slot = 0; slot < 6; slot++) {
      cluster.commitValues(slot, 8, MIB);
    }
    cluster.runForMs(1000);
    List<Envelope> repeats =
        cluster.network.recordMessages(sent -> Costs.estimateMessage(sent.message()) > MIB);
    cluster.runForMs(5000);

    assertThat(memory.getUsedBytes()).isLessThan(memory.getLimitBytes());
    assertThat(repeats.size()).isZero();
    full.disk.setFull(false);
    cluster.awaitConvergence();
  }

  @Test
  void idleLeaderSendsAMissedBurstFasterThanItsLaterLoad() {
    cluster = RaftCluster.startScenario(1L << 30);
    RaftServer lagging = cluster.getServer(3);
    lagging.killProcess();
    cluster.commitValues(0, 100, 300_000);
    lagging.startProcess();

    for (int i = 0; i < 100; i++) {
      cluster.commitValues(0, 1, 40_000);
      cluster.runForMs(50);
    }

    assertThat(lagging.getOwner(0).getLength(0)).isGreaterThan(190);
  }
}
