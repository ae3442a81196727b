package io.probekv.protocol.peer;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.wire.Tag;

/** A message of the deadlock detector. Tags 120 to 159. */
public sealed interface DetectorMessage extends PeerMessage {
  /** Tells a holder's coordinator that it blocks another transaction. */
  @Tag(120)
  record BlockingNotice(TxnId holder) implements DetectorMessage {
    @Override
    public int getRoutingKey() {
      return holder.loopIndex();
    }
  }
}
