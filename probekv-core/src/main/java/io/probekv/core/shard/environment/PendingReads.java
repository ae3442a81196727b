package io.probekv.core.shard.environment;

import io.probekv.core.flow.Costs;
import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.flow.MemoryCharge;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.ShardMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Charges the snapshot reads that a loop's leaders have not answered. */
public final class PendingReads {
  private record ReadId(TxnId txnId, int waitId) {}

  private record Entry(int shardId, MemoryCharge charge) {}

  private final MemoryBudget memory;

  /** The reads may use this much, whatever else fills the budget. */
  private final long guaranteedBytes;

  private final Map<ReadId, Entry> entries = new HashMap<>();
  private long totalBytes;

  PendingReads(MemoryBudget memory, int loopCount) {
    this.memory = memory;
    guaranteedBytes = memory.getLimitBytes() / 4 / loopCount;
  }

  /** Returns whether {@code read} is a resent copy, whose original will be answered. */
  public boolean containsRead(ShardMessage.ReadSnapshot read) {
    return !entries.isEmpty() && entries.containsKey(new ReadId(read.txnId(), read.waitId()));
  }

  /** Charges {@code read} until it is answered. Returns false if it must be refused. */
  public boolean tryAddRead(ShardMessage.ReadSnapshot read) {
    long costBytes = Costs.estimateMessage(read);
    if (totalBytes > guaranteedBytes && memory.findRefusal(read.txnId(), 0, costBytes) != null) {
      return false;
    }
    entries
        .computeIfAbsent(
            new ReadId(read.txnId(), read.waitId()),
            unused -> new Entry(read.shardId(), new MemoryCharge(memory, read.txnId())))
        .charge()
        .addBytes(costBytes);
    totalBytes += costBytes;
    return true;
  }

  void removeRead(TxnId txnId, int waitId) {
    Entry entry = entries.isEmpty() ? null : entries.remove(new ReadId(txnId, waitId));
    if (entry != null) {
      totalBytes -= entry.charge().getBytes();
      entry.charge().setBytes(0);
    }
  }

  public void removeShardReads(int shardId) {
    List<ReadId> readIds =
        entries.entrySet().stream()
            .filter(entry -> entry.getValue().shardId() == shardId)
            .map(Map.Entry::getKey)
            .toList();
    readIds.forEach(readId -> removeRead(readId.txnId(), readId.waitId()));
  }
}
