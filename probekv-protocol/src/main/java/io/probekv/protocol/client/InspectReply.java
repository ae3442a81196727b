package io.probekv.protocol.client;

import io.probekv.protocol.wire.Tag;

/** The result of an {@link InspectRequest}. Tags 64 to 95. */
public sealed interface InspectReply extends Reply {
  /** The health of one server's replicas. */
  @Tag(64)
  record Status(int serverId) implements InspectReply {}
}
