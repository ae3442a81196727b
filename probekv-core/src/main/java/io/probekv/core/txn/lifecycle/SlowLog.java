package io.probekv.core.txn.lifecycle;

import io.probekv.core.txn.context.CoordinatorContext;
import io.probekv.protocol.SlowAttempt;
import io.probekv.protocol.client.Reply;
import java.util.ArrayDeque;
import java.util.List;

/** The latest attempts of one coordinator whose calls took at least the slow threshold. */
final class SlowLog {
  private static final int MAX_ATTEMPT_COUNT = 1024;

  /** A client may pass any age. An older one is not the start of an earlier attempt. */
  private static final long MAX_RETRY_MS = 3_600_000;

  private final CoordinatorContext context;
  private final ArrayDeque<SlowAttempt> attempts = new ArrayDeque<>();

  SlowLog(CoordinatorContext context) {
    this.context = context;
  }

  /** For a fast attempt it allocates nothing, and uses only the times that the loop has cached. */
  void recordEnd(Transaction transaction, Reply reply) {
    long durationMs = transaction.getElapsedMs();
    long retryMs = computeRetryMs(transaction.getOptions().age(), durationMs);
    if (retryMs + durationMs < context.settings().slowThresholdMs()) {
      return;
    }
    long queueMs = transaction.isAdmitted() ? transaction.queueMs : durationMs;
    long commitMs =
        transaction.isCommitting()
            ? durationMs - Math.max(transaction.commitStartMs, transaction.admittedMs)
            : 0;
    commitMs = transaction.isAdmitted() ? commitMs : 0;
    long clientMs = transaction.clientMs + transaction.getClientWaitMs();
    ClientOrigin origin = transaction.getSession().getOrigin();
    if (attempts.size() == MAX_ATTEMPT_COUNT) {
      attempts.remove();
    }
    attempts.add(
        new SlowAttempt(
            transaction.getTxnId(),
            context.loop().getWallClockMicros() / 1000,
            origin.user(),
            origin.address(),
            transaction.getLabel(),
            transaction.getOptions().traceId(),
            reply instanceof Reply.Failure failure ? failure.code() : null,
            retryMs,
            queueMs,
            Math.max(0, durationMs - queueMs - clientMs - commitMs),
            clientMs,
            commitMs,
            transaction.isCommitting() ? transaction.firstCommitWaitId : Integer.MAX_VALUE));
  }

  /** A retry inherits the age of the first attempt, which is the timestamp of its start. */
  private long computeRetryMs(long inheritedAge, long durationMs) {
    long retryMs =
        inheritedAge <= 0
            ? 0
            : (context.clock().readTimeMicros() - inheritedAge) / 1000 - durationMs;
    return retryMs < 0 || retryMs > MAX_RETRY_MS ? 0 : retryMs;
  }

  List<SlowAttempt> listAttempts() {
    return List.copyOf(attempts);
  }
}
