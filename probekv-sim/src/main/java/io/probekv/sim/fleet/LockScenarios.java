package io.probekv.sim.fleet;

import io.probekv.bench.driver.TargetErrors;
import io.probekv.bench.payments.Ledger;
import io.probekv.client.AsyncTransaction;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The constructed cycles and the hot key's waiters of one {@link FleetClient}. */
final class LockScenarios {
  static final String CYCLE = "cycle";
  private static final int MAX_CYCLE_LENGTH = 5;

  private final FleetClient client;
  private final Ledger ledger;
  private boolean isStopped;

  LockScenarios(FleetClient client, Ledger ledger) {
    this.client = client;
    this.ledger = ledger;
  }

  /**
   * Builds one cycle on new keys, and records the time from its closing requests to the first
   * reply.
   */
  CompletableFuture<?> runCycle() {
    String keyPrefix = "cycle:" + client.loop.getRandom().nextLong() + ":";
    List<AsyncTransaction> members =
        IntStream.range(0, client.loop.getRandom().nextInt(2, MAX_CYCLE_LENGTH + 1))
            .mapToObj(
                index ->
                    client.client.beginTransaction(TransactionOptions.DEFAULT.withLabel(CYCLE)))
            .toList();
    CompletableFuture<?> cycle =
        CompletableFuture.allOf(
                IntStream.range(0, members.size())
                    .mapToObj(index -> members.get(index).getForUpdate(keyPrefix + index))
                    .toArray(CompletableFuture<?>[]::new))
            .thenCompose(unused -> closeCycle(members, keyPrefix));
    return TargetErrors.handleFailure(cycle, code -> members.forEach(AsyncTransaction::close));
  }

  /** Keeps one transaction, which holds another key, queued for the hot key. */
  void startHotKeyWaiter() {
    String ownKey = "waiter:" + client.loop.getRandom().nextLong();
    client.startOperation(
        () ->
            TargetErrors.handleFailure(
                    client.client.runTransaction(
                        TransactionOptions.DEFAULT.withLabel("hot key"),
                        transaction ->
                            transaction
                                .getForUpdate(ownKey)
                                .thenCompose(unused -> transaction.getForUpdate("hot"))
                                .thenRun(() -> transaction.put("hot", ownKey))),
                    code -> {})
                .thenRun(
                    () -> {
                      if (!isStopped) {
                        startHotKeyWaiter();
                      }
                    }));
  }

  void stopHotKeyWaiters() {
    isStopped = true;
  }

  private CompletableFuture<?> closeCycle(List<AsyncTransaction> members, String keyPrefix) {
    long closingMicros = client.loop.getMonotonicMicros();
    List<ErrorCode> errors = new ArrayList<>();
    CompletableFuture<?>[] requests =
        IntStream.range(0, members.size())
            .mapToObj(
                index ->
                    TargetErrors.handleFailure(
                            members
                                .get(index)
                                .getForUpdate(keyPrefix + ((index + 1) % members.size())),
                            errors::add)
                        .thenRun(members.get(index)::close))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.anyOf(requests)
        .thenRun(
            () ->
                client
                    .getResults()
                    .getLatencies(CYCLE)
                    .recordValue(client.loop.getMonotonicMicros() - closingMicros))
        .thenCompose(unused -> CompletableFuture.allOf(requests))
        .thenRun(
            () -> {
              if (Collections.frequency(errors, ErrorCode.DEADLOCK) > 1) {
                ledger.recordViolation(keyPrefix + " had more than one victim: " + errors);
              }
            });
  }
}
