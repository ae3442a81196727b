package io.probekv.sim.fleet;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.Target;
import io.probekv.bench.driver.TargetTransaction;
import io.probekv.client.AsyncTransaction;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.sim.SimLoop;
import io.probekv.sim.Simulator;
import io.probekv.sim.client.SimClient;
import io.probekv.sim.load.DeltaAttempt;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A client machine, which runs the benchmark's transactions and times them on its virtual clock.
 */
final class FleetClient implements Target {
  private static final TransactionOptions IDEMPOTENT =
      TransactionOptions.DEFAULT.withIdempotent(true);

  final Machine machine;
  final SimLoop loop;
  final SimClient client;
  final IntOpenHashSet writtenAccountIds = new IntOpenHashSet();
  private final Simulator simulator;
  private final Accounts accounts;
  private ClientResults results = new ClientResults();
  private ClientResults periodResults = new ClientResults();
  private int pendingCount;

  FleetClient(
      Machine machine,
      ClusterMap map,
      Accounts accounts,
      Function<String, FleetServer> serversByAddress) {
    this.machine = machine;
    this.simulator = machine.simulator;
    this.accounts = accounts;
    loop = SimLoop.startIsolatedLoop(simulator, 0);
    machine.attachLoop(loop);
    client =
        new SimClient(
            loop,
            map,
            (address, replies, onReset) ->
                new ClientLink(machine, loop, serversByAddress.apply(address), replies, onReset));
  }

  Simulator getSimulator() {
    return simulator;
  }

  ClientResults getResults() {
    return results;
  }

  /** Returns the results since the previous call. */
  ClientResults takeResults() {
    ClientResults taken = results;
    results = new ClientResults();
    return taken;
  }

  /** Returns the results of the transactions that start before the next call, as they end. */
  ClientResults startPeriod() {
    periodResults = new ClientResults();
    return periodResults;
  }

  int getPendingCount() {
    return pendingCount;
  }

  /**
   * Starts {@code operation} in the next turn. It counts as pending until it succeeds, and any
   * error ends the simulation.
   */
  void startOperation(Supplier<CompletableFuture<?>> operation) {
    pendingCount++;
    loop.submitTask(
        () -> {
          var unused =
              operation
                  .get()
                  .whenComplete(
                      (value, error) -> {
                        pendingCount--;
                        if (error != null) {
                          loop.submitTask(
                              () -> {
                                throw new AssertionError(error);
                              });
                        }
                      });
        });
  }

  @Override
  public <T> CompletableFuture<T> runTransaction(
      Options options, Function<TargetTransaction, CompletableFuture<T>> body) {
    return runTimedTransaction(
        IDEMPOTENT.withLabel(options.label()).withAbortListener(options.abortListener()),
        transaction ->
            body.apply(
                new DeltaAttempt(
                    accounts,
                    transaction::getAllForUpdate,
                    transaction::write,
                    writtenAccountIds)));
  }

  /** Runs a transaction with retries, and records its aborts, latency and outcome. */
  <T> CompletableFuture<T> runTimedTransaction(
      TransactionOptions options, Function<AsyncTransaction, CompletableFuture<T>> body) {
    long startMicros = simulator.getNowMicros();
    ClientResults startPeriodResults = periodResults;
    return client
        .runTransaction(
            options.withAbortListener(
                options
                    .abortListener()
                    .andThen(failure -> results.recordAbort(options.label(), failure))
                    .andThen(failure -> startPeriodResults.recordAbort(options.label(), failure))),
            body)
        .whenComplete(
            (value, error) -> {
              long latencyMicros = simulator.getNowMicros() - startMicros;
              results.recordOutcome(options.label(), latencyMicros, error);
              startPeriodResults.recordOutcome(options.label(), latencyMicros, error);
            });
  }

  @Override
  public CompletableFuture<Long> readBalance(int accountId) {
    return client
        .readCommitted(List.of(accounts.getBalanceKey(accountId)))
        .thenApply(values -> DeltaAttempt.parseBalance(accounts, accountId, values.get(0)));
  }

  @Override
  public void close() {}
}
