package io.probekv.sim.oracle;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimConnection;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Closed-loop clients that run {@link LockPlan}s on random coordinators, and retry with the same
 * age.
 */
final class ClientPool {
  /** Receives the locks of each request when it is sent, and none when a read is answered. */
  interface RequestListener {
    void onRequestChanged(String label, Map<Key, LockMode> request);
  }

  private static final Reply ROLLED_BACK =
      Reply.Failure.of(ErrorCode.ERR, "the client rolled back");
  private static final long MIN_BACKOFF_MICROS = 1000;
  private static final int MAX_BACKOFF_DOUBLINGS = 7;

  private final SimCluster cluster;
  private final Simulator simulator;
  private final Supplier<LockPlan> drawPlan;
  private final BiConsumer<String, Reply> onOutcome;
  private final Map<Integer, SimConnection> connections = new HashMap<>();
  private final Map<String, ClientAttempt> openAttempts = new LinkedHashMap<>();
  private final LongArrayList commitLatenciesMicros = new LongArrayList();
  private RequestListener requestListener = (label, request) -> {};
  private long lastHandle;
  private long lastAge;
  private int runningClientCount;
  private boolean isStopping;

  /** {@code onOutcome} receives the label and the final reply of every attempt. */
  ClientPool(SimCluster cluster, Supplier<LockPlan> drawPlan, BiConsumer<String, Reply> onOutcome) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.drawPlan = drawPlan;
    this.onOutcome = onOutcome;
  }

  void setRequestListener(RequestListener requestListener) {
    this.requestListener = requestListener;
  }

  void startClients(int clientCount) {
    runningClientCount += clientCount;
    for (int i = 0; i < clientCount; i++) {
      startTransaction();
    }
  }

  /** Starts no new transaction. Open ones are still retried until they finish. */
  void stopClients() {
    isStopping = true;
  }

  int getRunningClientCount() {
    return runningClientCount;
  }

  boolean hasFinished() {
    return runningClientCount == 0;
  }

  Set<String> getOpenLabels() {
    return openAttempts.keySet();
  }

  /** Returns the latency of each commit, retries included. */
  LongArrayList getCommitLatenciesMicros() {
    return commitLatenciesMicros;
  }

  /**
   * Rolls back the attempt {@code label} and retries it. Returns false if it has ended or is
   * committing.
   */
  boolean abortAttempt(String label) {
    ClientAttempt attempt = openAttempts.get(label);
    return attempt != null && attempt.rollBack(true);
  }

  private void startTransaction() {
    if (isStopping) {
      runningClientCount--;
    } else {
      new ClientAttempt(drawPlan.get(), ++lastAge, simulator.getNowMicros(), 0).startAttempt();
    }
  }

  private SimConnection drawConnection() {
    return connections.compute(
        simulator.drawElement(cluster.getServers()).getId(),
        (serverId, connection) ->
            connection != null && connection.isOpen()
                ? connection
                : cluster
                    .getServer(serverId)
                    .openConnection(
                        simulator.getRandom().nextInt(cluster.getSettings().loopCount())));
  }

  private final class ClientAttempt {
    private final LockPlan plan;
    private final long age;
    private final long startMicros;
    private final int retryCount;
    private final long handle = ++lastHandle;
    private final String label = Long.toString(handle);
    private final SimConnection connection = drawConnection();
    private boolean hasSentLastRequest;
    private boolean retriesAfterRollback;

    ClientAttempt(LockPlan plan, long age, long startMicros, int retryCount) {
      this.plan = plan;
      this.age = age;
      this.startMicros = startMicros;
      this.retryCount = retryCount;
    }

    void startAttempt() {
      openAttempts.put(label, this);
      runStep(0);
      if (plan.rollbackAfterMicros() > 0) {
        simulator.scheduleMicros(plan.rollbackAfterMicros(), () -> rollBack(false));
      }
    }

    boolean rollBack(boolean retries) {
      if (hasSentLastRequest) {
        return false;
      }
      hasSentLastRequest = true;
      retriesAfterRollback = retries;
      // A pending read is answered first, so a concurrent DEADLOCK is still reported.
      connection.sendRequest(new TxnRequest.Rollback(handle), reply -> endAttempt(ROLLED_BACK));
      return true;
    }

    private void runStep(int index) {
      if (hasSentLastRequest) {
        return;
      }
      TxnOptions begin =
          index == 0 ? new TxnOptions(false, age, plan.lockTimeoutMs(), label) : null;
      requestListener.onRequestChanged(label, plan.listLocks(index));
      if (index == plan.steps().size()) {
        hasSentLastRequest = true;
        connection.sendRequest(
            new TxnRequest.Commit(handle, begin, plan.writes()), this::endAttempt);
        return;
      }
      LockPlan.Step step = plan.steps().get(index);
      connection.sendRequest(
          new TxnRequest.Read(handle, begin, step.isExclusive(), step.keys()),
          reply -> {
            if (reply instanceof Reply.Failure) {
              endAttempt(reply);
            } else {
              if (openAttempts.containsKey(label)) {
                requestListener.onRequestChanged(label, Map.of());
              }
              simulator.scheduleMicros(step.delayMicros(), () -> runStep(index + 1));
            }
          });
    }

    private void endAttempt(Reply reply) {
      if (openAttempts.remove(label) == null) {
        return;
      }
      hasSentLastRequest = true;
      onOutcome.accept(label, reply);
      if (!(reply instanceof Reply.Failure failure)) {
        commitLatenciesMicros.add(simulator.getNowMicros() - startMicros);
        startTransaction();
      } else if (retriesAfterRollback
          || (failure.code().isRetryable() && failure.code() != ErrorCode.LOCK_TIMEOUT)) {
        long backoffMicros =
            simulator
                .getRandom()
                .nextLong(MIN_BACKOFF_MICROS << Math.min(retryCount, MAX_BACKOFF_DOUBLINGS));
        simulator.scheduleMicros(
            backoffMicros,
            () -> new ClientAttempt(plan, age, startMicros, retryCount + 1).startAttempt());
      } else {
        startTransaction();
      }
    }
  }
}
