package io.probekv.core.shard.admission;

import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.ShardMessage.PermitMessage;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A transaction that has, or waits for, a permit. */
final class PermitRequester {
  final TxnId txnId;
  final long age;

  /** Null for a direct request, which is never deferred. */
  final ShardMessage.@Nullable Acquire call;

  final long createdMs;
  final Key key;
  final int poolShardId;
  final boolean isLarge;

  /** The time of its deferral, then of its admission, and then of its lock's grant. */
  long sinceMs;

  /** Whether a round of renewals has seen that it holds {@link #key}. */
  boolean hasLock;

  int conflictSample = PermitMessage.NO_SAMPLE;

  /** The server that got its latest request. */
  int poolServerId;

  PermitRequester(ShardMessage.Acquire call, long createdMs, Key key, int poolShardId) {
    this(call.txnId(), call.options().age(), call, createdMs, key, poolShardId);
  }

  PermitRequester(
      TxnId txnId,
      long age,
      ShardMessage.@Nullable Acquire call,
      long createdMs,
      Key key,
      int poolShardId) {
    this.txnId = txnId;
    this.age = age;
    this.call = call;
    this.createdMs = createdMs;
    this.key = key;
    this.poolShardId = poolShardId;
    sinceMs = createdMs;
    isLarge = call != null && call.options().isLarge();
  }

  ShardMessage.Acquire getDeferredCall() {
    return Objects.requireNonNull(call);
  }

  int takeConflictSample() {
    int sample = conflictSample;
    conflictSample = PermitMessage.NO_SAMPLE;
    return sample;
  }
}
