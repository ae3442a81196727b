package io.probekv.sim.load;

import static java.util.Objects.requireNonNull;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.Target;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.bench.driver.TargetTransaction;
import io.probekv.client.ProbeKvException;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the benchmark's transactions on a simulated cluster, coordinated by the leader of the first
 * key.
 */
public final class SimTarget implements Target {
  private static final long RETRY_TIMEOUT_MS = 20_000;

  private static final long MAX_BACKOFF_MS = 200;

  private final SimCluster cluster;
  private final Simulator simulator;
  private final Accounts accounts;
  private final Map<Integer, SimConnection> connections = new HashMap<>();
  private final IntOpenHashSet writtenAccountIds = new IntOpenHashSet();
  private final LongArrayList latenciesMicros = new LongArrayList();
  private int failureCount;
  private int mapServerId = 1;

  SimTarget(SimCluster cluster, Accounts accounts) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.accounts = accounts;
  }

  IntOpenHashSet getWrittenAccountIds() {
    return writtenAccountIds;
  }

  /**
   * Returns the number of transactions that failed after their retries. A decline is not a failure.
   */
  int getFailureCount() {
    return failureCount;
  }

  /** Returns the sorted latencies of the transactions that committed since the previous call. */
  public long[] takeLatenciesMicros() {
    long[] sorted = latenciesMicros.longStream().sorted().toArray();
    latenciesMicros.clear();
    return sorted;
  }

  @Override
  public <T> CompletableFuture<T> runTransaction(
      Target.Options options, Function<TargetTransaction, CompletableFuture<T>> body) {
    CompletableFuture<T> result = new CompletableFuture<>();
    runAttempt(options, body, result, simulator.getNowMicros(), 2);
    return result;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last stage completes result.
  private <T> void runAttempt(
      Target.Options options,
      Function<TargetTransaction, CompletableFuture<T>> body,
      CompletableFuture<T> result,
      long startMicros,
      long backoffMs) {
    Attempt attempt = new Attempt();
    body.apply(
            new DeltaAttempt(accounts, attempt::lockKeys, attempt.writes::add, writtenAccountIds))
        .thenCompose(value -> attempt.commit().thenApply(reply -> value))
        .whenComplete(
            (value, error) -> {
              long elapsedMicros = simulator.getNowMicros() - startMicros;
              if (error == null) {
                latenciesMicros.add(elapsedMicros);
                result.complete(value);
                return;
              }
              ProbeKvException failure = (ProbeKvException) TargetErrors.unwrapError(error);
              options.abortListener().accept(failure);
              ErrorCode code = failure.getCode();
              if ((code.isRetryable() || code == ErrorCode.OUTCOME_UNKNOWN)
                  && elapsedMicros < RETRY_TIMEOUT_MS * 1000) {
                simulator.scheduleMs(
                    simulator.getRandom().nextLong(backoffMs),
                    () ->
                        runAttempt(
                            options,
                            body,
                            result,
                            startMicros,
                            Math.min(2 * backoffMs, MAX_BACKOFF_MS)));
              } else {
                failureCount += code == ErrorCode.CONDITION_FAILED ? 0 : 1;
                result.completeExceptionally(failure);
              }
            });
  }

  @Override
  public CompletableFuture<Long> readBalance(int accountId) {
    Key key = accounts.getBalanceKey(accountId);
    return getConnection(key)
        .sendRequest(new TxnRequest.Get(List.of(key)))
        .thenApply(
            reply -> DeltaAttempt.parseBalance(accounts, accountId, getValues(reply).get(0)));
  }

  @Override
  public void close() {
    connections.values().forEach(SimConnection::close);
  }

  private SimConnection getConnection(Key key) {
    SimServer mapServer = cluster.getServer(mapServerId);
    if (!mapServer.isRunning()
        || requireNonNull(mapServer.getMap().findServer(mapServerId)).state()
            != ServerState.ACTIVE) {
      mapServerId = simulator.drawElement(cluster.getServers()).getId();
    }
    ShardInfo shard = mapServer.getMap().findShard(key.getSlot());
    SimServer leader = cluster.getServer(shard.leaderHint());
    int loopCount = cluster.getSettings().loopCount();
    return connections.compute(
        leader.getId() * loopCount + shard.id() % loopCount,
        (index, open) -> open != null && open.isOpen() ? open : leader.openConnection(shard.id()));
  }

  private static Reply requireSuccess(Reply reply) {
    if (reply instanceof Reply.Failure failure) {
      throw new ProbeKvException(failure.code(), failure.message());
    }
    return reply;
  }

  private static List<byte[]> getValues(Reply reply) {
    return ((TxnReply.Values) requireSuccess(reply)).values();
  }

  private final class Attempt {
    private final List<Write> writes = new ArrayList<>();
    private @Nullable SimTransaction transaction;

    private CompletableFuture<List<byte[]>> lockKeys(List<Key> keys) {
      if (transaction == null) {
        transaction = getConnection(keys.get(0)).beginTransaction();
      }
      return transaction.readForUpdate(keys.toArray(Key[]::new)).thenApply(SimTarget::getValues);
    }

    CompletableFuture<Reply> commit() {
      return requireNonNull(transaction)
          .commit(writes.toArray(Write[]::new))
          .thenApply(SimTarget::requireSuccess);
    }
  }
}
