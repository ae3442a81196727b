package io.probekv.core.shard.state;

import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.control.ChangeBatch;
import io.probekv.protocol.wire.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;

/** The primary's writes that a standby's replica has logged, and that no round has applied yet. */
final class StagedChanges {
  /**
   * The writes of {@code changes} that follow {@code afterPosition}; an earlier batch has the rest.
   */
  record Batch(long afterPosition, ChangeBatch changes) {
    static final Codec<Batch> CODEC = Codec.of(Batch.class);
  }

  /** A position in one batch, for the merge of all. */
  private static final class MergeInput {
    final long[] positions;
    final WriteCursor cursor = new WriteCursor();
    int index;

    MergeInput(ChangeBatch changes, int index) {
      positions = changes.positions();
      this.index = index;
      cursor.moveTo(changes.writes(), index);
    }

    long getPosition() {
      return positions[index];
    }
  }

  private final int shardId;
  private final String directory;
  private final List<Batch> batches = new ArrayList<>();

  /** The batches that the store has, once the last checkpoint is written. */
  private List<Batch> storedBatches = List.of();

  /** For each partition, the position up to which this shard has had every write. */
  private long[] lastPositions = {};

  StagedChanges(int shardId, String directory) {
    this.shardId = shardId;
    this.directory = directory;
  }

  void loadBatches(Store store, long[] storedPositions) {
    lastPositions = storedPositions;
    try (StoreView view = store.openView()) {
      view.scan(
          StoreKeys.getMetadataRange(shardId, directory),
          (key, value) -> batches.add(Batch.CODEC.decode(value)));
    }
    storedBatches = List.copyOf(batches);
  }

  long[] copyLastPositions() {
    return lastPositions.clone();
  }

  void addBatch(ChangeBatch changes) {
    int index = changes.partitionIndex();
    if (index >= lastPositions.length) {
      lastPositions = Arrays.copyOf(lastPositions, index + 1);
    }
    if (changes.getLastPosition() > lastPositions[index]) {
      batches.add(new Batch(lastPositions[index], changes));
      lastPositions[index] = changes.getLastPosition();
    }
  }

  /**
   * Passes the writes after {@code afterTimestamp} and up to {@code endTimestamp} to {@code sink},
   * in the order of their commits.
   */
  void takeWrites(long afterTimestamp, long endTimestamp, Consumer<WriteCursor> sink) {
    long endPosition = ChangeBatch.toLastPosition(endTimestamp);
    PriorityQueue<MergeInput> inputs =
        new PriorityQueue<>(Comparator.comparingLong(MergeInput::getPosition));
    for (Batch batch : batches) {
      long afterPosition =
          Math.max(batch.afterPosition(), ChangeBatch.toLastPosition(afterTimestamp));
      long[] positions = batch.changes().positions();
      int index = 0;
      while (index < positions.length && positions[index] <= afterPosition) {
        index++;
      }
      if (index < positions.length) {
        inputs.add(new MergeInput(batch.changes(), index));
      }
    }
    while (!inputs.isEmpty() && inputs.element().getPosition() <= endPosition) {
      MergeInput input = inputs.remove();
      sink.accept(input.cursor);
      input.index++;
      if (input.cursor.next()) {
        inputs.add(input);
      }
    }
    batches.removeIf(batch -> batch.changes().getLastPosition() <= endPosition);
  }

  void clear() {
    batches.clear();
    lastPositions = new long[0];
  }

  StoreBatch forkState(int childShardId) {
    return createWrites(childShardId, List.copyOf(batches), List.of());
  }

  /** Most batches are applied between two checkpoints, and so are never stored. */
  StoreBatch takeCheckpoint() {
    List<Batch> added = subtractBatches(batches, storedBatches);
    List<Batch> removed = subtractBatches(storedBatches, batches);
    storedBatches = List.copyOf(batches);
    return createWrites(shardId, added, removed);
  }

  private static List<Batch> subtractBatches(List<Batch> all, List<Batch> excluded) {
    Set<Batch> excludedSet = Collections.newSetFromMap(new IdentityHashMap<>());
    excludedSet.addAll(excluded);
    return all.stream().filter(batch -> !excludedSet.contains(batch)).toList();
  }

  private StoreBatch createWrites(int ownerShardId, List<Batch> added, List<Batch> removed) {
    return writer -> {
      removed.forEach(batch -> writer.delete(encodeKey(ownerShardId, batch)));
      added.forEach(batch -> writer.put(encodeKey(ownerShardId, batch), Batch.CODEC.encode(batch)));
    };
  }

  private byte[] encodeKey(int ownerShardId, Batch batch) {
    ChangeBatch changes = batch.changes();
    return StoreKeys.encodeMetadataKey(
        ownerShardId, directory + "/" + changes.partitionIndex() + "-" + changes.getLastPosition());
  }
}
