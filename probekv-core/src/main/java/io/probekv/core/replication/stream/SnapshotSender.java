package io.probekv.core.replication.stream;

import io.probekv.core.replication.KeyRanges;
import io.probekv.core.replication.apply.AppliedState;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.format.ReplicaRecord;
import io.probekv.core.replication.state.IncarnationFencing;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.replication.state.StoredState;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Streams a view of a fresh checkpoint to one peer, in small, paced and acknowledged chunks.
 *
 * <p>A late acknowledgement causes a probe. Only chunks that a later probe has overtaken are sent
 * again, so a slow link or disk gets no duplicates.
 */
final class SnapshotSender {
  /** Further peers wait for their turn, since a slow snapshot risks being outdated when it ends. */
  static final int MAX_PER_LOOP = 2;

  private static final int CHUNK_BYTES = 128 << 10;

  /**
   * Without spare capacity, a loop sends one chunk in this interval over all of its snapshots: at
   * most 32 MiB/s.
   */
  private static final long CHUNK_INTERVAL_MS = 4;

  /** More unacknowledged chunks mean that the link, the peer's loop or its store has a queue. */
  private static final int MAX_UNQUEUED_CHUNKS = 2;

  private static final int MAX_SPARE_QUEUEING_DELAY_MICROS = 2000;

  private static final int WINDOW_CHUNKS = 8;

  private static final int RESEND_MS = 400;
  private static final int STALL_TIMEOUT_MS = 10_000;

  /** A peer that answers probes, but writes nothing, keeps its turn and the view for this long. */
  private static final int WRITE_TIMEOUT_MS = 300_000;

  /**
   * If the log outran a snapshot, the next has chunks twice as large. The largest ones also get a
   * {@link LogPin}.
   */
  static final int MAX_CHUNK_DOUBLINGS = 3;

  /** {@code probeCount} probes preceded the last transmission of {@code chunk}. */
  private record SentChunk(RaftMessage.SnapshotChunk chunk, long probeCount) {}

  final RaftMessage.Header header;
  private final HostContext context;
  private final int groupId;
  private final StoredState storedState;
  private final IncarnationFencing fencing;
  private final AppliedState appliedState;
  private final int peerId;
  private final int chunkBytes;
  private final ArrayDeque<KeyRange> unreadRanges = new ArrayDeque<>();
  private final List<SentChunk> unacknowledged = new ArrayList<>();

  /** The rest of the last read, if that exceeds one chunk. */
  private ByteBuffer unsentData = ByteBuffer.allocate(0);

  private RaftMessage.@Nullable SnapshotOffer unacknowledgedOffer;
  private @Nullable StoreView view;
  private long installationId;
  private long nextChunkIndex;
  private long resendAtMs;
  private long progressAtMs;
  private long probeCount;
  private long probeAnsweredAtMs;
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
    return context.getNowMs() - Math.max(progressAtMs, probeAnsweredAtMs) > STALL_TIMEOUT_MS
        || context.getNowMs() - progressAtMs > WRITE_TIMEOUT_MS;
  }

  boolean isFullySent() {
    return nextChunkIndex > 0 && unreadRanges.isEmpty() && !unsentData.hasRemaining();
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
    unreadRanges.addAll(StoreKeys.listStoredRanges(storedState.getRanges()));
    ReplicaRecord record = storedState.getRecord();
    unacknowledgedOffer =
        new RaftMessage.SnapshotOffer(
            groupId,
            header,
            record.applied(),
            record.membership(),
            KeyRanges.encodeRanges(storedState.getRanges()),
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
    } else if (!unacknowledged.isEmpty()) {
      probeCount++;
      context.loop.send(
          peerId,
          new RaftMessage.SnapshotChunk(
              groupId, header, -probeCount, installationId, new byte[0], false, false));
    }
  }

  void handleProgress(RaftMessage.SnapshotReply reply) {
    if (unacknowledgedOffer != null) {
      unacknowledgedOffer = null;
      installationId = reply.installationId();
    }
    if (reply.installationId() != installationId) {
      return;
    }
    if (reply.probeIndex() < 0) {
      probeAnsweredAtMs = context.getNowMs();
      unacknowledged.replaceAll(sent -> resendIfLost(sent, reply, -reply.probeIndex()));
    }
    if (unacknowledged.removeIf(sent -> sent.chunk().chunkIndex() < reply.writtenChunkCount())) {
      progressAtMs = context.getNowMs();
      resendAtMs = context.getNowMs() + RESEND_MS;
    }
    scheduleChunk();
  }

  private SentChunk resendIfLost(
      SentChunk sent, RaftMessage.SnapshotReply reply, long answeredProbeNumber) {
    if (sent.chunk().chunkIndex() < reply.receivedChunkCount()
        || sent.probeCount() >= answeredProbeNumber) {
      return sent;
    }
    context.loop.send(peerId, sent.chunk());
    return new SentChunk(sent.chunk(), probeCount);
  }

  private void scheduleChunk() {
    if (!isChunkScheduled && view != null && unacknowledged.size() < WINDOW_CHUNKS) {
      isChunkScheduled = true;
      if (hasSpareCapacity()) {
        startChunk();
      } else {
        context.loop.schedule(
            CHUNK_INTERVAL_MS * context.getOutgoingSnapshotCount(), this::startChunk);
      }
    }
  }

  /** Returns whether neither the chunks nor this loop's other work have had to wait. */
  private boolean hasSpareCapacity() {
    return unacknowledged.size() <= MAX_UNQUEUED_CHUNKS
        && context.loop.getQueueingDelayMicros() <= MAX_SPARE_QUEUEING_DELAY_MICROS;
  }

  private void startChunk() {
    StoreView source = view;
    if (unsentData.hasRemaining()) {
      sendChunk();
    } else if (source != null) {
      isReading = true;
      ArrayDeque<KeyRange> ranges = new ArrayDeque<>(unreadRanges);
      context.store.read(
          () -> readChunk(source, ranges),
          data -> {
            isReading = false;
            unreadRanges.clear();
            unreadRanges.addAll(ranges);
            unsentData = ByteBuffer.wrap(data);
            sendChunk();
          });
    }
  }

  private void sendChunk() {
    isChunkScheduled = false;
    if (isClosed) {
      closeView();
      return;
    }
    boolean isContinued = unsentData.remaining() > 2 * chunkBytes;
    byte[] data = new byte[isContinued ? chunkBytes : unsentData.remaining()];
    unsentData.get(data);
    RaftMessage.SnapshotChunk chunk =
        new RaftMessage.SnapshotChunk(
            groupId,
            header,
            nextChunkIndex++,
            installationId,
            data,
            !isContinued && unreadRanges.isEmpty(),
            isContinued);
    if (chunk.isLast()) {
      closeView();
    }
    unacknowledged.add(new SentChunk(chunk, probeCount));
    context.metrics.sentSnapshotBytes.increment(data.length);
    context.loop.send(peerId, chunk);
    scheduleChunk();
  }

  /** Runs off the loop, and removes what it has read from {@code ranges}. */
  private byte[] readChunk(StoreView source, ArrayDeque<KeyRange> ranges) {
    WireWriter output = new WireWriter(chunkBytes + chunkBytes / 8);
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
