package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class MergePlannerTest {
  private static final long MIB = 1 << 20;
  private static final long GIB = 1 << 30;
  private static final int MAX_LEVEL = RocksOptions.LEVEL_COUNT - 1;

  @Test
  void terabyteOfNewKeysIsRewrittenAtMostFourTimesAndHasFewRuns() {
    List<SortedRun> runs = new ArrayList<>();
    long rewrittenBytes = 0;
    int runCount = 8192;
    for (int i = 0; i < runCount; i++) {
      runs.add(0, createRun(runs.isEmpty() ? MAX_LEVEL : runs.get(0).level() - 1, 128 * MIB, 1));
      for (RunMerge merge = planTierMerge(runs); merge != null; merge = planTierMerge(runs)) {
        List<SortedRun> inputs = runs.stream().filter(merge::includesRun).toList();
        rewrittenBytes += SortedRun.sumSizes(inputs);
        runs.set(
            runs.indexOf(inputs.get(0)),
            createRun(merge.outputLevel, SortedRun.sumSizes(inputs), 1));
        runs.removeAll(inputs);
      }
      assertThat(runs)
          .as("seven runs of each of four sizes, and one larger")
          .hasSizeLessThanOrEqualTo(29);
    }
    assertThat(rewrittenBytes).isBetween(3L * runCount * 128 * MIB, 4L * runCount * 128 * MIB);
  }

  @Test
  void secondMergeStaysAboveTheInputsOfTheFirst() {
    List<SortedRun> runs = new ArrayList<>();
    IntStream.range(30, 38).forEach(level -> runs.add(createRun(level, 128 * MIB, 1)));
    IntStream.range(40, 48).forEach(level -> runs.add(createRun(level, 1024 * GIB, 64)));
    RunMerge first = planTierMerge(runs.subList(8, 16));

    RunMerge second =
        new MergePlanner(runs, MAX_LEVEL, 100 * GIB, 0).planTierMerge(8, List.of(first), -1);

    assertThat(runs.stream().filter(second::includesRun)).isEqualTo(runs.subList(0, 8));
    assertThat(second.outputLevel).isEqualTo(39);
  }

  @Test
  void mergeWithinLevelZeroWaitsForDiskSpace() {
    List<SortedRun> runs = new ArrayList<>();
    IntStream.range(0, 8).forEach(index -> runs.add(createRun(0, 128 * MIB, 1)));
    runs.add(createRun(1, 100 * GIB, 64));

    assertThat(new MergePlanner(runs, MAX_LEVEL, 2 * GIB, 0).planTierMerge(8, List.of(), -1))
        .isNull();
    assertThat(new MergePlanner(runs, MAX_LEVEL, 2 * GIB, 0).planTierMerge(4, List.of(), -1))
        .isNotNull();
  }

  @Test
  void deletedRangeIsNotMergedWithTheKeysThatReplaceIt() {
    List<SortedRun> runs =
        IntStream.range(30, 48).mapToObj(level -> createRun(level, 128 * MIB, 1)).toList();
    MergePlanner planner = new MergePlanner(runs, MAX_LEVEL, 100 * GIB, 0);
    long sequence = runs.get(10).files().get(0).smallestSequence();

    RunMerge reclaim = planner.planFullMerge(RunMerge.ALL_KEYS, sequence);
    RunMerge tier = planner.planTierMerge(8, List.of(), sequence);

    assertThat(runs.stream().filter(reclaim::includesRun)).isEqualTo(runs.subList(10, 18));
    assertThat(runs.stream().filter(tier::includesRun)).isEqualTo(runs.subList(2, 10));
  }

  @Test
  void fullMergeOfALargeStoreFirstDividesTheNewestRuns() {
    SortedRun oldest = createRun(47, 100 * GIB, 1600);
    MergePlanner planner =
        new MergePlanner(
            List.of(createRun(45, MIB, 1), createRun(46, GIB, 1), oldest), MAX_LEVEL, 40 * GIB, 0);
    BoundedMerge merge =
        new BoundedMerge(planner.planFullMerge(RunMerge.ALL_KEYS, Long.MAX_VALUE), null);

    MergeStep division = merge.planStep(planner, 0);

    assertThat(division.files()).hasSize(2).doesNotContainAnyElementsOf(oldest.files());
    merge.completeStep(division, List.of());
    List<SortedRun> dividedRuns =
        List.of(createRun(46, GIB, (int) (GIB / division.outputFileBytes())), oldest);
    MergeStep step = merge.planStep(new MergePlanner(dividedRuns, MAX_LEVEL, 40 * GIB, 0), 0);
    assertThat(step.outputLevel()).isEqualTo(47);
    assertThat(step.maxOutputBytes()).isBetween(8 * GIB, 10 * GIB);
  }

  @Test
  void onlyASmallStoreWithGarbageSkipsTiers() {
    MergePlanner small =
        new MergePlanner(List.of(createRun(47, 3 * GIB, 64)), MAX_LEVEL, 99 * GIB, 0);
    MergePlanner large =
        new MergePlanner(List.of(createRun(47, 9 * GIB, 64)), MAX_LEVEL, 99 * GIB, 0);
    MergePlanner full = new MergePlanner(small.runs(), MAX_LEVEL, 4 * GIB, 0);

    assertThat(small.shouldSkipTiers(GIB + GIB / 2)).isTrue();
    assertThat(small.shouldSkipTiers(GIB / 4)).isFalse();
    assertThat(large.shouldSkipTiers(8 * GIB)).isFalse();
    assertThat(full.shouldSkipTiers(3 * GIB)).isFalse();
  }

  private static RunMerge planTierMerge(List<SortedRun> runs) {
    return new MergePlanner(runs, MAX_LEVEL, Long.MAX_VALUE, 0).planTierMerge(8, List.of(), -1);
  }

  /** The files divide all keys evenly. */
  private static SortedRun createRun(int level, long sizeBytes, int fileCount) {
    int keysPerFile = Integer.MAX_VALUE / fileCount;
    return new SortedRun(
        level,
        IntStream.range(0, fileCount)
            .mapToObj(
                index ->
                    new SortedRun.TableFile(
                        level + "-" + index,
                        sizeBytes / fileCount,
                        ByteBuffer.allocate(Integer.BYTES).putInt(index * keysPerFile).array(),
                        ByteBuffer.allocate(Integer.BYTES)
                            .putInt((index + 1) * keysPerFile - 1)
                            .array(),
                        1,
                        0,
                        MAX_LEVEL - level,
                        MAX_LEVEL - level))
            .toList());
  }
}
