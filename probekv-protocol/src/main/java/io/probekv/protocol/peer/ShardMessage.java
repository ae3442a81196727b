package io.probekv.protocol.peer;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.wire.Tag;

/** A message to a shard's leader. Tags 40 to 79. */
public sealed interface ShardMessage extends PeerMessage {
  int shardId();

  @Override
  default int getRoutingKey() {
    return shardId();
  }

  /** Releases the locks of a transaction that sent no prepare. */
  @Tag(40)
  record Release(int shardId, TxnId txnId) implements ShardMessage {}
}
