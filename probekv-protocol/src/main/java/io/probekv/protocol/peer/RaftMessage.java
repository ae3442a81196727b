package io.probekv.protocol.peer;

import io.probekv.protocol.wire.Tag;

/** A message between replicas of one group. Tags 0 to 39. */
public sealed interface RaftMessage extends PeerMessage {
  int groupId();

  @Override
  default int getRoutingKey() {
    return groupId();
  }

  /** Tells the target of a leadership transfer to campaign at once. */
  @Tag(0)
  record TimeoutNow(int groupId, long term) implements RaftMessage {}
}
