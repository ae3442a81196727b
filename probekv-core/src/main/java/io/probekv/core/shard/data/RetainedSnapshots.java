package io.probekv.core.shard.data;

import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.snapshot.CopyBudget;
import io.probekv.core.snapshot.SnapshotLayers;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoreWriter;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Since;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One replica's {@link RetainedSnapshot}s, and their private values. Until a snapshot has a layer,
 * the checkpoint that first changes one of its keys also stores the earlier value here. So the
 * store alone has the snapshot, through restarts and moves.
 */
public final class RetainedSnapshots {
  /**
   * Each snapshot without a layer costs a store lookup for each of its keys that a checkpoint
   * writes.
   */
  public static final int MAX_COUNT = 16;

  /** Includes the snapshots whose scans may have ended. */
  public static final int MAX_TOTAL_COUNT = 4 * MAX_COUNT;

  /** The slot ranges of one snapshot, each with its own entry. The last covers the whole shard. */
  public static final int MAX_RANGE_COUNT = 16;

  /** Bounds how long a split occupies the store's writer with one snapshot. */
  private static final long MAX_FORKED_BYTES = 128 << 20;

  /**
   * A layer costs a range deletion and stamps, which a scan that sees fewer writes avoids. The
   * count is divided among the open scans, so that their private values do not grow with their
   * number.
   */
  public static final int MIN_LAYER_WRITE_COUNT = 1024;

  private static final Codec<Metadata> CODEC = Codec.of(Metadata.class);

  /** {@code layeredIds} are those of the snapshots that have a layer. */
  private record Metadata(
      List<RetainedSnapshot> snapshots,
      long[] storedBytes,
      @Since(ClusterVersions.FOURTH) List<Long> layeredIds) {
    static Metadata fromEntries(List<Entry> entries) {
      return new Metadata(
          entries.stream().map(entry -> entry.snapshot).toList(),
          entries.stream().mapToLong(entry -> entry.storedBytes.get()).toArray(),
          entries.stream()
              .filter(entry -> entry.hasLayer)
              .map(entry -> entry.snapshot.id())
              .toList());
    }
  }

  /**
   * An earlier value that awaits a checkpoint.
   *
   * @param value null for the value that the store has before that checkpoint
   * @param replacesStored whether it also holds if an earlier checkpoint has stored one
   */
  private record PendingValue(byte @Nullable [] value, boolean replacesStored) {}

  private static final class Entry {
    RetainedSnapshot snapshot;
    Map<Key, PendingValue> pendingValues = new HashMap<>();

    /** The store's writer adds to it. */
    AtomicLong storedBytes = new AtomicLong();

    /** The store's writer sets it if the disk has no space for a value. A fork shares it. */
    AtomicBoolean lacksValues = new AtomicBoolean();

    /** Whether the layer at its timestamp has the values that further writes replace. */
    boolean hasLayer;

    /** The writes to its slots since it last asked for a layer. It is not stored. */
    int writeCount;

    /** At most the time since the last logged renewal. It is not stored. */
    long leaseAgeMs;

    /** The last one that this replica received. No leader may have received it. */
    ShardMessage.@Nullable SetSnapshotLease lastLease;

    Entry(RetainedSnapshot snapshot) {
      this.snapshot = snapshot;
    }

    /** Returns a copy with {@code part} of the snapshot, which the store's writer may read. */
    Entry copyEntry(RetainedSnapshot part, Map<Key, PendingValue> values) {
      Entry copy = new Entry(part);
      copy.pendingValues = values;
      copy.lacksValues = lacksValues;
      copy.hasLayer = hasLayer;
      return copy;
    }
  }

  private final Store store;
  private final int shardId;
  private final String directory;
  private final List<Entry> entries = new ArrayList<>();
  private final List<KeyRange> droppedRanges = new ArrayList<>();
  private LongPredicate isLayerLost = timestamp -> false;
  private boolean hasStoredMetadata;

  /** False only if every entry has a layer. */
  private boolean recordsWrites = true;

  /** Opens the snapshots in the metadata directory {@code directory} of a shard. */
  public RetainedSnapshots(Store store, int shardId, String directory) {
    this.store = store;
    this.shardId = shardId;
    this.directory = directory;
    byte[] bytes = store.get(encodeMetadataKey(shardId));
    hasStoredMetadata = bytes != null;
    if (bytes != null) {
      Metadata metadata = CODEC.decode(bytes);
      for (RetainedSnapshot snapshot : metadata.snapshots()) {
        Entry entry = new Entry(snapshot);
        entry.storedBytes.set(metadata.storedBytes()[entries.size()]);
        entry.hasLayer = metadata.layeredIds().contains(snapshot.id());
        entries.add(entry);
      }
    }
  }

