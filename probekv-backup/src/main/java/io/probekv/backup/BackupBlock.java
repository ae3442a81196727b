package io.probekv.backup;

import io.probekv.client.ScanPage;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.Key;
import io.probekv.protocol.ReadScope;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.ScopeChanges;
import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.feed.WallClockSample;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One checksummed block of a backup file. docs/backup.md has the layout. */
public sealed interface BackupBlock {
  /** The first bytes of the file, which include the format version. */
  String SIGNATURE = "probekv backup 3\n";

  List<String> EARLIER_SIGNATURES = List.of("probekv backup 1\n", "probekv backup 2\n");

  /** It exceeds any page, and leaves room for many large commits with one timestamp. */
  int MAX_BYTES = 256 << 20;

  /**
   * The first block of each file.
   *
   * @param backupId random; it determines the id of the backup's lease on the change feed
   * @param startTimestamp the backup has the changes after it
   * @param epochId with {@code keyFilterId}, the {@link ReadScope} of all its blocks. An earlier
   *     release refuses a filtered backup, which it would take for a full one.
   */
  @Tag(3)
  record Header(
      @Fixed long clusterId,
      @Fixed long backupId,
      long startTimestamp,
      @Since(value = ClusterVersions.FOURTH, ignorable = true) long epochId,
      @Since(ClusterVersions.FOURTH) long keyFilterId)
      implements BackupBlock {
    Header(long clusterId, long backupId, long startTimestamp) {
      this(clusterId, backupId, startTimestamp, 0, ReadScope.NO_KEY_FILTER);
    }

    Header(long clusterId, long backupId, long startTimestamp, ReadScope scope) {
      this(clusterId, backupId, startTimestamp, scope.epochId(), scope.keyFilterId());
    }

    ReadScope getScope() {
      return new ReadScope(epochId, keyFilterId);
    }

    boolean isFiltered() {
      return keyFilterId != ReadScope.NO_KEY_FILTER;
    }

    /** Ignores the scope, which release 1.2.0 omits from the headers that it copies. */
    boolean isSameBackup(Header other) {
      return clusterId == other.clusterId
          && backupId == other.backupId
          && startTimestamp == other.startTimestamp;
    }

    /** Throws unless {@code page} may be added to this backup. */
    void requireScope(ScanPage page) {
      Reply.Failure change = ScopeChanges.findChange(getScope(), page.scope());
      if (change != null) {
        throw Conversions.toException(change);
      }
    }
  }

  /** One page of a {@link SlotRanges range}. Page 0 replaces the pages of a scan that failed. */
  @Tag(4)
  record Keys(
      int rangeIndex,
      long snapshotTimestamp,
      int pageIndex,
      boolean isLast,
      int keyCount,
      Compressed entries)
      implements BackupBlock {
    /** The usual size of an entry's lengths, TTL and kind. */
    private static final int ENTRY_OVERHEAD_BYTES = 12;

    private static final Codec<Entries> CODEC = Codec.of(Entries.class);

    static Keys ofPage(int rangeIndex, int pageIndex, ScanPage page) {
      List<BackupEntry> entries = new ArrayList<>(page.entries().size());
      long sizeBytes = 0;
      for (ScanEntry entry : page.entries()) {
        entries.add(BackupEntry.fromScanEntry(entry));
        sizeBytes += entry.key().getKeyLength() + entry.value().length + ENTRY_OVERHEAD_BYTES;
      }
      return new Keys(
          rangeIndex,
          page.snapshotTimestamp(),
          pageIndex,
          page.nextCursor() == null,
          entries.size(),
          Compressed.compressValue(CODEC, new Entries(entries), sizeBytes));
    }

    List<BackupEntry> decodeEntries() {
      return entries.decodeValue(CODEC).entries();
    }
  }

  /**
   * Every commit after {@code afterTimestamp}, up to and including {@code resolvedTimestamp}.
   *
   * @param wallClock a sample from when the block was written
   */
  @Tag(5)
  record Changes(
      long afterTimestamp,
      long resolvedTimestamp,
      Compressed entries,
      @Since(value = ClusterVersions.SECOND, ignorable = true) @Nullable WallClockSample wallClock)
      implements BackupBlock {
    private static final int TARGET_BYTES = 1 << 20;
    private static final Codec<FeedEntries> CODEC = Codec.of(FeedEntries.class);

    private record FeedEntries(List<FeedEntry> entries) {}

    /** Divides {@code entries} into blocks, between different timestamps. */
    static List<Changes> ofEntries(
        long afterTimestamp, List<FeedEntry> entries, long resolvedTimestamp) {
      List<Changes> blocks = new ArrayList<>();
      int start = 0;
      long sizeBytes = 0;
      long previousTimestamp = afterTimestamp;
      for (int end = 1; end < entries.size(); end++) {
        long timestamp = entries.get(end - 1).timestamp();
        sizeBytes += entries.get(end - 1).getSizeBytes();
        if (sizeBytes >= TARGET_BYTES
            && timestamp > previousTimestamp
            && entries.get(end).timestamp() > timestamp) {
          blocks.add(create(previousTimestamp, entries.subList(start, end), timestamp));
          previousTimestamp = timestamp;
          start = end;
          sizeBytes = 0;
        }
      }
      blocks.add(
          create(previousTimestamp, entries.subList(start, entries.size()), resolvedTimestamp));
      return blocks;
    }

    private static Changes create(long after, List<FeedEntry> entries, long resolved) {
      return new Changes(
          after,
          resolved,
          Compressed.compressValue(
              CODEC,
              new FeedEntries(entries),
              entries.stream().mapToLong(FeedEntry::getSizeBytes).sum()),
          null);
    }

    Changes withWallClock(@Nullable WallClockSample sample) {
      return new Changes(afterTimestamp, resolvedTimestamp, entries, sample);
    }

    List<FeedEntry> decodeEntries() {
      return entries.decodeValue(CODEC).entries();
    }
  }

  /** The last block of a backup that is a single file. */
  @Tag(6)
  record End() implements BackupBlock {}

  /** One page of the scan in format 2. */
  @Tag(2)
  record Entries(List<BackupEntry> entries) implements BackupBlock {}

  /**
   * The last block in formats 1 and 2. {@code startedAtMs} is a Unix time just before the snapshot.
   */
  @Tag(1)
  record Trailer(@Fixed long clusterId, long startedAtMs, long keyCount) implements BackupBlock {}

  /** One page of the scan in format 1. */
  @Tag(0)
  record Format1Entries(List<Format1Entry> entries) implements BackupBlock {}

  /** {@code expiresAtMicros} is a Unix time, or 0 if the key never expires. */
  record Format1Entry(Key key, byte[] value, long expiresAtMicros) {
    BackupEntry toEntry(long startedAtMicros) {
      long ttlMs = BackupEntry.computeTtlMs(expiresAtMicros, startedAtMicros);
      return new BackupEntry(key, value, ttlMs, ValueKind.UNTYPED);
    }
  }

  /** Returns the keys of a page in any format. Format 1 lifetimes count from {@code timestamp}. */
  static List<BackupEntry> decodePage(BackupBlock page, long timestamp) {
    if (page instanceof Format1Entries old) {
      return old.entries().stream().map(entry -> entry.toEntry(timestamp)).toList();
    }
    return page instanceof Keys keys ? keys.decodeEntries() : ((Entries) page).entries();
  }
}
