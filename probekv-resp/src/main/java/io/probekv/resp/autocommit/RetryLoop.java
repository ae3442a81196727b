package io.probekv.resp.autocommit;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.retry.RetryPolicy;
import org.jspecify.annotations.Nullable;

/** Repeats the attempts of a call that the server runs for a client, as a policy directs. */
public final class RetryLoop {
  /** Starts one attempt, and returns the task that cancels it. */
  interface AttemptStarter {
    Runnable startAttempt(RetryLoop call);
  }

  /** Receives the call's failure, and the last retryable failure of an attempt, if any. */
  interface FailureListener {
    void handleFailure(Reply.Failure failure, Reply.@Nullable Failure lastAbort);
  }

  private final Loop loop;
  private final RetryPolicy policy;
  private final AttemptStarter starter;
  private final FailureListener onFailure;
  private Runnable cancelAttempt = () -> {};
  private Reply.@Nullable Failure lastAbort;
  private Reply.@Nullable Failure abortCause;
  private boolean cancelled;

  RetryLoop(Loop loop, RetryPolicy policy, AttemptStarter starter, FailureListener onFailure) {
    this.loop = loop;
    this.policy = policy;
    this.starter = starter;
    this.onFailure = onFailure;
  }

  RetryPolicy getPolicy() {
    return policy;
  }

  void startAttempt() {
    cancelAttempt = starter.startAttempt(this);
  }

  /** Cancels the running attempt, and starts no other. */
  public void cancel() {
    cancelled = true;
    cancelAttempt.run();
  }

  /** Likewise, but the call still ends: with {@code cause}, unless it has or may have committed. */
  public void abort(Reply.Failure cause) {
    abortCause = cause;
    cancelAttempt.run();
  }

  void handleFailure(Reply.Failure failure) {
    if (cancelled) {
      return;
    }
    lastAbort = failure.code().isRetryable() ? failure : lastAbort;
    long delayMicros = policy.recordFailure(failure, loop.getMonotonicMicros(), loop.getRandom());
    // Every attempt goes to this server, so only the client can retry after its shutdown.
    if (delayMicros == RetryPolicy.NO_RETRY
        || abortCause != null
        || failure.getReason() == FailureReason.SHUTTING_DOWN) {
      reportFailure(failure);
      return;
    }
    scheduleAttempt(delayMicros / 1000, failure);
  }

  /** Starts an attempt after {@code delayMs}, or reports {@code failure} if the call has ended. */
  private void scheduleAttempt(long delayMs, Reply.Failure failure) {
    loop.schedule(
        delayMs,
        () -> {
          if (cancelled || abortCause != null || policy.isPastDeadline(loop.getMonotonicMicros())) {
            reportFailure(failure);
          } else {
            startAttempt();
          }
        });
  }

  private void reportFailure(Reply.Failure lastFailure) {
    if (!cancelled) {
      onFailure.handleFailure(
          policy.getFinalFailure(
              abortCause == null ? lastFailure : abortCause, loop.getMonotonicMicros()),
          lastAbort);
    }
  }
}
