package io.probekv.core.storage.log;

import io.probekv.core.storage.DamagedStorageException;
import io.probekv.core.storage.LogStore.RecoveredLog;
import io.probekv.protocol.peer.LogEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Replays the segments at start-up.
 *
 * <p>A frame is written only after its predecessor is synced. So an invalid frame with a valid
 * successor is damage, and one without is taken as a torn write. Damage to the very last frame
 * looks the same; the {@link SyncCounter} or {@link LogFiles#getRequiredSequence} then reveals the
 * loss, and the replicas recover from their peers.
 */
final class LogRecovery {
  /** What replication needs to know of a group's entries without reading them. */
  private static final class EntryMetadata {
    final LongArrayList terms = new LongArrayList();
    final NavigableMap<Long, LogEntry> controlEntries = new TreeMap<>();
  }

  private final Map<Integer, EntryMetadata> metadata = new HashMap<>();
  private final LogIndex index;
  private @Nullable LogFrame lastFrame;

  /** The bytes of {@link #lastFrame} as they were verified, or none if a segment follows it. */
  private byte[] lastFrameBytes = new byte[0];

  /**
   * Fills the empty {@code index} from {@code files}, or throws {@link DamagedStorageException}.
   */
  LogRecovery(LogFiles files, LogIndex index) {
    this.index = index;
    int[] segments = files.listSegments();
    for (int i = 0; i < segments.length; i++) {
      if (segments[i] != segments[0] + i) {
        throw new DamagedStorageException("log segment " + (segments[0] + i) + " is missing");
      }
      replaySegment(segments[i], files.readBytes(segments[i], 0, Integer.MAX_VALUE));
    }
    if (index.getLastSegment() - (index.getEndOffset() == 0 && segments.length > 0 ? 1 : 0)
        < files.getLastWrittenSegment()) {
      throw new DamagedStorageException(
          "log segment "
              + files.getLastWrittenSegment()
              + " is missing or has lost all its frames");
    }
    for (GroupIndex group : index.getGroups()) {
      if (group.getFirstUnreleasedIndex() < group.getFirstIndex()) {
        throw new DamagedStorageException(
            "the log segment with entry "
                + group.getFirstUnreleasedIndex()
                + " of group "
                + group.getGroupId()
                + " is missing");
      }
    }
  }

  /** Returns the last valid frame, or null if the log has no segments. */
  @Nullable LogFrame getLastFrame() {
    return lastFrame;
  }

  /**
   * Makes the last frame durable, which may be only in the page cache. A sync alone is not enough:
   * after a failed one Linux keeps the pages readable, but no longer writes them.
   */
  void rewriteLastFrame(LogFiles files) {
    if (lastFrameBytes.length == 0) {
      return;
    }
    int segment = index.getLastSegment();
    int offset = index.getEndOffset() - lastFrameBytes.length;
    if (!files.writeBytes(segment, offset, lastFrameBytes, lastFrameBytes.length)) {
      throw new UncheckedIOException(
          new IOException("no space to rewrite the last frame of log segment " + segment));
    }
    files.syncSegment(segment);
  }

  Map<Integer, RecoveredLog> buildRecoveredLogs() {
    Map<Integer, RecoveredLog> logs = new TreeMap<>();
    for (GroupIndex group : index.getGroups()) {
      EntryMetadata entries = Objects.requireNonNull(metadata.get(group.getGroupId()));
      logs.put(
          group.getGroupId(),
          new RecoveredLog(
              group.createSummary().hardState(),
              group.getFirstIndex(),
              entries.terms.toLongArray(),
              entries.controlEntries));
    }
    return logs;
  }

  private void replaySegment(int segment, byte[] bytes) {
    index.addSegment(segment);
    int offset = 0;
    for (LogFrame frame = LogFrame.decodeFrame(bytes, 0);
        frame != null && isNextFrame(frame);
        frame = LogFrame.decodeFrame(bytes, offset)) {
      int endOffset = offset + frame.sizeBytes();
      for (offset += LogFrame.HEADER_BYTES;
          offset < endOffset;
          offset += LogFrame.readSize(bytes, offset)) {
        LogRecord record = LogFrame.decodeRecord(bytes, offset);
        if (record == null) {
          throw EntryReader.describeDamage(segment, offset);
        }
        replayRecord(record, LogPositions.encodePosition(segment, offset));
      }
      lastFrame = frame;
    }
    if (lastFrame == null || lastFrame.hasSuccessor(bytes, offset)) {
      throw EntryReader.describeDamage(segment, offset);
    }
    index.setEndOffset(offset);
    lastFrameBytes = Arrays.copyOfRange(bytes, Math.max(0, offset - lastFrame.sizeBytes()), offset);
  }

  private boolean isNextFrame(LogFrame frame) {
    return lastFrame == null
        || (frame.logId() == lastFrame.logId() && frame.sequence() == lastFrame.sequence() + 1);
  }

  private void replayRecord(LogRecord record, long position) {
    GroupIndex group = index.applyRecord(record, position);
    EntryMetadata entries = metadata.computeIfAbsent(record.groupId(), id -> new EntryMetadata());
    int previousCount = entries.terms.size();
    if (record instanceof LogRecord.Append append) {
      if (group.getEntryCount() <= previousCount) {
        entries.terms.size(group.getEntryCount() - 1);
        entries.controlEntries.tailMap(append.index(), true).clear();
      }
      entries.terms.add(append.entry().term());
      if (append.entry().type() != 0) {
        entries.controlEntries.put(append.index(), append.entry());
      }
    } else if (record instanceof LogRecord.Reset) {
      entries.terms.clear();
      entries.controlEntries.clear();
    }
  }
}
