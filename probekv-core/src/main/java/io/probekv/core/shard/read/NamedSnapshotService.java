package io.probekv.core.shard.read;

import io.probekv.core.runtime.HybridClock;
import io.probekv.core.shard.data.PinnedSnapshot;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.environment.ShardEnvironment;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.snapshot.Layer;
import io.probekv.core.snapshot.SnapshotLayers;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.SnapshotInfo;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.SnapshotMessage;
import io.probekv.protocol.snapshot.SnapshotCatalog;
import io.probekv.protocol.snapshot.SnapshotReference;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A shard leader's side of named snapshots: it logs their catalog, and serves their reads. */
public final class NamedSnapshotService implements LeaderComponent {
  private final LeaderContext context;
  private final ShardEnvironment environment;
  private final ReadBarrier barrier;
  private final SnapshotPins pins;
  private final SnapshotLayers layers;

  /** Earlier leaders may apply the outcomes of these ahead of a catalog that precedes them. */
  private final List<TxnId> inheritedPrepares = new ArrayList<>();

  /** The snapshots of which the store has every commit. */
  private final LongSet storedTimestamps = new LongOpenHashSet();

  private boolean isLoggingCatalog;

  public NamedSnapshotService(LeaderContext context, ReadBarrier barrier, SnapshotPins pins) {
    this.context = context;
    this.barrier = barrier;
    this.pins = pins;
    environment = context.environment;
    layers = context.state.getData().getLayers();
    context
        .state
        .getTransactions()
        .listPrepares()
        .forEach(prepare -> inheritedPrepares.add(prepare.txnId()));
  }

  @Override
  public Class<SnapshotMessage> getMessageFamily() {
    return SnapshotMessage.class;
  }

  @Override
  public void handleMessage(int senderId, ShardMessage message) {
    if (message instanceof SnapshotMessage.SyncCatalog sync) {
      syncCatalog(senderId, sync.catalog());
    } else if (message instanceof SnapshotMessage.FindSnapshot find) {
      context.replica.confirmLeadership(
          () -> {
            Layer layer = findLayer(find);
            if (layer != null) {
              environment.completeCall(find, layer.timestamp());
            }
          });
    } else if (message instanceof SnapshotMessage.ReadKeys read) {
      serveRead(
          read,
          LeaderContext.getMaxSlot(read.keys()),
          snapshot ->
              SnapshotPins.collectValues(snapshot, read, read.snapshot().timestamp(), read.keys()));
    } else {
      SnapshotMessage.ScanKeys scan = (SnapshotMessage.ScanKeys) message;
      serveRead(
          scan,
          scan.endSlot() - 1,
          snapshot ->
              SnapshotPins.describePage(
                  scan,
                  snapshot.readPage(
                      scan.prefix(), scan.bounds(), scan.cursor(), scan.endSlot(), scan.limit())));
    }
  }

  private void syncCatalog(int senderId, SnapshotCatalog catalog) {
    if (catalog.version() <= layers.getCatalog().version()) {
      sendReport(senderId, catalog.version());
    } else if (!isLoggingCatalog
        && (layers.countFreePartitions() >= SnapshotLayers.MIN_FREE_PARTITIONS
            || catalog.streamEntries(SnapshotCatalog.Phase.STARTING).findAny().isEmpty())) {
      isLoggingCatalog = true;
      context.log.appendCommand(
          new ShardCommand.SetSnapshotCatalog(catalog),
          () -> {
            isLoggingCatalog = false;
            storedTimestamps.retainAll(catalog.listKeptTimestamps());
            sendReport(senderId, catalog.version());
          });
    }
  }

  private void sendReport(int serverId, long knownVersion) {
    inheritedPrepares.removeIf(txnId -> !context.state.getTransactions().isUndecided(txnId));
    SnapshotCatalog catalog = layers.getCatalog();
    List<Layer> kept = layers.listNamedLayers();
    context.loop.send(
        serverId,
        new PlacementMessage.SnapshotReport(
            context.state.getFirstSlot(),
            context.state.getEndSlot(),
            catalog.version(),
            catalog.version() > knownVersion ? catalog : null,
            inheritedPrepares.isEmpty() ? context.clock.nextTimestamp() : Long.MAX_VALUE,
            kept.stream().mapToLong(Layer::timestamp).toArray(),
            kept.stream().mapToLong(Layer::storedBytes).toArray()));
  }

  private void serveRead(
      SnapshotMessage.Read read,
      int maxSlot,
      Function<PinnedSnapshot, SnapshotPins.ReadResult> reader) {
    if (findLayer(read) == null) {
      return;
    }
    long timestamp = read.snapshot().timestamp();
    if (!storedTimestamps.contains(timestamp)) {
      barrier.awaitCommits(
          read,
          timestamp,
          () ->
              context.replica.requestCheckpoint(
                  () -> {
                    storedTimestamps.add(timestamp);
                    serveRead(read, maxSlot, reader);
                  }));
    } else if (!pins.tryQueueUnpinnedRead(read, () -> pinSnapshot(read, maxSlot), reader)) {
      environment.rejectCall(read, ErrorCode.OVERLOADED, "has too many waiting reads of snapshots");
    }
  }

  private @Nullable PinnedSnapshot pinSnapshot(SnapshotMessage.Read read, int maxSlot) {
    Layer layer = findLayer(read);
    if (layer == null || !context.checkSlot(read, maxSlot)) {
      return null;
    }
    PinnedSnapshot pinned = context.state.getData().pinLayer(layer);
    // The layer has just been lost, which the second attempt reports.
    return pinned != null ? pinned : pinSnapshot(read, maxSlot);
  }

  /** Returns the layer of the snapshot that {@code read} names, or null after answering it. */
  private @Nullable Layer findLayer(SnapshotMessage.Read read) {
    if (context.log.isClosed()) {
      // A copy from another replica may be replacing the stored keys.
      environment.redirectCall(read);
      return null;
    }
    SnapshotReference named = read.snapshot();
    SnapshotCatalog.Entry entry = layers.getCatalog().findEntry(named.name());
    Layer layer = entry == null ? null : layers.findNamedLayer(entry.timestamp());
    String description = "snapshot '" + named.name() + "'";
    if (entry == null || entry.phase() == SnapshotCatalog.Phase.STARTING) {
      rejectMissingSnapshot(read, "has no " + description + "; see 'probekv snapshot list'");
    } else if (named.timestamp() != 0 && named.timestamp() != entry.timestamp()) {
      rejectMissingSnapshot(
          read,
          "has the "
              + description
              + " at timestamp "
              + entry.timestamp()
              + ", not at "
              + named.timestamp());
    } else if (entry.phase() == SnapshotCatalog.Phase.DROPPED || layer == null) {
      String reason =
          entry.dropReason().isEmpty() ? "see 'probekv snapshot list'" : entry.dropReason();
      rejectMissingSnapshot(read, "has dropped the " + description + ": " + reason);
    } else if (entry.timestamp() > context.clock.readTimeMicros() + HybridClock.MAX_LEAD_MICROS) {
      environment.rejectCall(
          read,
          entry.isScheduled() ? ErrorCode.ERR : ErrorCode.UNAVAILABLE,
          "takes the " + description + " only at " + SnapshotInfo.toInstant(entry.timestamp()));
    } else {
      return layer;
    }
    return null;
  }

  /** A deposed leader may lack the latest catalog, and this error is final. */
  private void rejectMissingSnapshot(SnapshotMessage.Read read, String reason) {
    context.replica.confirmLeadership(() -> environment.rejectCall(read, ErrorCode.ERR, reason));
  }
}
