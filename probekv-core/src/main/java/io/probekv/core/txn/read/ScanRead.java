package io.probekv.core.txn.read;

import io.probekv.core.storage.StoreKeys;
import io.probekv.core.txn.lifecycle.CoordinatorOperation;
import io.probekv.core.txn.lifecycle.Transaction;
import io.probekv.core.txn.state.ScanState;
import io.probekv.core.txn.state.ShardCall;
import io.probekv.core.txn.state.Snapshot;
import io.probekv.core.txn.state.SnapshotLease;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.SlotCursor;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.SnapshotMessage;
import io.probekv.protocol.snapshot.SnapshotReference;
import io.probekv.protocol.stripe.StripedKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a scan. The first page chooses the snapshot's timestamp and pins it on every
 * shard that the scan will reach, so later pages do not depend on retained versions. If it finds
 * striped counters without having asked every shard, it chooses again with their stripes' shards.
 */
public final class ScanRead extends CoordinatorOperation {
  /** Bounds the restarts after a rejection, and separately those after a failed retention. */
  private static final int MAX_RESTART_COUNT = 8;

  /** A later rejection may itself be a shard's timeout, which a restart would repeat. */
  private static final long MAX_RESTART_DELAY_MS = 3000;

  /** These bound the memory of one scan: a counter can have hundreds of stripes. */
  static final int MAX_COUNTERS_PER_ROUND = 32;

  private static final int MAX_LISTED_STRIPES = 4096;

  /** The scan's slots on one shard, from {@code firstSlot} up to {@code endSlot}. */
  private record ShardRange(int shardId, int firstSlot, int endSlot) {}

  private final TxnRequest.Scan scan;
  private final Snapshot snapshot;
  private final ScanState scans;

  // See TxnRequest.LongScan.
  private final boolean isLong;
  private final long resumedTimestamp;
  private final long leaseId;

  /** The request's cursor without its limit; see {@link SlotCursor}. */
  private final byte[] cursor;

  /**
   * Fixed, so that a split during the choice of the timestamp fails the pin instead of hiding a
   * shard.
   */
  private ClusterMap map;

  private final Map<Integer, ShardMessage.PinSnapshot> pinCallsByWaitId = new HashMap<>();

  /** The stripes of the pinned counters that match the prefix. */
  private final List<Key> stripes = new ArrayList<>(0);

  private boolean choosesTimestamp;
  private boolean hasChosenWithStripes;
  private boolean needsPrefetch;
  private boolean isTooOldToRetain;
  private @Nullable String rejectionMessage;
  private long choiceStartMs;
  private int rejectionRestartCount;
  private int retentionRestartCount;
  private long timestamp;
  private int pageEndSlot;
  private CoordinatorMessage.@Nullable PageRead page;

  public ScanRead(
      Transaction transaction,
      long requestId,
      TxnRequest.Scan scan,
      TxnRequest.@Nullable LongScan longScan) {
    super(transaction, requestId);
    this.scan = scan;
    isLong = longScan != null && transaction.getOptions().snapshot() == null;
    resumedTimestamp = longScan == null ? 0 : longScan.resumedTimestamp();
    leaseId = longScan == null ? 0 : longScan.leaseId();
    cursor = SlotCursor.removeLimit(scan.cursor());
    this.map = context.router().getClusterMap();
    this.snapshot = transaction.getSnapshot();
    scans = snapshot.getOrCreateScans();
  }

  @Override
  public void run() {
    SnapshotReference named = transaction.getOptions().snapshot();
    if (named != null) {
      readNamedPage(named);
    } else if (snapshot.hasTimestamp()) {
      timestamp = snapshot.shareTimestamp();
      continueScan();
    } else if (snapshot.claimChoice(this)) {
      startSnapshot();
    }
  }

