package io.probekv.core.replication;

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
  private final Replica replica;
  private final HostContext context;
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
      Replica replica, int peerId, RaftMessage.Header header, int outdatedSnapshotCount) {
    this.replica = replica;
    this.context = replica.context;
    this.peerId = peerId;
    this.header = header;
    chunkBytes = CHUNK_BYTES << Math.min(outdatedSnapshotCount, MAX_CHUNK_DOUBLINGS);
    progressAtMs = context.nowMs;
  }

  boolean isStalled() {
    return context.nowMs - progressAtMs > STALL_TIMEOUT_MS;
  }

  boolean isFullySent() {
    return nextChunkIndex > 0 && unreadRanges.isEmpty();
  }

  void start() {
    context.outgoingSnapshotCount++;
    Objects.requireNonNull(replica.state.getApplier()).requestCheckpoint(this::offerCheckpoint);
  }

  private void offerCheckpoint() {
    if (isClosed) {
      return;
    }
    view = context.store.openView();
    unreadRanges.addAll(replica.state.getRanges());
    ReplicaRecord record = replica.state.getRecord();
    unacknowledgedOffer =
        new RaftMessage.SnapshotOffer(
            replica.groupId,
            header,
            record.applied(),
            record.membership(),
            unreadRanges.stream()
                .map(range -> new RaftMessage.SnapshotRange(range.start(), range.end()))
                .toList(),
            replica.fencing.getIncarnations());
    sendUnacknowledged();
  }

  void tick() {
    if (context.nowMs >= resendAtMs) {
      sendUnacknowledged();
    }
  }

  private void sendUnacknowledged() {
    resendAtMs = context.nowMs + RESEND_MS;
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
      progressAtMs = context.nowMs;
      resendAtMs = context.nowMs + RESEND_MS;
    }
    scheduleChunk();
  }

  private void scheduleChunk() {
    if (!isChunkScheduled && view != null && unacknowledged.size() < WINDOW_CHUNKS) {
      isChunkScheduled = true;
      context.loop.schedule(CHUNK_INTERVAL_MS * context.outgoingSnapshotCount, this::startChunk);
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
            replica.groupId,
            header,
            nextChunkIndex++,
            installationId,
            data,
            unreadRanges.isEmpty());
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
    context.outgoingSnapshotCount--;
    closeView();
  }
}
