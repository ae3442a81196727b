package io.probekv.protocol.feed;

import io.probekv.protocol.KeyView;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.WireReader;
import io.probekv.protocol.wire.WireWriter;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a committed transaction, or an {@link IdlePeriod}. Shards and backups store
 * this form.
 *
 * @param encodedContent the {@link Content}, which most readers only copy
 */
public record FeedEntry(@Fixed long timestamp, TxnId txnId, byte[] encodedContent) {
  /** About the size of an entry apart from its writes, encoded and in memory. */
  public static final int OVERHEAD_BYTES = 32;

  /** The stored form has no tag, and marks an idle period with this id. No server has the id 0. */
  private static final TxnId IDLE_PERIOD_ID = new TxnId(0, 0, 0, 0);

  private static final Codec<FeedEntry> CODEC = Codec.of(FeedEntry.class);
  private static final Codec<Writes> WRITES_CODEC = Codec.of(Writes.class);
  private static final Codec<IdlePeriod> IDLE_PERIOD_CODEC = Codec.of(IdlePeriod.class);

  /** What an entry records. */
  public sealed interface Content permits Writes, IdlePeriod {}

  /**
   * The client's writes to the shard.
   *
   * @param elapsedTtlMs how much of their TTLs had passed by the commit, by one replica's cutoffs
   * @param uncountedWaitMs the rest of the time from the prepare to the commit. The sum of the two
   *     is equal on all replicas.
   */
  public record Writes(
      WriteList writes,
      @Since(value = ClusterVersions.SECOND, ignorable = true) long elapsedTtlMs,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true) long uncountedWaitMs)
      implements Content {
    /** The result shares {@code buffer}, which must never change. */
    static Writes decode(byte[] buffer, int offset, int length) {
      return WRITES_CODEC.decode(new WireReader(buffer, offset, length).shareBuffer());
    }

    /** Returns the writes to the keys that are {@code isSelected}; this instance if all are. */
    public Writes selectKeys(Predicate<KeyView> isSelected) {
      int[] matches = new int[writes.size()];
      int matchCount = 0;
      WriteCursor cursor = new WriteCursor().reset(writes);
      while (cursor.next()) {
        if (isSelected.test(cursor)) {
          matches[matchCount++] = cursor.getIndex();
        }
      }
      return matchCount == matches.length
          ? this
          : new Writes(writes.select(matches, matchCount, cursor), elapsedTtlMs, uncountedWaitMs);
    }

    /** Returns the writes with the TTLs that they have left at the commit. */
    public List<Write> listWritesAtCommit() {
      return listWritesAfter(elapsedTtlMs);
    }

    /** Returns the writes with TTLs that are shorter by {@code durationMs}. */
    public List<Write> listWritesAfter(long durationMs) {
      return durationMs == 0
          ? writes
          : writes.stream().map(write -> reduceTtl(write, durationMs)).toList();
    }

    private static Write reduceTtl(Write write, long durationMs) {
      return write instanceof Write.Put put && put.ttlMs() != 0
          ? new Write.Put(put.key(), put.value(), Math.max(1, put.ttlMs() - durationMs), put.kind())
          : write;
    }
  }

  public static FeedEntry ofWrites(long timestamp, TxnId txnId, List<Write> writes) {
    return ofWrites(timestamp, txnId, new Writes(WriteList.copyOf(writes), 0, 0));
  }

  public static FeedEntry ofWrites(long timestamp, TxnId txnId, Writes content) {
    return new FeedEntry(timestamp, txnId, WRITES_CODEC.encode(content));
  }

  /**
   * Appends the content for physical {@code writes} that are the client's apart from stripes and
   * floors, without decoding them. None may {@link WriteList#hasAdditions use an addition}.
   */
  public static void writeUnchangedWrites(WireWriter output, WriteCursor cursor, WriteList writes) {
    output.writeVarInt(writes.size());
    for (cursor.reset(writes); cursor.next(); ) {
      cursor.writeClientForm(output);
    }
  }

  /** The entry is at the period's start, so a reader has it before any timestamp within it. */
  public static FeedEntry ofIdlePeriod(IdlePeriod period) {
    return new FeedEntry(
        period.startTimestamp() + 1, IDLE_PERIOD_ID, IDLE_PERIOD_CODEC.encode(period));
  }

  /** Returns whether the content is an {@link IdlePeriod}, without decoding it. */
  public boolean isIdlePeriod() {
    return txnId.equals(IDLE_PERIOD_ID);
  }

  public Content decodeContent() {
    return isIdlePeriod()
        ? IDLE_PERIOD_CODEC.decode(encodedContent)
        : Writes.decode(encodedContent, 0, encodedContent.length);
  }

  /** Returns the form that an {@link EntryCursor} reads. */
  public static byte[] encodeEntries(List<FeedEntry> entries) {
    WireWriter output = new WireWriter(0);
    entries.forEach(entry -> CODEC.write(output, entry));
    return output.toByteArray();
  }

  /** Returns the entry with only the writes that are {@code isSelected}, or null without any. */
  public @Nullable FeedEntry selectKeys(Predicate<KeyView> isSelected) {
    if (!(decodeContent() instanceof Writes content)) {
      return this;
    }
    Writes selected = content.selectKeys(isSelected);
    if (selected.writes().size() == content.writes().size()) {
      return this;
    }
    return selected.writes().isEmpty() ? null : ofWrites(timestamp, txnId, selected);
  }

  public FeedPosition getPosition() {
    return new FeedPosition(timestamp, txnId);
  }

  public int getSizeBytes() {
    return OVERHEAD_BYTES + encodedContent.length;
  }

  /** Orders entries as their positions. */
  public static int compareEntries(FeedEntry left, FeedEntry right) {
    return left.timestamp != right.timestamp
        ? Long.compare(left.timestamp, right.timestamp)
        : left.txnId.compareTo(right.txnId);
  }
}
