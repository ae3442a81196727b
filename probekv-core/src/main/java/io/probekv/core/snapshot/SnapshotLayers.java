package io.probekv.core.snapshot;

import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.expiry.PartitionTable;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreWriter;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.snapshot.SnapshotCatalog;
import io.probekv.protocol.wire.Codec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One replica's catalog of named snapshots, and the {@link Layer}s of those and of scans. */
public final class SnapshotLayers {
  /** A replica without a free partition stops applying its log, so the leader leaves a reserve. */
  public static final int MIN_FREE_PARTITIONS = 4;

  /** Leaves partitions for some named snapshots, each of which would otherwise drop a scan. */
  private static final int MIN_FREE_PARTITIONS_FOR_SCAN = 3 * MIN_FREE_PARTITIONS;

  private static final int PARTITION_COUNT =
      StoreKeys.ALL_PARTITION_COUNT - StoreKeys.FIRST_LAYER_PARTITION;

  /** The longest decimal counter with its header and stamp fits in this. */
  private static final int MAX_COUNTER_BYTES = 64;

  private static final Codec<State> CODEC = Codec.of(State.class);

  private record State(SnapshotCatalog catalog, List<Layer> layers) {
    /** Release 1.1.0 must receive no other state. */
    boolean isInitial() {
      return catalog.version() == 0 && layers.isEmpty();
    }
  }

  /** The store's writer sets the results, and may repeat that while the disk is full. */
  private static final class Checkpoint {
    long deletedMask;
    long[] addedBytes = new long[StoreKeys.ALL_PARTITION_COUNT];
    @Nullable PartitionMover mover;
    @Nullable PartitionMover nextMover;
  }

  /** Writes the values of one checkpoint within a bound on memory, and one on disk space. */
  private final class BoundedOutput implements LayerWriter.Output {
    private final StoreWriter writer;
    private final CopyBudget budget = new CopyBudget(store);
    private @Nullable State storedState;
    private long reservedMask;

    BoundedOutput(StoreWriter writer) {
      this.writer = writer;
    }

    @Override
    public boolean tryPutValue(Layer layer, byte[] layerKey, byte[] value, boolean isStored) {
      // A late add may change a counter, and a replay of the log must not repeat that.
      if (value.length <= MAX_COUNTER_BYTES || StoredValues.getKind(value).isStriped()) {
        writer.put(layerKey, value);
        return true;
      }
      if (isLost(layer.timestamp()) || !budget.tryCharge(layerKey.length + value.length)) {
        lostTimestamp.accumulateAndGet(layer.timestamp(), Math::max);
        return false;
      }
      if (isStored) {
        reservePartition(layer);
        // It is the key's oldest value in this checkpoint, so it stays right if a crash makes the
        // replica replay its log.
        writer.putSeparately(layerKey, value);
      } else {
        writer.put(layerKey, value);
      }
      return true;
    }

    /**
     * A crash can leave the separate puts without their checkpoint. So unless the stored state
     * lists the layer, it first gets a dropped one in that partition, which no snapshot reads.
     */
    private void reservePartition(Layer layer) {
      if (hasPartition(reservedMask, layer)) {
        return;
      }
      reservedMask |= 1L << layer.partition();
      State state = storedState != null ? storedState : readState();
      if (state.layers().stream().noneMatch(layer::isSameLayer)) {
        List<Layer> reserved = new ArrayList<>(state.layers());
        reserved.removeIf(other -> other.partition() == layer.partition());
        reserved.add(0, Layer.createReservation(layer.partition()));
        state = new State(state.catalog(), reserved);
        writer.putSeparately(encodeStateKey(shardId), CODEC.encode(state));
      }
      storedState = state;
    }
  }

  private final Store store;
  private final Store rawStore;
  private final int shardId;
  private SnapshotCatalog catalog;

  /** In the order of their timestamps. */
  private final List<Layer> layers = new ArrayList<>();

  /** By first slot, the layers of the shards that have split off since the last checkpoint. */
  private NavigableMap<Integer, List<Layer>> forkedLayers = new TreeMap<>();

