package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.retry.RetryPolicy;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides which scans of a read-only attempt are long, and how the attempt resumes their snapshot
 * on another coordinator. Used only on its loop.
 */
final class ScanRecovery {
  /** A smaller first page within a hash tag is usually the only one that is read. */
  private static final int MIN_LONG_PAGE_KEYS = 1000;

  private final ClientLoop loop;
  private final TransactionOptions options;

  /** The request that made shards retain the slots of the latest long scan. */
  private TxnRequest.@Nullable Scan retainingScan;

  private long snapshotTimestamp;

  /** Null unless there was a failure since the last page. */
  private @Nullable RetryPolicy retries;

  ScanRecovery(ClientLoop loop, TransactionOptions options) {
    this.loop = loop;
    this.options = options;
  }

  TxnRequest createRequest(TxnRequest.Scan scan) {
    boolean isLong =
        !scan.prefix().hasHashTag()
            || scan.limit() >= MIN_LONG_PAGE_KEYS
            || (snapshotTimestamp != 0 && scan.cursor().length > 0);
    return isLong ? new TxnRequest.LongScan(scan, 0) : scan;
  }

  void recordPage(TxnRequest request, TxnReply.Page page) {
    snapshotTimestamp = page.snapshotTimestamp();
    if (request instanceof TxnRequest.LongScan longScan
        && page.nextCursor() != null
        && !isRetained(longScan.scan())) {
      retainingScan = longScan.scan();
    }
  }

  /** Returns whether the snapshot has outlived {@code failure}. */
  boolean survivesFailure(Reply.Failure failure) {
    return retainingScan != null
        && (failure.code() == ErrorCode.UNAVAILABLE || failure.code() == ErrorCode.OVERLOADED);
  }

  /** Returns the delay before the snapshot is resumed, or {@link RetryPolicy#NO_RETRY}. */
  long recordFailure(Reply.Failure failure) {
    if (!survivesFailure(failure)) {
      return RetryPolicy.NO_RETRY;
    }
    if (retries == null) {
      retries =
          options.withMaxAttempts(Integer.MAX_VALUE).createRetryPolicy(loop.getNowMicros(), null);
    }
    return retries.recordFailure(failure, loop.getNowMicros(), loop.getRuntime().getRandom());
  }

  /** Starts a new retry timeout at the next failure. */
  void resetRetries() {
    retries = null;
  }

  /** Returns the request that pins the retained slots again. Its page is discarded. */
  TxnRequest createResumption(long handle, @Nullable TxnOptions begin) {
    TxnRequest.Scan scan = Objects.requireNonNull(retainingScan);
    return new TxnRequest.LongScan(
        new TxnRequest.Scan(handle, begin, scan.prefix(), scan.cursor(), 1, scan.bounds()),
        snapshotTimestamp);
  }

  /** Returns whether the shards retain every slot that {@code scan} has left. */
  boolean isRetained(TxnRequest.Scan scan) {
    return retainingScan != null
        && retainingScan.getFirstSlot() <= scan.getFirstSlot()
        && retainingScan.getEndSlot() >= scan.getEndSlot();
  }
}