  /** Every leader has a named snapshot, so a page needs neither a pin nor a lease. */
  private void readNamedPage(SnapshotReference named) {
    if (resumedTimestamp != 0 && !snapshot.hasTimestamp()) {
      snapshot.setTimestamp(resumedTimestamp);
    }
    if (SnapshotLookup.deferUntilFound(this, scan.getFirstSlot())) {
      return;
    }
    timestamp = snapshot.getTimestamp();
    ShardInfo shard = context.router().getClusterMap().findShard(scan.getFirstSlot());
    pageEndSlot = Math.min(scan.getEndSlot(), shard.endSlot());
    sendCall(
        new SnapshotMessage.ScanKeys(
            shard.id(),
            transaction.getTxnId(),
            transaction.allocateWaitId(),
            named.withTimestamp(timestamp),
            scan.prefix(),
            scan.bounds(),
            getPosition(),
            pageEndSlot,
            scan.limit()));
  }

  private void startSnapshot() {
    if (resumedTimestamp != 0) {
      timestamp = resumedTimestamp;
      continueScan();
    } else {
      choosesTimestamp = true;
      choiceStartMs = context.loop().getMonotonicMs();
      timestamp = context.clock().nextTimestamp();
      listShardRanges().forEach(range -> requestTimestamp(range.shardId(), List.of()));
    }
  }

  private void requestTimestamp(int shardId, List<Key> keys) {
    sendCall(
        new ShardMessage.ReadSnapshot(
            shardId,
            transaction.getTxnId(),
            transaction.allocateWaitId(),
            ShardMessage.SnapshotMode.CHOOSE_TIMESTAMP,
            timestamp,
            keys));
  }

  @Override
  public boolean handlesRejection(CoordinatorMessage.Rejected rejection) {
    return choosesTimestamp
        && rejection.code() == ErrorCode.UNAVAILABLE
        && rejectionRestartCount < MAX_RESTART_COUNT
        && context.loop().getMonotonicMs() - choiceStartMs < MAX_RESTART_DELAY_MS;
  }

  @Override
  protected void onResponse(ShardCall call, int senderId, CoordinatorMessage.Response response) {
    if (response instanceof CoordinatorMessage.Rejected rejected) {
      pinCallsByWaitId.remove(call.getWaitId());
      rejectionMessage = "shard " + call.getShardId() + " " + rejected.message();
    } else if (response instanceof CoordinatorMessage.PageRead pageRead) {
      page = pageRead;
    } else if (response instanceof CoordinatorMessage.Pinned pinned) {
      ShardMessage.PinSnapshot pin =
          Objects.requireNonNull(pinCallsByWaitId.remove(call.getWaitId()));
      scans.addPin(
          new ScanState.Pin(pin.shardId(), senderId, pin.waitId(), pin.firstSlot(), pin.endSlot()));
      for (StripedKey striped : pinned.stripedKeys()) {
        scans.addUnreadCounter(striped.key());
        if (choosesTimestamp
            && !coversAllSlots()
            && stripes.size() < MAX_LISTED_STRIPES
            && striped.key().startsWith(scan.prefix())) {
          stripes.addAll(striped.listStripes());
        }
      }
      needsPrefetch |= scan.prefix().hasHashTag() && !pinned.stripedKeys().isEmpty();
    } else if (page != null) {
      isTooOldToRetain |=
          ((CoordinatorMessage.Completed) response).timestamp()
              == ShardMessage.RetainSnapshot.TOO_OLD;
    } else {
      timestamp = Math.max(timestamp, ((CoordinatorMessage.Completed) response).timestamp());
      context.links().observeShardClock(timestamp);
    }
  }

