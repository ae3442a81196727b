package io.probekv.core.txn;

import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a scan. The first page chooses the snapshot's timestamp and pins it on every
 * shard that the scan will reach, so later pages do not depend on retained versions.
 */
final class ScanPage extends Operation {
  private final TxnRequest.Scan scan;
  private final Snapshot snapshot;

  /**
   * Fixed, so that a split during the choice of the timestamp fails the pin instead of hiding a
   * shard.
   */
  private final ClusterMap map;

  private final Map<Integer, ShardMessage.PinSnapshot> pinCallsByWaitId = new HashMap<>();
  private long maxShardTimestamp;
  private int pageEndSlot;
  private CoordinatorMessage.@Nullable PageRead page;

  ScanPage(Transaction transaction, long requestId, TxnRequest.Scan scan) {
    super(transaction, requestId);
    this.scan = scan;
    this.map = coordinator.router.getClusterMap();
    this.snapshot = transaction.getSnapshot();
  }

  @Override
  void run() {
    if (snapshot.hasTimestamp()) {
      Snapshot.Pin pin = snapshot.findPin(getFirstSlot());
      boolean mayLackPins = pin == null || scan.cursor().length == 0;
      if (!mayLackPins || !sendMissingPins()) {
        readPage(Objects.requireNonNull(pin));
      }
    } else if (snapshot.claimChoice(this)) {
      long timestamp = coordinator.clock.nextTimestamp();
      for (ShardInfo shard : listShards()) {
        sendCall(
            new ShardMessage.ReadSnapshot(
                shard.id(),
                transaction.getTxnId(),
                transaction.allocateWaitId(),
                ShardMessage.SnapshotMode.CHOOSE_TIMESTAMP,
                timestamp,
                List.of()));
      }
    }
  }

  @Override
  void onResponse(ShardCall call, int senderId, CoordinatorMessage.Response response) {
    ShardMessage.PinSnapshot pin = pinCallsByWaitId.remove(call.waitId);
    if (response instanceof CoordinatorMessage.PageRead pageRead) {
      page = pageRead;
    } else if (pin != null) {
      snapshot
          .getPins()
          .add(
              new Snapshot.Pin(
                  pin.shardId(), senderId, pin.waitId(), pin.firstSlot(), pin.endSlot()));
    } else {
      maxShardTimestamp =
          Math.max(maxShardTimestamp, ((CoordinatorMessage.Completed) response).timestamp());
    }
  }

  @Override
  void onRoundCompleted() {
    if (page != null) {
      byte[] nextCursor =
          page.nextCursor() == null && pageEndSlot < getEndSlot()
              ? StoreKeys.encodeDataKey(pageEndSlot, scan.prefix().getBytes())
              : page.nextCursor();
      transaction.completeOperation(
          this, new TxnReply.Page(page.entries(), nextCursor, snapshot.getTimestamp()));
      return;
    }
    if (!snapshot.hasTimestamp()) {
      coordinator.links.observeShardClock(maxShardTimestamp);
      snapshot.setTimestamp(maxShardTimestamp);
    }
    run();
  }

  /** Returns whether any pin was missing. */
  private boolean sendMissingPins() {
    for (ShardInfo shard : listShards()) {
      int firstSlot = Math.max(getFirstSlot(), shard.firstSlot());
      int endSlot = Math.min(getEndSlot(), shard.endSlot());
      Snapshot.Pin existing = snapshot.findPin(firstSlot);
      if (existing == null || existing.endSlot() < endSlot) {
        ShardMessage.PinSnapshot pin =
            new ShardMessage.PinSnapshot(
                shard.id(),
                transaction.getTxnId(),
                transaction.allocateWaitId(),
                snapshot.getTimestamp(),
                firstSlot,
                endSlot);
        pinCallsByWaitId.put(pin.waitId(), pin);
        sendCall(pin);
      }
    }
    return !pinCallsByWaitId.isEmpty();
  }

  private void readPage(Snapshot.Pin pin) {
    pageEndSlot = Math.min(getEndSlot(), pin.endSlot());
    byte[] cursor =
        scan.cursor().length > 0
            ? scan.cursor()
            : StoreKeys.encodeDataKey(getFirstSlot(), scan.prefix().getBytes());
    sendCallToServer(
        pin.serverId(),
        new ShardMessage.ReadPage(
            pin.shardId(),
            transaction.getTxnId(),
            transaction.allocateWaitId(),
            pin.waitId(),
            scan.prefix(),
            cursor,
            pageEndSlot,
            scan.limit()));
  }

  private List<ShardInfo> listShards() {
    return map.shards().stream()
        .filter(shard -> shard.endSlot() > getFirstSlot() && shard.firstSlot() < getEndSlot())
        .toList();
  }

  private int getFirstSlot() {
    if (scan.cursor().length > 0) {
      return StoreKeys.decodeSlot(scan.cursor(), 0);
    }
    return scan.prefix().hasHashTag() ? scan.prefix().getSlot() : 0;
  }

  private int getEndSlot() {
    return scan.prefix().hasHashTag() ? scan.prefix().getSlot() + 1 : Key.SLOT_COUNT;
  }
}
