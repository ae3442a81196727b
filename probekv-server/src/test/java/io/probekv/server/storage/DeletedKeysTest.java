package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.wire.ClusterVersions;
import java.io.File;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.Options;
import org.rocksdb.PerfContext;
import org.rocksdb.RocksDB;

/** Deleted keys neither slow scans nor keep their space. */
@Timeout(120)
final class DeletedKeysTest {
  private static final KeyRange QUEUE = new KeyRange(encodeKey(0), encodeKey(1_000_000));
  private static final byte[] VALUE = new byte[8];
  private static final int MAX_SKIPPED_TOMBSTONES = 2500;

  @TempDir Path directory;
  @TempDir Path counterDirectory;

  @ParameterizedTest
  @CsvSource({"false, 2", "true, 2", "false, 3", "true, 3"})
  void pollOfAQueueStepsOverABoundedNumberOfTombstones(boolean isReverse, int clusterVersion)
      throws Exception {
    // The write buffer would otherwise pass on its tombstones after any number of polls.
    boolean flushesBuffer = clusterVersion == ClusterVersions.THIRD;

    assertThat(pollQueue(isReverse, clusterVersion, flushesBuffer).getMax())
        .isLessThan(MAX_SKIPPED_TOMBSTONES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pollsOfABufferedQueueKeepThatBoundOnAverage(boolean isReverse) throws Exception {
    LongSummaryStatistics counts =
        pollQueue(isReverse, ClusterVersions.THIRD, /* flushesBuffer= */ false);

    assertThat(counts.getAverage()).isLessThan(MAX_SKIPPED_TOMBSTONES);
  }

  /** Empties a queue, and returns how many of RocksDB's tombstones each poll has stepped over. */
  private LongSummaryStatistics pollQueue(
      boolean isReverse, int clusterVersion, boolean flushesBuffer) throws Exception {
    LongSummaryStatistics skippedCounts = new LongSummaryStatistics();
    try (StorageFixture fixture =
            new StorageFixture(directory, counterDirectory, clusterVersion, 16 << 20);
        Options options = new Options().setCreateIfMissing(true);
        RocksDB counterAccess =
            RocksDB.open(options, counterDirectory.resolve("unused").toString())) {
      writeBatch(
          fixture,
          writer ->
              IntStream.range(0, 20_000).forEach(index -> writer.put(encodeKey(index), VALUE)));
      PerfContext threadCounters = counterAccess.getPerfContext();
      for (int pollIndex = 0; pollIndex <= 200; pollIndex++) {
        threadCounters.reset();
        List<Integer> indexes;
        try (StoreView view = fixture.store.openView()) {
          indexes = scanIndexes(view, isReverse, 100);
        }

        assertThat(indexes).hasSize(pollIndex < 200 ? 100 : 0);
        skippedCounts.accept(threadCounters.getInternalDeleteSkippedCount());
        writeBatch(fixture, writer -> indexes.forEach(index -> writer.delete(encodeKey(index))));
        if (flushesBuffer && pollIndex % 5 == 0) {
          fixture.awaitCallback(fixture.store::flush);
        }
      }
    }
    return skippedCounts;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyOpenViewKeepsItsKeysWhileRangesAreEmptiedAndRefilled(long seed) throws Exception {
    Random random = new Random(seed);
    TreeSet<Integer> model = new TreeSet<>();
    ArrayDeque<Map.Entry<StoreView, TreeSet<Integer>>> views = new ArrayDeque<>();
    try (StorageFixture fixture = new StorageFixture(directory, counterDirectory)) {
      for (int step = 0; step < 150; step++) {
        int firstIndex = random.nextInt(6000);
        boolean isPut = random.nextBoolean();
        List<Integer> indexes =
            IntStream.range(firstIndex, firstIndex + (isPut && random.nextBoolean() ? 1 : 1500))
                .boxed()
                .toList();
        // The scans below run while the writer applies this batch.
        fixture.store.write(
            writer ->
                indexes.forEach(
                    index -> {
                      if (isPut) {
                        writer.put(encodeKey(index), VALUE);
                      } else {
                        writer.delete(encodeKey(index));
                      }
                    }),
            () -> {});
        for (Map.Entry<StoreView, TreeSet<Integer>> view : views) {
          boolean isReverse = random.nextBoolean();
          assertThat(scanIndexes(view.getKey(), isReverse, Integer.MAX_VALUE))
              .isEqualTo(
                  List.copyOf(isReverse ? view.getValue().descendingSet() : view.getValue()));
        }
        writeBatch(fixture, writer -> {});
        indexes.forEach(isPut ? model::add : model::remove);
        views.addFirst(Map.entry(fixture.store.openView(), new TreeSet<>(model)));
        if (views.size() > 3) {
          views.removeLast().getKey().close();
        }
      }
      views.forEach(view -> view.getKey().close());
    }
  }

  @Test
  void serverWithoutReplicasFreesItsLogAndStore() throws Exception {
    byte[] value = new byte[1000];
    try (StorageFixture fixture = new StorageFixture(directory, counterDirectory)) {
      for (int index = 1; index <= 150; index++) {
        fixture.log.appendEntry(1, index, new LogEntry(1, 0, value));
        fixture.awaitCallback(fixture.log::sync);
      }
      writeBatch(
          fixture,
          writer -> IntStream.range(0, 3000).forEach(index -> writer.put(encodeKey(index), value)));
      fixture.awaitCallback(fixture.store::flush);
      assertThat(sumFileSizes(".sst")).isGreaterThan(3_000_000);
      assertThat(sumFileSizes("0000000001.log")).isPositive();

      fixture.log.resetEntries(1, 1);
      fixture.awaitCallback(fixture.log::sync);
      writeBatch(fixture, writer -> writer.deleteRange(QUEUE));

      while (sumFileSizes(".sst") > 10_000
          || sumFileSizes("0000000001.log") + sumFileSizes("0000000002.log") > 0) {
        Thread.sleep(10);
      }
      assertThat(sumFileSizes(".spare")).isLessThanOrEqualTo(64 << 10);
      assertThat(fixture.fatalErrors).isEmpty();
    }
    try (StorageFixture fixture = new StorageFixture(directory, counterDirectory)) {
      assertThat(fixture.storage.wasDamaged()).isFalse();
    }
  }

  private long sumFileSizes(String suffix) {
    return Stream.of("state/log", "state/store")
        .flatMap(name -> Arrays.stream(directory.resolve(name).toFile().listFiles()))
        .filter(file -> file.getName().endsWith(suffix))
        .mapToLong(File::length)
        .sum();
  }

  private static void writeBatch(StorageFixture fixture, StoreBatch batch)
      throws InterruptedException {
    fixture.awaitCallback(onWritten -> fixture.store.write(batch, onWritten));
  }

  private static List<Integer> scanIndexes(StoreView view, boolean isReverse, int limit) {
    List<Integer> indexes = new ArrayList<>();
    view.scan(
        QUEUE,
        isReverse,
        (key, value) ->
            indexes.add(ByteBuffer.wrap(key).getInt(StoreKeys.DATA_HEADER_BYTES))
                && indexes.size() < limit);
    return indexes;
  }

  private static byte[] encodeKey(int index) {
    return StoreKeys.encodeDataKey(7, ByteBuffer.allocate(Integer.BYTES).putInt(index).array());
  }
}
