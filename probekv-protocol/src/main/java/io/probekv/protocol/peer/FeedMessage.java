package io.probekv.protocol.peer;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.List;

/** A message of the change feed between servers. */
public sealed interface FeedMessage {
  /** To a shard's leader. */
  sealed interface ToShard extends FeedMessage, ShardMessage {}

  /** To a coordinator. */
  sealed interface ToCoordinator extends FeedMessage, CoordinatorMessage {}

  /** The sender has redirected a feed reader, which may be unable to connect to the leader. */
  @Tag(114)
  @Since(value = ClusterVersions.SECOND, section = 3)
  record ReportFeedReader(int shardId, @Fixed long leaseId) implements ToShard {}

  /** Asks for {@link PreparedWrites}, which a new leader's change feed needs. */
  @Tag(95)
  @Since(ClusterVersions.SECOND)
  record QueryWrites(TxnId txnId, int shardId) implements ToCoordinator {
    @Override
    public int getRoutingKey() {
      return txnId.loopIndex();
    }
  }

  /** Answers {@link QueryWrites} with these components of the {@link ShardMessage.Prepare}. */
  @Tag(115)
  @Since(ClusterVersions.SECOND)
  record PreparedWrites(
      int shardId,
      TxnId txnId,
      @Fixed long startTimestamp,
      List<Write> writes,
      LogicalWrites logicalWrites)
      implements ToShard {}
}
