package io.probekv.core.storage.log;

import io.probekv.core.storage.DamagedStorageException;
import io.probekv.protocol.peer.LogEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads entries at known positions. It uses no other state of the log, so it may run on any thread.
 */
public final class EntryReader {
  private static final int READ_AHEAD_BYTES = 32 << 10;
  private final LogFiles files;
  private final int groupId;
  private final long firstIndex;
  private final long[] positions;
  private byte[] buffer = new byte[0];
  private long bufferPosition;

  EntryReader(LogFiles files, int groupId, long firstIndex, long[] positions) {
    this.files = files;
    this.groupId = groupId;
    this.firstIndex = firstIndex;
    this.positions = positions;
  }

  /**
   * Returns the entries, stopping once their payloads reach {@code maxBytes} or at a segment that
   * was deleted meanwhile.
   */
  public List<LogEntry> readEntries(long maxBytes) {
    List<LogEntry> entries = new ArrayList<>();
    long totalBytes = 0;
    for (long position : positions) {
      if (!(readRecord(position) instanceof LogRecord.Append append)
          || append.groupId() != groupId
          || append.index() != firstIndex + entries.size()) {
        int segment = LogPositions.getSegment(position);
        if (files.readBytes(segment, 0, 1).length == 0) {
          break;
        }
        throw describeDamage(segment, LogPositions.getOffset(position));
      }
      entries.add(append.entry());
      totalBytes += append.entry().payload().length;
      if (totalBytes >= maxBytes) {
        break;
      }
    }
    return entries;
  }

  boolean hasPositions() {
    return positions.length > 0;
  }

  /** Throws if {@code failedReader} found no segment at the position that the log still lists. */
  void requireRelocation(EntryReader failedReader) {
    if (hasPositions() && positions[0] == failedReader.positions[0]) {
      throw new DamagedStorageException(
          "log segment " + LogPositions.getSegment(positions[0]) + " is missing or empty");
    }
  }

  private @Nullable LogRecord readRecord(long position) {
    if (position - bufferPosition > buffer.length - LogFrame.RECORD_HEADER_BYTES) {
      fillBuffer(position, READ_AHEAD_BYTES);
    }
    int size = LogFrame.readSize(buffer, (int) (position - bufferPosition));
    if (position - bufferPosition + size > buffer.length) {
      fillBuffer(position, Math.max(size, READ_AHEAD_BYTES));
    }
    return LogFrame.decodeRecord(buffer, (int) (position - bufferPosition));
  }

  private void fillBuffer(long position, int length) {
    buffer =
        files.readBytes(
            LogPositions.getSegment(position), LogPositions.getOffset(position), length);
    bufferPosition = position;
  }

  static DamagedStorageException describeDamage(int segment, int offset) {
    return new DamagedStorageException(
        "log segment " + segment + " is damaged at offset " + offset);
  }
}
