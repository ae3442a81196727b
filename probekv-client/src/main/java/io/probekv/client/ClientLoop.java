package io.probekv.client;

import io.probekv.protocol.Key;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.retry.RetryBudget;
import io.probekv.protocol.retry.RetryPolicy;
import io.probekv.transport.ClientRuntime;
import io.probekv.transport.ClientThreads;
import io.probekv.transport.Connection;
import io.probekv.transport.ConnectionOptions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * One event loop of a client, with its connections, routing and retry budget. A transaction stays
 * on one loop, so none of this needs a lock. Other threads may call only {@link #execute} and the
 * getters.
 */
final class ClientLoop implements Executor {
  /** Receives what a task throws. Without that, a caller would wait for its result forever. */
  interface ErrorHandler {
    void handleError(Throwable error);
  }

  private static final long SHUTDOWN_DURATION_MS = 5_000;
  private static final long RECONNECT_INTERVAL_MS = 200;

  // A small cluster's map is cheap to fetch, and all of its servers can be replaced sooner.
  private static final long MIN_REFRESH_INTERVAL_MS = 2_000;
  private static final long REFRESH_INTERVAL_MS_PER_SERVER = 250;
  private static final long MAX_REFRESH_INTERVAL_MS = 30_000;

  private final ClientRuntime runtime;
  private final ConnectionOptions options;
  private final List<String> seeds;
  private final long clusterId;
  private final Map<String, ServerEndpoint> endpointsByAddress = new HashMap<>();
  private final Map<String, Long> stoppingUntilMsByAddress = new HashMap<>();
  private final Set<Runnable> delayedTasks = new HashSet<>();
  private final RetryBudget retryBudget = new RetryBudget();
  private final UpgradeStatistics upgradeStatistics = new UpgradeStatistics(this::getNowMicros);
  private final ContendedKeys contendedKeys = new ContendedKeys();
  private final ContendedKeys congestedKeys = new ContendedKeys();
  private final CallQueue callQueue = new CallQueue(this);
  private volatile RoutingTable routingTable;
  private long elapsedMs;
  private long refreshedAtMs;
  private long lastHandle;
  private boolean mapSuspected;
  private volatile boolean closed;
  private volatile long inputAgeMs = Integer.MAX_VALUE;

  ClientLoop(
      ClientRuntime runtime,
      ConnectionOptions options,
      List<String> seeds,
      RoutingTable routingTable) {

    this.runtime = runtime;
    this.options = options;
    this.seeds = seeds;
    this.routingTable = routingTable;
    this.clusterId = routingTable.getMap().clusterId();
  }

  void start() {
    scheduleTick();
  }

  /**
   * Runs {@code task} on this loop. Once that has stopped, the caller runs it, and every request
   * that it sends fails.
   */
  @Override
  public void execute(Runnable task) {
    if (runtime.isOnLoop()) {
      task.run();
      return;
    }
    try {
      runtime.execute(task);
    } catch (RejectedExecutionException e) {
      task.run();
    }
  }

  /** Schedules {@code task} for the deadline of {@code retries}, and returns what cancels it. */
  Runnable startDeadlineTimer(RetryPolicy retries, Runnable task) {
    return startTimer(retries.getRemainingMs(getNowMicros()) * 1000L, task);
  }

  /** Schedules {@code task} unless the client is closed, and returns what cancels it. */
  Runnable startTimer(long delayMicros, Runnable task) {
    return closed ? () -> {} : runtime.startTimer(delayMicros, task);
  }

  /**
   * Returns a task that runs {@code task}, and passes anything that it throws to {@code handler}.
   */
  Runnable guardTask(Runnable task, ErrorHandler handler) {
    return () -> runGuarded(task, handler);
  }

  /** Like {@link #execute} with {@link #guardTask}. */
  void executeGuarded(Runnable task, ErrorHandler handler) {
    if (runtime.isOnLoop()) {
      runGuarded(task, handler);
    } else {
      execute(guardTask(task, handler));
    }
  }

  void runGuarded(Runnable task, ErrorHandler handler) {
    try {
      task.run();
    } catch (Throwable e) {
      reportError(e, handler);
    }
  }

  void reportError(Throwable error, ErrorHandler handler) {
    runtime.reportError(error);
    handler.handleError(error);
  }

  long getNowMicros() {
    return runtime.getMonotonicMicros();
  }

  /** Runs {@code task} after {@code delayMicros}, or as soon as the client closes. */
  void schedule(long delayMicros, Runnable task) {
    if (closed) {
      task.run();
      return;
    }
    delayedTasks.add(task);
    runtime.schedule(
        delayMicros,
        () -> {
          if (delayedTasks.remove(task)) {
            task.run();
          }
        });
  }

  boolean isClosed() {
    return closed;
  }

  ClientRuntime getRuntime() {
    return runtime;
  }

  RoutingTable getRoutingTable() {
    return routingTable;
  }

  /** Shards refuse more keys to an attempt without a congested lock, so it has its own table. */
  ContendedKeys getContendedKeys(boolean hasCongestedLock) {
    return hasCongestedLock ? contendedKeys : congestedKeys;
  }

  CallQueue getCallQueue() {
    return callQueue;
  }

  RetryBudget getRetryBudget() {
    return retryBudget;
  }

  UpgradeStatistics getUpgradeStatistics() {
    return upgradeStatistics;
  }

  void suspectCoordinator(int slot, String address) {
    mapSuspected = true;
    routingTable.suspectLeader(slot, address);
  }

  /** A stopping server refuses new transactions while replies still name it as a leader. */
  void markStopping(String address) {
    stoppingUntilMsByAddress.put(address, elapsedMs + SHUTDOWN_DURATION_MS);
  }

  long allocateHandle() {
    return ++lastHandle;
  }

  /**
   * Returns the connection to the best coordinator for {@code slot}, or null if the client is
   * closed.
   */
  @Nullable Connection selectConnection(int slot) {
    if (closed) {
      return null;
    }
    int shardId = routingTable.getMap().findShard(slot).id();
    String leaderAddress = routingTable.findShardLeaderAddress(shardId);
    Connection connection = leaderAddress == null ? null : getConnection(leaderAddress, shardId);
    if (connection == null || connection.isSuspected()) {
      mapSuspected = true;
      connection =
          selectAlternative(
              routingTable.listAlternatives(slot, seeds, runtime.getRandom()), shardId);
    }
    if (stoppingUntilMsByAddress.containsKey(connection.getAddress())) {
      for (String address : routingTable.listAlternatives(slot, seeds, runtime.getRandom())) {
        Connection alternative = getConnection(address, shardId);
        if (!stoppingUntilMsByAddress.containsKey(address) && !alternative.isSuspected()) {
          return alternative;
        }
      }
    }
    return connection;
  }

  /** Refreshes the map whether or not there is traffic, so that an idle client follows moves. */
  private void refreshMapIfDue() {
    long intervalMs =
        mapSuspected ? 0 : REFRESH_INTERVAL_MS_PER_SERVER * routingTable.getMap().servers().size();
    if (elapsedMs - refreshedAtMs
        < Math.max(MIN_REFRESH_INTERVAL_MS, Math.min(MAX_REFRESH_INTERVAL_MS, intervalMs))) {
      return;
    }
    Connection connection = selectConnection(runtime.getRandom().nextInt(Key.SLOT_COUNT));
    refreshedAtMs = elapsedMs;
    if (connection != null) {
      boolean afterFailure = mapSuspected;
      mapSuspected = false;
      connection.send(new ClusterRequest.GetMap(), true, reply -> adoptMap(reply, afterFailure));
    }
  }

  /** Prefers a responsive connection, then an open one. A closed one reports why it failed. */
  private Connection selectAlternative(List<String> addresses, int shardId) {
    Connection fallback = getConnection(addresses.get(0), shardId);
    for (String address : addresses) {
      Connection connection = getConnection(address, shardId);
      if (!connection.isSuspected()) {
        return connection;
      }
      if (fallback.getCloseCause() != null) {
        fallback = connection;
      }
    }
    return fallback;
  }

  private Connection getConnection(String address, int shardId) {
    ServerEndpoint endpoint = endpointsByAddress.get(address);
    if (endpoint == null) {
      endpoint =
          new ServerEndpoint(runtime, address, options, clusterId, routingTable.getKnownEpoch());
      endpointsByAddress.put(address, endpoint);
    }
    return endpoint.selectConnection(shardId);
  }

  private List<Connection> listConnections() {
    return endpointsByAddress.values().stream()
        .flatMap(endpoint -> endpoint.listConnections().stream())
        .toList();
  }

  private void adoptMap(Reply reply, boolean afterFailure) {
    if (reply instanceof ClusterReply.CurrentMap current
        && current.map().clusterId() == clusterId) {
      // After a failure the map may still name the failed server, so replies take precedence.
      routingTable = routingTable.mergeMap(current.map(), afterFailure);
      endpointsByAddress
          .entrySet()
          .removeIf(
              entry ->
                  !routingTable.hasServer(entry.getKey()) && !entry.getValue().hasOpenConnection());
    } else {
      mapSuspected = true;
    }
  }

  private void scheduleTick() {
    runtime.schedule(Connection.TICK_MS * 1000, this::tick);
  }

  private void tick() {
    if (closed) {
      return;
    }
    scheduleTick();
    elapsedMs += Connection.TICK_MS;
    stoppingUntilMsByAddress.values().removeIf(untilMs -> untilMs <= elapsedMs);
    if (elapsedMs % RECONNECT_INTERVAL_MS == 0) {
      endpointsByAddress.values().forEach(ServerEndpoint::allowReconnects);
    }
    List<Connection> connections = listConnections();
    long inputCount = connections.stream().filter(Connection::pollInput).count();
    long previousAgeMs = inputAgeMs;
    inputAgeMs = inputCount > 0 ? 0 : previousAgeMs + Connection.TICK_MS;
    connections.forEach(Connection::tick);
    refreshMapIfDue();
  }

  long getInputAgeMs() {
    return inputAgeMs;
  }

  void close() {
    closed = true;
    listConnections().forEach(connection -> connection.close(ClientThreads.CLIENT_CLOSED));
    List<Runnable> tasks = List.copyOf(delayedTasks);
    delayedTasks.clear();
    tasks.forEach(Runnable::run);
  }
}
