package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.retry.RetryPolicy;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the snapshot of a read-only attempt's scans available. It sends keep-alives while the
 * application processes pages, makes shards retain the snapshot for long scans, and resumes it on
 * another coordinator after a failure. Used only on its loop.
 */
final class ScanRecovery {
  /** The attempt that scans. */
  interface Owner {
    /** Sends a request if the transaction is open and has no pending read. */
    void sendIfIdle(RequestFactory factory, Consumer<Reply> callback);

    boolean canRestart();

    /**
     * Opens a new transaction with {@code firstRequest} after {@code delayMicros}, and repeats the
     * pending reads there. The old one is not rolled back, which would end the snapshot's
     * retention.
     */
    void restartTransaction(ErrorCode cause, RequestFactory firstRequest, long delayMicros);
  }

  /** A smaller first page within a hash tag is usually the only one that is read. */
  private static final int MIN_LONG_PAGE_KEYS = 1000;

  private final ClientLoop loop;
  private final TransactionOptions options;
  private final Owner owner;
  private final KeepAliveTimer keepAlive;
  private final RequestFactory resumption = this::createResumption;

  /** The request that made shards retain the slots of the latest long scan. */
  private TxnRequest.@Nullable Scan retainingScan;

  private final BitSet retainedSlots = new BitSet();
  private final long leaseId;
  private long snapshotTimestamp;

  /** Null unless there was a failure since the last page. */
  private @Nullable RetryPolicy retries;

  ScanRecovery(ClientLoop loop, TransactionOptions options, Owner owner) {
    this.loop = loop;
    this.options = options;
    this.owner = owner;
    leaseId = loop.getRuntime().getRandom().nextLong(1, Long.MAX_VALUE);
    keepAlive = new KeepAliveTimer(loop, this::sendKeepAlive);
  }

  void beginScan() {
    keepAlive.addScan();
  }

  void endScan() {
    keepAlive.removeScan();
  }

  void recordRequest() {
    keepAlive.recordRequest();
  }

  void stopKeepAlive() {
    keepAlive.stop();
  }

  TxnRequest createRequest(TxnRequest.Scan scan) {
    boolean isLong =
        !scan.prefix().hasHashTag()
            || scan.limit() >= MIN_LONG_PAGE_KEYS
            || (snapshotTimestamp != 0 && scan.cursor().length > 0);
    return isLong ? new TxnRequest.LongScan(scan, 0, leaseId) : scan;
  }

  /** Takes the successful reply to a read. {@code sentScan} is null unless it is a scan. */
  void recordReply(
      RequestFactory read, @Nullable TxnRequest sentScan, Reply reply, int pendingReadCount) {
    if (sentScan != null && reply instanceof TxnReply.Page page) {
      recordPage(sentScan, page);
    }
    // A resumption does not end an outage while the read that failed is still pending.
    if (read != resumption || pendingReadCount == 1) {
      retries = null;
    }
  }

  private void recordPage(TxnRequest request, TxnReply.Page page) {
    snapshotTimestamp = page.snapshotTimestamp();
    if (request instanceof TxnRequest.LongScan longScan
        && page.nextCursor() != null
        && !isRetained(longScan.scan())) {
      retainingScan = longScan.scan();
      retainedSlots.set(retainingScan.getFirstSlot(), retainingScan.getEndSlot());
    }
  }

  /** Returns whether the snapshot has outlived {@code failure}. */
  boolean survivesFailure(Reply.Failure failure) {
    return retainingScan != null
        && (failure.code() == ErrorCode.UNAVAILABLE || failure.code() == ErrorCode.OVERLOADED);
  }

  /** Returns the failure that ends the attempt, or null if {@code read} will be repeated. */
  Reply.@Nullable Failure recoverRead(
      RequestFactory read,
      @Nullable TxnRequest sentScan,
      Reply.Failure failure,
      boolean isCoordinatorResponsive) {
    // Any other read may have failed because the version cache has dropped the snapshot.
    boolean mayResume =
        read == resumption
            || !isCoordinatorResponsive
            || (sentScan instanceof TxnRequest.LongScan longScan && isRetained(longScan.scan()));
    // During a scan, the idle timeout means that the keep-alives did not reach the coordinator.
    boolean hasLostContact = failure.code() == ErrorCode.TXN_TIMEOUT && keepAlive.hasScans();
    if (mayResume
        && tryResumeSnapshot(
            hasLostContact
                ? Reply.Failure.of(ErrorCode.UNAVAILABLE, failure.message())
                : failure)) {
      return null;
    }
    return read == resumption && failure.code() == ErrorCode.ABORTED
        ? Reply.Failure.of(ErrorCode.UNAVAILABLE, failure.message())
        : failure;
  }

  private void sendKeepAlive() {
    owner.sendIfIdle(
        (handle, begin) -> new TxnRequest.KeepAlive(handle),
        reply -> {
          if (reply instanceof Reply.Failure failure) {
            tryResumeSnapshot(failure);
          }
        });
  }

  private boolean tryResumeSnapshot(Reply.Failure failure) {
    if (!owner.canRestart() || !survivesFailure(failure)) {
      return false;
    }
    if (retries == null) {
      retries =
          options.withMaxAttempts(Integer.MAX_VALUE).createRetryPolicy(loop.getNowMicros(), null);
    }
    long delayMicros =
        retries.recordFailure(failure, loop.getNowMicros(), loop.getRuntime().getRandom());
    if (delayMicros == RetryPolicy.NO_RETRY) {
      return false;
    }
    owner.restartTransaction(failure.code(), resumption, delayMicros);
    return true;
  }

  /** Returns the request that pins the retained slots again. Its page is discarded. */
  private TxnRequest createResumption(long handle, @Nullable TxnOptions begin) {
    TxnRequest.Scan scan = Objects.requireNonNull(retainingScan);
    return new TxnRequest.LongScan(
        new TxnRequest.Scan(handle, begin, scan.prefix(), scan.cursor(), 1, scan.bounds()),
        snapshotTimestamp,
        leaseId);
  }

  /** Returns whether the shards retain every slot that {@code scan} has left. */
  private boolean isRetained(TxnRequest.Scan scan) {
    return retainedSlots.nextClearBit(scan.getFirstSlot()) >= scan.getEndSlot();
  }
}