  @Override
  protected void onRoundCompleted() {
    if ((rejectionMessage != null
            || (isTooOldToRetain && retentionRestartCount < MAX_RESTART_COUNT))
        && choosesTimestamp
        && snapshot.tryResetTimestamp()) {
      restartScan();
    } else if (rejectionMessage != null) {
      transaction.abort(ErrorCode.UNAVAILABLE, rejectionMessage);
    } else if (page != null) {
      if (!isLong
          || (page.nextCursor() == null && pageEndSlot == scan.getEndSlot())
          || !sendMissingRetentions()) {
        readCountersAndSendPage(page);
      }
    } else if (!stripes.isEmpty() && !hasChosenWithStripes) {
      hasChosenWithStripes = true;
      scans.discardPins();
      if (stripes.size() >= MAX_LISTED_STRIPES) {
        map.shards().forEach(shard -> requestTimestamp(shard.id(), List.of()));
        return;
      }
      stripes.stream()
          .collect(
              Collectors.groupingBy(
                  stripe -> map.findShard(stripe.getSlot()).id(),
                  TreeMap::new,
                  Collectors.toList()))
          .forEach(this::requestTimestamp);
    } else {
      continueScan();
    }
  }

  private void restartScan() {
    if (rejectionMessage != null) {
      rejectionRestartCount++;
    } else {
      retentionRestartCount++;
    }
    isTooOldToRetain = false;
    rejectionMessage = null;
    hasChosenWithStripes = false;
    stripes.clear();
    page = null;
    map = context.router().getClusterMap();
    startSnapshot();
  }

  /** Pins the shards, reads the striped counters, and then reads the page. */
  private void continueScan() {
    ScanState.Pin pin = scans.findPin(scan.getFirstSlot());
    if ((pin == null || cursor.length == 0) && sendMissingPins()) {
      return;
    }
    if (!snapshot.hasTimestamp()) {
      if (resumedTimestamp != 0) {
        leaseSlots().markResumed();
      }
      snapshot.setTimestamp(timestamp);
    }
    List<Key> counters = scans.listUnreadCounters(key -> key.startsWith(scan.prefix()));
    readCounters(
        counters.isEmpty() || canReadCountersLater() ? List.of() : counters,
        () -> prefetchCounters(() -> readPage(Objects.requireNonNull(pin))));
  }

  /**
   * Returns whether every slot stays pinned, after a resumption too. Otherwise the stripes' history
   * may be gone by the page of their counter.
   */
  private boolean canReadCountersLater() {
    SnapshotLease lease = scans.getLease();
    return (!isLong || coversAllSlots() || (lease != null && lease.hasSlots(0, Key.SLOT_COUNT)))
        && !scans.mapAllSlots().isEmpty();
  }

  private void readCounters(List<Key> counters, Runnable continuation) {
    if (counters.isEmpty()) {
      continuation.run();
      return;
    }
    List<Key> round =
        List.copyOf(counters.subList(0, Math.min(counters.size(), MAX_COUNTERS_PER_ROUND)));
    new SnapshotRead(
            transaction,
            requestId,
            round,
            scans.mapAllSlots(),
            (read, reply) -> {
              transaction.removeRequest(read);
              scans.recordCounters(round, (TxnReply.Values) reply);
              readCounters(counters.subList(round.size(), counters.size()), continuation);
            })
        .run();
  }

  private void readCountersAndSendPage(CoordinatorMessage.PageRead read) {
    List<Key> counters =
        read.entries().stream()
            .filter(entry -> entry.kind() == ValueKind.STRIPED)
            .map(ScanEntry::key)
            .filter(key -> !scans.getCounterValues().containsKey(key))
            .toList();
    readCounters(counters, () -> sendPage(read));
  }

  private void prefetchCounters(Runnable continuation) {
    if (needsPrefetch) {
      needsPrefetch = false;
      new CounterPrefetch(transaction, scan.prefix().getSlot(), continuation).readNextRound();
    } else {
      continuation.run();
    }
  }

  private void sendPage(CoordinatorMessage.PageRead read) {
    byte[] nextCursor =
        read.nextCursor() == null && pageEndSlot < scan.getEndSlot()
            ? StoreKeys.encodeDataKey(pageEndSlot, scan.prefix().getBytes())
            : read.nextCursor();
    if (nextCursor != null && SlotCursor.isLimited(scan.cursor())) {
      nextCursor = SlotCursor.addLimit(nextCursor, scan.getEndSlot());
    }
    List<ScanEntry> entries =
        scans.getCounterValues().isEmpty()
            ? read.entries()
            : read.entries().stream().map(this::addStripes).toList();
    SnapshotLease lease = scans.getLease();
    if (lease != null) {
      lease.markKnownToClient();
    }
    transaction.completeRequest(this, new TxnReply.Page(entries, nextCursor, timestamp));
  }

