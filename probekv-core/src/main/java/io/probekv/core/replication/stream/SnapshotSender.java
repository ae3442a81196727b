package io.probekv.core.replication.stream;

import io.probekv.core.replication.apply.AppliedState;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.format.ReplicaRecord;
import io.probekv.core.replication.state.Fencing;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.replication.state.StoredState;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreView;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Streams a view of a fresh checkpoint to one peer, in small, paced and acknowledged chunks. */
final class SnapshotSender {
  /** Further peers wait for their turn, since a slow snapshot risks being outdated when it ends. */
  static final int MAX_PER_LOOP = 2;

  private static final int CHUNK_BYTES = 128 << 10;

  /** A loop sends one chunk in this interval over all of its snapshots: at most 32 MiB/s. */
  private static final long CHUNK_INTERVAL_MS = 4;

  private static final int WINDOW_CHUNKS = 8;
  private static final int RESEND_MS = 400;
  private static final int STALL_TIMEOUT_MS = 10_000;

  /**
   * If the log outran a snapshot, the next has chunks twice as large. Otherwise they could repeat
   * indefinitely.
   */
  private static final int MAX_CHUNK_DOUBLINGS = 3;

  final RaftMessage.Header header;
  private final HostContext context;
  private final int groupId;
  private final StoredState storedState;
  private final Fencing fencing;
  private final AppliedState appliedState;
  private final int peerId;
  private final int chunkBytes;
  private final ArrayDeque<KeyRange> unreadRanges = new ArrayDeque<>();
  private final ArrayDeque<RaftMessage.SnapshotChunk> unacknowledged = new ArrayDeque<>();
  private RaftMessage.@Nullable SnapshotOffer unacknowledgedOffer;
  private @Nullable StoreView view;
  private long installationId;
  private long nextChunkIndex;
  private long resendAtMs;
  private long progressAtMs;
  private boolean isChunkScheduled;
  private boolean isReading;
  private boolean isClosed;

  SnapshotSender(
      ReplicaState state,
      AppliedState appliedState,
      int peerId,
      RaftMessage.Header header,
      int outdatedSnapshotCount) {
    context = state.context();
    groupId = state.groupId();
    storedState = state.storedState();
    fencing = state.fencing();
    this.appliedState = appliedState;
    this.peerId = peerId;
    this.header = header;
    chunkBytes = CHUNK_BYTES << Math.min(outdatedSnapshotCount, MAX_CHUNK_DOUBLINGS);
    progressAtMs = context.getNowMs();
  }

  boolean isStalled() {
    return context.getNowMs() - progressAtMs > STALL_TIMEOUT_MS;
  }

  boolean isFullySent() {
    return nextChunkIndex > 0 && unreadRanges.isEmpty();
  }

  void start() {
    context.addOutgoingSnapshots(1);
    Objects.requireNonNull(appliedState.getApplier()).requestCheckpoint(this::offerCheckpoint);
  }

  private void offerCheckpoint() {
    if (isClosed) {
      return;
    }
    view = context.store.openView();
    unreadRanges.addAll(storedState.getRanges());
    ReplicaRecord record = storedState.getRecord();
    unacknowledgedOffer =
        new RaftMessage.SnapshotOffer(
            groupId,
            header,
            record.applied(),
            record.membership(),
            unreadRanges.stream()
                .map(range -> new RaftMessage.SnapshotRange(range.start(), range.end()))
                .toList(),
            fencing.getIncarnations());
    sendUnacknowledged();
  }

  void tick() {
    if (context.getNowMs() >= resendAtMs) {
      sendUnacknowledged();
    }
  }

  private void sendUnacknowledged() {
    resendAtMs = context.getNowMs() + RESEND_MS;
    if (unacknowledgedOffer != null) {
      context.loop.send(peerId, unacknowledgedOffer);
    }
    unacknowledged.forEach(chunk -> context.loop.send(peerId, chunk));
  }

  void handleProgress(RaftMessage.SnapshotReply reply) {
    if (unacknowledgedOffer != null) {
      unacknowledgedOffer = null;
      installationId = reply.installationId();
    }
    while (!unacknowledged.isEmpty()
        && unacknowledged.getFirst().chunkIndex() < reply.writtenChunkCount()) {
      unacknowledged.removeFirst();
      progressAtMs = context.getNowMs();
      resendAtMs = context.getNowMs() + RESEND_MS;
    }
    scheduleChunk();
  }

  private void scheduleChunk() {
    if (!isChunkScheduled && view != null && unacknowledged.size() < WINDOW_CHUNKS) {
      isChunkScheduled = true;
      context.loop.schedule(
          CHUNK_INTERVAL_MS * context.getOutgoingSnapshotCount(), this::startChunk);
    }
  }

  private void startChunk() {
    StoreView source = view;
    if (source != null) {
      isReading = true;
      ArrayDeque<KeyRange> ranges = new ArrayDeque<>(unreadRanges);
      context.store.read(() -> readChunk(source, ranges), data -> sendChunk(data, ranges));
    }
  }

  private void sendChunk(byte[] data, ArrayDeque<KeyRange> remainingRanges) {
    isReading = false;
    isChunkScheduled = false;
    if (isClosed) {
      closeView();
      return;
    }
    unreadRanges.clear();
    unreadRanges.addAll(remainingRanges);
    RaftMessage.SnapshotChunk chunk =
        new RaftMessage.SnapshotChunk(
            groupId, header, nextChunkIndex++, installationId, data, unreadRanges.isEmpty());
    if (chunk.isLast()) {
      closeView();
    }
    unacknowledged.addLast(chunk);
    context.metrics.sentSnapshotBytes.increment(data.length);
    context.loop.send(peerId, chunk);
    scheduleChunk();
  }

  /** Runs off the loop, and removes what it has read from {@code ranges}. */
  private byte[] readChunk(StoreView source, ArrayDeque<KeyRange> ranges) {
    WireWriter output = new WireWriter(1024);
    while (!ranges.isEmpty() && output.size() < chunkBytes) {
      KeyRange range = ranges.removeFirst();
      source.scan(
          range,
          (key, value) -> {
            if (output.size() >= chunkBytes) {
              ranges.addFirst(new KeyRange(key, range.end()));
              return false;
            }
            output.writeBytes(key);
            output.writeBytes(value);
            return true;
          });
    }
    return output.toByteArray();
  }

  private void closeView() {
    if (view != null && !isReading) {
      view.close();
      view = null;
    }
  }

  void close() {
    isClosed = true;
    context.addOutgoingSnapshots(-1);
    closeView();
  }
}
