package io.probekv.protocol.peer;

import io.probekv.protocol.wire.Tag;

/** A message about membership or the shard map. Tags 160 to 199. */
public sealed interface PlacementMessage extends PeerMessage {
  @Override
  default int getRoutingKey() {
    return 0;
  }

  /** Asks for a map newer than {@code knownVersion}. */
  @Tag(160)
  record FetchMap(long knownVersion) implements PlacementMessage {}
}
