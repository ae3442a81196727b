package io.probekv.core.shard.data;

import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.snapshot.KeyChanges;
import io.probekv.core.snapshot.Layer;
import io.probekv.core.snapshot.SnapshotLayers;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreView;
import io.probekv.protocol.KeyView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The replaced values that one replica stores for scans and named snapshots.
 *
 * <p>All snapshots share the {@link SnapshotLayers}, where a write costs the same for any number of
 * them. But a scan's timestamp is past when it starts, and release 1.2.0 reads no layer of a scan.
 * So a scan has private values in {@link RetainedSnapshots} for the keys that change before it gets
 * a layer. See journal/decisions/scans-share-layers.md.
 */
public final class ReplacedValues {
  /** A larger value is taken from the store, because one commit can replace the whole cache. */
  private static final int MAX_COPIED_ENTRY_BYTES = 256;

  private final Store store;
  private final RetainedSnapshots retainedSnapshots;
  private final SnapshotLayers layers;
  private final BooleanSupplier supportsLayers;

  /**
   * A cached entry's timestamp implies its stamp, unless it is at most this. A late write has then
   * perhaps replaced a higher stamp that was loaded from the store.
   */
  private long maxLostStamp;

  /** {@code supportsLayers} tells whether every server that may copy the replica reads layers. */
  public ReplacedValues(
      Store store,
      RetainedSnapshots retainedSnapshots,
      SnapshotLayers layers,
      BooleanSupplier supportsLayers) {
    this.store = store;
    this.retainedSnapshots = retainedSnapshots;
    this.layers = layers;
    this.supportsLayers = supportsLayers;
    retainedSnapshots.attachLayers(layers);
  }

  RetainedSnapshots getRetainedSnapshots() {
    return retainedSnapshots;
  }

  SnapshotLayers getLayers() {
    return layers;
  }

  /**
   * Pins a named snapshot. The store must already show every commit at or before it. Returns null
   * if a checkpoint has just lost it.
   *
   * @param latestCutoff applies if {@code layer} has no cutoff of its own yet
   */
  @Nullable PinnedSnapshot pinLayer(Layer layer, ExpiryCutoff latestCutoff) {
    StoreView view = store.openView();
    if (layers.isLost(layer.timestamp())) {
      view.close();
      return null;
    }
    return new PinnedSnapshot(
        view,
        appendLayers(new ArrayList<>(), layer.timestamp()),
        Objects.requireNonNullElse(layer.cutoff(), latestCutoff));
  }

  /**
   * Pins {@code snapshot}, which must have been complete before the last written checkpoint.
   * Returns null if it has been dropped.
   */
  public @Nullable PinnedSnapshot pinRetained(RetainedSnapshot snapshot) {
    StoreView view = store.openView();
    // The view may show a checkpoint whose completion has not reached the loop.
    retainedSnapshots.dropLostSnapshots();
    EarlierValues values = retainedSnapshots.findPrivateValues(snapshot);
    if (values == null) {
      view.close();
      return null;
    }
    return new PinnedSnapshot(
        view,
        retainedSnapshots.hasLayer(snapshot)
            ? appendLayers(new ArrayList<>(List.of(values)), snapshot.timestamp())
            : values,
        Objects.requireNonNull(snapshot.cutoff()));
  }

  private EarlierValues appendLayers(List<EarlierValues> values, long timestamp) {
    for (int partition : layers.listPartitions(timestamp)) {
      values.add(new EarlierValues.Stored(new byte[0], partition));
    }
    return new EarlierValues.Layered(values, timestamp);
  }

  /**
   * Drops the oldest scan if all exceed {@code maxBytes}, or one whose layer a named snapshot
   * needs, and then the layers of ended scans. Returns whether it dropped a scan.
   */
  public boolean trimScans(long maxBytes) {
    if (retainedSnapshots.isEmpty() && layers.isEmpty()) {
      return false;
    }
    boolean hasDropped =
        retainedSnapshots.trimSnapshots(maxBytes - layers.sumScanBytes())
            || (layers.lacksReserve() && retainedSnapshots.tryDropLayeredSnapshot());
    layers.retainScanLayers(retainedSnapshots::usesLayer);
    return hasDropped;
  }

  /**
   * Precedes a write of {@code key}, whose {@code entry} is null if it is not cached.
   *
   * @param lateAddition present for an add that {@link SnapshotLayers#isLate}
   */
  void recordWrite(
      KeyView key,
      @Nullable TableEntry entry,
      DirtyEntries dirty,
      long commitTimestamp,
      KeyChanges.@Nullable Addition lateAddition) {
    if (layers.isRecording()) {
      recordChange(key, entry, dirty, commitTimestamp, lateAddition);
    }
    if (retainedSnapshots.recordsWrites()) {
      retainedSnapshots.recordWrite(
          key.toKey(), entry != null && shouldCopy(entry, dirty) ? entry : null, this::tryAddLayer);
      dirty.addBytes(entry == null ? 0 : entry.getSizeBytes());
    }
  }

  private static boolean shouldCopy(TableEntry entry, DirtyEntries dirty) {
    return dirty.contains(entry) || entry.getSizeBytes() <= MAX_COPIED_ENTRY_BYTES;
  }

  private boolean tryAddLayer(long timestamp) {
    return supportsLayers.getAsBoolean() && layers.tryAddScanLayer(timestamp);
  }

  private void recordChange(
      KeyView key,
      @Nullable TableEntry entry,
      DirtyEntries dirty,
      long commitTimestamp,
      KeyChanges.@Nullable Addition lateAddition) {
    long cachedTimestamp = entry == null ? 0 : entry.getMaxTimestamp();
    long previousTimestamp = cachedTimestamp < 0 ? 1 - cachedTimestamp : cachedTimestamp;
    if (commitTimestamp <= -cachedTimestamp) {
      maxLostStamp = Math.max(maxLostStamp, -cachedTimestamp);
    }
    boolean isNewKey = entry != null && entry.isMissing() && !dirty.contains(entry);
    KeyChanges changes = layers.findChanges(commitTimestamp, previousTimestamp, isNewKey);
    if (changes != null) {
      byte[] replaced =
          entry != null && shouldCopy(entry, dirty)
              ? Objects.requireNonNullElse(entry.copyStored(), KeyChanges.MISSING)
              : null;
      boolean needsStoredStamp =
          layers.isLate(commitTimestamp)
              || (cachedTimestamp > 0 && cachedTimestamp <= maxLostStamp);
      dirty.addBytes(
          changes.addChange(
              key, commitTimestamp, previousTimestamp, replaced, needsStoredStamp, lateAddition));
    }
  }
}
