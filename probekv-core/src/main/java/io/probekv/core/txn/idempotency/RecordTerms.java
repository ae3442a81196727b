package io.probekv.core.txn.idempotency;

import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.IdempotentRequest;
import io.probekv.protocol.client.Reply;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency record of one request.
 *
 * @param ttlMs the lifetime of a new record, or 0 to keep it forever
 * @param minTtlMs how long any record must live from the attempt's start, to outlast the windows of
 *     the call's earlier attempts; or 0
 * @param duplicateReply the reply to a request that has committed before, or null for its result
 */
public record RecordTerms(
    IdempotentRequest request, long ttlMs, long minTtlMs, @Nullable Reply duplicateReply) {
  Key key() {
    return request.key();
  }

  /** Returns the write of a commit's record, or of a decline's if its message is not null. */
  Write createWrite(@Nullable String declineMessage) {
    return (declineMessage == null
            ? request.createCommitRecord()
            : request.createDeclineRecord(declineMessage))
        .toWrite(key(), ttlMs <= 0 ? ttlMs : Math.max(ttlMs, minTtlMs));
  }

  /** Returns the reply to the request if its key holds {@code value}. */
  Reply decodeOutcome(byte[] value, ValueKind kind) {
    Reply outcome = request.decodeOutcome(value, kind);
    return duplicateReply == null || outcome instanceof Reply.Failure ? outcome : duplicateReply;
  }
}
