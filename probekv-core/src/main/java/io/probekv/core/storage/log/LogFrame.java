package io.probekv.core.storage.log;

import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.WireReader;
import io.probekv.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header of a frame, which is the unit of writing, syncing and atomicity. docs/storage.md has
 * the layout.
 *
 * @param logId a random number that clients never see, so that no stored value can imitate a header
 * @param epoch a random number that changes at every start without proof that the log is current
 * @param sequence the frame's number, consecutive over all segments
 * @param sizeBytes the size of the header and the records
 */
record LogFrame(long logId, long epoch, long sequence, int sizeBytes) {
  static final int HEADER_BYTES = 33;
  static final int RECORD_HEADER_BYTES = 8;
  private static final byte FORMAT_VERSION = 1;
  private static final int SIZE_OFFSET = 4;
  private static final int VERSION_OFFSET = 8;
  private static final int LOG_ID_OFFSET = 9;
  private static final int EPOCH_OFFSET = 17;
  private static final int SEQUENCE_OFFSET = 25;
  private static final Codec<LogRecord> CODEC = Codec.of(LogRecord.class);

  /**
   * Replaces the contents of {@code output} with a frame, and returns each record's offset in it,
   * then the frame's size.
   */
  static int[] encodeFrame(
      WireWriter output, long logId, long epoch, long sequence, List<LogRecord> records) {
    output.truncate(0);
    output.writeFixedLong(0);
    output.writeByte(FORMAT_VERSION);
    output.writeFixedLong(logId);
    output.writeFixedLong(epoch);
    output.writeFixedLong(sequence);
    int[] offsets = new int[records.size() + 1];
    for (int i = 0; i < records.size(); i++) {
      offsets[i] = output.size();
      output.writeFixedLong(0);
      CODEC.write(output, records.get(i));
      setChecksumAndSize(output, offsets[i]);
    }
    offsets[records.size()] = output.size();
    setChecksumAndSize(output, 0);
    return offsets;
  }

  /** Returns the header of the frame at {@code offset}, or null if no whole frame is there. */
  static @Nullable LogFrame decodeFrame(byte[] bytes, int offset) {
    if (!isChecksumValid(bytes, offset, HEADER_BYTES)
        || bytes[offset + VERSION_OFFSET] != FORMAT_VERSION) {
      return null;
    }
    ByteBuffer input = ByteBuffer.wrap(bytes);
    return new LogFrame(
        input.getLong(offset + LOG_ID_OFFSET),
        input.getLong(offset + EPOCH_OFFSET),
        input.getLong(offset + SEQUENCE_OFFSET),
        readSize(bytes, offset));
  }

  /** Returns the record at {@code offset}, or null if no whole record is there. */
  static @Nullable LogRecord decodeRecord(byte[] bytes, int offset) {
    if (!isChecksumValid(bytes, offset, RECORD_HEADER_BYTES)) {
      return null;
    }
    return CODEC.read(
        new WireReader(
            bytes, offset + RECORD_HEADER_BYTES, readSize(bytes, offset) - RECORD_HEADER_BYTES));
  }

  /**
   * Returns the unverified size of the frame or record at {@code offset}, or 0 if {@code bytes}
   * ends before it.
   */
  static int readSize(byte[] bytes, int offset) {
    return bytes.length - offset < RECORD_HEADER_BYTES
        ? 0
        : ByteBuffer.wrap(bytes).getInt(offset + SIZE_OFFSET);
  }

  /**
   * Returns whether a whole frame that is newer than this one starts at or after {@code
   * startOffset}.
   */
  boolean hasSuccessor(byte[] bytes, int startOffset) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    for (int offset = startOffset; offset <= bytes.length - HEADER_BYTES; offset++) {
      if (bytes[offset + VERSION_OFFSET] == FORMAT_VERSION
          && input.getLong(offset + LOG_ID_OFFSET) == logId
          && input.getLong(offset + SEQUENCE_OFFSET) > sequence
          && isChecksumValid(bytes, offset, HEADER_BYTES)) {
        return true;
      }
    }
    return false;
  }

  private static void setChecksumAndSize(WireWriter output, int offset) {
    int size = output.size() - offset;
    output.setFixedInt(offset + SIZE_OFFSET, size);
    output.setFixedInt(offset, computeChecksum(output.getBuffer(), offset, size));
  }

  private static boolean isChecksumValid(byte[] bytes, int offset, int minSize) {
    int size = readSize(bytes, offset);
    return size >= minSize
        && size <= bytes.length - offset
        && ByteBuffer.wrap(bytes).getInt(offset) == computeChecksum(bytes, offset, size);
  }

  private static int computeChecksum(byte[] bytes, int offset, int size) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset + SIZE_OFFSET, size - SIZE_OFFSET);
    return (int) checksum.getValue();
  }
}
