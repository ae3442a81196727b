package io.probekv.core.replication.stream;

import io.probekv.core.flow.MemoryCharge;
import io.probekv.core.replication.KeyRanges;
import io.probekv.core.replication.LossEpochs;
import io.probekv.core.replication.apply.AppliedState;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.state.IncarnationFencing;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.replication.state.StoredState;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreWriter;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.wire.WireReader;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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
  private final IncarnationFencing fencing;
  private final AppliedState appliedState;
  private final int senderId;

  /** Chunks that overtook an earlier one. The sender's window bounds them. */
  private final Long2ObjectOpenHashMap<RaftMessage.SnapshotChunk> earlyChunks =
      new Long2ObjectOpenHashMap<>();

  /** The data of the chunks that the next one continues. */
  private final List<byte[]> parts = new ArrayList<>();

  private final MemoryCharge partsCharge;
  private int pendingWriteCount;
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
    partsCharge = new MemoryCharge(context.loop.getMemory());
  }

  /**
   * Discards the replica's state for the snapshot, or refuses a snapshot that is stale or overlaps
   * another replica.
   */
  boolean tryStart() {
    List<KeyRange> ranges = KeyRanges.decodeRanges(offer.ranges());
    // Once the old ranges are deleted, a split's child may claim the part that the snapshot lacks.
    hasEnded =
        !isNeeded()
            || !appliedState.tryPrepareDeletion(senderId, ranges)
            || !appliedState.tryClearForSnapshot(
                ranges,
                () -> {
                  pendingWriteCount--;
                  if (!hasEnded) {
                    storedState.claimRanges(ranges);
                  }
                });
    pendingWriteCount += hasEnded ? 0 : 1;
    sendReply();
    return !hasEnded;
  }

  /** Returns whether the store has yet to write a batch, or to flush the last one. */
  boolean hasPendingWrites() {
    return pendingWriteCount > 0;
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
      // A store that waits for space answers no probe, so that the sender turns to other peers.
      boolean isBlocked = hasPendingWrites() && context.logStore.isDiskFull();
      sendReply(isBlocked ? 0 : Math.min(0, chunk.chunkIndex()));
      return;
    }
    earlyChunks.put(chunk.chunkIndex(), chunk);
    while (earlyChunks.containsKey(nextChunkIndex)) {
      writeChunk(earlyChunks.remove(nextChunkIndex++));
    }
  }

  private void writeChunk(RaftMessage.SnapshotChunk chunk) {
    parts.add(chunk.data());
    partsCharge.addBytes(chunk.data().length);
    // A continued chunk writes an empty batch, which keeps the acknowledgements in order.
    byte[] data = chunk.isContinued() ? new byte[0] : joinParts();
    if (!chunk.isLast()) {
      Runnable endWrite = startWrite(data.length);
      context.store.write(
          writer -> writePairs(data, writer),
          () -> {
            endWrite.run();
            writtenChunkCount++;
            sendReply();
          });
      return;
    }
    // The snapshot replaces entries whose incarnations are durable no later than the entries.
    fencing.runWhenDurable(() -> writeLastChunk(data));
  }

  private byte[] joinParts() {
    ByteBuffer data = ByteBuffer.allocate(Math.toIntExact(partsCharge.getBytes()));
    parts.forEach(data::put);
    discardParts();
    return data.array();
  }

  private void discardParts() {
    parts.clear();
    partsCharge.setBytes(0);
  }

  /** Counts and charges a write of {@code byteCount} until the returned task runs. */
  private Runnable startWrite(int byteCount) {
    pendingWriteCount++;
    context.loop.getMemory().chargeBytes(byteCount);
    return () -> {
      pendingWriteCount--;
      context.loop.getMemory().releaseBytes(byteCount);
    };
  }

  private void writeLastChunk(byte[] data) {
    if (hasEnded) {
      return;
    }
    appliedState.completeSnapshot(
        writer -> writePairs(data, writer),
        offer.position(),
        offer.membership(),
        this::finishInstallation);
    context.store.flush(startWrite(data.length));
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
    sendReply(0);
  }

  private void sendReply(long probeIndex) {
    context.loop.send(
        senderId,
        new RaftMessage.SnapshotReply(
            groupId,
            offer.header(),
            installationId,
            writtenChunkCount,
            hasEnded,
            probeIndex,
            nextChunkIndex));
  }

  void close() {
    hasEnded = true;
    earlyChunks.clear();
    discardParts();
  }
}
