package io.probekv.bench.run;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.ChangeFeed;
import io.probekv.bench.driver.Dataset;
import io.probekv.bench.driver.RecordId;
import io.probekv.bench.payments.Ledger;
import io.probekv.protocol.wire.Codec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares every balance with its initial value plus the payments that all machines saw
 * acknowledged.
 */
final class Audit {
  private static final Codec<Deltas> DELTAS_CODEC = Codec.of(Deltas.class);
  private static final Codec<AuditResult> RESULT_CODEC = Codec.of(AuditResult.class);
  private static final long RECORD_READ_NANOS = TimeUnit.SECONDS.toNanos(20);
  private final Environment environment;
  private final Accounts accounts;
  private final int firstId;
  private final int endId;
  private final long[] initialBalances;
  private @Nullable FeedConsumer feedConsumer;

  /**
   * One machine's net changes to another machine's partition of the accounts: the offset and the
   * change of each changed account, in turn.
   */
  public record Deltas(long[] offsetsAndChanges) {
    static Deltas of(long[] changes) {
      LongArrayList entries = new LongArrayList();
      for (int i = 0; i < changes.length; i++) {
        if (changes[i] != 0) {
          entries.add(i);
          entries.add(changes[i]);
        }
      }
      return new Deltas(entries.toLongArray());
    }

    void addTo(long[] balances) {
      for (int i = 0; i < offsetsAndChanges.length; i += 2) {
        balances[(int) offsetsAndChanges[i]] += offsetsAndChanges[i + 1];
      }
    }
  }

  /**
   * Call before any machine starts payments. Unless {@code freshlyLoaded}, reads the initial
   * balances.
   */
  Audit(Environment environment, Accounts accounts, boolean freshlyLoaded) {
    this.environment = environment;
    this.accounts = accounts;
    firstId = getPartitionStart(environment.fleet().getMachineIndex());
    endId = getPartitionStart(environment.fleet().getMachineIndex() + 1);
    initialBalances =
        freshlyLoaded
            ? IntStream.range(firstId, endId)
                .mapToLong(id -> accounts.getKind(id).getInitialBalance())
                .toArray()
            : environment.dataset().readBalances(firstId, endId);
    for (int i = 0; i < initialBalances.length; i++) {
      if (initialBalances[i] == Dataset.MISSING_BALANCE) {
        throw new IllegalArgumentException(
            "--skip-load needs loaded accounts, but "
                + accounts.getBalanceKey(firstId + i)
                + " is missing");
      }
    }
  }

  /** Call before the first payment, if this is the only machine. */
  FeedConsumer startFeedConsumer(List<ChangeFeed> partitions, Ledger ledger) {
    feedConsumer = new FeedConsumer(partitions, accounts, ledger, initialBalances);
    return feedConsumer;
  }

  /** Call after this machine's transactions have ended. Returns the result of the whole fleet. */
  AuditResult checkLedger(Ledger ledger) {
    int resolvedCount = ledger.resolveUnknownOutcomes(environment.target());
    if (feedConsumer != null) {
      feedConsumer.awaitCommits();
      ledger.reconcileWithFeed();
    }
    int sampledCount = checkRecords(ledger);
    long[] expected = initialBalances.clone();
    environment
        .fleet()
        .exchangeValues(
            DELTAS_CODEC,
            machine ->
                Deltas.of(
                    ledger.getDeltas(getPartitionStart(machine), getPartitionStart(machine + 1))),
            deltas -> deltas.addTo(expected));
    long[] actual = environment.dataset().readBalances(firstId, endId);
    for (int i = 0; i < expected.length; i++) {
      if (actual[i] != expected[i]) {
        ledger.recordViolation(
            accounts.getBalanceKey(firstId + i)
                + " is "
                + (actual[i] == Dataset.MISSING_BALANCE ? "missing" : Long.toString(actual[i]))
                + ", expected "
                + expected[i]);
      } else if (actual[i] < 0) {
        ledger.recordViolation(
            accounts.getBalanceKey(firstId + i) + " is " + actual[i] + ", below the floor of 0");
      }
    }
    if (feedConsumer != null) {
      feedConsumer.checkBalances(expected);
    }
    AuditResult local =
        new AuditResult(
            expected.length,
            ledger.getCommitCount(),
            ledger.getFeedPaymentCount(),
            sampledCount,
            resolvedCount,
            ledger.getViolationCount(),
            ledger.getViolationExamples());
    return environment.fleet().gatherValues(RESULT_CODEC, local).stream()
        .reduce(AuditResult::mergeWith)
        .orElseThrow();
  }

  /** Returns the number of records that were checked. */
  private int checkRecords(Ledger ledger) {
    List<RecordId> sample = ledger.getRecordSample(System.nanoTime() + RECORD_READ_NANOS);
    int missingCount = sample.size() - environment.dataset().countRecords(sample);
    if (ledger.getRecordSample(System.nanoTime()).size() < sample.size()) {
      // The read was so slow that some of the sample may have expired.
      return checkRecords(ledger);
    }
    if (missingCount > 0) {
      ledger.recordViolation(
          missingCount + " of " + sample.size() + " sampled payment records are missing");
    }
    return sample.size();
  }

  private int getPartitionStart(int machineIndex) {
    return environment.fleet().getPartitionStart(accounts.countAccounts(), machineIndex);
  }
}
