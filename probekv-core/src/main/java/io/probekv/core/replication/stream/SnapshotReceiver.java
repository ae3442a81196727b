package io.probekv.core.replication.stream;

import io.probekv.core.replication.LossEpochs;
import io.probekv.core.replication.apply.AppliedState;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.state.Fencing;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.replication.state.StoredState;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreWriter;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.wire.WireReader;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/**
 * Writes one snapshot straight into the replica's key ranges.
 *
 * <p>The first batch deletes the old state and marks the record as partial, and the last one marks
 * it as complete, so a crash never exposes a mixture. The log is untouched until the end: meanwhile
 * the replica still votes by its old position.
 */
final class SnapshotReceiver {
  final RaftMessage.SnapshotOffer offer;
  final long installationId;
  private final HostContext context;
  private final int groupId;
  private final RaftLog log;
  private final StoredState storedState;
  private final Fencing fencing;
  private final AppliedState appliedState;
  private final int senderId;

  /** Chunks that overtook an earlier one. The sender's window bounds them. */
  private final Long2ObjectOpenHashMap<RaftMessage.SnapshotChunk> earlyChunks =
      new Long2ObjectOpenHashMap<>();

  private long nextChunkIndex;
  private long writtenChunkCount;
  private boolean hasEnded;

  SnapshotReceiver(
      ReplicaState state,
      AppliedState appliedState,
      int senderId,
      RaftMessage.SnapshotOffer offer) {
    context = state.context();
    groupId = state.groupId();
    log = state.log();
    storedState = state.storedState();
    fencing = state.fencing();
    this.appliedState = appliedState;
    this.senderId = senderId;
    this.offer = offer;
    installationId = context.generateNonce();
  }

  /**
   * Discards the replica's state for the snapshot, or refuses a snapshot that is stale or overlaps
   * another replica.
   */
  boolean tryStart() {
    List<KeyRange> ranges =
        offer.ranges().stream().map(range -> new KeyRange(range.start(), range.end())).toList();
    // Once the old ranges are deleted, a split's child may claim the part that the snapshot lacks.
    hasEnded =
        !isNeeded()
            || !appliedState.tryClearForSnapshot(
                ranges,
                () -> {
                  if (!hasEnded) {
                    storedState.claimRanges(ranges);
                  }
                });
    sendReply();
    return !hasEnded;
  }

  private boolean isNeeded() {
    LogPosition position = offer.position();
    if (LossEpochs.getEpoch(position.term()) > LossEpochs.getEpoch(log.getLastPosition().term())) {
      // An accepted loss may have removed entries that this replica has committed.
      return true;
    }
    if (!appliedState.isComplete()) {
      return position.index() >= storedState.getRecord().applied().index();
    }
    return position.index() > log.getCommitIndex()
        && !log.hasEntry(position.index(), position.term());
  }

  void handleChunk(RaftMessage.SnapshotChunk chunk) {
    if (hasEnded || chunk.chunkIndex() < nextChunkIndex) {
      sendReply();
      return;
    }
    earlyChunks.put(chunk.chunkIndex(), chunk);
    while (earlyChunks.containsKey(nextChunkIndex)) {
      writeChunk(earlyChunks.remove(nextChunkIndex++));
    }
  }

  private void writeChunk(RaftMessage.SnapshotChunk chunk) {
    if (!chunk.isLast()) {
      context.store.write(
          writer -> writePairs(chunk.data(), writer),
          () -> {
            writtenChunkCount++;
            sendReply();
          });
      return;
    }
    // The snapshot replaces entries whose incarnations are durable no later than the entries.
    fencing.runWhenDurable(() -> writeLastChunk(chunk));
  }

  private void writeLastChunk(RaftMessage.SnapshotChunk chunk) {
    if (hasEnded) {
      return;
    }
    appliedState.completeSnapshot(
        writer -> writePairs(chunk.data(), writer),
        offer.position(),
        offer.membership(),
        this::finishInstallation);
  }

  private static void writePairs(byte[] data, StoreWriter writer) {
    WireReader input = new WireReader(data);
    while (input.hasRemaining()) {
      writer.put(input.readBytes(), input.readBytes());
    }
  }

  private void finishInstallation() {
    hasEnded = true;
    context.metrics.installedSnapshots.increment();
    sendReply();
  }

  void sendReply() {
    context.loop.send(
        senderId,
        new RaftMessage.SnapshotReply(
            groupId, offer.header(), installationId, writtenChunkCount, hasEnded));
  }

  void close() {
    hasEnded = true;
    earlyChunks.clear();
  }
}
