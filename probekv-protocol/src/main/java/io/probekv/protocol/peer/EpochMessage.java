package io.probekv.protocol.peer;

import io.probekv.protocol.cluster.ClusterEpoch;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import org.jspecify.annotations.Nullable;

/** The only messages that pass between servers of different {@link ClusterEpoch}s. */
public sealed interface EpochMessage extends PeerMessage {
  @Override
  default int getRoutingKey() {
    return 0;
  }

  /**
   * Returns the notice that replaces {@code message} because its sender is in another epoch than
   * its receiver, or null if it may be delivered.
   */
  static @Nullable SenderEpoch checkEpochs(PeerMessage message, long senderId, long receiverId) {
    return senderId == receiverId || message instanceof EpochMessage
        ? null
        : new SenderEpoch(senderId);
  }

  /** Names the sender's epoch. On a connection, it applies to all later messages. */
  @Tag(202)
  @Since(ClusterVersions.THIRD)
  record SenderEpoch(@Fixed long epochId) implements EpochMessage {}

  /** Asks a server of a later epoch for its {@link EpochMap}. */
  @Tag(203)
  @Since(ClusterVersions.THIRD)
  record FetchEpochMap() implements EpochMessage {}

  @Tag(204)
  @Since(ClusterVersions.THIRD)
  record EpochMap(ClusterMap map) implements EpochMessage {}
}
