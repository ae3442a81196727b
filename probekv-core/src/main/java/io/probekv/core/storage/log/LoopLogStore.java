package io.probekv.core.storage.log;

import io.probekv.core.runtime.Loop;
import io.probekv.core.storage.LogStore;
import io.probekv.protocol.peer.LogEntry;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One loop's handle on the {@link SharedLog}. It hands over the changes of a turn as one batch. */
final class LoopLogStore implements LogStore {
  record GroupRetention(int groupId, long firstIndex, boolean releaseNeeded) {}

  /** A group's range of entries, including changes that are not durable yet. */
  private static final class GroupRange {
    long firstIndex = 1;
    long nextIndex = 1;
    int pendingResetCount;
    boolean releaseNeeded;
    boolean isReleasePending;
  }

  private final Int2ObjectOpenHashMap<GroupRange> ranges = new Int2ObjectOpenHashMap<>();
  private final ArrayDeque<List<Runnable>> callbacksBySubmittedBatch = new ArrayDeque<>();
  private final Loop loop;
  private final Executor executor;
  private final LogDriver driver;
  private final Map<Integer, RecoveredLog> recoveredLogs;
  private final LogFrameWriter writer;

  /** The log's thread adds to it, so that the batches of one frame share one task. */
  private final AtomicInteger durableBatchCount = new AtomicInteger();

  private final Runnable onBatchDurable = this::countDurableBatch;
  private final Runnable completionTask = this::completeBatches;

  /** Shared by all loops. */
  private final Set<Integer> pendingReleaseGroupIds;

  /** The groups whose entries keep the log above its size limit. */
  private List<Integer> blockingGroupIds = List.of();

  private List<LogRecord> records = new ArrayList<>();
  private List<Runnable> callbacks = new ArrayList<>();
  private boolean submitScheduled;
  private boolean isAnyReleaseNeeded;

  LoopLogStore(
      Loop loop,
      Executor executor,
      LogDriver driver,
      Map<Integer, RecoveredLog> recoveredLogs,
      LogFrameWriter writer,
      Set<Integer> pendingReleaseGroupIds) {
    this.loop = loop;
    this.executor = executor;
    this.driver = driver;
    this.recoveredLogs = recoveredLogs;
    this.writer = writer;
    this.pendingReleaseGroupIds = pendingReleaseGroupIds;
    recoveredLogs.forEach(
        (groupId, log) -> {
          GroupRange range = getRange(groupId);
          range.firstIndex = log.firstIndex();
          range.nextIndex = log.firstIndex() + log.terms().length;
        });
  }

  @Override
  public Map<Integer, RecoveredLog> takeRecoveredLogs() {
    Map<Integer, RecoveredLog> logs = new TreeMap<>(recoveredLogs);
    recoveredLogs.clear();
    return logs;
  }

  @Override
  public long getContinuityId() {
    return writer.getEpoch();
  }

  @Override
  public boolean hasLostWrites() {
    return writer.hasLostWrites();
  }

  @Override
  public void acknowledgeLostWrites() {
    if (writer.hasLostWrites()) {
      sync(() -> driver.submitTask(SharedLog::countLossAcknowledgement));
    }
  }

  @Override
  public void revokeContinuity() {
    writer.revokeEpoch();
  }

  @Override
  public void saveHardState(int groupId, byte[] hardState) {
    addRecord(new LogRecord.SaveHardState(groupId, hardState));
  }

  @Override
  public void appendEntry(int groupId, long index, LogEntry entry) {
    GroupRange range = getRange(groupId);
    if (index > range.nextIndex && range.firstIndex < range.nextIndex) {
      throw new IllegalArgumentException(
          "index " + index + " of group " + groupId + " exceeds the next index " + range.nextIndex);
    }
    if (index < range.firstIndex || index > range.nextIndex) {
      resetEntries(groupId, index);
    }
    range.nextIndex = index + 1;
    addRecord(new LogRecord.Append(groupId, index, entry));
  }

  @Override
  public void resetEntries(int groupId, long nextIndex) {
    GroupRange range = getRange(groupId);
    range.firstIndex = nextIndex;
    range.nextIndex = nextIndex;
    range.releaseNeeded = false;
    range.pendingResetCount++;
    addRecord(new LogRecord.Reset(groupId, nextIndex));
    sync(() -> range.pendingResetCount--);
  }

