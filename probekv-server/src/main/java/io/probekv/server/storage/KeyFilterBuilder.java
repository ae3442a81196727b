package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreKeys;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Fills the sections of a {@link KeyFilter} from the store, one at a time: all of them after a
 * start, and later each that has mostly deleted keys or too long a chain.
 */
final class KeyFilterBuilder implements AutoCloseable {
  private static final Duration STEP_DURATION = Duration.ofMillis(5);

  /** The scan sleeps for this multiple of its running time. */
  private static final int IDLE_FACTOR = 3;

  private static final int MAX_FILTER_COUNT = 4;

  /** A section with this many times its live keys is rebuilt, which bounds the cost per new key. */
  private static final int STALE_FACTOR = 4;

  private static final int HEADROOM_FACTOR = 2;

  private final KeyFilter filter;
  private final KeyFilter.Adder adder;
  private final RocksDatabase database;
  private final WriteBuffer buffer;
  private final Executor writerThread;
  private final StorageThread thread;

  /** The sections that are being rebuilt, of which the first is being scanned. */
  private final ArrayDeque<Integer> incompleteSections = new ArrayDeque<>();

  private final ArrayDeque<KeyRange> unreadRanges = new ArrayDeque<>();
  private final long[] scannedKeyCounts = new long[KeyFilter.SECTION_COUNT];
  private final long initialEntryBytes;
  private final long initialFileBytes;
  private LongConsumer onGarbageFound;
  private long scannedEntryBytes;
  private int lastCheckedIndex;
  private boolean isAwaitingWriter;
  private volatile boolean isClosed;

  /**
   * No batch may be in progress.
   *
   * @param writerThread runs tasks between two batches
   * @param onGarbageFound is told once how many bytes of the table files held no live key
   */
  KeyFilterBuilder(
      KeyFilter filter,
      RocksDatabase database,
      WriteBuffer buffer,
      Executor writerThread,
      LongConsumer onGarbageFound,
      Consumer<Throwable> onFailure) {
    this.filter = filter;
    this.database = database;
    this.buffer = buffer;
    this.writerThread = writerThread;
    this.onGarbageFound = onGarbageFound;
    adder = filter.new Adder();
    initialFileBytes = SortedRun.sumSizes(database.getFileSet().listSortedRuns());
    initialEntryBytes = database.getFileSet().sumEntryBytes();
    for (int index = 0; index < KeyFilter.SECTION_COUNT; index++) {
      filter.startRebuild(index, HEADROOM_FACTOR * estimateKeyCount(index));
      incompleteSections.add(index);
    }
    thread = new StorageThread("key-filter", onFailure);
    thread.start(this::runCycle);
  }

  @Override
  public void close() {
    isClosed = true;
    thread.close();
  }

  private boolean runCycle() {
    if (isClosed) {
      return false;
    }
    if (!incompleteSections.isEmpty()) {
      scanSection(incompleteSections.element());
      return true;
    }
    if (!isAwaitingWriter) {
      rebuildStaleSection();
    }
    return false;
  }

  private void scanSection(int index) {
    long startNanos = System.nanoTime();
    if (unreadRanges.isEmpty()) {
      // A key leaves the buffer only once RocksDB has it, so this order misses none.
      for (KeyRange range : listRanges(index)) {
        buffer.visitBufferedKeys(range, key -> adder.addKey(key, 0, key.length));
        unreadRanges.add(range);
      }
    }
    long deadlineNanos = startNanos + STEP_DURATION.toNanos();
    while (!unreadRanges.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      KeyRange range = unreadRanges.remove();
      byte[] nextKey =
          database.visitDataKeys(
              range,
              deadlineNanos,
              (key, keyLength, valueLength) -> {
                adder.addKey(key, 0, keyLength);
                scannedEntryBytes += keyLength + valueLength;
              });
      if (nextKey != null) {
        unreadRanges.addFirst(range.withMinStart(nextKey));
      }
    }
    if (unreadRanges.isEmpty()) {
      completeSection(incompleteSections.remove());
    } else {
      LockSupport.parkNanos(IDLE_FACTOR * (System.nanoTime() - startNanos));
    }
  }

  private void completeSection(int index) {
    adder.flushKeys();
    filter.completeRebuild(index);
    scannedKeyCounts[index] = filter.getKeyCount(index);
    if (incompleteSections.isEmpty()) {
      double liveFraction = scannedEntryBytes / (initialEntryBytes + 1.0);
      onGarbageFound.accept((long) (initialFileBytes * Math.max(0, 1 - liveFraction)));
      onGarbageFound = byteCount -> {};
    }
  }

  /** An estimate seeks every run, so it examines only one section that has grown. */
  private void rebuildStaleSection() {
    for (int i = 0; i < KeyFilter.SECTION_COUNT; i++) {
      lastCheckedIndex = (lastCheckedIndex + 1) % KeyFilter.SECTION_COUNT;
      int index = lastCheckedIndex;
      int filterCount = filter.getFilterCount(index);
      long keyCount = filter.getKeyCount(index);
      if ((filterCount > 1 || filter.isOverCapacity(index))
          && keyCount > STALE_FACTOR * scannedKeyCounts[index]) {
        long liveCount = Math.min(keyCount, estimateKeyCount(index));
        if (filterCount > MAX_FILTER_COUNT || keyCount > STALE_FACTOR * liveCount) {
          requestRebuild(index, HEADROOM_FACTOR * liveCount);
        }
        return;
      }
    }
  }

  /**
   * A batch adds its keys before it is visible, so a rebuild that starts within one would lose
   * them.
   */
  private void requestRebuild(int index, long expectedKeyCount) {
    isAwaitingWriter = true;
    writerThread.execute(
        () -> {
          filter.startRebuild(index, expectedKeyCount);
          thread.execute(
              () -> {
                isAwaitingWriter = false;
                incompleteSections.add(index);
              });
        });
  }

  /** Overwritten keys count several times, and so do deleted ones until they are compacted. */
  private long estimateKeyCount(int index) {
    long keyCount = 0;
    long fileBytes = 0;
    for (SortedRun run : database.getFileSet().listSortedRuns()) {
      for (SortedRun.TableFile file : run.files()) {
        keyCount += file.entryCount() - 2 * file.deletionCount();
        fileBytes += file.sizeBytes();
      }
    }
    if (keyCount <= 0) {
      return 0;
    }
    long rangeBytes =
        listRanges(index).stream().mapToLong(database.getFileSet()::estimateFileBytes).sum();
    return (long) ((double) keyCount / fileBytes * rangeBytes);
  }

  private static List<KeyRange> listRanges(int index) {
    int firstSlot = index * KeyFilter.SLOTS_PER_SECTION;
    return StoreKeys.listStoredRanges(
        List.of(StoreKeys.getDataRange(firstSlot, firstSlot + KeyFilter.SLOTS_PER_SECTION)));
  }
}
