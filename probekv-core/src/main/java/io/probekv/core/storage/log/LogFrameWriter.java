package io.probekv.core.storage.log;

import io.probekv.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Appends frames, one unsynced frame at a time, and keeps the index and the sync counter in step
 * with them.
 */
final class LogFrameWriter {
  private static final int INITIAL_BUFFER_BYTES = 4 << 10;
  private static final int MAX_RETAINED_BUFFER_BYTES = 8 << 20;

  /** A counter sequence that no log reaches, so that each start reports lost writes. */
  private static final long LOSS_MARKER = Long.MAX_VALUE;

  private final LogFiles files;
  private final SyncCounter counter;
  private final LogIndex index;
  private final int segmentBytes;
  private final long logId;
  private final long epoch;
  private final boolean hasLostWrites;
  private WireWriter buffer = new WireWriter(INITIAL_BUFFER_BYTES);
  private long syncedSequence;
  private boolean holdsLossMarker;
  private boolean started;
  private @Nullable List<LogRecord> unsyncedRecords;
  private int[] unsyncedOffsets = new int[0];

  LogFrameWriter(
      LogFiles files,
      SyncCounter counter,
      LogIndex index,
      int segmentBytes,
      @Nullable LogFrame lastFrame,
      RandomGenerator random) {
    this.files = files;
    this.counter = counter;
    this.index = index;
    this.segmentBytes = segmentBytes;
    logId = lastFrame == null ? random.nextLong() : lastFrame.logId();
    syncedSequence = lastFrame == null ? 0 : lastFrame.sequence();
    boolean provenCurrent =
        lastFrame != null
            && lastFrame.epoch() == counter.getEpoch()
            && lastFrame.sequence() >= counter.getSequence();
    holdsLossMarker =
        lastFrame != null
            && !provenCurrent
            && (isSuperseded(lastFrame, counter) || syncedSequence < files.getRequiredSequence());
    hasLostWrites = lastFrame == null || holdsLossMarker;
    epoch = provenCurrent ? counter.getEpoch() : (random.nextLong() | 1);
    // In this order, a crash after any step leaves the next start with the same verdict.
    if (!provenCurrent) {
      counter.revokeEpoch();
    }
    if (holdsLossMarker) {
      counter.setSequence(LOSS_MARKER);
    }
    counter.setLogId(logId);
    publishSequence();
    counter.setEpoch(epoch);
  }

  /** Returns whether the server has synced a later frame than {@code lastFrame}, in any log. */
  private static boolean isSuperseded(LogFrame lastFrame, SyncCounter counter) {
    return counter.getEpoch() != 0
        && (lastFrame.sequence() < counter.getSequence()
            || (counter.getLogId() != 0 && counter.getLogId() != lastFrame.logId()));
  }

  /** Lets the counter follow the log again, once every replica has durably recorded the loss. */
  void clearLossMarker() {
    holdsLossMarker = false;
    publishSequence();
    saveSyncedSequence();
  }

  private void publishSequence() {
    if (!holdsLossMarker) {
      counter.setSequence(syncedSequence);
    }
  }

  /**
   * Saves the counter's sequence on the disk, where it survives a reboot. Returns false if the disk
   * is full.
   */
  boolean saveSyncedSequence() {
    return files.saveSyncedSequence(getCounterSequence());
  }

  private long getCounterSequence() {
    return holdsLossMarker ? LOSS_MARKER : syncedSequence;
  }

  long getEpoch() {
    return epoch;
  }

  boolean hasLostWrites() {
    return hasLostWrites;
  }

  /** Any thread may call it. */
  void revokeEpoch() {
    counter.revokeEpoch();
  }

  /**
   * Syncs a summary of all groups if this run or the last segment has no frame yet. The first frame
   * of a run overwrites any torn frame, and nothing is acknowledged under that frame's sequence.
   * Returns false if the disk is full.
   */
  boolean writeSummaryIfNeeded() {
    // The new frames would hide a loss that the file has not recorded.
    if (!started && !saveSyncedSequence()) {
      return false;
    }
    if (started && index.getEndOffset() > 0) {
      return files.markSegmentWritten(index.getLastSegment());
    }
    if (index.getLastSegment() == 0 && !addSegment()) {
      return false;
    }
    List<LogRecord> summaries = new ArrayList<>();
    index.getGroups().forEach(group -> summaries.add(group.createSummary()));
    encodeFrame(summaries);
    if (!writeBuffer(summaries)) {
      return false;
    }
    syncFrame();
    // The loss of a later summary shows as a written segment without a frame.
    boolean isSaved = started || saveSyncedSequence();
    started = true;
    return isSaved && files.markSegmentWritten(index.getLastSegment());
  }

  /**
   * Writes {@code records} as one frame. Returns false, and may be called again, if the disk is
   * full.
   */
  boolean writeFrame(List<LogRecord> records) {
    if (!writeSummaryIfNeeded()) {
      return false;
    }
    encodeFrame(records);
    if ((long) index.getEndOffset() + buffer.size() > segmentBytes) {
      if (!addSegment() || !writeSummaryIfNeeded()) {
        return false;
      }
      encodeFrame(records);
    }
    return writeBuffer(records);
  }

  /** Makes the written frame, if there is one, durable. */
  void syncFrame() {
    List<LogRecord> records = unsyncedRecords;
    if (records == null) {
      return;
    }
    files.syncSegment(index.getLastSegment());
    syncedSequence++;
    publishSequence();
    long framePosition = LogPositions.encodePosition(index.getLastSegment(), index.getEndOffset());
    for (int i = 0; i < records.size(); i++) {
      index.applyRecord(records.get(i), framePosition + unsyncedOffsets[i]);
    }
    index.setEndOffset(index.getEndOffset() + unsyncedOffsets[records.size()]);
    unsyncedRecords = null;
    if (buffer.getBuffer().length > MAX_RETAINED_BUFFER_BYTES) {
      buffer = new WireWriter(INITIAL_BUFFER_BYTES);
    }
  }

  private boolean addSegment() {
    if (!files.createSegment(index.getLastSegment() + 1)) {
      return false;
    }
    index.addSegment(index.getLastSegment() + 1);
    return true;
  }

  private void encodeFrame(List<LogRecord> records) {
    if (unsyncedRecords != null) {
      throw new IllegalStateException("frame " + (syncedSequence + 1) + " is not synced");
    }
    unsyncedOffsets = LogFrame.encodeFrame(buffer, logId, epoch, syncedSequence + 1, records);
  }

  private boolean writeBuffer(List<LogRecord> records) {
    if (!files.writeBytes(
        index.getLastSegment(), index.getEndOffset(), buffer.getBuffer(), buffer.size())) {
      return false;
    }
    unsyncedRecords = records;
    return true;
  }
}
