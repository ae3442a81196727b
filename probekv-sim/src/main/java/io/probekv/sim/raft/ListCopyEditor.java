package io.probekv.sim.raft;

import io.probekv.core.replication.CopyEditor;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import java.util.List;

/** Applies a log to the stored state of {@code machine}, which keeps all of its slots. */
record ListCopyEditor(ListStateMachine machine) implements CopyEditor {
  @Override
  public List<SkippedSplit> applyCommand(byte[] command, long term) {
    machine.appendValue(command);
    return List.of();
  }

  @Override
  public List<Part> splitByMap(List<SkippedSplit> splits) {
    return List.of();
  }

  @Override
  public StoreBatch takeCheckpoint() {
    return machine.takeCheckpoint();
  }

  @Override
  public void onCheckpointWritten() {}

  @Override
  public List<KeyRange> getKeyRanges() {
    return machine.getKeyRanges();
  }

  @Override
  public long getMaxTimestamp(List<SkippedSplit> splits) {
    return 1;
  }

  @Override
  public void close() {}
}
