package io.probekv.backup;

import io.probekv.client.TransactionOptions;
import io.probekv.client.feed.FeedCursor;
import io.probekv.protocol.backup.BackupJob;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Fixed;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one backup; docs/backup.md has the layout. All its ranges are of one named
 * snapshot. A header is written only once, and every other name starts with its id. Two servers
 * that write the same name write equivalent contents, so a deposed one that still runs does no
 * harm.
 */
final class ObjectBackup {
  /** The blocks of an object are written once they have this size. */
  static final int TARGET_OBJECT_BYTES = 8 << 20;

  /** Exceeds the encoding of a page and of its object, without the entries. */
  private static final int PAGE_OVERHEAD_BYTES = 100;

  private static final String HEADER_NAME = "header";

  /** The header of the backup that replaces an incomplete one. */
  private static final String SUCCESSOR_NAME = "successor";

  private static final int MAX_SUCCESSOR_COUNT = 100;

  private static final Pattern SEGMENT_NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})-(\\d{1,9})");
  private static final Codec<Header> HEADER_CODEC = Codec.of(Header.class);
  private static final Codec<Range> RANGE_CODEC = Codec.of(Range.class);
  private static final Codec<Blocks> BLOCKS_CODEC = Codec.of(Blocks.class);
  private static final Codec<Head> HEAD_CODEC = Codec.of(Head.class);

  /** The start timestamp of {@code start} is the snapshot's. */
  record Header(BackupBlock.Header start, boolean isContinuous) {}

  /** Completes a range: its pages are those of the attempt's parts, and then {@code lastPages}. */
  record Range(@Fixed long attemptId, int partCount, List<BackupBlock> lastPages) {}

  record Blocks(List<BackupBlock> blocks) {}

  /**
   * Shows a missing last segment: the changes reach at least {@code resolvedTimestamp}. Before the
   * first segment, it precedes every idle period that includes the snapshot.
   */
  record Head(long resolvedTimestamp) {}

  /** The changes after one timestamp, up to another. */
  private record Segment(
      String name, long afterTimestamp, long resolvedTimestamp, int originalBytes) {}

  private final BackupObjects objects;
  private final Header header;
  private final String directory;
  private final int predecessorCount;

  private ObjectBackup(BackupObjects objects, Header header, int predecessorCount) {
    this.predecessorCount = predecessorCount;
    this.objects = objects;
    this.header = header;
    directory = formatDirectory(header.start().backupId());
  }

  private static String formatDirectory(long backupId) {
    return "%016x/".formatted(backupId);
  }

  static @Nullable ObjectBackup findBackup(BackupObjects objects) throws IOException {
    Header header = objects.findRecord(HEADER_NAME, HEADER_CODEC);
    if (header == null) {
      return null;
    }
    for (int i = 0; i <= MAX_SUCCESSOR_COUNT; i++) {
      ObjectBackup backup = new ObjectBackup(objects, header, i);
      header =
          header.isContinuous()
              ? null
              : objects.findRecord(backup.directory + SUCCESSOR_NAME, HEADER_CODEC);
      if (header == null) {
        return backup;
      }
    }
    throw new IOException(objects.location() + " is damaged: its successors do not end");
  }

  static ObjectBackup openBackup(BackupObjects objects) throws IOException {
    ObjectBackup backup = findBackup(objects);
    if (backup == null) {
      throw new IOException(
          "backup "
              + objects.location()
              + " does not exist: its object '"
              + HEADER_NAME
              + "' is missing");
    }
    return backup;
  }

  /** Precedes the snapshot of a continuous backup. Only the first call has an effect. */
  static void recordFeedTimestamp(BackupObjects objects, long backupId, long timestamp)
      throws IOException {
    objects.writeRecordIfAbsent(
        formatDirectory(backupId) + "head", HEAD_CODEC, new Head(timestamp));
  }

  /**
   * Starts an empty backup, in place of the incomplete one {@code replaced}. The result has another
   * snapshot if another coordinator of the job was first. Throws if another job was.
   */
  static ObjectBackup createBackup(
      BackupObjects objects, Header header, @Nullable ObjectBackup replaced) throws IOException {
    objects.writeRecordIfAbsent(
        replaced == null ? HEADER_NAME : replaced.directory + SUCCESSOR_NAME, HEADER_CODEC, header);
    return openOwnBackup(objects, header.start());
  }

  /** Detects a second writer in a store without conditional writes. */
  void requireUnreplaced() throws IOException {
    openOwnBackup(objects, header.start());
  }

  private static ObjectBackup openOwnBackup(BackupObjects objects, BackupBlock.Header own)
      throws IOException {
    ObjectBackup backup = openBackup(objects);
    if (backup.getId() != own.backupId() || backup.header.start().clusterId() != own.clusterId()) {
      throw backup.createOccupiedError();
    }
    return backup;
  }

  IllegalStateException createOccupiedError() {
    return new IllegalStateException(
        objects.location()
            + " already has a backup, of cluster "
            + ClusterMap.formatClusterId(header.start().clusterId())
            + " at "
            + FeedCursor.toInstant(getSnapshotTimestamp())
            + "; back up to a new location");
  }

  /** Returns whether a later job may start again at this location. */
  boolean isReplaceable() throws IOException {
    return !header.isContinuous()
        && predecessorCount < MAX_SUCCESSOR_COUNT
        && !listMissingRanges().isEmpty();
  }

  /** Returns after when a backup without segments must read the feed's idle periods. */
  long readFeedTimestamp() throws IOException {
    return Math.min(
        getSnapshotTimestamp(),
        objects.readRecord(directory + "head", HEAD_CODEC).resolvedTimestamp());
  }

  S3Location getLocation() {
    return objects.location();
  }

  Header getHeader() {
    return header;
  }

  long getId() {
    return header.start().backupId();
  }

  long getSnapshotTimestamp() {
    return header.start().startTimestamp();
  }

  /** Returns the options of a transaction that reads the backup's snapshot. */
  TransactionOptions getScanOptions() {
    return SnapshotScanner.OPTIONS.withSnapshot(
        BackupJob.formatSnapshotName(getId()), getSnapshotTimestamp());
  }

  List<Integer> listMissingRanges() throws IOException {
    Set<String> names = new HashSet<>(objects.store().listObjects(directory + "ranges"));
    return SlotRanges.listIndexes(SnapshotScanner.ALL_KEYS).stream()
        .filter(index -> !names.contains(formatIndex(index)))
        .toList();
  }

  /** Collects the pages of one attempt to export a range. */
  final class RangeWriter {
    private final int rangeIndex;
    private final long attemptId = new SecureRandom().nextLong();
    private final List<BackupBlock> pages = new ArrayList<>();
    private int sizeBytes;
    private int partCount;

    RangeWriter(int rangeIndex) {
      this.rangeIndex = rangeIndex;
    }

    void writePage(BackupBlock.Keys page) throws IOException {
      pages.add(page);
      sizeBytes += page.entries().frame().length + PAGE_OVERHEAD_BYTES;
      if (page.isLast()) {
        objects.writeRecord(
            getRangeName(rangeIndex),
            RANGE_CODEC,
            new Range(attemptId, partCount, pages),
            sizeBytes);
      } else if (sizeBytes >= TARGET_OBJECT_BYTES) {
        objects.writeRecord(
            getPartName(rangeIndex, attemptId, partCount++),
            BLOCKS_CODEC,
            new Blocks(pages),
            sizeBytes);
        pages.clear();
        sizeBytes = 0;
      }
    }
  }

  /** Lists the objects that have the pages of a range, in order. */
  List<StoredBlocks> listPages(int rangeIndex) throws IOException {
    Range range = objects.readRecord(getRangeName(rangeIndex), RANGE_CODEC);
    List<StoredBlocks> parts = new ArrayList<>();
    for (int i = 0; i < range.partCount(); i++) {
      String name = getPartName(rangeIndex, range.attemptId(), i);
      parts.add(() -> objects.readRecord(name, BLOCKS_CODEC).blocks());
    }
    parts.add(range::lastPages);
    return parts;
  }

  /** Reads every object of a range, and returns its number of keys. */
  long verifyRange(int rangeIndex) throws IOException {
    long keyCount = 0;
    for (StoredBlocks part : listPages(rangeIndex)) {
      keyCount +=
          part.readBlocks().stream().mapToLong(page -> ((BackupBlock.Keys) page).keyCount()).sum();
    }
    return keyCount;
  }

  /** Appends {@code changes}, which continue each other and the earlier ones. */
  void writeSegment(List<BackupBlock.Changes> changes) throws IOException {
    long resolvedTimestamp = changes.get(changes.size() - 1).resolvedTimestamp();
    long originalBytes = changes.stream().mapToLong(block -> block.entries().originalBytes()).sum();
    String name =
        changes.get(0).afterTimestamp()
            + "-"
            + resolvedTimestamp
            + "-"
            + Math.min(originalBytes, 999_999_999);
    objects.writeRecord(
        directory + "changes/" + name, BLOCKS_CODEC, new Blocks(List.copyOf(changes)));
    objects.writeRecord(directory + "head", HEAD_CODEC, new Head(resolvedTimestamp));
  }

  /** Records where a run has ended, under a name that no delayed write of the head can lower. */
  void recordEnd(long resolvedTimestamp) throws IOException {
    objects.writeRecord(
        directory + "ends/" + resolvedTimestamp, HEAD_CODEC, new Head(resolvedTimestamp));
  }

  /**
   * Returns an index that reads the ranges on demand. It ends at the first missing segment, or if
   * it {@code verifiesChanges} at the first damaged one.
   */
  BackupIndex openIndex(boolean verifiesChanges) throws IOException {
    long[] snapshotTimestamps = new long[SlotRanges.COUNT];
    Arrays.fill(snapshotTimestamps, getSnapshotTimestamp());
    BackupIndex index =
        new BackupIndex(
            objects.location().toString(),
            new BackupState(header.start(), getSnapshotTimestamp(), snapshotTimestamps),
            this::listPages);
    if (header.isContinuous()) {
      try {
        addSegments(index, verifiesChanges);
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        index.setDamage(e);
      }
    }
    return index;
  }

  private void addSegments(BackupIndex index, boolean verifiesChanges) throws IOException {
    // The head is read first, because a running backup writes it second.
    Head head = objects.findRecord(directory + "head", HEAD_CODEC);
    long endTimestamp = head == null ? Long.MAX_VALUE : head.resolvedTimestamp();
    for (String name : objects.store().listObjects(directory + "ends")) {
      if (name.matches("\\d{1,18}")) {
        endTimestamp = Math.max(endTimestamp, Long.parseLong(name));
      }
    }
    for (Segment segment : listLongestChain()) {
      StoredBlocks blocks =
          () -> objects.readRecord(directory + "changes/" + segment.name(), BLOCKS_CODEC).blocks();
      if (verifiesChanges) {
        blocks.readBlocks().forEach(block -> index.addWallClock((BackupBlock.Changes) block));
      }
      index.addChanges(
          new BackupIndex.ChangeBlock(segment.afterTimestamp(), segment.originalBytes(), blocks),
          segment.resolvedTimestamp());
    }
    long resolvedTimestamp = index.getState().resolvedTimestamp();
    if (endTimestamp > resolvedTimestamp) {
      throw new IOException(
          "backup "
              + objects.location()
              + " has a gap: "
              + objects.location()
              + "/"
              + directory
              + (head == null ? "head" : "changes/" + resolvedTimestamp + "-*")
              + " is missing");
    }
  }

  /** After a change of the coordinator, two segments can continue the same one. */
  private List<Segment> listLongestChain() throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (String name : objects.store().listObjects(directory + "changes")) {
      Matcher parts = SEGMENT_NAME.matcher(name);
      if (parts.matches()) {
        segments.add(
            new Segment(
                name,
                Long.parseLong(parts.group(1)),
                Long.parseLong(parts.group(2)),
                Integer.parseInt(parts.group(3))));
      }
    }
    segments.sort(Comparator.comparingLong(Segment::afterTimestamp));
    NavigableMap<Long, Segment> reachableByEnd = new TreeMap<>();
    for (Segment segment : segments) {
      if (segment.resolvedTimestamp() > segment.afterTimestamp()
          && (segment.afterTimestamp() == getSnapshotTimestamp()
              || reachableByEnd.containsKey(segment.afterTimestamp()))) {
        reachableByEnd.putIfAbsent(segment.resolvedTimestamp(), segment);
      }
    }
    List<Segment> chain = new ArrayList<>();
    Segment segment = reachableByEnd.isEmpty() ? null : reachableByEnd.lastEntry().getValue();
    for (; segment != null; segment = reachableByEnd.get(segment.afterTimestamp())) {
      chain.add(segment);
    }
    Collections.reverse(chain);
    return chain;
  }

  private String getRangeName(int rangeIndex) {
    return directory + "ranges/" + formatIndex(rangeIndex);
  }

  private String getPartName(int rangeIndex, long attemptId, int partIndex) {
    return directory
        + "parts/"
        + formatIndex(rangeIndex)
        + "-%016x-".formatted(attemptId)
        + partIndex;
  }

  private static String formatIndex(int rangeIndex) {
    return String.format(Locale.ROOT, "%03d", rangeIndex);
  }
}
