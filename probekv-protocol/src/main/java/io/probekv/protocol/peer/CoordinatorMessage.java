package io.probekv.protocol.peer;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.wire.Tag;

/** A message to a coordinator. Tags 80 to 119. */
public sealed interface CoordinatorMessage extends PeerMessage {
  TxnId txnId();

  @Override
  default int getRoutingKey() {
    return txnId().loopIndex();
  }

  /** The receiver does not lead the shard. */
  @Tag(80)
  record Redirect(TxnId txnId) implements CoordinatorMessage {}
}
