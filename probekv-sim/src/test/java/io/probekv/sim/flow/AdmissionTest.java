package io.probekv.sim.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.flow.FlowSettings;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.core.txn.ClientSession;
import io.probekv.core.txn.Coordinator;
import io.probekv.core.txn.context.TxnSettings;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.CpuModel;
import io.probekv.sim.SimLoop;
import io.probekv.sim.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Coordinators whose transactions touch no shard, but add to the queue of one modelled busy loop.
 */
class AdmissionTest {
  private static final int CAPACITY_PER_MS = 20;

  private final Simulator simulator = new Simulator(1);
  private final SimLoop loop = startLoop();
  private List<ClientSession> sessions = openSessions(1);
  private LongSummaryStatistics startWaitsMs = new LongSummaryStatistics();
  private LongSummaryStatistics refusalWaitsMs = new LongSummaryStatistics();
  private int backlogCount;
  private int requestCount;

  @Test
  void loadBelowCapacityStartsAtOnce() {
    offerLoad(CAPACITY_PER_MS * 7 / 10, 1000);
    assertThat(startWaitsMs.getCount()).isEqualTo(requestCount);
    assertThat(startWaitsMs.getMax()).isZero();
  }

  @Test
  void burstIsQueuedAndNotRefused() {
    offerLoad(10_000, 1);
    assertThat(startWaitsMs.getCount()).isLessThan(500);
    offerLoad(0, 1000);
    assertThat(startWaitsMs.getCount()).isEqualTo(10_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6, 100})
  void lastingOverloadKeepsGoodputRefusesQuicklyAndEnds(int coordinatorCount) {
    sessions = openSessions(coordinatorCount);
    offerLoad(2 * CAPACITY_PER_MS, 5000);
    resetStatistics();
    offerLoad(2 * CAPACITY_PER_MS, 1000);
    assertThat(startWaitsMs.getCount()).isBetween(950L * CAPACITY_PER_MS, 1050L * CAPACITY_PER_MS);
    assertThat(refusalWaitsMs.getMax()).isBetween(0L, 20L);
    assertThat(loop.getQueueingDelayMicros()).isLessThan(30_000);

    offerLoad(CAPACITY_PER_MS / 2, 500);
    resetStatistics();
    offerLoad(CAPACITY_PER_MS / 2, 500);
    assertThat(refusalWaitsMs.getCount()).isZero();
    assertThat(startWaitsMs.getMax()).isZero();
  }

  @Test
  void startOfOverloadBuildsOnlyAShortQueue() {
    offerLoad(2 * CAPACITY_PER_MS, 3000);
    assertThat(refusalWaitsMs.getCount()).isPositive();
    assertThat(startWaitsMs.getMax()).isLessThan(600);
  }

  @Test
  void callThatWouldMissItsDeadlineInTheQueueIsRefusedAtOnceWithARetryDelay() {
    Coordinator coordinator = createCoordinator();
    sessions = List.of(coordinator.openSession(this::recordReply));
    offerLoad(3000, 1);
    offerLoad(0, 99);
    List<Reply> replies = new ArrayList<>();
    TxnOptions options = new TxnOptions(false, 0, 0, "", false, false, 50);
    coordinator
        .openSession((requestId, reply) -> replies.add(reply))
        .handleRequest(1, new TxnRequest.Commit(1, options, List.of()));
    assertThat(replies)
        .containsExactly(
            Reply.Failure.ofOverload("the servers are too busy to start the transaction", 0, 100)
                .withReason(FailureReason.TOO_BUSY));
  }

  private List<ClientSession> openSessions(int count) {
    return Stream.generate(() -> createCoordinator().openSession(this::recordReply))
        .limit(count)
        .toList();
  }

  private Coordinator createCoordinator() {
    return new Coordinator(
        loop,
        new UnusedRouter(),
        new HybridClock(loop::getWallClockMicros),
        TxnSettings.DEFAULT,
        FlowSettings.DEFAULT,
        ClusterVersions::getNewestSupported,
        (request, onReply) -> {});
  }

  /** A request's id is its arrival time. */
  private void offerLoad(int requestsPerMs, int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      for (int i = 0; i < requestsPerMs; i++) {
        sessions
            .get(++requestCount % sessions.size())
            .handleRequest(
                simulator.getNowMs(),
                new TxnRequest.Commit(requestCount, TxnOptions.DEFAULT, List.of()));
      }
      backlogCount = Math.max(0, backlogCount - CAPACITY_PER_MS);
      simulator.runForMs(1);
    }
  }

  private void recordReply(long arrivalMs, Reply reply) {
    if (reply instanceof Reply.Failure failure) {
      assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED);
      refusalWaitsMs.accept(simulator.getNowMs() - arrivalMs);
    } else {
      backlogCount++;
      startWaitsMs.accept(simulator.getNowMs() - arrivalMs);
    }
  }

  private void resetStatistics() {
    startWaitsMs = new LongSummaryStatistics();
    refusalWaitsMs = new LongSummaryStatistics();
  }

  private SimLoop startLoop() {
    SimLoop newLoop = SimLoop.startIsolatedLoop(simulator, 1);
    newLoop.setCpuModel(
        new CpuModel() {
          @Override
          public int getQueueingDelayMicros() {
            return backlogCount * 1000 / CAPACITY_PER_MS;
          }
        });
    return newLoop;
  }

  private static final class UnusedRouter implements ShardRouter {
    @Override
    public ClusterMap getClusterMap() {
      throw new UnsupportedOperationException();
    }

    @Override
    public int getLeader(int shardId) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void recordLeader(int shardId, int serverId) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void refreshShard(int shardId, int serverId) {
      throw new UnsupportedOperationException();
    }
  }
}
