package io.probekv.protocol.feed;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads consecutive encoded {@link FeedEntry} values without allocating. */
public final class EntryCursor {
  private final WireReader input;
  private int startOffset;
  private long timestamp;
  private int serverId;
  private int loopIndex;
  private long incarnation;
  private long sequence;
  private int contentOffset;

  public EntryCursor(byte[] buffer, int offset, int length) {
    input = new WireReader(buffer, offset, length);
  }

  /** Decodes all entries of {@code buffer}. */
  public static List<FeedEntry> decodeEntries(byte[] buffer) {
    List<FeedEntry> entries = new ArrayList<>();
    for (EntryCursor cursor = new EntryCursor(buffer, 0, buffer.length); cursor.next(); ) {
      entries.add(cursor.toEntry());
    }
    return entries;
  }

  /** Advances to the next entry, and returns whether there is one. */
  public boolean next() {
    if (!input.hasRemaining()) {
      return false;
    }
    startOffset = input.getPosition();
    timestamp = input.readFixedLong();
    serverId = input.readVarInt();
    loopIndex = input.readVarInt();
    incarnation = input.readFixedLong();
    sequence = input.readVarLong();
    contentOffset = input.skipBytes(input.readVarInt());
    return true;
  }

  public long getTimestamp() {
    return timestamp;
  }

  public TxnId getTxnId() {
    return new TxnId(serverId, loopIndex, incarnation, sequence);
  }

  /** See {@link FeedEntry#isIdlePeriod}. */
  public boolean isIdlePeriod() {
    return serverId == 0;
  }

  /** Returns the index of the entry's transaction among {@code partitionCount} partitions. */
  public int computePartition(int partitionCount) {
    long hash = (incarnation + sequence) * 0x9E3779B97F4A7C15L;
    return (int) ((hash >>> Integer.SIZE) % partitionCount);
  }

  /** Compares the entry's position with {@code position}. */
  public int compareWith(FeedPosition position) {
    return timestamp != position.timestamp()
        ? Long.compare(timestamp, position.timestamp())
        : new FeedPosition(timestamp, getTxnId()).compareTo(position);
  }

  public byte[] getBuffer() {
    return input.getBuffer();
  }

  /** Returns the offset of the entry in {@link #getBuffer}. */
  public int getOffset() {
    return startOffset;
  }

  public int getLength() {
    return input.getPosition() - startOffset;
  }

  /** Equals {@link FeedEntry#getSizeBytes}. */
  public int getSizeBytes() {
    return FeedEntry.OVERHEAD_BYTES + input.getPosition() - contentOffset;
  }

  /** Decodes the content, which must not be an idle period. The writes share the buffer. */
  public FeedEntry.Writes readWrites() {
    return FeedEntry.Writes.decode(getBuffer(), contentOffset, input.getPosition() - contentOffset);
  }

  public FeedEntry toEntry() {
    return new FeedEntry(
        timestamp, getTxnId(), Arrays.copyOfRange(getBuffer(), contentOffset, input.getPosition()));
  }
}
