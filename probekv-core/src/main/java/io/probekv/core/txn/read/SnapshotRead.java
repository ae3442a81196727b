package io.probekv.core.txn.read;

import io.probekv.core.flow.Costs;
import io.probekv.core.txn.lifecycle.CoordinatorOperation;
import io.probekv.core.txn.lifecycle.Transaction;
import io.probekv.core.txn.state.ScanState;
import io.probekv.core.txn.state.ShardCall;
import io.probekv.core.txn.state.Snapshot;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.SnapshotMessage;
import io.probekv.protocol.snapshot.SnapshotReference;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.BiConsumer;

/**
 * Reads keys at the transaction's snapshot. A first read on several shards takes a round to choose
 * the timestamp. If it finds striped counters, it chooses again with their stripes' shards, which
 * may have acknowledged later adds, and starts over.
 */
public final class SnapshotRead extends KeyRead {
  private final BiConsumer<CoordinatorOperation, Reply> onValues;
  private ShardMessage.SnapshotMode mode = ShardMessage.SnapshotMode.READ_AT;
  private boolean isPartOfScan = true;
  private boolean choosesTimestamp;
  private boolean hasChosenWithStripes;
  private long timestamp;

  /** The pins to read from, by their first slot. If it is empty, the leaders' caches serve. */
  private final NavigableMap<Integer, ScanState.Pin> pins;

  public SnapshotRead(
      Transaction transaction,
      long requestId,
      List<Key> keys,
      BiConsumer<CoordinatorOperation, Reply> onValues) {
    this(transaction, requestId, keys, Collections.emptyNavigableMap(), onValues);
    isPartOfScan = false;
  }

  SnapshotRead(
      Transaction transaction,
      long requestId,
      List<Key> keys,
      NavigableMap<Integer, ScanState.Pin> pins,
      BiConsumer<CoordinatorOperation, Reply> onValues) {
    super(transaction, requestId, keys);
    this.pins = pins;
    this.onValues = onValues;
  }

  @Override
  public void run() {
    Snapshot snapshot = transaction.getSnapshot();
    if (SnapshotLookup.deferUntilFound(
        this, keys.isEmpty() ? SnapshotLookup.ANY_SLOT : keys.get(0).getSlot())) {
      return;
    }
    if (keys.isEmpty()) {
      onRoundCompleted();
    } else if (snapshot.hasTimestamp()) {
      timestamp = isPartOfScan ? snapshot.getTimestamp() : snapshot.shareTimestamp();
      sendReads(ShardMessage.SnapshotMode.READ_AT);
    } else if (snapshot.claimChoice(this)) {
      choosesTimestamp = true;
      timestamp = context.clock().nextTimestamp();
      sendReads(
          findOnlyShard() != null
              ? ShardMessage.SnapshotMode.READ_LATEST
              : ShardMessage.SnapshotMode.CHOOSE_TIMESTAMP);
    }
  }

  @Override
  protected void onResponse(ShardCall call, int senderId, CoordinatorMessage.Response response) {
    CoordinatorMessage.Completed completed = (CoordinatorMessage.Completed) response;
    timestamp = Math.max(timestamp, completed.timestamp());
    storeAttributes(call, completed.kinds(), completed.ttlsMs());
    storeValues(call, senderId, completed.values());
  }

  @Override
  protected void onRoundCompleted() {
    if (mode != ShardMessage.SnapshotMode.READ_AT) {
      context.links().observeShardClock(timestamp);
    }
    if (mode == ShardMessage.SnapshotMode.CHOOSE_TIMESTAMP) {
      hasChosenWithStripes = isReadingStripes();
      selectRequestedKeys();
      sendReads(ShardMessage.SnapshotMode.READ_AT);
    } else if (isReadingStripes()) {
      if (!abortIfUncertain(sumStripes())) {
        finishRead();
      }
    } else if (trySelectStripes()) {
      if (!hasChosenWithStripes && !transaction.tryChargeMemory(this, Costs.estimateKeys(keys))) {
        return;
      }
      sendReads(
          choosesTimestamp && !hasChosenWithStripes
              ? ShardMessage.SnapshotMode.CHOOSE_TIMESTAMP
              : ShardMessage.SnapshotMode.READ_AT);
    } else {
      finishRead();
    }
  }

  private void finishRead() {
    if (choosesTimestamp) {
      transaction.getSnapshot().setTimestamp(timestamp);
    }
    onValues.accept(this, createReply());
  }

  private void sendReads(ShardMessage.SnapshotMode newMode) {
    mode = newMode;
    if (pins.isEmpty()) {
      sendToShards(0, keys.size());
    } else {
      sendToTargets(
          0,
          keys.size(),
          slot -> pins.floorEntry(slot).getValue(),
          (pin, pinKeys) -> sendCallToServer(pin.serverId(), createRead(pin.shardId(), pinKeys)));
    }
  }

  @Override
  ShardCall sendKeys(int shardId, List<Key> shardKeys) {
    return sendCall(createRead(shardId, shardKeys));
  }

  private ShardMessage.Call createRead(int shardId, List<Key> shardKeys) {
    SnapshotReference named = transaction.getOptions().snapshot();
    if (named != null) {
      return new SnapshotMessage.ReadKeys(
          shardId,
          transaction.getTxnId(),
          transaction.allocateWaitId(),
          named.withTimestamp(timestamp),
          shardKeys);
    }
    return new ShardMessage.ReadSnapshot(
        shardId,
        transaction.getTxnId(),
        transaction.allocateWaitId(),
        mode,
        timestamp,
        shardKeys,
        transaction.getSession().truncatesValues());
  }
}
