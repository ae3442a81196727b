package io.probekv.core.clock;

import io.probekv.core.replication.host.LocalLog;
import io.probekv.core.replication.host.ReplicaHost;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.core.shard.Shard;
import io.probekv.core.shard.ShardHost;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.LogSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Summarizes the shard logs of one loop. A restarted replica does not know which of its entries are
 * committed, so this reads the unapplied ones for their timestamps and splits.
 */
public final class LogSummarizer {
  /** The summaries of some logs, and the highest timestamp that those have had. */
  record Result(List<LogSummary> logs, long maxTimestamp) {}

  /** The progress through one log's unapplied entries. */
  private static final class Scan {
    private LogPosition position = LogPosition.EMPTY;
    private int minSplitSlot = Key.SLOT_COUNT;
    private boolean isReading;
  }

  private final ReplicaHost replicaHost;
  private final ShardHost shardHost;
  private final ShardRouter router;
  private final Predicate<ShardInfo> isAssignedShard;
  private final Map<Integer, Scan> scansByShardId = new HashMap<>();
  private long maxTimestamp;

  /** {@code isAssignedShard} tests whether the map's entry puts a replica on this loop. */
  public LogSummarizer(
      ReplicaHost replicaHost,
      ShardHost shardHost,
      ShardRouter router,
      Predicate<ShardInfo> isAssignedShard) {
    this.replicaHost = replicaHost;
    this.shardHost = shardHost;
    this.router = router;
    this.isAssignedShard = isAssignedShard;
  }

  /** Returns null while entries are still being read. The caller then repeats the call later. */
  @Nullable Result summarizeLogs() {
    Map<Integer, LogSummary> summariesByShardId = new HashMap<>();
    for (ShardInfo shard : router.getClusterMap().shards()) {
      if (isAssignedShard.test(shard)) {
        summariesByShardId.put(shard.id(), LogSummary.createEmpty(shard, /* isProven= */ false));
      }
    }
    boolean isComplete = true;
    for (LocalLog log : replicaHost.listLogs()) {
      int shardId = log.getGroupId();
      if (shardId == ClusterMap.PLACEMENT_GROUP_ID) {
        continue;
      }
      Shard shard = shardHost.findShard(shardId);
      if (shard == null) {
        summariesByShardId.put(shardId, summarizeStatelessLog(log));
        continue;
      }
      Scan scan = scansByShardId.computeIfAbsent(shardId, id -> new Scan());
      continueScan(log, scan);
      isComplete &= scan.position.equals(log.getLastPosition());
      maxTimestamp = Math.max(maxTimestamp, shard.getMaxLoggedTimestamp());
      summariesByShardId.put(
          shardId,
          createSummary(
              log, shard.getFirstSlot(), Math.min(shard.getEndSlot(), scan.minSplitSlot)));
    }
    return isComplete
        ? new Result(new ArrayList<>(summariesByShardId.values()), maxTimestamp)
        : null;
  }

  /** Ends the scans once their current reads have completed. */
  void stopScans() {
    scansByShardId.clear();
  }

  /** Such a replica is empty or awaits a snapshot, so only the map knows its slots. */
  private LogSummary summarizeStatelessLog(LocalLog log) {
    for (ShardInfo shard : router.getClusterMap().shards()) {
      if (shard.id() == log.getGroupId()) {
        return log.getMembership().voters().isEmpty()
            ? LogSummary.createEmpty(shard, log.isProven())
            : createSummary(log, shard.firstSlot(), shard.endSlot());
      }
    }
    return createSummary(log, 0, 0);
  }

  private static LogSummary createSummary(LocalLog log, int firstSlot, int endSlot) {
    return new LogSummary(
        log.getGroupId(),
        firstSlot,
        endSlot,
        log.getLastPosition(),
        log.getMembership(),
        log.getCommittedMembership(),
        log.isProven());
  }

  private void continueScan(LocalLog log, Scan scan) {
    if (scan.isReading) {
      return;
    }
    LogPosition appliedPosition = log.getAppliedPosition();
    if (scan.position.index() <= appliedPosition.index() || !log.hasEntry(scan.position)) {
      scan.position = appliedPosition;
      scan.minSplitSlot = Key.SLOT_COUNT;
    }
    if (scan.position.equals(log.getLastPosition())) {
      return;
    }
    scan.isReading = true;
    log.readCommands(
        scan.position,
        (commands, endPosition) -> {
          scan.isReading = false;
          // A truncation during the read may have replaced entries that the scan has passed.
          if (scansByShardId.get(log.getGroupId()) == scan
              && shardHost.findShard(log.getGroupId()) != null
              && log.hasEntry(scan.position)
              && !endPosition.equals(scan.position)) {
            commands.forEach(command -> scanEntry(command, scan));
            scan.position = endPosition;
            continueScan(log, scan);
          }
        });
  }

  private void scanEntry(byte[] entry, Scan scan) {
    for (ShardCommand command : ShardCommand.Batch.decodeEntry(entry).commands()) {
      maxTimestamp = Math.max(maxTimestamp, findVisibleTimestamp(command));
      if (command instanceof ShardCommand.Split split) {
        scan.minSplitSlot = Math.min(scan.minSplitSlot, split.splitSlot());
      }
    }
  }

  /** Returns the timestamp up to which {@code command} lets clients see a state, or 0. */
  private static long findVisibleTimestamp(ShardCommand command) {
    if (command instanceof ShardCommand.Prepare prepare) {
      return prepare.timestamp();
    } else if (command instanceof ShardCommand.Outcome outcome) {
      return outcome.commitTimestamp();
    } else if (command instanceof ShardCommand.RaiseMaxReadTimestamp raise) {
      return raise.timestamp();
    } else if (command instanceof ShardCommand.CloseTimestamp close) {
      return close.timestamp();
    } else if (command instanceof ShardCommand.SyncStandby sync) {
      return sync.timestamp();
    } else if (command instanceof ShardCommand.Expire expire) {
      return expire.cutoff().timestamp();
    }
    return 0;
  }
}
