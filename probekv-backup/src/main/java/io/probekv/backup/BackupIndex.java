package io.probekv.backup;

import io.probekv.client.feed.FeedCursor;
import io.probekv.protocol.backup.RangeTask;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.feed.FeedEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The checked blocks of a backup, up to its first damage or gap, and where each one is. */
public final class BackupIndex {
  /** Consecutive blocks of changes. */
  record ChangeBlock(long afterTimestamp, int originalBytes, StoredBlocks blocks) {
    void forEachEntry(EntryConsumer consumer) throws IOException {
      for (BackupBlock block : blocks.readBlocks()) {
        for (FeedEntry entry : ((BackupBlock.Changes) block).decodeEntries()) {
          consumer.acceptEntry(entry);
        }
      }
    }
  }

  /** Receives changes in timestamp order. */
  interface EntryConsumer {
    void acceptEntry(FeedEntry entry) throws IOException;
  }

  /** Finds the pages of a range. */
  interface PageLister {
    List<StoredBlocks> listPages(int rangeIndex) throws IOException;
  }

  private final String name;
  private final PageLister pageLister;
  private final List<List<StoredBlocks>> pagesByRange = new ArrayList<>();
  private final long[] keyCountsByRange = new long[SlotRanges.COUNT];
  private final long[] scanTimestampsByRange = new long[SlotRanges.COUNT];
  private final List<ChangeBlock> changeBlocks = new ArrayList<>();
  private final WallClockIndex wallClocks = new WallClockIndex();
  private @Nullable BackupState state;
  private @Nullable IOException damage;

  private BackupIndex(Path path) {
    name = path.toString();
    pageLister = pagesByRange::get;
    IntStream.range(0, SlotRanges.COUNT).forEach(index -> pagesByRange.add(new ArrayList<>()));
  }

  /** Creates the index of complete ranges, to which the caller adds the changes. */
  BackupIndex(String name, BackupState state, PageLister pageLister) {
    this.name = name;
    this.state = state;
    this.pageLister = pageLister;
  }

  /**
   * Reads all of a backup file or directory. Throws unless some time is restorable; a directory may
   * still have damage after that.
   */
  static BackupIndex verifyBackup(Path path) throws IOException {
    BackupIndex index = new BackupIndex(path);
    if (Files.isDirectory(path)) {
      index.addDirectory(path);
    } else if (Files.isRegularFile(path)) {
      index.addSingleFile(path);
    } else {
      throw new IllegalArgumentException(
          "backup " + path + " does not exist, or is neither a regular file nor a directory");
    }
    if (index.state == null || !index.state.isRestorable()) {
      throw index.damage != null
          ? index.damage
          : new IOException("backup " + path + " is not restorable: its snapshot is incomplete");
    }
    return index;
  }

  /** Returns the first damage or gap in {@code directory}, whose snapshot may be incomplete. */
  static @Nullable IOException findDirectoryDamage(Path directory) {
    BackupIndex index = new BackupIndex(directory);
    index.addDirectory(directory);
    return index.damage;
  }

  BackupState getState() {
    return Objects.requireNonNull(state);
  }

  /** Returns what ends the restorable range early, or null. */
  @Nullable IOException findDamage() {
    return damage;
  }

  void requireUndamaged() throws IOException {
    if (damage != null) {
      throw new IOException(
          damage.getMessage() + "; with --time, it is " + describeRestorableRange(), damage);
    }
  }

  String getName() {
    return name;
  }

  void setDamage(IOException cause) {
    damage = cause;
  }

  void setKeyCount(RangeTask.Result result) {
    keyCountsByRange[result.rangeIndex()] = result.keyCount();
  }

  void addChanges(ChangeBlock block, long resolvedTimestamp) {
    changeBlocks.add(block);
    state =
        new BackupState(getState().header(), resolvedTimestamp, getState().snapshotTimestamps());
  }

  void addWallClock(BackupBlock.Changes changes) {
    if (changes.wallClock() != null) {
      wallClocks.addSample(changes.wallClock());
    }
  }

  List<StoredBlocks> listPages(int rangeIndex) throws IOException {
    return pageLister.listPages(rangeIndex);
  }

  String describeBackup() {
    return name + (damage == null ? " is intact: " : " is partly intact: ") + describeContents();
  }

  List<ChangeBlock> listChangeBlocks() {
    return changeBlocks;
  }

  WallClockIndex getWallClocks() {
    return wallClocks;
  }

  /** Also gives the range in Unix times, if those differ from the cluster's. */
  String describeRestorableRange() {
    BackupState current = getState();
    long firstMicros = wallClocks.convertToUnixMicros(current.getEarliestTimestamp());
    long lastMicros = wallClocks.convertToUnixMicros(current.resolvedTimestamp());
    if (firstMicros == current.getEarliestTimestamp()
        && lastMicros == current.resolvedTimestamp()) {
      return current.describeRestorableRange();
    }
    return current.describeRestorableRange()
        + " in the cluster's time, which for --time is "
        + FeedCursor.toInstant(firstMicros)
        + " to "
        + FeedCursor.toInstant(lastMicros);
  }

  String describeContents() {
    BackupState current = getState();
    return String.format(
        Locale.ROOT,
        "%,d keys of cluster %s%s, %s",
        Arrays.stream(keyCountsByRange).sum(),
        ClusterMap.formatClusterId(current.header().clusterId()),
        current.header().isFiltered() ? " (only those that match its user's key patterns)" : "",
        describeRestorableRange());
  }