  private long maxTimestamp;

  /** That of the newest kept layer before {@link #maxTimestamp}. */
  private long passedTimestamp = StoredValues.NO_STAMP;

  /**
   * The layers up to this one lack values, for which the disk had no space. The store's writer
   * raises it before any view shows that checkpoint, which stores them as dropped.
   */
  private final AtomicLong lostTimestamp = new AtomicLong(StoredValues.NO_STAMP);

  private long nextTimestamp = Long.MAX_VALUE;
  private KeyChanges changes;
  private boolean hasLateChange;
  private boolean hasUnstoredState;
  private @Nullable PartitionMover mover;

  /** The partitions whose values have been moved, and that await their deletion. */
  private long movedMask;

  private @Nullable Checkpoint checkpoint;

  /**
   * @param store merges the expiry partitions of {@code rawStore}
   * @param maxTimestamp the latest that the replica has applied
   */
  public SnapshotLayers(Store store, Store rawStore, int shardId, long maxTimestamp) {
    this.store = store;
    this.rawStore = rawStore;
    this.shardId = shardId;
    this.maxTimestamp = maxTimestamp;
    State state = readState();
    catalog = state.catalog();
    layers.addAll(state.layers());
    updateTimestamps();
    changes = new KeyChanges(passedTimestamp);
  }

  private State readState() {
    byte[] bytes = store.get(encodeStateKey(shardId));
    return bytes == null ? new State(SnapshotCatalog.EMPTY, List.of()) : CODEC.decode(bytes);
  }

  /**
   * Returns whether a layer at {@code timestamp} lacks values. Any thread may call it. A reader
   * must ask after it has opened its view.
   */
  public boolean isLost(long timestamp) {
    long maxLostTimestamp = lostTimestamp.get();
    return maxLostTimestamp != StoredValues.NO_STAMP && timestamp <= maxLostTimestamp;
  }

  public boolean hasScanLayer(long timestamp) {
    return streamKeptLayers().anyMatch(layer -> !layer.isNamed() && layer.timestamp() == timestamp);
  }

  public SnapshotCatalog getCatalog() {
    return catalog;
  }

  /** Lists the layers of named snapshots that are not dropped, oldest first. */
  public List<Layer> listNamedLayers() {
    return streamKeptLayers().filter(Layer::isNamed).toList();
  }

  private Stream<Layer> streamKeptLayers() {
    return layers.stream().filter(layer -> !layer.isDropped());
  }

  public @Nullable Layer findNamedLayer(long timestamp) {
    return listNamedLayers().stream()
        .filter(layer -> layer.timestamp() == timestamp && !isLost(timestamp))
        .findAny()
        .orElse(null);
  }

  /** Lists the partitions in which the snapshot at {@code timestamp} seeks a key, in that order. */
  public List<Integer> listPartitions(long timestamp) {
    return layers.stream()
        .filter(layer -> layer.timestamp() >= timestamp)
        .map(Layer::partition)
        .toList();
  }

  public boolean isEmpty() {
    return layers.isEmpty();
  }

  public int countFreePartitions() {
    return PARTITION_COUNT - layers.size();
  }

  /** Returns whether too few partitions would be free even without the dropped layers. */
  public boolean lacksReserve() {
    return PARTITION_COUNT - streamKeptLayers().count() < MIN_FREE_PARTITIONS;
  }

  /** Returns the size of the named layers that a named snapshot reads. */
  public long sumStoredBytes() {
    return layers.stream()
        .filter(Layer::isNamed)
        .dropWhile(Layer::isDropped)
        .mapToLong(Layer::storedBytes)
        .sum();
  }

  public long sumScanBytes() {
    return streamKeptLayers().filter(layer -> !layer.isNamed()).mapToLong(Layer::storedBytes).sum();
  }

