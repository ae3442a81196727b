package io.probekv.resp.autocommit;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.retry.RetryBudget;
import io.probekv.protocol.retry.RetryPolicy;
import io.probekv.resp.attempt.ClientIdentity;
import io.probekv.resp.attempt.CoordinatorAccess;
import io.probekv.resp.dating.PauseMonitor;

/** What one loop's commands share if each is a whole transaction that the server retries. */
public final class AutocommitContext {
  final Loop loop;
  private final PauseMonitor pauses;
  private final GroupCommitter groupCommitter;
  private final CoordinatorAccess.Factory attempts;
  private final RetryBudget retryBudget = new RetryBudget();

  public AutocommitContext(Loop loop, CoordinatorAccess.Factory attempts) {
    this.loop = loop;
    this.attempts = attempts;
    pauses = new PauseMonitor(loop);
    groupCommitter = new GroupCommitter(loop, this::createCommandAttempt);
  }

  public GroupCommitter getGroupCommitter() {
    return groupCommitter;
  }

  /** See {@link PauseMonitor#getUnreadMs}. */
  public long getPauseUnreadMs() {
    return pauses.getUnreadMs();
  }

  /** Creates an attempt of a command that is a whole transaction, which its scheduler times. */
  CoordinatorAccess createCommandAttempt(ClientIdentity client) {
    CoordinatorAccess attempt = attempts.createAttempt(client);
    attempt.omitDuration();
    return attempt;
  }

  /** Returns the policy of a call that starts now; see {@link RetryPolicy.Settings}. */
  RetryPolicy createRetryPolicy(
      ClientIdentity client, int timeoutMs, int retryTimeoutMs, boolean idempotent) {
    return createRetryPolicy(
        new RetryPolicy.Settings(
            client.name(), timeoutMs, retryTimeoutMs, Integer.MAX_VALUE, idempotent),
        0);
  }

  /** Returns the policy of a call that started {@code elapsedMs} ago. */
  RetryPolicy createRetryPolicy(RetryPolicy.Settings settings, long elapsedMs) {
    return new RetryPolicy(settings, 0, loop.getMonotonicMicros() - elapsedMs * 1000, retryBudget);
  }
}
