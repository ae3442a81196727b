package io.probekv.cli.backup;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.Transaction;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Printable;
import io.probekv.protocol.client.TxnReply;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads every key of one snapshot, in {@link Key} order. */
final class SnapshotScanner {
  static final int MAX_ATTEMPTS = 10;
  private static final Duration RETRY_TIMEOUT = Duration.ofDays(1);

  /** One attempt to process a snapshot. */
  interface ScanFunction<T> {
    T processSnapshot(SnapshotScanner scanner) throws IOException;
  }

  private final Transaction transaction;
  private byte @Nullable [] cursor = {};

  private SnapshotScanner(Transaction transaction) {
    this.transaction = transaction;
  }

  /** Runs {@code function}, on a new snapshot each time that a server's failure ends one. */
  static <T> T scanCluster(
      ProbeKvClient client, int maxAttempts, PrintWriter progressOutput, ScanFunction<T> function) {
    TransactionOptions options =
        TransactionOptions.READ_ONLY
            .withLabel("backup")
            .withMaxAttempts(maxAttempts)
            .withRetryTimeout(RETRY_TIMEOUT)
            .withAbortListener(
                error ->
                    progressOutput.println(
                        "Scan failed: "
                            + Printable.escapeText(String.valueOf(error.getMessage()))));
    return client.runTransaction(
        options,
        transaction -> {
          try {
            return function.processSnapshot(new SnapshotScanner(transaction));
          } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
          }
        });
  }

  /** Returns the next page, which may be empty, or null after the last one. */
  @Nullable List<BackupEntry> readEntries() {
    if (cursor == null) {
      return null;
    }
    TxnReply.Page page = transaction.scanPage(Key.of(""), cursor, Limits.MAX_SCAN_PAGE_KEYS);
    cursor = page.nextCursor();
    return page.entries().stream().map(BackupEntry::fromScanEntry).toList();
  }
}
