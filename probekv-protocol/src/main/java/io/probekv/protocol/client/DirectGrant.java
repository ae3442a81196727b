package io.probekv.protocol.client;

import io.probekv.protocol.Key;
import java.util.List;

/**
 * The locks of a {@link TxnRequest.TryLock}, which the attempt's next request to its coordinator
 * reports.
 *
 * @param signedLockToken the unchanged {@link TxnReply.Locked#signedLockToken()}
 */
public record DirectGrant(int shardId, long signedLockToken, boolean exclusive, List<Key> keys) {
  public long getLockToken() {
    return Math.abs(signedLockToken);
  }

  /** Returns whether a value is undecided, or may have a timestamp after the attempt's age. */
  public boolean hasReadAheadOfAge() {
    return signedLockToken < 0;
  }
}
