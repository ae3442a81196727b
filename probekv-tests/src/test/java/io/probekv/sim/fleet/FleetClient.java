package io.probekv.sim.fleet;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.Target;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.bench.driver.TargetTransaction;
import io.probekv.client.SimClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.sim.SimLoop;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.Simulator;
import io.probekv.sim.placement.DeltaAttempt;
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

  final SimLoop loop;
  final SimClient client;
  final IntOpenHashSet writtenAccountIds = new IntOpenHashSet();
  private final Simulator simulator;
  private final Accounts accounts;
  private ClientResults results = new ClientResults();
  private int pendingCount;

  FleetClient(
      Machine machine,
      ClusterMap map,
      Accounts accounts,
      Function<String, FleetServer> serversByAddress) {
    this.simulator = machine.simulator;
    this.accounts = accounts;
    loop = new SimNetwork(simulator).startProcess(0, 1).getLoop(0);
    loop.setCpuModel(machine);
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
    long startMicros = simulator.getNowMicros();
    TransactionOptions clientOptions =
        IDEMPOTENT
            .withLabel(options.label())
            .withAbortListener(
                options
                    .abortListener()
                    .andThen(failure -> results.countEvent(failure.getCode().name())));
    return client
        .runTransaction(
            clientOptions,
            transaction ->
                body.apply(
                    new DeltaAttempt(
                        accounts,
                        transaction::getAllForUpdate,
                        transaction::write,
                        writtenAccountIds)))
        .whenComplete(
            (value, error) -> {
              long latencyMicros = simulator.getNowMicros() - startMicros;
              if (error == null) {
                results.getLatencies(ClientResults.PAYMENT).recordValue(latencyMicros);
                results.getLatencies(options.label()).recordValue(latencyMicros);
              } else if (TargetErrors.findCode(error) != ErrorCode.CONDITION_FAILED) {
                results.countEvent(ClientResults.FAILED);
                results.getLatencies("failed " + options.label()).recordValue(latencyMicros);
              }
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
