package io.probekv.sim.contention;

import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.retry.RetryBudget;
import io.probekv.protocol.retry.RetryPolicy;
import io.probekv.sim.Simulator;
import io.probekv.sim.client.SimClusterClients;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimTransaction;
import io.probekv.sim.contention.TransactionMix.Plan;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs plans with retries, in the Java client or as a RESP program does. */
final class MixClient {
  private final Simulator simulator;
  private final ProbeKvClient client;
  private final List<SimConnection> connections;
  private final RetryBudget budget = new RetryBudget();

  MixClient(SimCluster cluster) {
    simulator = cluster.getSimulator();
    client = new SimClusterClients(cluster).createClient(cluster.getMap());
    connections = cluster.getServers().stream().map(server -> server.openConnection(0)).toList();
  }

  /** The result tells whether {@code plan} has committed. */
  CompletableFuture<Boolean> runManaged(Plan plan, Consumer<ErrorCode> onAbort) {
    TransactionOptions options =
        TransactionOptions.DEFAULT
            .withIdempotent(true)
            .withLabel(plan.label())
            .withAbortListener(failure -> onAbort.accept(failure.getCode()));
    return client
        .runTransactionAsync(options, transaction -> runManagedStep(transaction, plan, 0))
        .handle((value, error) -> error == null);
  }

  /** Each attempt has a random coordinator, and reads only committed values. */
  CompletableFuture<Boolean> runExplicit(Plan plan, Consumer<ErrorCode> onAbort) {
    var settings = new RetryPolicy.Settings(plan.label(), 0, 10_000, Integer.MAX_VALUE, true);
    var retries = new RetryPolicy(settings, 0, simulator.getNowMicros(), budget);
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    runAttempt(plan, retries, onAbort, result);
    return result;
  }

  /**
   * Locks each of {@code keys} in a transaction of its own, which ends after {@code durationMs}.
   */
  void holdLocks(List<Key> keys, int durationMs) {
    for (Key key : keys) {
      SimTransaction transaction =
          simulator.drawElement(connections).beginTransaction(new TxnOptions(false, 0, 0, ""));
      var unused = transaction.readForUpdate(key);
      simulator.scheduleMs(
          durationMs,
          () -> {
            var unusedCommit = transaction.commit();
          });
    }
  }

  private static CompletableFuture<Boolean> runManagedStep(
      AsyncTransaction transaction, Plan plan, int index) {
    if (index == plan.steps().size()) {
      plan.listKeys().forEach(key -> transaction.write(createWrite(key)));
      return CompletableFuture.completedFuture(true);
    }
    List<Key> keys = plan.steps().get(index);
    return (plan.isShared() ? transaction.getAll(keys) : transaction.getAllForUpdate(keys))
        .thenCompose(values -> runManagedStep(transaction, plan, index + 1));
  }

  private void runAttempt(
      Plan plan,
      RetryPolicy retries,
      Consumer<ErrorCode> onAbort,
      CompletableFuture<Boolean> result) {
    SimTransaction transaction =
        simulator
            .drawElement(connections)
            .beginTransaction(new TxnOptions(false, retries.getAge(), 0, ""));
    var unused =
        runExplicitStep(transaction, plan, 0)
            .thenAccept(
                reply -> {
                  if (!(reply instanceof Reply.Failure failure)) {
                    retries.recordCommit();
                    result.complete(true);
                    return;
                  }
                  onAbort.accept(failure.code());
                  long delayMicros =
                      retries.recordFailure(
                          failure, simulator.getNowMicros(), simulator.getRandom());
                  if (delayMicros == RetryPolicy.NO_RETRY) {
                    result.complete(false);
                  } else {
                    simulator.scheduleMicros(
                        delayMicros, () -> runAttempt(plan, retries, onAbort, result));
                  }
                });
  }

  private static CompletableFuture<Reply> runExplicitStep(
      SimTransaction transaction, Plan plan, int index) {
    if (index == plan.steps().size()) {
      return transaction.commit(
          plan.listKeys().stream().map(MixClient::createWrite).toArray(Write[]::new));
    }
    Key[] keys = plan.steps().get(index).toArray(Key[]::new);
    return (plan.isShared() ? transaction.readKeys(keys) : transaction.readForUpdate(keys))
        .thenCompose(
            reply ->
                reply instanceof Reply.Failure
                    ? CompletableFuture.completedFuture(reply)
                    : runExplicitStep(transaction, plan, index + 1));
  }

  private static Write createWrite(Key key) {
    return SimTransaction.createPut(key, "1");
  }
}
