package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.SlotCursor;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.cluster.ShardInfo;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A scan that continues at its cursor, on a new snapshot, when a failure ends one. It reads one
 * shard's slots at a time, so no other shard can fail it.
 */
final class ResumableScan {
  private static final int PAGE_KEYS = 1000;
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ProbeKvClient client;
  private final Key prefix;
  private final Consumer<ScanEntry> consumer;
  private long progressNanos = System.nanoTime();

  ResumableScan(ProbeKvClient client, Key prefix, Consumer<ScanEntry> consumer) {
    this.client = client;
    this.prefix = prefix;
    this.consumer = consumer;
  }

  void scanKeys() {
    if (prefix.hasHashTag()) {
      scanRange(new byte[0]);
      return;
    }
    for (ShardInfo shard : client.getClusterMap().shards()) {
      scanRange(SlotCursor.ofRange(shard.firstSlot(), shard.endSlot()));
    }
  }

  private void scanRange(byte[] firstCursor) {
    for (byte[] cursor = firstCursor; cursor != null; ) {
      try (Transaction transaction = client.beginTransaction(TransactionOptions.READ_ONLY)) {
        for (TxnReply.Page page;
            cursor != null && (page = tryReadPage(transaction, cursor)) != null; ) {
          page.entries().forEach(consumer);
          cursor = page.nextCursor();
          progressNanos = System.nanoTime();
        }
      }
    }
  }

  /** Returns null, after a delay, if another snapshot may succeed. */
  private TxnReply.@Nullable Page tryReadPage(Transaction transaction, byte[] cursor) {
    try {
      return transaction.scanPage(prefix, cursor, PAGE_KEYS);
    } catch (ProbeKvException e) {
      // A slow consumer lets the snapshot time out.
      if (!(e.isRetryable() || e.getCode() == ErrorCode.TXN_TIMEOUT)
          || System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
        throw e;
      }
      LockSupport.parkNanos(Math.max(RETRY_DELAY_NANOS, e.getRetryAfter().toNanos()));
      return null;
    }
  }
}
