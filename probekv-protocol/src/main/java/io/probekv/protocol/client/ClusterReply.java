package io.probekv.protocol.client;

import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.wire.Tag;

/** The result of a {@link ClusterRequest}. Tags 32 to 63. */
public sealed interface ClusterReply extends Reply {
  /** The cluster as the server {@code serverId} knows it. */
  @Tag(32)
  record CurrentMap(int serverId, ClusterMap map) implements ClusterReply {}
}
