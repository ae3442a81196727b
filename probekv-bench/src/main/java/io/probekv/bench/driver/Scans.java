package io.probekv.bench.driver;

import io.probekv.client.AsyncTransaction;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Scans through the Java client. */
public final class Scans {
  private Scans() {}

  /** Returns the first page that is not empty, or an empty list if no key has {@code prefix}. */
  public static CompletableFuture<List<ScanEntry>> findFirstEntries(
      AsyncTransaction transaction, Key prefix, int limit) {
    return findEntries(transaction, prefix, new byte[0], limit);
  }

  private static CompletableFuture<List<ScanEntry>> findEntries(
      AsyncTransaction transaction, Key prefix, byte[] cursor, int limit) {
    return transaction
        .scanPage(prefix, cursor, limit)
        .thenCompose(
            page -> {
              byte[] nextCursor = page.nextCursor();
              return nextCursor == null || !page.entries().isEmpty()
                  ? CompletableFuture.completedFuture(page.entries())
                  : findEntries(transaction, prefix, nextCursor, limit);
            });
  }
}