  /** Drops the snapshots whose layer {@code layers} lacks, now and after each later loss. */
  void attachLayers(SnapshotLayers layers) {
    isLayerLost = layers::isLost;
    dropSnapshotsIf(entry -> entry.hasLayer && !layers.hasScanLayer(entry.snapshot.timestamp()));
  }

  /** Drops the snapshots for whose values a checkpoint had no disk space. */
  void dropLostSnapshots() {
    dropSnapshotsIf(this::isLost);
  }

  private void dropSnapshotsIf(Predicate<Entry> condition) {
    entries.stream().filter(condition).toList().forEach(entry -> dropSnapshot(entry.snapshot.id()));
  }

  private boolean isLost(Entry entry) {
    return entry.lacksValues.get()
        || (entry.hasLayer && isLayerLost.test(entry.snapshot.timestamp()));
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  public List<RetainedSnapshot> listSnapshots() {
    return entries.stream().map(entry -> entry.snapshot).toList();
  }

  /** Returns {@code cutoff}, or an earlier one that expires no value of any snapshot. */
  public ExpiryCutoff limitCutoff(ExpiryCutoff cutoff) {
    ExpiryCutoff earliest = cutoff;
    for (Entry entry : entries) {
      if (entry.snapshot.timestamp() < earliest.timestamp()) {
        earliest = Objects.requireNonNullElse(entry.snapshot.cutoff(), ExpiryCutoff.INITIAL);
      }
    }
    return earliest;
  }

  /** Returns those slots of a complete snapshot at {@code timestamp}, or null. */
  public @Nullable RetainedSnapshot findSnapshot(long timestamp, int firstSlot, int endSlot) {
    for (Entry entry : entries) {
      RetainedSnapshot snapshot = entry.snapshot;
      if (snapshot.canServe(timestamp, firstSlot, endSlot)) {
        return snapshot.limitSlots(firstSlot, endSlot);
      }
    }
    return null;
  }

  /** Returns whether {@link #findSnapshot} could return a snapshot of the lease {@code leaseId}. */
  public boolean hasSnapshot(long leaseId, long timestamp, int firstSlot, int endSlot) {
    return entries.stream()
        .anyMatch(
            entry ->
                entry.snapshot.leaseId() == leaseId
                    && entry.snapshot.canServe(timestamp, firstSlot, endSlot));
  }

  /** Returns null if {@code snapshot} has been dropped. */
  @Nullable EarlierValues findPrivateValues(RetainedSnapshot snapshot) {
    return findEntry(snapshot.id()) == null ? null : getValues(shardId, snapshot);
  }

  boolean hasLayer(RetainedSnapshot snapshot) {
    return Objects.requireNonNull(findEntry(snapshot.id())).hasLayer;
  }

  /** Returns whether any snapshot reads the layer at {@code timestamp} as its own. */
  boolean usesLayer(long timestamp) {
    return entries.stream()
        .anyMatch(entry -> entry.hasLayer && entry.snapshot.timestamp() == timestamp);
  }

  /** Keeps the values that are replaced from now on. */
  public void startSnapshot(RetainedSnapshot snapshot) {
    if (entries.size() < MAX_TOTAL_COUNT * MAX_RANGE_COUNT) {
      entries.add(new Entry(snapshot));
      recordsWrites = true;
    }
  }

  /** Adds the {@code values} of the {@code keys} that may have changed before its start. */
  public void completeSnapshot(
      RetainedSnapshot snapshot, List<Key> keys, List<byte @Nullable []> values) {
    Entry entry = findEntry(snapshot.id());
    if (entry != null) {
      entry.snapshot = snapshot;
      for (int i = 0; i < keys.size(); i++) {
        entry.pendingValues.put(keys.get(i), new PendingValue(encodeValue(values.get(i)), true));
      }
    }
  }

  public void advanceLeaseAges(long elapsedMs) {
    for (Entry entry : entries) {
      entry.leaseAgeMs += elapsedMs;
    }
  }

  public void recordLease(ShardMessage.SetSnapshotLease lease) {
    for (Entry entry : entries) {
      if (entry.snapshot.matchesLease(lease)) {
        entry.lastLease = lease;
      }
    }
  }

  public ShardMessage.@Nullable SetSnapshotLease getLastLease(long id) {
    return Objects.requireNonNull(findEntry(id)).lastLease;
  }

  public void resetLeaseAge(long id) {
    Entry entry = findEntry(id);
    if (entry != null) {
      entry.leaseAgeMs = 0;
    }
  }

  public long getLeaseAgeMs(long id) {
    return Objects.requireNonNull(findEntry(id)).leaseAgeMs;
  }

  public void dropSnapshot(long id) {
    Entry entry = findEntry(id);
    if (entry != null) {
      entries.remove(entry);
      droppedRanges.add(getRange(shardId, entry.snapshot));
    }
  }

  /** Drops the oldest snapshot if all exceed {@code maxBytes}, and returns whether it did. */
  boolean trimSnapshots(long maxBytes) {
    if (entries.isEmpty()
        || entries.stream().mapToLong(entry -> entry.storedBytes.get()).sum() <= maxBytes) {
      return false;
    }
    dropSnapshot(entries.get(0).snapshot.id());
    return true;
  }

  /** Drops the oldest snapshot that has a layer, and returns whether there was one. */
  boolean tryDropLayeredSnapshot() {
    Optional<Entry> oldest = entries.stream().filter(entry -> entry.hasLayer).findFirst();
    oldest.ifPresent(entry -> dropSnapshot(entry.snapshot.id()));
    return oldest.isPresent();
  }

  /** Returns false if {@link #recordWrite} would have no effect. */
  boolean recordsWrites() {
    return recordsWrites;
  }

  /**
   * Precedes a write of {@code key}. {@code newest} may be null if the store has its value.
   *
   * @param tryAddLayer returns whether the layer at a timestamp has what all later writes replace
   */
  void recordWrite(Key key, @Nullable TableEntry newest, LongPredicate tryAddLayer) {
    PendingValue value = null;
    recordsWrites = false;
    for (Entry entry : entries) {
      if (!entry.hasLayer && entry.snapshot.hasSlot(key.getSlot())) {
        if (!entry.pendingValues.containsKey(key)) {
          if (value == null) {
            value =
                new PendingValue(newest == null ? null : encodeValue(newest.copyStored()), false);
          }
          entry.pendingValues.put(key, value);
        }
        if (++entry.writeCount * entries.size() >= MIN_LAYER_WRITE_COUNT) {
          entry.writeCount = 0;
          entry.hasLayer = tryAddLayer.test(entry.snapshot.timestamp());
        }
      }
      recordsWrites |= !entry.hasLayer;
    }
  }

  /** Returns the changes since the last checkpoint, for the same batch as the changed keys. */
  StoreBatch takeCheckpoint() {
    List<KeyRange> deletedRanges = List.copyOf(droppedRanges);
    droppedRanges.clear();
    List<Entry> copies = new ArrayList<>();
    for (Entry entry : entries) {
      Entry copy = entry.copyEntry(entry.snapshot, entry.pendingValues);
      copy.storedBytes = entry.storedBytes;
      copies.add(copy);
      entry.pendingValues = new HashMap<>();
    }
    boolean needsMetadata = hasStoredMetadata || !entries.isEmpty();
    hasStoredMetadata = !entries.isEmpty();
    return writer -> {
      deletedRanges.forEach(range -> store.deleteIfPresent(writer, range));
      if (needsMetadata) {
        CopyBudget budget = new CopyBudget(store);
        copies.forEach(copy -> writePendingValues(writer, shardId, copy, budget));
        writeMetadata(writer, shardId, copies);
      }
    };
  }

  /**
   * Removes the slots from {@code splitSlot} on. Returns the stored state of the shard that takes
   * them, for the same batch as the next checkpoint.
   */
  public StoreBatch forkState(int splitSlot, int childShardId) {
    List<Entry> forks = new ArrayList<>();
    for (Entry entry : List.copyOf(entries)) {
      if (entry.snapshot.endSlot() > splitSlot && entry.snapshot.cutoff() != null) {
        forks.add(
            entry.copyEntry(
                entry.snapshot.limitSlots(splitSlot, Key.SLOT_COUNT),
                new HashMap<>(entry.pendingValues)));
      }
      entry.snapshot = entry.snapshot.limitSlots(0, splitSlot);
      if (entry.snapshot.firstSlot() >= splitSlot) {
        dropSnapshot(entry.snapshot.id());
      }
    }
    return writer -> {
      CopyBudget budget = new CopyBudget(store);
      List<Entry> keptForks = new ArrayList<>();
      for (Entry fork : forks) {
        if (tryCopyStoredValues(writer, childShardId, fork, budget)) {
          writePendingValues(writer, childShardId, fork, budget);
          keptForks.add(fork);
        } else {
          writer.deleteRange(getRange(childShardId, fork.snapshot));
        }
      }
      writeMetadata(writer, childShardId, keptForks);
    };
  }

  /** Runs on the store's writer. */
  private void writePendingValues(
      StoreWriter writer, int targetShardId, Entry entry, CopyBudget budget) {
    EarlierValues.Stored source = getValues(shardId, entry.snapshot);
    EarlierValues.Stored target = getValues(targetShardId, entry.snapshot);
    for (Map.Entry<Key, PendingValue> change : new TreeMap<>(entry.pendingValues).entrySet()) {
      if (isLost(entry)) {
        return;
      }
      byte[] storeKey = StoreKeys.encodeDataKey(change.getKey());
      PendingValue pending = change.getValue();
      if (entry.snapshot.hasSlot(change.getKey().getSlot())
          && (pending.replacesStored() || store.get(source.encodeKey(storeKey)) == null)) {
        byte[] value = pending.value() != null ? pending.value() : encodeValue(store.get(storeKey));
        if (!tryPutValue(writer, entry, target.encodeKey(storeKey), value, budget)) {
          entry.lacksValues.set(true);
        }
      }
    }
  }

  /** Runs on the store's writer, and returns false if the values exceed a limit. */
  private boolean tryCopyStoredValues(
      StoreWriter writer, int targetShardId, Entry fork, CopyBudget budget) {
    RetainedSnapshot snapshot = fork.snapshot;
    EarlierValues.Stored target = getValues(targetShardId, snapshot);
    fork.storedBytes.set(0);
    try (StoreView view = store.openView()) {
      KeyRange range = StoreKeys.getDataRange(snapshot.firstSlot(), snapshot.endSlot());
      while (!range.isEmpty()) {
        EarlierValues.Window window =
            getValues(shardId, snapshot).readWindow(view, range, false, Integer.MAX_VALUE);
        for (Map.Entry<byte[], byte[]> entry : window.values().entrySet()) {
          if (!tryPutValue(writer, fork, target.encodeKey(entry.getKey()), entry.getValue(), budget)
              || fork.storedBytes.get() > MAX_FORKED_BYTES) {
            return false;
          }
        }
        range = range.withMinStart(window.range().end());
      }
    }
    return true;
  }

  private static boolean tryPutValue(
      StoreWriter writer, Entry entry, byte[] key, byte[] value, CopyBudget budget) {
    if (!budget.tryCharge(key.length + value.length)) {
      return false;
    }
    // It stays right if a crash makes the replica replay its log.
    writer.putSeparately(key, value);
    entry.storedBytes.addAndGet(key.length + value.length);
    return true;
  }

  /** Follows the values of {@code writtenEntries} and of the layers, and omits the lost ones. */
  private void writeMetadata(StoreWriter writer, int targetShardId, List<Entry> writtenEntries) {
    List<Entry> keptEntries = new ArrayList<>();
    for (Entry entry : writtenEntries) {
      if (isLost(entry)) {
        writer.deleteRange(getRange(targetShardId, entry.snapshot));
      } else {
        keptEntries.add(entry);
      }
    }
    if (keptEntries.isEmpty()) {
      writer.delete(encodeMetadataKey(targetShardId));
    } else {
      writer.put(encodeMetadataKey(targetShardId), CODEC.encode(Metadata.fromEntries(keptEntries)));
    }
  }

  private static byte[] encodeValue(byte @Nullable [] stored) {
    return Objects.requireNonNullElse(StoredValues.removeStamp(stored), EarlierValues.ABSENT);
  }

  private @Nullable Entry findEntry(long id) {
    return entries.stream().filter(entry -> entry.snapshot.id() == id).findAny().orElse(null);
  }

  private byte[] encodeMetadataKey(int ownerShardId) {
    return StoreKeys.encodeMetadataKey(ownerShardId, directory + "/state");
  }

  private KeyRange getRange(int ownerShardId, RetainedSnapshot snapshot) {
    return StoreKeys.getMetadataRange(
        ownerShardId, directory + "/" + Long.toHexString(snapshot.id()));
  }

  private EarlierValues.Stored getValues(int ownerShardId, RetainedSnapshot snapshot) {
    return new EarlierValues.Stored(
        getRange(ownerShardId, snapshot).start(), StoreKeys.MAIN_PARTITION);
  }
}