  /**
   * Returns whether a scan's layer at the past {@code timestamp} now has what later writes replace.
   * Every commit at or before {@code timestamp} must be applied.
   */
  public boolean tryAddScanLayer(long timestamp) {
    if (isLost(timestamp)) {
      return false;
    }
    for (Layer layer : layers) {
      if (layer.timestamp() == timestamp && !layer.isDropped()) {
        return !layer.isNamed();
      }
    }
    // A key in a later dropped layer may have a lower stamp by now. The new layer would then get
    // its newer value, and hide the dropped layer's from earlier snapshots.
    if (countFreePartitions() < MIN_FREE_PARTITIONS_FOR_SCAN
        || layers.stream().anyMatch(layer -> layer.isDropped() && layer.timestamp() >= timestamp)) {
      return false;
    }
    addLayer(timestamp, false);
    return true;
  }

  /** Drops each layer of scans whose timestamp fails {@code isUsed}. */
  public void retainScanLayers(LongPredicate isUsed) {
    streamKeptLayers()
        .filter(layer -> !layer.isNamed() && !isUsed.test(layer.timestamp()))
        .toList()
        .forEach(this::dropLayer);
  }

  /** Precedes the application of anything at {@code timestamp}. */
  public void observeTimestamp(long timestamp) {
    maxTimestamp = Math.max(maxTimestamp, timestamp);
    if (timestamp > nextTimestamp) {
      updateTimestamps();
    }
  }

  /** Precedes the application of the cutoff at {@code timestamp}, which replaces {@code latest}. */
  public void recordCutoff(ExpiryCutoff latest, long timestamp) {
    for (int i = 0; i < layers.size(); i++) {
      if (layers.get(i).cutoff() == null && layers.get(i).timestamp() < timestamp) {
        layers.set(i, layers.get(i).withCutoff(latest));
      }
    }
  }

  /** Adopts {@code newCatalog} if it is newer. A snapshot whose timestamp has passed is lost. */
  public void applyCatalog(SnapshotCatalog newCatalog) {
    if (newCatalog.version() <= catalog.version()) {
      return;
    }
    catalog = newCatalog;
    hasUnstoredState = true;
    List<Long> timestamps = catalog.listKeptTimestamps();
    for (Layer layer : listNamedLayers()) {
      if (!timestamps.contains(layer.timestamp())) {
        dropLayer(layer);
      }
    }
    for (long timestamp : timestamps) {
      if (timestamp >= maxTimestamp
          && findNamedLayer(timestamp) == null
          && countFreePartitions() > 0) {
        addLayer(timestamp, true);
      }
    }
  }

  private void addLayer(long timestamp, boolean isNamed) {
    long freeMask = ~computeMask(layers.stream()) & -1L << StoreKeys.FIRST_LAYER_PARTITION;
    layers.add(
        new Layer(Long.numberOfTrailingZeros(freeMask), timestamp, !isNamed, false, null, 0));
    layers.sort(Comparator.comparingLong(Layer::timestamp));
    hasUnstoredState = true;
    updateTimestamps();
  }

  /** Discards the named snapshots at {@code timestamp} on this replica. */
  public void dropNamedLayer(long timestamp) {
    Layer layer = findNamedLayer(timestamp);
    if (layer != null) {
      dropLayer(layer);
    }
  }

  private void dropLayer(Layer dropped) {
    if (dropped.timestamp() < maxTimestamp) {
      layers.set(layers.indexOf(dropped), dropped.markDropped());
    } else {
      // No write has passed it since the last checkpoint, but a crashed one may have left values.
      layers.remove(dropped);
      layers.add(0, Layer.createReservation(dropped.partition()));
    }
    hasUnstoredState = true;
    updateTimestamps();
  }

  /** Returns whether the replica has applied anything after some snapshot. */
  public boolean isRecording() {
    return getMaxStamp() != StoredValues.NO_STAMP;
  }

  /** Returns whether the replica has passed a snapshot that has the writes at {@code timestamp}. */
  public boolean isLate(long timestamp) {
    return timestamp <= getMaxStamp();
  }

