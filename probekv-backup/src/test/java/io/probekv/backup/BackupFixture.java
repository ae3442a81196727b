package io.probekv.backup;

import io.probekv.client.ScanPage;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.feed.FeedEntry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** Writes backups block by block, and reads their restore points. */
abstract class BackupFixture {
  static final long START = 1_800_000_000_000_000L;
  static final BackupBlock.Header HEADER = new BackupBlock.Header(-5, 7, START);

  @TempDir Path directory;

  static ScanEntry createEntry(String key, String value, long ttlMs) {
    return new ScanEntry(Key.of(key), value.getBytes(StandardCharsets.UTF_8), ttlMs);
  }

  static Write createAdd(String key, long delta) {
    return new Write.Add(Key.of(key), delta, Write.NO_FLOOR);
  }

  static Write createPut(String key, String value, long ttlMs) {
    return new Write.Put(Key.of(key), value.getBytes(StandardCharsets.UTF_8), ttlMs);
  }

  /** Writes every range at {@code START + offset}. */
  static void writeSnapshot(BackupDestination destination, long offset, ScanEntry... entries)
      throws IOException {
    for (int rangeIndex : destination.getState().listMissingRanges()) {
      List<ScanEntry> page =
          Stream.of(entries)
              .filter(entry -> SlotRanges.findIndex(entry.key()) == rangeIndex)
              .sorted(Comparator.comparing(ScanEntry::key))
              .toList();
      destination.writeBlock(
          BackupBlock.Keys.ofPage(rangeIndex, 0, new ScanPage(page, null, START + offset)));
    }
  }

  /** Writes one commit at {@code START + offset}, which is then resolved. */
  static void writeCommit(BackupDestination destination, long offset, Write... writes)
      throws IOException {
    FeedEntry entry =
        FeedEntry.ofWrites(START + offset, new TxnId(1, 0, 1, offset), List.of(writes));
    for (BackupBlock block :
        BackupBlock.Changes.ofEntries(
            destination.getState().resolvedTimestamp(), List.of(entry), START + offset)) {
      destination.writeBlock(block);
    }
    destination.syncBlocks();
  }

  /** Every change goes through a temporary file. */
  final List<BackupEntry> readEntries(BackupIndex index, long timestamp, String prefix)
      throws IOException {
    List<BackupEntry> entries = new ArrayList<>();
    try (RestorePoint point =
        new RestorePoint(
            index,
            timestamp,
            Key.of(prefix),
            SlotRanges.listIndexes(Key.of(prefix)),
            20,
            directory)) {
      for (int rangeIndex : point.listRanges()) {
        RangeReader reader = point.openRange(rangeIndex);
        for (BackupEntry entry; (entry = reader.readEntry()) != null; ) {
          entries.add(entry);
        }
      }
    }
    entries.sort(Comparator.comparing(entry -> entry.key().toString()));
    return entries;
  }

  /** Returns the state at {@code START + offset} as text, such as {@code a=1 b=2/ttlMs}. */
  final String describeState(Path backup, long offset, String prefix) throws IOException {
    return readEntries(BackupIndex.verifyBackup(backup), START + offset, prefix).stream()
        .map(
            entry ->
                entry.key()
                    + "="
                    + new String(entry.value(), StandardCharsets.UTF_8)
                    + (entry.isPersistent() ? "" : "/" + entry.ttlMs()))
        .collect(Collectors.joining(" "));
  }
}
