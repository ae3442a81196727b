package io.probekv.protocol;

import org.jspecify.annotations.Nullable;

/**
 * One wait in a lock queue, estimated from samples of its shard.
 *
 * @param isDirect whether it was a direct lock step, of which the coordinator knows nothing
 * @param startMs the Unix time of its start
 * @param holderId the holder at the first sample that found one, or null
 */
public record LockWaitReport(
    TxnId txnId,
    int waitId,
    boolean isDirect,
    Key key,
    long startMs,
    long waitMs,
    @Nullable TxnId holderId,
    String holderLabel) {}
