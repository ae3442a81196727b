package io.probekv.bench.run;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.fleet.Fleet;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;

/** Loads this machine's partition of the data set, with a line of progress every two seconds. */
final class Loader {
  private static final long PROGRESS_INTERVAL_NANOS = 2_000_000_000;
  private final Environment environment;
  private final long startNanos = System.nanoTime();
  private final AtomicLong keyCount = new AtomicLong();
  private final AtomicLong reportedIntervals = new AtomicLong();

  Loader(Environment environment) {
    this.environment = environment;
  }

  BenchReport.Load loadPartition(Accounts accounts, int oldRecordsPerCustomer) {
    Fleet fleet = environment.fleet();
    int index = fleet.getMachineIndex();
    environment
        .progress()
        .accept(
            String.format(
                Locale.ROOT,
                "Loading %,d accounts and %,d old payment records",
                accounts.countAccounts(),
                (long) accounts.customerCount() * oldRecordsPerCustomer));
    environment
        .dataset()
        .loadAccounts(
            fleet.getPartitionStart(accounts.countAccounts(), index),
            fleet.getPartitionStart(accounts.countAccounts(), index + 1),
            this::countKeys);
    if (oldRecordsPerCustomer > 0) {
      environment
          .dataset()
          .loadOldRecords(
              fleet.getPartitionStart(accounts.customerCount(), index),
              fleet.getPartitionStart(accounts.customerCount(), index + 1),
              oldRecordsPerCustomer,
              this::countKeys);
    }

    printProgress();
    return new BenchReport.Load(keyCount.get(), (System.nanoTime() - startNanos) / 1_000_000);
  }

  private void countKeys(long count) {
    keyCount.addAndGet(count);
    long intervals = (System.nanoTime() - startNanos) / PROGRESS_INTERVAL_NANOS;
    if (reportedIntervals.getAndAccumulate(intervals, Math::max) < intervals) {
      printProgress();
    }
  }

  private void printProgress() {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    environment
        .progress()
        .accept(
            String.format(
                Locale.ROOT,
                "  %,d keys in %.1f s (%,.0f/s)",
                keyCount.get(),
                seconds,
                (double) keyCount.get() / seconds));
  }
}