  private ScanEntry addStripes(ScanEntry entry) {
    return entry.kind() == ValueKind.STRIPED
        ? new ScanEntry(
            entry.key(),
            Objects.requireNonNull(scans.getCounterValues().get(entry.key())),
            0,
            ValueKind.PLAIN)
        : entry;
  }

  /** Returns whether any pin was missing. */
  private boolean sendMissingPins() {
    for (ShardRange range : listShardRanges()) {
      ScanState.Pin existing = scans.findPin(range.firstSlot());
      if (existing == null || existing.endSlot() < range.endSlot()) {
        ShardMessage.PinSnapshot pin =
            new ShardMessage.PinSnapshot(
                range.shardId(),
                transaction.getTxnId(),
                transaction.allocateWaitId(),
                timestamp,
                range.firstSlot(),
                range.endSlot(),
                resumedTimestamp != 0,
                transaction.getSession().getQuota().getPinCount(),
                isLong);
        pinCallsByWaitId.put(pin.waitId(), pin);
        sendCall(pin);
      }
    }
    return !pinCallsByWaitId.isEmpty();
  }

  /** Returns whether the shards had yet to retain any of the scan's slots. */
  private boolean sendMissingRetentions() {
    SnapshotLease lease = scans.getLease();
    if (lease != null && lease.hasSlots(scan.getFirstSlot(), scan.getEndSlot())) {
      return false;
    }
    leaseSlots();
    for (ShardRange range : listShardRanges()) {
      List<Key> counters =
          scans.getCounterValues().keySet().stream()
              .filter(key -> key.getSlot() >= range.firstSlot() && key.getSlot() < range.endSlot())
              .toList();
      List<byte @Nullable []> values = new ArrayList<>();
      counters.forEach(key -> values.add(scans.getCounterValues().get(key)));
      sendCall(
          new ShardMessage.RetainSnapshot(
              range.shardId(),
              transaction.getTxnId(),
              transaction.allocateWaitId(),
              timestamp,
              range.firstSlot(),
              range.endSlot(),
              counters,
              values,
              leaseId));
    }
    return true;
  }

  private SnapshotLease leaseSlots() {
    SnapshotLease lease = scans.getLease();
    if (lease == null) {
      lease = new SnapshotLease(context, transaction::hasEnded, timestamp, leaseId);
      scans.setLease(lease);
    }
    lease.addSlots(scan.getFirstSlot(), scan.getEndSlot());
    return lease;
  }

  private void readPage(ScanState.Pin pin) {
    pageEndSlot = Math.min(scan.getEndSlot(), pin.endSlot());
    sendCallToServer(
        pin.serverId(),
        new ShardMessage.ReadPage(
            pin.shardId(),
            transaction.getTxnId(),
            transaction.allocateWaitId(),
            pin.waitId(),
            scan.prefix(),
            scan.bounds(),
            getPosition(),
            pageEndSlot,
            scan.limit()));
  }

  private byte[] getPosition() {
    return cursor.length > 0
        ? cursor
        : StoreKeys.encodeDataKey(scan.getFirstSlot(), scan.prefix().getBytes());
  }

  private List<ShardRange> listShardRanges() {
    return map.shards().stream()
        .filter(
            shard -> shard.endSlot() > scan.getFirstSlot() && shard.firstSlot() < scan.getEndSlot())
        .map(
            shard ->
                new ShardRange(
                    shard.id(),
                    Math.max(scan.getFirstSlot(), shard.firstSlot()),
                    Math.min(scan.getEndSlot(), shard.endSlot())))
        .toList();
  }

  private boolean coversAllSlots() {
    return scan.getFirstSlot() == 0 && scan.getEndSlot() == Key.SLOT_COUNT;
  }
}
