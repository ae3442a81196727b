package io.probekv.core.shard;

import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.data.PinnedSnapshot;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.shard.data.SnapshotTooOldException;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots that scans have pinned on one loop. A pin outlives leader changes, moves and
 * splits.
 */
final class SnapshotPins {
  static final int MAX_PIN_COUNT = 4096;

  private static final long CHECK_PERIOD_MS = 5000;
  private static final int MAX_UNANSWERED_CHECKS = 3;

  private static final class Owner {
    final Map<Integer, PinnedSnapshot> snapshotsByWaitId = new HashMap<>();
    final int shardId;
    int unansweredCheckCount;

    Owner(int shardId) {
      this.shardId = shardId;
    }
  }

  private final Loop loop;
  private final ReadBudget readBudget;
  private final Map<TxnId, Owner> owners = new LinkedHashMap<>();
  private final Interval checkInterval = new Interval(CHECK_PERIOD_MS);
  private int pinCount;

  SnapshotPins(Loop loop, ReadBudget readBudget) {
    this.readBudget = readBudget;
    this.loop = loop;
  }

  int size() {
    return pinCount;
  }

  /**
   * Pins the snapshot of {@code pin} unless it already is. Returns false if the limit is reached.
   */
  boolean addPin(ShardMessage.PinSnapshot pin, ShardData data) throws SnapshotTooOldException {
    if (findSnapshot(pin.txnId(), pin.waitId()) != null) {
      return true;
    }
    if (pinCount == MAX_PIN_COUNT) {
      return false;
    }
    PinnedSnapshot snapshot = data.pinSnapshot(pin.timestamp(), pin.firstSlot(), pin.endSlot());
    owners
        .computeIfAbsent(pin.txnId(), unused -> new Owner(pin.shardId()))
        .snapshotsByWaitId
        .put(pin.waitId(), snapshot);
    pinCount++;
    return true;
  }

  void readPage(ShardMessage.ReadPage read) {
    PinnedSnapshot snapshot = findSnapshot(read.txnId(), read.pinWaitId());
    if (snapshot == null) {
      loop.send(
          read.txnId().serverId(),
          new CoordinatorMessage.Rejected(
              read.txnId(),
              read.waitId(),
              ErrorCode.UNAVAILABLE,
              "lost the scan's snapshot on server " + loop.getServerId()));
      return;
    }
    PinnedSnapshot.Page page =
        snapshot.readPage(read.prefix(), read.cursor(), read.endSlot(), read.limit());
    long pageBytes =
        page.entries().stream()
            .mapToLong(entry -> entry.key().getBytes().length + entry.value().length)
            .sum();
    if (!readBudget.trySpend(pageBytes, pageBytes)) {
      // The coordinator sends the call again, which keeps a long scan alive.
      return;
    }
    loop.send(
        read.txnId().serverId(),
        new CoordinatorMessage.PageRead(
            read.txnId(), read.waitId(), page.entries(), page.nextCursor()));
  }

  void releasePins(TxnId txnId) {
    Owner owner = owners.remove(txnId);
    if (owner != null) {
      pinCount -= owner.snapshotsByWaitId.size();
      owner.snapshotsByWaitId.values().forEach(PinnedSnapshot::close);
    }
  }

  void checkOwners() {
    if (!checkInterval.tryStart(loop.getMonotonicMs())) {
      return;
    }
    new LinkedHashMap<>(owners)
        .forEach(
            (txnId, owner) -> {
              if (owner.unansweredCheckCount++ == MAX_UNANSWERED_CHECKS) {
                releasePins(txnId);
              } else {
                loop.send(
                    txnId.serverId(),
                    new CoordinatorMessage.CheckOwners(
                        txnId.loopIndex(),
                        owner.shardId,
                        List.of(new CoordinatorMessage.OwnerStatus(txnId, new int[0]))));
              }
            });
  }

  void handleOwnerReport(ShardMessage.OwnerReport report) {
    report.ended().forEach(this::releasePins);
    for (TxnId txnId : report.active()) {
      Owner owner = owners.get(txnId);
      if (owner != null) {
        owner.unansweredCheckCount = 0;
      }
    }
  }

  private @Nullable PinnedSnapshot findSnapshot(TxnId txnId, int waitId) {
    Owner owner = owners.get(txnId);
    return owner == null ? null : owner.snapshotsByWaitId.get(waitId);
  }
}
