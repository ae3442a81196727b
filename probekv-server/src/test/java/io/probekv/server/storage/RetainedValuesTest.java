package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.shard.data.KeyLoader;
import io.probekv.core.shard.data.PinnedSnapshot;
import io.probekv.core.shard.data.ReplacedValues;
import io.probekv.core.shard.data.RetainedSnapshot;
import io.probekv.core.shard.data.RetainedSnapshots;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.shard.data.ValueTable;
import io.probekv.core.snapshot.SnapshotLayers;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A small checkpoint can make a retained snapshot copy any amount of stored values. */
class RetainedValuesTest {
  private static final byte[] VALUE =
      StoredValues.encodeValue(new byte[1 << 20], StoredValues.NO_EXPIRY, ValueKind.PLAIN);
  private static final RetainedSnapshot SNAPSHOT =
      new RetainedSnapshot(1, 1, 0, Key.SLOT_COUNT, ExpiryCutoff.INITIAL, List.of(), 0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesAreWrittenBeforeTheirBatchEnds(boolean isCached, @TempDir Path directory)
      throws Exception {
    try (StorageFixture fixture = new StorageFixture(directory.resolve("data"), directory)) {
      Store store = fixture.store;
      RetainedSnapshots snapshots = new RetainedSnapshots(store, 1, "scan");
      ShardData data = createData(store, snapshots);
      snapshots.startSnapshot(SNAPSHOT);
      List<Key> keys = IntStream.range(0, 40).mapToObj(i -> Key.of("key" + i)).toList();
      for (Key key : keys) {
        fixture.awaitCallback(
            onWritten ->
                store.write(writer -> writer.put(StoreKeys.encodeDataKey(key), VALUE), onWritten));
        if (isCached) {
          data.readLatest(key);
        }
        data.putValue(key, null, 2, false);
      }
      StoreBatch checkpoint = data.takeCheckpoint();
      List<byte[]> copiedKeys = new ArrayList<>();
      StoreBatch observedCheckpoint =
          writer -> {
            checkpoint.writeTo(writer);
            try (StoreView view = store.openView()) {
              view.scan(StoreKeys.getMetadataRange(1, "scan"), (key, value) -> copiedKeys.add(key));
            }
          };

      fixture.awaitCallback(onWritten -> store.write(observedCheckpoint, onWritten));

      assertThat(copiedKeys).hasSizeGreaterThan(30);
      PinnedSnapshot pinned = data.getReplacedValues().pinRetained(SNAPSHOT);
      assertThat(keys).allMatch(key -> pinned.readEntry(key) != null);
      pinned.close();
      assertThat(keys).allMatch(key -> store.get(StoreKeys.encodeDataKey(key)) == null);
    }
  }

  /** A checkpoint between a snapshot's start and completion stores values that are too late. */
  @Test
  void splitPrefersCompletedValuesToStoredCopies(@TempDir Path directory) throws Exception {
    try (StorageFixture fixture = new StorageFixture(directory.resolve("data"), directory)) {
      Store store = fixture.store;
      RetainedSnapshots snapshots = new RetainedSnapshots(store, 1, "scan");
      ShardData data = createData(store, snapshots);
      List<Key> keys =
          IntStream.range(0, 20)
              .mapToObj(i -> Key.of("key" + i))
              .filter(key -> key.getSlot() > 0)
              .toList();
      snapshots.startSnapshot(new RetainedSnapshot(1, 1, 0, Key.SLOT_COUNT, null, List.of(), 0));
      for (Key key : keys) {
        writeBatch(fixture, writer -> writer.put(StoreKeys.encodeDataKey(key), VALUE));
        data.putValue(key, null, 3, false);
      }
      writeBatch(fixture, data.takeCheckpoint());
      byte[] snapshotValue = {42};
      byte[] storedValue =
          StoredValues.encodeValue(snapshotValue, StoredValues.NO_EXPIRY, ValueKind.PLAIN);
      snapshots.completeSnapshot(SNAPSHOT, keys, Collections.nCopies(keys.size(), storedValue));

      writeBatch(fixture, snapshots.forkState(1, 2));

      RetainedSnapshots child = new RetainedSnapshots(store, 2, "scan");
      PinnedSnapshot pinned =
          createData(store, child)
              .getReplacedValues()
              .pinRetained(child.findSnapshot(1, 1, Key.SLOT_COUNT));
      List<Key> wrongKeys =
          keys.stream()
              .filter(key -> !Arrays.equals(pinned.readEntry(key).value(), snapshotValue))
              .toList();
      pinned.close();
      assertThat(wrongKeys).isEmpty();
    }
  }

  private static ShardData createData(Store store, RetainedSnapshots snapshots) {
    KeyLoader loader =
        new KeyLoader(store, new ValueTable(64 << 20), new SimpleMeterRegistry(), () -> 0);
    return new ShardData(
        loader,
        loader.getStore(),
        0,
        ExpiryCutoff.INITIAL,
        new ReplacedValues(store, snapshots, new SnapshotLayers(store, store, 1, 0), () -> false));
  }

  private static void writeBatch(StorageFixture fixture, StoreBatch batch) throws Exception {
    fixture.awaitCallback(onWritten -> fixture.store.write(batch, onWritten));
  }
}
