package io.probekv.core.replication.apply;

import io.probekv.core.replication.CopyEditor;
import io.probekv.core.replication.CopyEditor.SkippedSplit;
import io.probekv.core.replication.EmptyGroup;
import io.probekv.core.replication.KeyRanges;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.format.EntryTypes;
import io.probekv.core.replication.format.ReplicaRecord;
import io.probekv.core.replication.format.ReplicaRecord.RetainedCopy;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.replication.state.StoredState;
import io.probekv.core.storage.StoreBatch;
import io.probekv.protocol.peer.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/**
 * Turns a replica's state into retained copies, one for each group that now owns some of its keys.
 * Each is then replaced or deleted only by its own group. See journal/bugs/retained-copies.md.
 *
 * <p>It first applies the rest of the log, because the store may be far behind it. Each write
 * includes the progress, so a restart continues.
 */
final class CopyRetainer {
  private static final int STEP_BYTES = 256 << 10;

  private final HostContext context;
  private final int groupId;
  private final RaftLog log;
  private final StoredState storedState;
  private final ApplyListener listener;
  private boolean isRunning;

  CopyRetainer(ReplicaState state, ApplyListener listener) {
    context = state.context();
    groupId = state.groupId();
    log = state.log();
    storedState = state.storedState();
    this.listener = listener;
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Starts with the last checkpoint of a state machine that has been closed. */
  void retainState() {
    isRunning = true;
    storedState.retainCheckpoint(
        () -> {
          isRunning = false;
          resumeIfNeeded();
        });
  }

  /** Continues after a restart, or once the map shows a further split. */
  void resumeIfNeeded() {
    RetainedCopy copy = storedState.getRecord().retainedCopy();
    IntFunction<CopyEditor> factory = context.getCopyEditorFactory();
    if (copy == null || factory == null || isRunning || storedState.isClosed()) {
      return;
    }
    EmptyGroup group = context.cluster.createEmptyGroup(groupId);
    if (copy.timestamp() == 0
        || (group != null && !KeyRanges.containsAll(group.ranges(), storedState.getRanges()))) {
      isRunning = true;
      readEntries(factory.apply(groupId), copy.appliedIndex());
    }
  }

  private void readEntries(CopyEditor editor, long appliedIndex) {
    if (storedState.isClosed()) {
      editor.close();
    } else if (appliedIndex >= log.getLastIndex()) {
      splitCopy(editor, appliedIndex);
    } else if (log.findCachedEntry(appliedIndex + 1) == null) {
      log.readEntries(
          appliedIndex + 1,
          log.getLastIndex(),
          STEP_BYTES,
          entries -> applyEntries(editor, appliedIndex, entries));
    } else {
      applyEntries(editor, appliedIndex, listCachedEntries(appliedIndex + 1));
    }
  }

  private List<LogEntry> listCachedEntries(long firstIndex) {
    List<LogEntry> entries = new ArrayList<>();
    long sizeBytes = 0;
    for (long index = firstIndex; index <= log.getLastIndex() && sizeBytes < STEP_BYTES; index++) {
      LogEntry entry = Objects.requireNonNull(log.findCachedEntry(index));
      entries.add(entry);
      sizeBytes += RaftLog.getSizeBytes(entry);
    }
    return entries;
  }

  private void applyEntries(CopyEditor editor, long previousIndex, List<LogEntry> entries) {
    if (storedState.isClosed()) {
      editor.close();
      return;
    }
    if (entries.isEmpty()) {
      throw new IllegalStateException(
          "the log lacks entry "
              + (previousIndex + 1)
              + " of the retained copy of group "
              + groupId);
    }
    List<SkippedSplit> splits = new ArrayList<>(listSkippedSplits());
    for (LogEntry entry : entries) {
      if (entry.type() == EntryTypes.COMMAND) {
        splits.addAll(editor.applyCommand(entry.payload(), entry.term()));
      }
    }
    long appliedIndex = previousIndex + entries.size();
    storedState.writeRetainedCopy(
        editor.takeCheckpoint(),
        storedState.getRanges(),
        new RetainedCopy(appliedIndex, 0, splits),
        () -> {
          editor.onCheckpointWritten();
          readEntries(editor, appliedIndex);
        });
  }

  private List<SkippedSplit> listSkippedSplits() {
    return Objects.requireNonNull(storedState.getRecord().retainedCopy()).splits();
  }

  private void splitCopy(CopyEditor editor, long appliedIndex) {
    List<SkippedSplit> splits = listSkippedSplits();
    List<CopyEditor.Part> parts = editor.splitByMap(splits);
    long timestamp = Math.max(1, editor.getMaxTimestamp(splits));
    List<ReplicaRecord> records =
        parts.stream()
            .map(
                part ->
                    ReplicaRecord.createEmpty(part.groupId())
                        .withPartialState(
                            part.ranges(),
                            new RetainedCopy(0, Math.max(1, part.timestamp()), splits)))
            .toList();
    StoreBatch changes = editor.takeCheckpoint();
    // Protects the parts until their replicas claim them.
    context.rangeClaims.setClaim(this, storedState.getRanges());
    storedState.writeRetainedCopy(
        writer -> {
          changes.writeTo(writer);
          parts.forEach(part -> part.state().writeTo(writer));
          records.forEach(record -> record.writeTo(writer));
        },
        editor.getKeyRanges(),
        new RetainedCopy(appliedIndex, timestamp, splits),
        editor::close);
    context.store.flush(() -> listener.onForksDurable(records, this::finishSplit));
  }

  private void finishSplit() {
    context.rangeClaims.releaseClaim(this);
    isRunning = false;
  }
}
