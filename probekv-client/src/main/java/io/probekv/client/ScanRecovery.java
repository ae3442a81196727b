package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.retry.RetryPolicy;
import io.probekv.protocol.retry.ScanRetention;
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

  private final ClientLoop loop;
  private final TransactionOptions options;
  private final Owner owner;
  private final KeepAliveTimer keepAlive;
  private final ScanRetention retention;
  private final RequestFactory resumption;

  /** Null unless there was a failure since the last page. */
  private @Nullable RetryPolicy retries;

  ScanRecovery(ClientLoop loop, TransactionOptions options, Owner owner) {
    this.loop = loop;
    this.options = options;
    this.owner = owner;
    retention = new ScanRetention(loop.getRuntime().getRandom());
    resumption = retention::createResumption;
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
    return retention.createRequest(scan);
  }

  /** Takes the successful reply to a read. {@code sentScan} is null unless it is a scan. */
  void recordReply(
      RequestFactory read, @Nullable TxnRequest sentScan, Reply reply, int pendingReadCount) {
    if (sentScan != null && reply instanceof TxnReply.Page page) {
      retention.recordPage(sentScan, page);
    }
    // A resumption does not end an outage while the read that failed is still pending.
    if (read != resumption || pendingReadCount == 1) {
      retries = null;
    }
  }

  /** Returns whether the snapshot has outlived {@code failure}. */
  boolean survivesFailure(Reply.Failure failure) {
    return retention.survivesFailure(failure);
  }

  /** Returns the failure that ends the attempt, or null if {@code read} will be repeated. */
  Reply.@Nullable Failure recoverRead(
      RequestFactory read,
      @Nullable TxnRequest sentScan,
      Reply.Failure failure,
      boolean isCoordinatorResponsive) {
    // Any other read may have failed because the undo log has dropped the snapshot.
    boolean mayResume =
        read == resumption
            || !isCoordinatorResponsive
            || (sentScan instanceof TxnRequest.LongScan longScan
                && retention.isRetained(longScan.scan()));
    // During a scan, the idle timeout means that the keep-alives did not reach the coordinator.
    boolean hasLostContact = failure.code() == ErrorCode.TXN_TIMEOUT && keepAlive.hasScans();
    if (mayResume
        && tryResumeSnapshot(
            hasLostContact
                ? Reply.Failure.of(ErrorCode.UNAVAILABLE, failure.message())
                : failure)) {
      return null;
    }
    return read == resumption ? ScanRetention.convertResumptionFailure(failure) : failure;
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
}
