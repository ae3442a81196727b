package io.probekv.core.shard;

import io.probekv.core.replication.CopyEditor;
import io.probekv.core.shard.environment.ShardEnvironment;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardState;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.List;

/** Edits the stored state of a shard that has no {@link Shard}. */
record ShardCopyEditor(ShardState state, ShardEnvironment environment) implements CopyEditor {
  @Override
  public List<SkippedSplit> applyCommand(byte[] entry, long term) {
    List<SkippedSplit> splits = new ArrayList<>();
    for (ShardCommand command : ShardCommand.Batch.decodeEntry(entry).commands()) {
      // Only the map proves that a split has committed.
      if (command instanceof ShardCommand.Split split) {
        splits.add(new SkippedSplit(split.splitSlot(), state.getMaxTimestamp()));
      } else if (!isContradicted(command)) {
        state.applyCommand(command, term, environment.loop.readMonotonicMicros());
      }
    }
    return splits;
  }

  /** After an accepted loss, the log may contradict an outcome that was applied ahead of it. */
  private boolean isContradicted(ShardCommand command) {
    return command instanceof ShardCommand.Outcome outcome
        && state.getTransactions().contradictsEarlyOutcome(outcome);
  }

  @Override
  public List<Part> splitByMap(List<SkippedSplit> splits) {
    List<Part> parts = new ArrayList<>();
    while (true) {
      int endSlot = state.getEndSlot();
      ShardInfo owner = environment.router.getClusterMap().findShard(endSlot - 1);
      if (owner.firstSlot() <= state.getFirstSlot()) {
        return parts;
      }
      abortPreparesFrom(owner.firstSlot());
      parts.add(
          new Part(
              owner.id(),
              ShardState.getKeyRanges(owner.id(), owner.firstSlot(), endSlot),
              getMaxTimestamp(splits),
              state.applySplit(new ShardCommand.Split(owner.firstSlot(), owner.id()))));
    }
  }

  /** A shard must not commit writes to the keys of another. */
  private void abortPreparesFrom(int firstSlot) {
    for (ShardCommand.Prepare prepare : state.getTransactions().listPrepares()) {
      if (state.getTransactions().isUndecided(prepare.txnId())
          && prepare.writes().stream().anyMatch(write -> write.key().getSlot() >= firstSlot)) {
        state.applyCommand(new ShardCommand.Outcome(prepare.txnId(), ShardMessage.ABORTED), 0, 0);
      }
    }
  }

  @Override
  public StoreBatch takeCheckpoint() {
    return state.takeCheckpoint();
  }

  @Override
  public void onCheckpointWritten() {
    state.onCheckpointWritten();
  }

  @Override
  public List<KeyRange> getKeyRanges() {
    return state.getKeyRanges();
  }

  @Override
  public long getMaxTimestamp(List<SkippedSplit> splits) {
    return splits.stream()
        .filter(split -> split.splitSlot() < state.getEndSlot())
        .mapToLong(SkippedSplit::timestamp)
        .reduce(state.getMaxTimestamp(), Math::min);
  }

  @Override
  public void close() {
    state.getData().close();
  }
}
