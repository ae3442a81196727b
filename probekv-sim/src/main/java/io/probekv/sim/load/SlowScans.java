package io.probekv.sim.load;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.bench.history.FeedAudit;
import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ScanPage;
import io.probekv.client.TransactionOptions;
import io.probekv.client.feed.FeedCommit;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.ScanEntry;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Scans that last through several faults. Each must equal the feed's replay to its timestamp. After
 * its first page, it may fail only in an outage that outlasts its retry timeout.
 */
final class SlowScans {
  private static final int SCANNER_COUNT = 2;
  private static final int PAGE_KEYS = 4;
  private static final int PAUSE_COUNT = 8;
  private static final long MAX_PAUSE_MS = 2000;

  private final Simulator simulator;
  private final ProbeKvClient client;
  private final List<Scan> finishedScans = new ArrayList<>();
  private final List<String> unexpectedFailures = new ArrayList<>();
  private int failedCount;
  private int runningCount = SCANNER_COUNT;
  private boolean isStopped;

  private final class Scan {
    final AsyncTransaction transaction = client.beginAsyncTransaction(TransactionOptions.READ_ONLY);
    final List<ScanEntry> entries = new ArrayList<>();
    final Set<Long> timestamps = new HashSet<>();
    int pageCount;

    void readPage(byte[] cursor) {
      long startMs = simulator.getNowMs();
      var unused =
          transaction
              .scanPage(
                  Key.of(""),
                  cursor,
                  pageCount < PAUSE_COUNT ? PAGE_KEYS : Limits.MAX_SCAN_PAGE_KEYS)
              .whenComplete(
                  (page, error) -> {
                    if (error != null && pageCount > 0) {
                      recordFailure(error, simulator.getNowMs() - startMs);
                    }
                    handlePage(page);
                  });
    }

    void recordFailure(Throwable error, long elapsedMs) {
      failedCount++;
      if (elapsedMs < TransactionOptions.READ_ONLY.retryTimeout().toMillis()) {
        unexpectedFailures.add(
            "page " + (pageCount + 1) + " after " + elapsedMs + " ms: " + error.getMessage());
      }
    }

    /** {@code page} is null after a failure. */
    void handlePage(ScanPage page) {
      long pauseMs = simulator.getRandom().nextLong(MAX_PAUSE_MS);
      if (page != null) {
        pageCount++;
        entries.addAll(page.entries());
        timestamps.add(page.snapshotTimestamp());
        if (page.nextCursor() != null) {
          simulator.scheduleMs(pauseMs, () -> readPage(requireNonNull(page.nextCursor())));
          return;
        }
        finishedScans.add(this);
      }
      transaction.close();
      simulator.scheduleMs(pauseMs, SlowScans.this::startScan);
    }
  }

  SlowScans(Simulator simulator, ProbeKvClient client) {
    this.simulator = simulator;
    this.client = client;
    for (int i = 0; i < SCANNER_COUNT; i++) {
      startScan();
    }
  }

  /** Starts no further scan, and returns whether all have ended. */
  boolean tryStop() {
    isStopped = true;
    return runningCount == 0;
  }

  void checkScans(List<FeedCommit> commits, Key prefix, Coverage coverage) {
    assertThat(unexpectedFailures).as("scans that lost their snapshot").isEmpty();
    for (Scan scan : finishedScans) {
      assertThat(scan.timestamps).hasSize(1);
      long timestamp = scan.timestamps.iterator().next();
      assertThat(scan.entries).extracting(ScanEntry::key).isSorted().doesNotHaveDuplicates();
      Map<Key, byte[]> scanned =
          scan.entries.stream()
              .filter(entry -> entry.key().startsWith(prefix))
              .collect(Collectors.toMap(ScanEntry::key, ScanEntry::value));
      assertThat(
              FeedAudit.findDifference(
                  FeedAudit.replayCommits(commits, prefix, timestamp), scanned))
          .as("a differing key in the scan at %d", timestamp)
          .isNull();
    }
    coverage.addCount("slow scans that finished", finishedScans.size());
    coverage.addCount("slow scans that failed after a page", failedCount);
  }

  private void startScan() {
    if (isStopped) {
      runningCount--;
    } else {
      new Scan().readPage(new byte[0]);
    }
  }
}
