package io.probekv.core.storage.log;

import io.probekv.core.runtime.Loop;
import io.probekv.core.storage.LogStore;
import io.probekv.core.storage.LogStore.RecoveredLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The write-ahead log of all groups of one server. One thread drives it in cycles of {@link
 * #writeBatches}, {@link #syncBatches} and {@link #reclaimSpace}.
 */
public final class SharedLog {
  /** Batches are merged into a frame until its payloads reach this size. */
  private static final int TARGET_FRAME_BYTES = 2 << 20;

  private static final int MAX_READ_ENTRY_COUNT = 16_384;
  private final ArrayDeque<LogBatch> batches = new ArrayDeque<>();
  private final List<Map<Integer, RecoveredLog>> recoveredLogsByLoop = new ArrayList<>();
  private final List<LoopLogStore> handles = new ArrayList<>();
  private final Set<Integer> pendingReleaseGroupIds = ConcurrentHashMap.newKeySet();
  private final LogFiles files;
  private final LogIndex index;
  private final LogFrameWriter writer;
  private final LogRetention retention;
  private int writtenBatchCount;
  private int lossAcknowledgementCount;
  private boolean releaseRequested;

  /** The written batches are synced, but the disk was too full to record that. */
  private boolean isAcknowledgementBlocked;

  /**
   * Recovers the log, or creates it if there are no segments. Throws {@link
   * io.probekv.core.storage.DamagedStorageException}.
   */
  public SharedLog(
      LogFiles files,
      SyncCounter counter,
      LogSettings settings,
      int loopCount,
      RandomGenerator random) {
    this.files = files;
    index = new LogIndex(settings.segmentBytes());
    LogRecovery recovery = new LogRecovery(files, index);
    recovery.rewriteLastFrame(files);
    writer =
        new LogFrameWriter(
            files, counter, index, settings.segmentBytes(), recovery.getLastFrame(), random);
    retention = new LogRetention(files, index, writer, settings);
    for (int i = 0; i < loopCount; i++) {
      recoveredLogsByLoop.add(new TreeMap<>());
    }
    recovery
        .buildRecoveredLogs()
        .forEach((groupId, log) -> recoveredLogsByLoop.get(groupId % loopCount).put(groupId, log));
    writer.writeSummaryIfNeeded();
  }

  /**
   * Creates the handle of {@code loop}, once, on any thread. {@code executor} runs tasks on that
   * loop in order.
   */
  public LogStore openHandle(Loop loop, Executor executor, LogDriver driver) {
    LoopLogStore handle =
        new LoopLogStore(
            loop,
            executor,
            driver,
            recoveredLogsByLoop.get(loop.getLoopIndex()),
            writer,
            pendingReleaseGroupIds);
    driver.submitTask(log -> log.handles.add(handle));
    return handle;
  }

  public boolean hasBatches() {
    return !batches.isEmpty();
  }

  public long getSizeBytes() {
    return index.getSizeBytes();
  }

  /** Returns whether the log is larger than its size limit. It visits no group. */
  public boolean exceedsSizeLimit() {
    return retention.exceedsSizeLimit();
  }

  /**
   * Writes queued batches as one frame. Returns false, leaving them queued, if the disk is full.
   */
  public boolean writeBatches() {
    if (isAcknowledgementBlocked) {
      return writer.saveSyncedSequence();
    }
    List<LogRecord> records = new ArrayList<>();
    long payloadBytes = 0;
    int batchCount = 0;
    for (LogBatch batch : batches) {
      if (payloadBytes >= TARGET_FRAME_BYTES) {
        break;
      }
      for (LogRecord record : batch.records()) {
        records.add(record);
        payloadBytes +=
            record instanceof LogRecord.Append append ? append.entry().payload().length : 0;
      }
      batchCount++;
    }
    boolean written =
        records.isEmpty() ? writer.writeSummaryIfNeeded() : writer.writeFrame(records);
    writtenBatchCount = written ? batchCount : 0;
    return written;
  }

  /**
   * Makes the written batches durable and acknowledges them. Only a sequence that is synced after
   * the frame tells its later destruction from a torn write.
   */
  public void syncBatches() {
    writer.syncFrame();
    isAcknowledgementBlocked = !writer.saveSyncedSequence();
    for (; !isAcknowledgementBlocked && writtenBatchCount > 0; writtenBatchCount--) {
      batches.remove().onDurable().run();
    }
  }

  /**
   * Deletes at most one segment, so that syncs are not delayed for long, and tells the loops which
   * groups must release entries.
   *
   * @param isSpaceLow whether to delete released entries even below the size limit
   */
  public void reclaimSpace(boolean isSpaceLow) {
    boolean deleted = retention.deleteExcessSegment(isSpaceLow);
    int dueSegment = retention.findLastDueSegment(isSpaceLow);
    boolean blocked = index.getGroups().stream().anyMatch(group -> group.isPinning(dueSegment));
    if (!deleted && !blocked && !releaseRequested) {
      return;
    }
    releaseRequested = blocked;
    List<LoopLogStore.GroupRetention> groups = new ArrayList<>();
    for (GroupIndex group : index.getGroups()) {
      groups.add(
          new LoopLogStore.GroupRetention(
              group.getGroupId(), group.getFirstIndex(), group.isPinning(dueSegment)));
    }
    List<Integer> blockingGroupIds = retention.listBlockingGroupIds();
    handles.forEach(handle -> handle.publishRetention(groups, blockingGroupIds));
  }

  void countLossAcknowledgement() {
    if (++lossAcknowledgementCount == recoveredLogsByLoop.size()) {
      writer.clearLossMarker();
    }
  }

  void addBatch(LogBatch batch) {
    batches.add(batch);
  }

  EntryReader locateEntries(int groupId, long firstIndex, long lastIndex) {
    GroupIndex group = index.findGroup(groupId);
    long[] positions =
        group == null
            ? new long[0]
            : group.copyPositions(
                firstIndex, Math.min(lastIndex, firstIndex + MAX_READ_ENTRY_COUNT - 1));
    return new EntryReader(files, groupId, firstIndex, positions);
  }
}
