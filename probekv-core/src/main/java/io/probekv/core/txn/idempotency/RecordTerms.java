package io.probekv.core.txn.idempotency;

import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.StoredOutcomes;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency record of one request.
 *
 * @param digest must equal that of a stored record
 * @param requestDigest must equal that of a stored record if both have one
 * @param ttlMs the lifetime of a new record, or 0 to keep it forever
 * @param minTtlMs how long any record must live from the attempt's start, to outlast the windows of
 *     the call's earlier attempts; or 0
 * @param duplicateReply the reply to a request that has committed before
 */
public record RecordTerms(
    Key key, byte[] digest, byte[] requestDigest, long ttlMs, long minTtlMs, Reply duplicateReply) {

  /** Returns the write of a commit's record, or of a decline's if its message is not null. */
  Write createWrite(@Nullable String declineMessage) {
    return StoredOutcomes.createRecord(digest, requestDigest, declineMessage)
        .toWrite(key, ttlMs <= 0 ? ttlMs : Math.max(ttlMs, minTtlMs));
  }

  /** Returns the reply to the request if {@code key} holds {@code value}. */
  Reply decodeOutcome(byte[] value, ValueKind kind) {
    Reply outcome = StoredOutcomes.decodeOutcome(key, value, kind, digest, requestDigest);
    return outcome instanceof Reply.Ok ? duplicateReply : outcome;
  }
}