  /** A dropped snapshot counts while it is the default stamp, which must precede its writes. */
  private long getMaxStamp() {
    return Math.max(passedTimestamp, changes.getDefaultStamp());
  }

  /**
   * Returns the changes to which a write at {@code timestamp} must be added, or null if it replaces
   * nothing that a snapshot has.
   *
   * @param previousTimestamp at most that of the key's latest write
   * @param isNewKey whether the key is known to be missing, as it was at the last checkpoint
   */
  public @Nullable KeyChanges findChanges(
      long timestamp, long previousTimestamp, boolean isNewKey) {
    boolean keepsDefaultStamp =
        !isLate(previousTimestamp) || (isNewKey && changes.getDefaultStamp() == passedTimestamp);
    hasLateChange |= isLate(timestamp);
    return keepsDefaultStamp && !isLate(timestamp) ? null : changes;
  }

  /** Returns the stored state of a shard that takes the slots from {@code splitSlot} on. */
  public StoreBatch forkState(int childShardId, int splitSlot, double childShare) {
    List<Layer> childLayers =
        layers.stream()
            .map(layer -> layer.withStoredBytes((long) (childShare * layer.storedBytes())))
            .toList();
    layers.replaceAll(
        layer -> layer.withStoredBytes((long) ((1 - childShare) * layer.storedBytes())));
    forkedLayers.put(splitSlot, childLayers);
    State state = new State(catalog, childLayers);
    return writer -> {
      if (!state.isInitial()) {
        writeState(writer, childShardId, state);
      }
    };
  }

  /** Returns whether a checkpoint would store a change of the catalog, or free a layer. */
  public boolean needsCheckpoint() {
    return hasUnstoredState || (!layers.isEmpty() && layers.stream().anyMatch(Layer::isDropped));
  }

  /** Returns the mask of the {@code expired} partitions that must outlast the next checkpoint. */
  public int computeKeptMask(List<PartitionTable.Partition> expired) {
    return (int) (computeVisibleMask(expired) & ~movedMask) & (1 << StoreKeys.PARTITION_COUNT) - 1;
  }

  /**
   * Returns the batch that stamps the keys of {@code keyBatch}, and updates the layers.
   *
   * @param range the replica's keys
   * @param expired the expiry partitions that await their deletion
   * @param expiryMask all of the replica's expiry partitions
   */
  public StoreBatch takeCheckpoint(
      StoreBatch keyBatch, KeyRange range, List<PartitionTable.Partition> expired, int expiryMask) {
    KeyChanges taken = changes;
    NavigableMap<Integer, List<Layer>> layersBySlot = forkedLayers;
    changes = new KeyChanges(passedTimestamp);
    forkedLayers = new TreeMap<>();
    // A layer is removed only by a checkpoint.
    if (layers.isEmpty() && !hasUnstoredState) {
      return keyBatch;
    }
    layersBySlot.put(0, List.copyOf(layers));
    Checkpoint started = planCheckpoint(range, expired);
    // The mover reads the last checkpoint, which must have all that the snapshots have.
    if (hasLateChange || taken.getDefaultStamp() != passedTimestamp) {
      started.mover = null;
    }
    hasLateChange = false;
    checkpoint = started;
    List<Layer> remaining =
        layers.stream().filter(layer -> !hasPartition(started.deletedMask, layer)).toList();
    State state = new State(catalog, remaining);
    hasUnstoredState = false;
    return writer -> {
      started.addedBytes = new long[StoreKeys.ALL_PARTITION_COUNT];
      NavigableMap<Integer, LayerWriter> writers = new TreeMap<>();
      BoundedOutput output = new BoundedOutput(writer);
      layersBySlot.forEach(
          (slot, slotLayers) ->
              writers.put(slot, new LayerWriter(store, output, slotLayers, started.addedBytes)));
      LayerWriter ownWriter = writers.firstEntry().getValue();
      if (started.mover != null) {
        started.nextMover = started.mover.runStep(store, rawStore, ownWriter, range, expiryMask);
      }
      keyBatch.writeTo(
          new StampWriter(
              writer,
              taken.getDefaultStamp(),
              taken.writeReplacedValues(
                  store,
                  slot -> writers.size() == 1 ? ownWriter : writers.floorEntry(slot).getValue())));
      for (long mask = started.deletedMask; mask != 0; mask &= mask - 1) {
        rawStore.deleteIfPresent(
            writer, StoreKeys.getPartitionRange(range, Long.numberOfTrailingZeros(mask)));
      }
      writeState(writer, shardId, state);
    };
  }

