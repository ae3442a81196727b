package io.probekv.protocol.client;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.wire.Fixed;

/**
 * What a {@link TxnRequest.TryLock} needs to lock keys for an attempt on another server. A client
 * passes it on unchanged.
 *
 * @param signedAge the attempt's age, negated if it {@link TxnOptions#readsUncommitted()}
 */
public record AttemptIdentity(TxnId txnId, @Fixed long signedAge) {
  public static AttemptIdentity of(TxnId txnId, long age, boolean readsUncommitted) {
    return new AttemptIdentity(txnId, readsUncommitted ? -age : age);
  }

  public long getAge() {
    return Math.abs(signedAge);
  }

  public boolean readsUncommitted() {
    return signedAge < 0;
  }
}
