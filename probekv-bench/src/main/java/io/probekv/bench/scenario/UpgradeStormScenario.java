package io.probekv.bench.scenario;

import io.probekv.bench.driver.Namespace;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.bench.generator.ClosedLoopGenerator;
import io.probekv.bench.generator.TrafficSource;
import io.probekv.bench.measure.Metrics;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.payments.Ledger;
import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Closed-loop clients that each read 4 of 20 counters with shared locks and then write them, with
 * the Java client's retries. Nearly every overlap is a deadlock.
 */
public record UpgradeStormScenario(ProbeKvClient client, Ledger ledger, int clientCount)
    implements Scenario {
  private static final String NAME = "upgrade_storm";
  private static final int KEY_COUNT = 20;
  private static final int KEYS_PER_TRANSACTION = 4;

  @Override
  public TrafficSource startTraffic(RunRecorder recorder, SplittableRandom random) {
    Clients clients =
        new Clients(recorder, Stream.generate(random::split).limit(clientCount).toList());
    clients.generator.startClients(clientCount);
    return clients;
  }

  private final class Clients implements TrafficSource {
    private final RunRecorder recorder;
    private final List<Key> keys;
    private final CounterAudit audit;
    private final ClosedLoopGenerator generator;
    private final TransactionOptions options;

    Clients(RunRecorder recorder, List<SplittableRandom> randoms) {
      this.recorder = recorder;
      String keyPrefix = "upgrade:" + UUID.randomUUID() + ":";
      keys =
          IntStream.range(0, KEY_COUNT)
              .mapToObj(i -> Namespace.BENCH.createKey(keyPrefix + i))
              .toList();
      audit = new CounterAudit(keys);
      options =
          TransactionOptions.DEFAULT
              .withLabel(NAME)
              .withAbortListener(failure -> countEvent(Metrics.ABORTS_PREFIX + failure.getCode()));
      generator =
          new ClosedLoopGenerator(
              recorder.getEndNanos(),
              index -> runTransaction(randoms.get(index)),
              code -> countEvent(Metrics.FAILED));
    }

    @Override
    public void stopArrivals() {
      generator.stopArrivals();
    }

    @Override
    public void awaitCompletion() {
      generator.awaitCompletion();
      audit.checkCounters(client, ledger);
    }

    private CompletableFuture<?> runTransaction(SplittableRandom random) {
      int[] keyIndexes = random.ints(0, KEY_COUNT).distinct().limit(KEYS_PER_TRANSACTION).toArray();
      List<Key> chosenKeys = Arrays.stream(keyIndexes).mapToObj(keys::get).toList();
      long startNanos = System.nanoTime();
      return client
          .runTransactionAsync(options, transaction -> incrementCounters(transaction, chosenKeys))
          .whenComplete(
              (hasWritten, error) -> {
                if (error == null && hasWritten) {
                  Arrays.stream(keyIndexes).forEach(audit::recordCommit);
                  countEvent(Metrics.COMMITTED);
                  recorder.recordLatency(NAME, startNanos);
                } else if (error != null
                    && TargetErrors.findCode(error) == ErrorCode.OUTCOME_UNKNOWN) {
                  Arrays.stream(keyIndexes).forEach(audit::recordUnknownOutcome);
                }
              });
    }

    /** Returns false without writing once the run has ended, so that the retries drain. */
    private CompletableFuture<Boolean> incrementCounters(
        AsyncTransaction transaction, List<Key> chosenKeys) {
      if (generator.isStopped()) {
        return CompletableFuture.completedFuture(false);
      }
      return transaction
          .getAll(chosenKeys)
          .thenApply(
              values -> {
                for (int i = 0; i < chosenKeys.size(); i++) {
                  transaction.putLong(
                      chosenKeys.get(i), Decimals.parseLong(values.get(i)).orElseThrow() + 1);
                }
                return true;
              });
    }

    private void countEvent(String name) {
      recorder.countEvent(NAME + "." + name, System.nanoTime());
    }
  }
}
