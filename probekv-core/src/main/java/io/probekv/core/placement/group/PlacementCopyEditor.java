package io.probekv.core.placement.group;

import io.probekv.core.replication.CopyEditor;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import java.util.List;

/** Edits a stored state of the placement group. Its timestamp is the map's version. */
public final class PlacementCopyEditor implements CopyEditor {
  private PlacementGroup.State state;

  public PlacementCopyEditor(Store store) {
    state = PlacementGroup.readState(store);
  }

  @Override
  public List<SkippedSplit> applyCommand(byte[] command, long term) {
    state = PlacementGroup.computeNextState(state, PlacementGroup.COMMAND_CODEC.decode(command));
    return List.of();
  }

  @Override
  public List<Part> splitByMap(List<SkippedSplit> splits) {
    return List.of();
  }

  @Override
  public StoreBatch takeCheckpoint() {
    return PlacementGroup.createBatch(state);
  }

  @Override
  public void onCheckpointWritten() {}

  @Override
  public List<KeyRange> getKeyRanges() {
    return PlacementGroup.KEY_RANGES;
  }

  @Override
  public long getMaxTimestamp(List<SkippedSplit> splits) {
    return state.map().version();
  }

  @Override
  public void close() {}
}
