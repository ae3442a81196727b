package io.probekv.cli.locks;

import io.probekv.protocol.Key;
import io.probekv.protocol.LockWaitReport;
import io.probekv.protocol.SlowAttempt;
import io.probekv.protocol.TxnId;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code probekv slow-log}: an attempt, with its lock waits taken out of its phases.
 */
public record SlowTransaction(
    String time,
    TxnId id,
    String user,
    String clientAddress,
    String label,
    String traceId,
    String result,
    long totalMs,
    long retryMs,
    long queueMs,
    long lockWaitMs,
    long readMs,
    long replicationMs,
    long clientMs,
    List<LockWait> lockWaits) {
  /** {@code holderId} is null if the key had no holder while it was sampled. */
  public record LockWait(Key key, long waitMs, @Nullable TxnId holderId, String holderLabel) {}

  /** {@code waits} are those of {@code attempt}, from all servers. */
  public static SlowTransaction of(SlowAttempt attempt, List<LockWaitReport> waits) {
    long directWaitMs =
        Math.min(attempt.clientMs(), computeUnionMs(waits, LockWaitReport::isDirect));
    long readWaitMs =
        Math.min(
            attempt.readMs(),
            computeUnionMs(
                waits, wait -> !wait.isDirect() && wait.waitId() < attempt.firstCommitWaitId()));
    long commitWaitMs =
        Math.min(
            attempt.commitMs(),
            computeUnionMs(
                waits, wait -> !wait.isDirect() && wait.waitId() >= attempt.firstCommitWaitId()));
    long lockWaitMs = directWaitMs + readWaitMs + commitWaitMs;
    return new SlowTransaction(
        Instant.ofEpochMilli(attempt.endMs()).toString(),
        attempt.txnId(),
        attempt.user(),
        attempt.clientAddress(),
        attempt.label(),
        attempt.traceId(),
        attempt.code() == null ? "OK" : attempt.code().name(),
        attempt.retryMs()
            + attempt.queueMs()
            + attempt.readMs()
            + attempt.clientMs()
            + attempt.commitMs(),
        attempt.retryMs(),
        attempt.queueMs(),
        lockWaitMs,
        attempt.readMs() - readWaitMs,
        attempt.commitMs() - commitWaitMs,
        attempt.clientMs() - directWaitMs,
        waits.stream()
            .sorted(Comparator.comparingLong(LockWaitReport::waitMs).reversed())
            .map(
                wait ->
                    new LockWait(
                        wait.key(),
                        Math.min(wait.waitMs(), lockWaitMs),
                        wait.holderId(),
                        wait.holderLabel()))
            .toList());
  }

  /** One request waits for its keys at the same time. */
  private static long computeUnionMs(
      List<LockWaitReport> waits, Predicate<LockWaitReport> isSelected) {
    long totalMs = 0;
    long coveredUntilMs = Long.MIN_VALUE;
    for (LockWaitReport wait :
        waits.stream()
            .filter(isSelected)
            .sorted(Comparator.comparingLong(LockWaitReport::startMs))
            .toList()) {
      long endMs = wait.startMs() + wait.waitMs();
      totalMs += Math.max(0, endMs - Math.max(coveredUntilMs, wait.startMs()));
      coveredUntilMs = Math.max(coveredUntilMs, endMs);
    }
    return totalMs;
  }
}
