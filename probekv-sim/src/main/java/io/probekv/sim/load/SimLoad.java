package io.probekv.sim.load;

import io.probekv.bench.history.Attempt;
import io.probekv.bench.history.CheckWorkload;
import io.probekv.bench.history.History;
import io.probekv.bench.history.HistoryChecker;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.sim.SeedRange;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import java.util.List;

/**
 * Simulated clients that run the check workload. Some stall or disconnect in the middle of a
 * transaction.
 */
public final class SimLoad {
  private static final double DISCONNECT_PROBABILITY = 0.003;
  private static final double STALL_PROBABILITY = 0.005;
  private static final long FINAL_READ_TIMEOUT_MS = 30_000;
  private final SimCluster cluster;
  private final Simulator simulator;
  private final CheckWorkload workload;
  private int activeClientCount;
  private boolean stopped;

  public SimLoad(SimCluster cluster) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    workload =
        new CheckWorkload(
            Integer.toString(simulator.getRandom().nextInt(1000)),
            simulator.getRandom().nextLong(),
            SeedRange.EARLY_RELEASE.containsSeed(simulator.getSeed()));
  }

  public History getHistory() {
    return workload.getHistory();
  }

  public int getActiveClientCount() {
    return activeClientCount;
  }

  /**
   * Starts a client that runs {@code attemptCount} attempts in sequence, up to {@code
   * maxIntervalMs} apart.
   */
  public void startClient(int attemptCount, long maxIntervalMs) {
    startClient(openConnection(), attemptCount, maxIntervalMs);
  }

  public void startClient(SimConnection connection, int attemptCount, long maxIntervalMs) {
    activeClientCount++;
    runAttempts(connection, attemptCount, maxIntervalMs);
  }

  /**
   * Stops the clients, requires every request to be answered, checks the history and returns the
   * final read.
   */
  public Attempt checkHistory() {
    stopped = true;
    cluster.waitUntilResolved(
        "unanswered request",
        60_000,
        () ->
            activeClientCount == 0
                ? null
                : getHistory().getAttempts().stream()
                    .filter(attempt -> !attempt.isFinished())
                    .map(attempt -> attempt + " " + attempt.getRequest())
                    .toList()
                    .toString());
    Attempt finalRead = readFinalState();
    HistoryChecker.checkHistory(getHistory(), finalRead);
    return finalRead;
  }

  private Attempt readFinalState() {
    long deadlineMs = simulator.getNowMs() + FINAL_READ_TIMEOUT_MS;
    while (true) {
      simulator.runForMs(100);
      Attempt attempt = getHistory().startFinalRead(simulator.getNowMicros());
      SimConnection connection = openConnection();
      while (!attempt.isFinished()) {
        Reply reply = cluster.awaitReply(connection.sendRequest(attempt.getRequest()));
        attempt.handleReply(reply, simulator.getNowMicros());
      }
      if (attempt.getOutcome() == Attempt.Outcome.COMMITTED) {
        return attempt;
      }
      if (simulator.getNowMs() > deadlineMs) {
        throw new AssertionError("final read failed: " + attempt.getFailure());
      }
    }
  }

  private void runAttempts(SimConnection previous, int remainingCount, long maxIntervalMs) {
    if (stopped || remainingCount == 0) {
      previous.close();
      activeClientCount--;
      return;
    }
    SimConnection connection = previous.isOpen() ? previous : openConnection();
    if (!connection.isOpen()) {
      simulator.scheduleMs(50, () -> runAttempts(connection, remainingCount, maxIntervalMs));
      return;
    }
    Attempt attempt = workload.startAttempt(simulator.getNowMicros());
    sendRequests(
        connection,
        new DirectLockRouter(cluster, connection),
        attempt,
        () -> {
          simulator.traceEvent(attempt::describeOperations);
          // Without a backoff, an outage would use up a client's attempts before the recovery.
          long backoffMs =
              attempt.getFailure() != null && attempt.getFailure().code() == ErrorCode.UNAVAILABLE
                  ? 300
                  : 0;
          simulator.scheduleMicros(
              simulator.getRandom().nextLong((maxIntervalMs + backoffMs) * 1000 + 2),
              () -> runAttempts(connection, remainingCount - 1, maxIntervalMs));
        });
  }

  private void sendRequests(
      SimConnection connection, DirectLockRouter router, Attempt attempt, Runnable onFinished) {
    router.sendRequest(
        attempt.getRequest(),
        reply -> {
          attempt.handleReply(reply, simulator.getNowMicros());
          if (attempt.isFinished()) {
            onFinished.run();
          } else if (simulator.drawBoolean(STALL_PROBABILITY)) {
            simulator.scheduleMs(
                4L << simulator.getRandom().nextInt(11),
                () -> sendRequests(connection, router, attempt, onFinished));
          } else {
            sendRequests(connection, router, attempt, onFinished);
          }
        });
    if (simulator.drawBoolean(DISCONNECT_PROBABILITY)) {
      simulator.scheduleMicros(simulator.getRandom().nextLong(5000), connection::close);
    }
  }

  private SimConnection openConnection() {
    return openConnection(cluster);
  }

  /** Connects to a random loop of a random member, which may be down. */
  static SimConnection openConnection(SimCluster cluster) {
    Simulator simulator = cluster.getSimulator();
    ClusterMap map = cluster.getMap();
    List<SimServer> members =
        cluster.getServers().stream()
            .filter(server -> map.findServer(server.getId()) != null)
            .toList();
    return simulator.drawElement(members).openConnection(simulator.getRandom().nextInt(12));
  }
}