  @Override
  public void sync(Runnable onDurable) {
    callbacks.add(onDurable);
    scheduleSubmit();
  }

  @Override
  public void readEntries(
      int groupId, long firstIndex, long lastIndex, int maxBytes, Consumer<List<LogEntry>> onRead) {
    readEntries(groupId, firstIndex, lastIndex, maxBytes, null, onRead);
  }

  private void readEntries(
      int groupId,
      long firstIndex,
      long lastIndex,
      int maxBytes,
      @Nullable EntryReader failedReader,
      Consumer<List<LogEntry>> onRead) {
    driver.submitTask(
        log -> {
          EntryReader reader = log.locateEntries(groupId, firstIndex, lastIndex);
          if (failedReader != null) {
            reader.requireRelocation(failedReader);
          }
          driver.submitRead(
              () -> {
                List<LogEntry> entries = reader.readEntries(maxBytes);
                if (entries.isEmpty() && reader.hasPositions()) {
                  // The segment was deleted after the lookup, but the entries may have been
                  // relocated.
                  readEntries(groupId, firstIndex, lastIndex, maxBytes, reader, onRead);
                } else {
                  executor.execute(() -> onRead.accept(entries));
                }
              });
        });
  }

  @Override
  public void releaseEntries(int groupId, long index) {
    GroupRange range = getRange(groupId);
    range.releaseNeeded = false;
    addRecord(new LogRecord.Release(groupId, index));
  }

  @Override
  public long getFirstIndex(int groupId) {
    return getRange(groupId).firstIndex;
  }

  @Override
  public boolean isReleaseNeeded(int groupId) {
    return getRange(groupId).releaseNeeded;
  }

  @Override
  public void setReleasePending(int groupId, boolean isPending) {
    GroupRange range = getRange(groupId);
    if (isPending && !range.isReleasePending) {
      pendingReleaseGroupIds.add(groupId);
    } else if (!isPending && range.isReleasePending) {
      pendingReleaseGroupIds.remove(groupId);
    }
    range.isReleasePending = isPending;
  }

  @Override
  public boolean isFull() {
    return !Collections.disjoint(pendingReleaseGroupIds, blockingGroupIds);
  }

  @Override
  public boolean isDiskFull() {
    return driver.isDiskFull();
  }

  @Override
  public boolean isWaitingForRelease() {
    return isAnyReleaseNeeded && isDiskFull();
  }

  /** Called on the log's thread. A report that precedes a group's reset is obsolete. */
  void publishRetention(List<GroupRetention> groups, List<Integer> newBlockingGroupIds) {
    executor.execute(
        () -> {
          blockingGroupIds = newBlockingGroupIds;
          isAnyReleaseNeeded = groups.stream().anyMatch(GroupRetention::releaseNeeded);
          for (GroupRetention group : groups) {
            GroupRange range = ranges.get(group.groupId());
            if (range != null && range.pendingResetCount == 0) {
              range.firstIndex = group.firstIndex();
              range.releaseNeeded = group.releaseNeeded();
            }
          }
        });
  }

  private GroupRange getRange(int groupId) {
    return ranges.computeIfAbsent(groupId, id -> new GroupRange());
  }

  private void addRecord(LogRecord record) {
    records.add(record);
    scheduleSubmit();
  }

  private void scheduleSubmit() {
    if (!submitScheduled) {
      submitScheduled = true;
      loop.runAtTurnEnd(this::submitBatch);
    }
  }

  private void submitBatch() {
    submitScheduled = false;
    List<Runnable> batchCallbacks = callbacks;
    callbacks = new ArrayList<>();
    if (!records.isEmpty()) {
      LogBatch batch = new LogBatch(records, onBatchDurable);
      records = new ArrayList<>();
      callbacksBySubmittedBatch.add(batchCallbacks);
      driver.submitTask(log -> log.addBatch(batch));
    } else if (callbacksBySubmittedBatch.isEmpty()) {
      batchCallbacks.forEach(Runnable::run);
    } else {
      callbacksBySubmittedBatch.getLast().addAll(batchCallbacks);
    }
  }

  private void countDurableBatch() {
    if (durableBatchCount.getAndIncrement() == 0) {
      executor.execute(completionTask);
    }
  }

  private void completeBatches() {
    for (int remaining = durableBatchCount.getAndSet(0); remaining > 0; remaining--) {
      callbacksBySubmittedBatch.remove().forEach(Runnable::run);
    }
  }
}
