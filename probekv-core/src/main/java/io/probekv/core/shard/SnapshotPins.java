package io.probekv.core.shard;

import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.data.PinnedSnapshot;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.shard.data.SnapshotTooOldException;
import io.probekv.core.storage.Store;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots that scans have pinned on one loop. A pin outlives leader changes, moves and
 * splits.
 */
final class SnapshotPins {
  static final int MAX_PIN_COUNT = 4096;

  private static final long CHECK_PERIOD_MS = 5000;
  private static final int MAX_UNANSWERED_CHECKS = 3;

  /** Pages that are read at once. Each occupies a thread, and up to 2 MiB. */
  private static final int MAX_ACTIVE_READS = 4;

  private static final class Owner {
    /** The page reads that are queued or active, by wait id. A resent one is ignored. */
    final Set<Integer> pendingWaitIds = new HashSet<>();

    int activeReadCount;
    boolean isReleased;

    final Map<Integer, PinnedSnapshot> snapshotsByWaitId = new HashMap<>();
    final int shardId;
    int unansweredCheckCount;

    Owner(int shardId) {
      this.shardId = shardId;
    }
  }

  private final Loop loop;
  private final Store store;
  private final ReadBudget readBudget;
  private final Map<TxnId, Owner> owners = new LinkedHashMap<>();
  private final Interval checkInterval = new Interval(CHECK_PERIOD_MS);
  private final ArrayDeque<Runnable> queuedReads = new ArrayDeque<>();
  private int activeReadCount;
  private int pinCount;

  SnapshotPins(Loop loop, Store store, ReadBudget readBudget) {
    this.store = store;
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
    Owner owner = Objects.requireNonNull(owners.get(read.txnId()));
    if (owner.pendingWaitIds.add(read.waitId())) {
      queuedReads.add(() -> startRead(owner, snapshot, read));
      startQueuedReads();
    }
  }

  private void startQueuedReads() {
    while (activeReadCount < MAX_ACTIVE_READS && !queuedReads.isEmpty()) {
      queuedReads.remove().run();
    }
  }

  private void startRead(Owner owner, PinnedSnapshot snapshot, ShardMessage.ReadPage read) {
    if (owner.isReleased) {
      return;
    }
    activeReadCount++;
    owner.activeReadCount++;
    store.read(
        () ->
            snapshot.readPage(
                read.prefix(), read.bounds(), read.cursor(), read.endSlot(), read.limit()),
        page -> {
          activeReadCount--;
          owner.activeReadCount--;
          owner.pendingWaitIds.remove(read.waitId());
          if (owner.isReleased) {
            closeIfIdle(owner);
          } else {
            sendPage(read, page);
          }
          startQueuedReads();
        });
  }

  private void sendPage(ShardMessage.ReadPage read, PinnedSnapshot.Page page) {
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
      owner.isReleased = true;
      closeIfIdle(owner);
    }
  }

  private void closeIfIdle(Owner owner) {
    if (owner.activeReadCount == 0) {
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
