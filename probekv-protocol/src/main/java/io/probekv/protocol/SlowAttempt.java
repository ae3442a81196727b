package io.probekv.protocol;

import org.jspecify.annotations.Nullable;

/**
 * An attempt that ended after the slow threshold, as its coordinator saw it. The five durations add
 * up to the time since its call's first attempt began. They include its {@link LockWaitReport}s.
 *
 * @param endMs the Unix time of its end
 * @param code null if it succeeded
 * @param retryMs before this attempt
 * @param queueMs until its admission, and in the batch queue
 * @param readMs with a pending read or scan
 * @param clientMs without a pending request, which includes direct lock steps
 * @param commitMs from the arrival of its commit
 * @param firstCommitWaitId the calls from this one on belong to the commit
 */
public record SlowAttempt(
    TxnId txnId,
    long endMs,
    String user,
    String clientAddress,
    String label,
    String traceId,
    @Nullable ErrorCode code,
    long retryMs,
    long queueMs,
    long readMs,
    long clientMs,
    long commitMs,
    int firstCommitWaitId) {}
