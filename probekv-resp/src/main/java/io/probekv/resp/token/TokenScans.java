package io.probekv.resp.token;

import static io.probekv.resp.attempt.CoordinatorAccess.HANDLE;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.retry.RetryPolicy;
import io.probekv.protocol.retry.ScanRetention;
import io.probekv.resp.attempt.CoordinatorAccess;
import java.util.function.Consumer;

/** Reads a token's pages one at a time, and resumes its snapshot after a shard's failure. */
final class TokenScans {
  private static final int RETRY_TIMEOUT_MS = 30_000;

  /** Also bounds how long a rollback waits for a page. */
  private static final long MAX_BACKOFF_MS = 250;

  private final Loop loop;
  private final CoordinatorAccess coordinator;
  private final TxnOptions options;
  private final long beginMs;
  private final ScanRetention retention;
  private boolean isCancelled;

  /** The timeout in {@code options} counts from {@code beginMs} of the loop's monotonic clock. */
  TokenScans(Loop loop, CoordinatorAccess coordinator, TxnOptions options, long beginMs) {
    this.loop = loop;
    this.coordinator = coordinator;
    this.options = options;
    this.beginMs = beginMs;
    retention = new ScanRetention(loop.getRandom());
  }

  /** {@code callback} runs once, after this call. */
  void readPage(TxnRequest.Scan scan, Consumer<Reply> callback) {
    new PageCall(scan, callback).sendScan();
  }

  /** Makes the pending page end without a further resumption. */
  void cancelRetries() {
    isCancelled = true;
  }

  private TxnOptions createRemainingOptions() {
    return options.createFollowUp(options.age(), loop.getMonotonicMs() - beginMs);
  }

  private final class PageCall {
    private final TxnRequest.Scan scan;
    private final Consumer<Reply> callback;
    private final RetryPolicy retries;

    PageCall(TxnRequest.Scan scan, Consumer<Reply> callback) {
      this.scan = scan;
      this.callback = callback;
      int timeoutMs = createRemainingOptions().timeoutMs();
      retries =
          new RetryPolicy(
              new RetryPolicy.Settings(
                  options.label(), timeoutMs, RETRY_TIMEOUT_MS, Integer.MAX_VALUE, false),
              options.age(),
              loop.getMonotonicMicros(),
              null);
    }

    void sendScan() {
      TxnRequest request = retention.createRequest(scan);
      coordinator.sendRequest(
          request,
          reply -> {
            if (reply instanceof Reply.Failure failure) {
              handleFailure(failure);
            } else {
              retention.recordPage(request, (TxnReply.Page) reply);
              callback.accept(reply);
            }
          });
    }

    private void handleFailure(Reply.Failure failure) {
      if (!retention.isRetained(scan) || !retention.survivesFailure(failure)) {
        callback.accept(ScanRetention.convertResumptionFailure(failure));
        return;
      }
      long nowMicros = loop.getMonotonicMicros();
      long delayMicros = retries.recordFailure(failure, nowMicros, loop.getRandom());
      if (delayMicros == RetryPolicy.NO_RETRY) {
        callback.accept(retries.getFinalFailure(failure, nowMicros));
      } else {
        loop.schedule(
            Math.min(MAX_BACKOFF_MS, delayMicros / 1000 + 1), () -> resumeSnapshot(failure));
      }
    }

    private void resumeSnapshot(Reply.Failure cause) {
      if (isCancelled) {
        callback.accept(cause);
        return;
      }
      coordinator.sendRequest(
          retention.createResumption(HANDLE, createRemainingOptions()),
          reply -> {
            if (reply instanceof Reply.Failure failure) {
              handleFailure(failure);
            } else {
              sendScan();
            }
          });
    }
  }
}
