package io.probekv.protocol.retry;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import java.util.BitSet;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The slots that shards retain for one transaction's scans, and the requests that use them. */
public final class ScanRetention {
  /** A smaller first page within a hash tag is usually the only one that is read. */
  private static final int MIN_LONG_PAGE_KEYS = 1000;

  private final BitSet retainedSlots = new BitSet();
  private final long leaseId;

  /** The request that made shards retain the slots of the latest long scan. */
  private TxnRequest.@Nullable Scan retainingScan;

  private long snapshotTimestamp;

  public ScanRetention(RandomGenerator random) {
    leaseId = random.nextLong(1, Long.MAX_VALUE);
  }

  public TxnRequest createRequest(TxnRequest.Scan scan) {
    boolean isLong =
        !scan.prefix().hasHashTag()
            || scan.limit() >= MIN_LONG_PAGE_KEYS
            || (snapshotTimestamp != 0 && scan.cursor().length > 0);
    return isLong ? new TxnRequest.LongScan(scan, 0, leaseId) : scan;
  }

  public void recordPage(TxnRequest request, TxnReply.Page page) {
    snapshotTimestamp = page.snapshotTimestamp();
    if (request instanceof TxnRequest.LongScan longScan
        && page.nextCursor() != null
        && !isRetained(longScan.scan())) {
      retainingScan = longScan.scan();
      retainedSlots.set(retainingScan.getFirstSlot(), retainingScan.getEndSlot());
    }
  }

  /** Returns whether the snapshot has outlived {@code failure}. */
  public boolean survivesFailure(Reply.Failure failure) {
    return retainingScan != null
        && (failure.code() == ErrorCode.UNAVAILABLE || failure.code() == ErrorCode.OVERLOADED);
  }

  /** Returns the request that pins the retained slots again. Its page is discarded. */
  public TxnRequest createResumption(long handle, @Nullable TxnOptions begin) {
    TxnRequest.Scan scan = Objects.requireNonNull(retainingScan);
    return new TxnRequest.LongScan(
        new TxnRequest.Scan(handle, begin, scan.prefix(), scan.cursor(), 1, scan.bounds()),
        snapshotTimestamp,
        leaseId);
  }

  /** Returns what a scan reports if its last resumption ended with {@code failure}. */
  public static Reply.Failure convertResumptionFailure(Reply.Failure failure) {
    return failure.code() == ErrorCode.ABORTED
        ? Reply.Failure.of(ErrorCode.UNAVAILABLE, failure.message())
        : failure;
  }

  /** Returns whether the shards retain every slot that {@code scan} has left. */
  public boolean isRetained(TxnRequest.Scan scan) {
    return retainedSlots.nextClearBit(scan.getFirstSlot()) >= scan.getEndSlot();
  }
}
