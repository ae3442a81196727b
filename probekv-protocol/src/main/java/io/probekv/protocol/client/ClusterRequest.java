package io.probekv.protocol.client;

import io.probekv.protocol.wire.Tag;

/** A request about membership or placement. Tags 32 to 63. */
public sealed interface ClusterRequest extends Request {
  /** Asks for the server's view of the cluster. The reply is {@link ClusterReply.CurrentMap}. */
  @Tag(32)
  record GetMap() implements ClusterRequest {}
}
