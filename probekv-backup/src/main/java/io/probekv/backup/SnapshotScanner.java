package io.probekv.backup;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.ScanPage;
import io.probekv.client.Transaction;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Reads the keys of one snapshot of one slot range, in {@link Key} order. */
public final class SnapshotScanner {
  static final Key ALL_KEYS = Key.of("");

  static final TransactionOptions OPTIONS =
      TransactionOptions.READ_ONLY
          .withLabel("backup")
          .withBoundedConcurrency(true)
          .withRetryTimeout(Duration.ofMinutes(10));

  /** A range that never fits the timeouts ends the command. */
  private static final int MAX_TIMEOUT_COUNT = 10;

  /** One attempt to process a snapshot. */
  interface ScanFunction<T> {
    T processSnapshot(SnapshotScanner scanner) throws IOException;
  }

  private final Transaction transaction;
  private final Key prefix;
  private byte @Nullable [] cursor;

  private SnapshotScanner(Transaction transaction, Key prefix, int rangeIndex) {
    this.transaction = transaction;
    this.prefix = prefix;
    cursor = prefix.hasHashTag() ? new byte[0] : SlotRanges.createCursor(rangeIndex);
  }

  /** Runs {@code function}, on a new snapshot each time that a failure or a timeout ends one. */
  static <T> T scanRange(
      ProbeKvClient client,
      TransactionOptions options,
      Key prefix,
      int rangeIndex,
      ProgressReporter progress,
      ScanFunction<T> function) {
    int timeoutCount = 0;
    while (true) {
      try {
        return client.runTransaction(
            options.withAbortListener(progress::reportRetry),
            transaction -> {
              try {
                return function.processSnapshot(
                    new SnapshotScanner(transaction, prefix, rangeIndex));
              } catch (IOException e) {
                throw new UncheckedIOException(e.getMessage(), e);
              }
            });
      } catch (ProbeKvException e) {
        // The process was paused, or its destination was slow, for longer than the idle timeout.
        if (e.getCode() != ErrorCode.TXN_TIMEOUT || ++timeoutCount == MAX_TIMEOUT_COUNT) {
          throw e;
        }
      }
    }
  }

  /** Returns the first page with any key that starts with {@code prefix}, or else the last. */
  static ScanPage readFirstKeys(ProbeKvClient client, Key prefix) {
    return readFirstKeys(client, OPTIONS, prefix);
  }

  static ScanPage readFirstKeys(ProbeKvClient client, TransactionOptions options, Key prefix) {
    return client.runTransaction(
        options,
        transaction -> {
          ScanPage page = transaction.scanPage(prefix, new byte[0], 1000);
          while (page.entries().isEmpty() && page.nextCursor() != null) {
            page = transaction.scanPage(prefix, page.nextCursor(), 1000);
          }
          return page;
        });
  }

  /** Returns a timestamp at or after that of every acknowledged commit. */
  public static long readTimestamp(ProbeKvClient client) {
    return client.runTransaction(
        OPTIONS, transaction -> transaction.scanPage(ALL_KEYS, new byte[0], 1).snapshotTimestamp());
  }

  /** Returns the next page, which may be empty, or null after the last one. */
  @Nullable ScanPage readPage() {
    if (cursor == null) {
      return null;
    }
    ScanPage page = transaction.scanPage(prefix, cursor, Limits.MAX_SCAN_PAGE_KEYS);
    cursor = page.nextCursor();
    return page;
  }
}
