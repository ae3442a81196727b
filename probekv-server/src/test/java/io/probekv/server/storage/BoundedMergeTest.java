package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Merges real table files on a disk whose size is only computed. */
@Timeout(120)
final class BoundedMergeTest {
  private static final int KEY_COUNT = 8000;
  private static final int VALUE_BYTES = 2000;
  private static final long LIVE_BYTES = (long) KEY_COUNT * VALUE_BYTES;
  private static final int LAST_LEVEL = RocksOptions.LEVEL_COUNT - 1;

  private int stepsPerCheck = 16;

  @TempDir Path root;
  private final StoreModel model = new StoreModel();
  private final SplittableRandom random = new SplittableRandom(1);
  private RocksOptions options;
  private RocksDatabase database;
  private int maxLevel = LAST_LEVEL;

  @BeforeEach
  void openDatabase() throws IOException {
    RocksDatabase.loadLibrary();
    options = new RocksOptions(256 << 20);
    options.rateLimiter.setBytesPerSecond(1L << 36);
    database = new RocksDatabase(root, options, error -> {});
  }

  @AfterEach
  void closeDatabase() {
    database.close();
    options.close();
  }

  /** Release 1.2.0 leaves such runs on the disk that it fills. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undividedRunsAreMergedInATenthOfTheirSize(boolean isInLevelZero) {
    for (int index = 0; index < 30; index++) {
      int remainder = index % 20;
      writeRun(isInLevelZero ? 0 : LAST_LEVEL - index, Long.MAX_VALUE, putEveryNth(20, remainder));
    }

    mergeRuns(RunMerge.ALL_KEYS, null, sumSizes() / 10);

    assertThat(listRuns()).extracting(SortedRun::level).containsExactly(LAST_LEVEL);
    assertThat(sumSizes()).isLessThan(LIVE_BYTES * 21 / 20);
  }

  @Test
  void levelZeroIsMergedWithTheLevelsOfRelease110() {
    maxLevel = RocksOptions.MAX_COMPATIBLE_LEVEL;
    for (int index = 0; index < 30; index++) {
      writeRun(0, 0, putEveryNth(20, index % 20));
    }

    mergeRuns(RunMerge.ALL_KEYS, null, sumSizes() / 10);

    assertThat(listRuns()).extracting(SortedRun::level).containsExactly(maxLevel);
  }

  @Test
  void oneBlockOfDeletionsThatSpansTheStoreIsMerged() {
    writeRun(LAST_LEVEL, 256 << 10, putEveryNth(1, 0));
    writeRun(
        0,
        0,
        writer -> {
          for (int index = 0; index < KEY_COUNT; index += 100) {
            writer.delete(encodeKey(index));
          }
        });

    mergeRuns(RunMerge.ALL_KEYS, null, LIVE_BYTES / 10);

    assertThat(listRuns()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedRangesLargerThanTheFreeSpaceAreDropped(boolean isDeletionKnown) {
    for (int index = 0; index < 20; index++) {
      writeRun(LAST_LEVEL - index, Long.MAX_VALUE, putEveryNth(20, index));
    }
    KeyRange range = new KeyRange(encodeKey(1000), encodeKey(4000));
    writeRun(
        0,
        0,
        writer -> {
          writer.deleteRange(range);
          writer.deleteRange(new KeyRange(encodeKey(6000), encodeKey(7000)));
          writer.put(encodeKey(2000), new byte[VALUE_BYTES]);
        });
    FileDivider.RangeDeletion deletion =
        new FileDivider.RangeDeletion(range, database.getLatestSequence());

    mergeRuns(range, isDeletionKnown ? deletion : null, LIVE_BYTES / 10);

    assertThat(database.getFileSet().estimateFileBytes(range)).isLessThan(LIVE_BYTES / 100);
  }

  @Test
  void mergeOfDividedRunsKeepsTheNewestValues() {
    for (int level = 40; level > 35; level--) {
      long seed = random.nextLong();
      writeRun(
          level,
          32 << 10,
          writer -> {
            SplittableRandom source = new SplittableRandom(seed);
            for (int i = 0; i < 10_000; i++) {
              byte[] value = new byte[200];
              source.nextBytes(value);
              writer.put(encodeKey(source.nextInt(30_000)), value);
              writer.delete(encodeKey(source.nextInt(30_000)));
            }
          });
    }

    stepsPerCheck = 1;
    mergeRuns(RunMerge.ALL_KEYS, null, sumSizes() / 5);

    assertThat(listRuns()).extracting(SortedRun::level).containsExactly(LAST_LEVEL);
  }

  @Test
  void fullDiskStartsAMergeOfGarbageThatNobodyHasReported() throws InterruptedException {
    AtomicLong freeBytes = new AtomicLong(1L << 40);
    DiskSpace diskSpace = new DiskSpace(() -> 1L << 40, freeBytes::get);
    writeRun(LAST_LEVEL, 1 << 20, putEveryNth(1, 0));
    writeRun(LAST_LEVEL - 1, 1 << 20, putEveryNth(4, 0));
    AtomicReference<Throwable> failure = new AtomicReference<>();
    try (Compactor compactor = new Compactor(database, diskSpace, failure::set)) {
      compactor.addInitialGarbage(0);
      CountDownLatch isMeasured = new CountDownLatch(1);
      compactor.reclaimRange(new KeyRange(encodeKey(-2), encodeKey(-1)), 0, isMeasured::countDown);
      isMeasured.await();

      freeBytes.set(diskSpace.getReserveBytes() / 2);
      diskSpace.refreshFreeBytes();
      while (listRuns().size() > 1 && failure.get() == null) {
        Thread.sleep(10);
      }
    }

    assertThat(failure.get()).isNull();
    assertThat(sumSizes()).isLessThan(LIVE_BYTES * 21 / 20);
  }

  private void mergeRuns(
      KeyRange range, FileDivider.@Nullable RangeDeletion deletion, long freeBytes) {
    long diskBytes = sumSizes() + freeBytes;
    BoundedMerge merge =
        new BoundedMerge(createPlanner(diskBytes).planFullMerge(range, Long.MAX_VALUE), deletion);
    long maxWrittenBytes = 8 * sumSizes();
    long writtenBytes = 0;
    for (int stepCount = 0; ; stepCount++) {
      MergePlanner planner = createPlanner(diskBytes);
      MergeStep step = merge.planStep(planner, database.getLatestSequence());
      if (step == null || stepCount % stepsPerCheck == 0) {
        try (StoreView view = database.openView()) {
          model.assertMatches(view);
        }
      }
      if (step == null) {
        assertThat(merge.hasSkippedInput()).isFalse();
        return;
      }
      List<File> outputs = database.getFileSet().compactFiles(step);
      long outputBytes = outputs.stream().mapToLong(File::length).sum();
      assertThat(outputBytes).isLessThanOrEqualTo(planner.computeMaxOutputBytes());
      writtenBytes += outputBytes;
      assertThat(writtenBytes).isLessThan(maxWrittenBytes);
      merge.completeStep(step, outputs.stream().map(File::getName).toList());
    }
  }

  private MergePlanner createPlanner(long diskBytes) {
    return new MergePlanner(listRuns(), maxLevel, diskBytes - sumSizes(), 0);
  }

  private StoreBatch putEveryNth(int stride, int firstIndex) {
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    return writer -> {
      for (int index = firstIndex; index < KEY_COUNT; index += stride) {
        writer.put(encodeKey(index), value);
      }
    };
  }

  private void writeRun(int level, long fileBytes, StoreBatch batch) {
    model.applyBatch(batch);
    database.writeBatch(database.createEncoder(() -> {}).encodeBatch(batch));
    database.flushBatches();
    if (level > 0) {
      MergeStep move = new MergeStep(listRuns().get(0).files(), level, fileBytes, 0);
      assertThat(database.getFileSet().compactFiles(move)).isNotEmpty();
    }
  }

  private List<SortedRun> listRuns() {
    return database.getFileSet().listSortedRuns();
  }

  private long sumSizes() {
    return SortedRun.sumSizes(listRuns());
  }

  private static byte[] encodeKey(int index) {
    return StoreKeys.encodeDataKey(7, ByteBuffer.allocate(Integer.BYTES).putInt(index).array());
  }
}
