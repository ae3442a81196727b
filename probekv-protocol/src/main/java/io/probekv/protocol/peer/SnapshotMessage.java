package io.probekv.protocol.peer;

import io.probekv.protocol.Key;
import io.probekv.protocol.ScanBounds;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.snapshot.SnapshotCatalog;
import io.probekv.protocol.snapshot.SnapshotReference;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.List;

/** A message to a shard's leader about named snapshots. Tags 140 to 143. */
public sealed interface SnapshotMessage extends ShardMessage {
  /**
   * Has the shard log {@code catalog}, unless its own is as new. The answer is {@link
   * PlacementMessage.SnapshotReport}.
   */
  @Tag(140)
  @Since(ClusterVersions.THIRD)
  record SyncCatalog(int shardId, SnapshotCatalog catalog) implements SnapshotMessage {}

  /** A call that the shard rejects with {@code ERR} unless it has {@code snapshot}. */
  sealed interface Read extends SnapshotMessage, ShardMessage.Call {
    SnapshotReference snapshot();
  }

  /** The response is {@link CoordinatorMessage.Completed}, with the snapshot's timestamp. */
  @Tag(141)
  @Since(ClusterVersions.THIRD)
  record FindSnapshot(int shardId, TxnId txnId, int waitId, SnapshotReference snapshot)
      implements Read {}

  /** The response is {@link CoordinatorMessage.Completed}. */
  @Tag(142)
  @Since(ClusterVersions.THIRD)
  record ReadKeys(int shardId, TxnId txnId, int waitId, SnapshotReference snapshot, List<Key> keys)
      implements Read {}

  /** Like {@link ShardMessage.ReadPage}, without a pin. */
  @Tag(143)
  @Since(ClusterVersions.THIRD)
  record ScanKeys(
      int shardId,
      TxnId txnId,
      int waitId,
      SnapshotReference snapshot,
      Key prefix,
      ScanBounds bounds,
      byte[] cursor,
      int endSlot,
      int limit)
      implements Read {}
}