  /** Chooses the layers to delete, and the partition whose values move. */
  private Checkpoint planCheckpoint(KeyRange range, List<PartitionTable.Partition> expired) {
    long unmovedMask = computeVisibleMask(expired) & ~movedMask;
    movedMask = 0;
    if (mover == null || (unmovedMask & 1L << mover.partition()) == 0) {
      int partition = Long.numberOfTrailingZeros(unmovedMask);
      long timestamp =
          layers.stream()
              .filter(layer -> layer.partition() == partition)
              .mapToLong(Layer::timestamp)
              .findAny()
              .orElse(Long.MAX_VALUE);
      mover = unmovedMask == 0 ? null : new PartitionMover(partition, timestamp, range.start());
    }
    Checkpoint planned = new Checkpoint();
    planned.mover = mover;
    planned.deletedMask = computeMask(layers.stream().filter(Layer::isDropped)) & ~unmovedMask;
    return planned;
  }

  public void onCheckpointWritten() {
    Checkpoint written = checkpoint;
    if (written == null) {
      return;
    }
    checkpoint = null;
    layers.removeIf(layer -> hasPartition(written.deletedMask, layer));
    layers.replaceAll(
        layer ->
            layer.withStoredBytes(layer.storedBytes() + written.addedBytes[layer.partition()]));
    streamKeptLayers().filter(layer -> isLost(layer.timestamp())).toList().forEach(this::dropLayer);
    if (written.mover != null) {
      mover = written.nextMover;
      movedMask = mover == null ? 1L << written.mover.partition() : 0;
    }
  }

  /** Returns the mask of the {@code expired} partitions and dropped layers that snapshots read. */
  private long computeVisibleMask(List<PartitionTable.Partition> expired) {
    if (layers.isEmpty()) {
      return 0;
    }
    long mask = computeMask(layers.stream().dropWhile(Layer::isDropped).filter(Layer::isDropped));
    for (PartitionTable.Partition partition : expired) {
      for (Layer layer : streamKeptLayers().toList()) {
        if (layer.timestamp() > partition.minStamp()
            && layer.precedesExpiry(partition.maxExpiry())) {
          mask |= 1L << partition.index();
        }
      }
    }
    return mask;
  }

  private void updateTimestamps() {
    passedTimestamp = StoredValues.NO_STAMP;
    nextTimestamp = Long.MAX_VALUE;
    for (Layer layer : streamKeptLayers().toList()) {
      if (layer.timestamp() < maxTimestamp) {
        passedTimestamp = layer.timestamp();
      } else {
        nextTimestamp = Math.min(nextTimestamp, layer.timestamp());
      }
    }
  }

  private static boolean hasPartition(long mask, Layer layer) {
    return (mask & 1L << layer.partition()) != 0;
  }

  private static long computeMask(Stream<Layer> maskedLayers) {
    return maskedLayers.mapToLong(layer -> 1L << layer.partition()).sum();
  }

  /** Follows the checkpoint's values. */
  private void writeState(StoreWriter writer, int targetShardId, State state) {
    List<Layer> storedLayers =
        state.layers().stream()
            .map(layer -> isLost(layer.timestamp()) ? layer.markDropped() : layer)
            .toList();
    writer.put(
        encodeStateKey(targetShardId), CODEC.encode(new State(state.catalog(), storedLayers)));
  }

  private static byte[] encodeStateKey(int targetShardId) {
    return StoreKeys.encodeMetadataKey(targetShardId, "shard/snapshots");
  }
}