  private void addSingleFile(Path path) throws IOException {
    try (BlockReader reader = new BlockReader(path, Files.size(path))) {
      if (reader.isEarlierFormat()) {
        addEarlierFormat(reader);
      } else if (!addBlocks(reader)) {
        throw reader.createDamage("the file is truncated");
      }
      if (reader.readBlock() != null) {
        throw reader.createDamage("a block follows the last one");
      }
    }
  }

  private void addDirectory(Path path) {
    Manifest manifest = null;
    try {
      manifest = Manifest.readFrom(path);
    } catch (IOException e) {
      damage = e;
    }
    try {
      int fileCount = manifest == null ? Integer.MAX_VALUE : manifest.fileCount();
      for (int number = 1; number <= fileCount; number++) {
        Path file = Manifest.getDataFile(path, number);
        if (!Files.exists(file)) {
          throw new IOException("backup " + path + " has a gap: " + file + " is missing");
        }
        boolean isLast = manifest != null && number == fileCount;
        try (BlockReader reader =
            new BlockReader(
                file,
                isLast ? Objects.requireNonNull(manifest).lastFileBytes() : Files.size(file))) {
          addBlocks(reader);
        }
      }
      if (manifest != null && state != null && !matchesState(manifest.state(), state)) {
        throw new IOException(
            "backup " + path + " has a gap: it lacks data that its manifest lists");
      }
    } catch (IOException e) {
      damage = damage != null ? damage : e;
    }
  }

  private static boolean matchesState(BackupState expected, BackupState actual) {
    return expected.header().isSameBackup(actual.header())
        && expected.resolvedTimestamp() == actual.resolvedTimestamp()
        && Arrays.equals(expected.snapshotTimestamps(), actual.snapshotTimestamps());
  }

  /** Adds the blocks of one file, and returns whether an end block followed them. */
  private boolean addBlocks(BlockReader reader) throws IOException {
    BlockReader.LocatedBlock next = reader.readBlock();
    if (next == null
        || !(next.block() instanceof BackupBlock.Header header)
        || (state != null && !state.header().isSameBackup(header))) {
      throw reader.createDamage("the file does not start with this backup's header");
    }
    state = state != null ? state : BackupState.createEmpty(header);
    while ((next = reader.readBlock()) != null && !(next.block() instanceof BackupBlock.End)) {
      String gap = addBlock(next.block(), next.location());
      if (gap != null) {
        throw reader.createDamage("there is a gap in " + gap);
      }
      state = state.addBlock(next.block());
    }
    return next != null;
  }

  /** Returns what {@code block} does not continue, or null. */
  private @Nullable String addBlock(BackupBlock block, BlockReader.Location location) {
    if (block instanceof BackupBlock.Changes changes) {
      if (changes.afterTimestamp() != getState().resolvedTimestamp()) {
        return "the changes after " + FeedCursor.toInstant(getState().resolvedTimestamp());
      }
      addWallClock(changes);
      changeBlocks.add(
          new ChangeBlock(changes.afterTimestamp(), changes.entries().originalBytes(), location));
      return null;
    }
    if (!(block instanceof BackupBlock.Keys keys)) {
      return "the blocks of format 3";
    }
    int rangeIndex = keys.rangeIndex();
    List<StoredBlocks> pages = pagesByRange.get(rangeIndex);
    if (getState().snapshotTimestamps()[rangeIndex] != 0
        || keys.snapshotTimestamp() < getState().header().startTimestamp()
        || (keys.pageIndex() != 0
            && (keys.pageIndex() != pages.size()
                || keys.snapshotTimestamp() != scanTimestampsByRange[rangeIndex]))) {
      return "the keys of range " + rangeIndex;
    }
    if (keys.pageIndex() == 0) {
      pages.clear();
      keyCountsByRange[rangeIndex] = 0;
      scanTimestampsByRange[rangeIndex] = keys.snapshotTimestamp();
    }
    pages.add(location);
    keyCountsByRange[rangeIndex] += keys.keyCount();
    return null;
  }

  /** Formats 1 and 2 are one snapshot in slot order, so a page may belong to several ranges. */
  private void addEarlierFormat(BlockReader reader) throws IOException {
    BlockReader.LocatedBlock next;
    while ((next = reader.readBlock()) != null && !(next.block() instanceof BackupBlock.Trailer)) {
      if (!(next.block() instanceof BackupBlock.Entries
          || next.block() instanceof BackupBlock.Format1Entries)) {
        throw reader.createDamage("the block is not of the file's format");
      }
      int previousIndex = -1;
      for (BackupEntry entry : BackupBlock.decodePage(next.block(), 0)) {
        int rangeIndex = SlotRanges.findIndex(entry.key());
        keyCountsByRange[rangeIndex]++;
        if (rangeIndex != previousIndex) {
          pagesByRange.get(rangeIndex).add(next.location());
          previousIndex = rangeIndex;
        }
      }
    }
    if (next == null) {
      throw reader.createDamage("the file is truncated");
    }
    BackupBlock.Trailer trailer = (BackupBlock.Trailer) next.block();
    if (trailer.keyCount() != Arrays.stream(keyCountsByRange).sum()) {
      throw reader.createDamage("the trailer does not match the rest of the file");
    }
    long timestamp = trailer.startedAtMs() * 1000;
    long[] timestamps = new long[SlotRanges.COUNT];
    Arrays.fill(timestamps, timestamp);
    state =
        new BackupState(
            new BackupBlock.Header(trailer.clusterId(), reader.getChecksum().getValue(), timestamp),
            timestamp,
            timestamps);
  }
}
