package io.probekv.protocol.client;

/**
 * When an attempt of an {@link TxnRequest.Execute} whose record expires may commit.
 *
 * @param sendTimestamp a lower bound of the cluster's time when the attempt began, or 0 if it began
 *     at its coordinator. It is a monotonic time of the caller until its connection converts it.
 * @param maxDelayMs shards refuse the attempt later than this after {@code sendTimestamp}
 * @param minRecordTtlMs how long the record must live to outlast the call's earlier attempts, or 0
 *     if none of them can commit
 */
public record CommitWindow(long sendTimestamp, long maxDelayMs, long minRecordTtlMs) {
  public CommitWindow withSendTimestamp(long timestamp) {
    return new CommitWindow(timestamp, maxDelayMs, minRecordTtlMs);
  }
}
