package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which sorted runs to merge. It does no I/O. See journal/decisions/sorted-runs.md.
 *
 * @param runs from the newest to the oldest
 * @param maxLevel the deepest level that a merge may write
 */
record MergePlanner(List<SortedRun> runs, int maxLevel, long freeDiskBytes) {
  private static final long MIN_FILE_BYTES = 4 << 20;
  private static final long MIN_DIVIDED_FILE_BYTES = 64 << 10;
  private static final long MIN_STEP_LIMIT_BYTES = 2L << 30;

  /** Smaller runs count as this large, so that they are merged with each other. */
  private static final long MIN_RUN_BYTES = 1 << 20;

  /** Bounds the output of a step if the garbage is overestimated. */
  private static final double MIN_LIVE_FRACTION = 0.5;

  private static final double MIN_SKIPPING_GARBAGE_FRACTION = 0.125;

  /** Returns the input size that a step should not exceed. */
  long computeStepBytes() {
    return Math.min(
        freeDiskBytes / 4, Math.max(MIN_STEP_LIMIT_BYTES, SortedRun.sumSizes(runs) / 8));
  }

  /** Returns whether one step may merge all runs, of which it keeps {@code liveFraction}. */
  boolean fitsOneStep(double liveFraction) {
    return SortedRun.sumSizes(runs) * Math.max(MIN_LIVE_FRACTION, liveFraction)
        <= computeStepBytes();
  }

  /**
   * Returns whether the store is small and collects garbage, so that a merge of all runs will soon
   * rewrite the output of any other merge.
   */
  boolean shouldSkipTiers(long garbageBytes) {
    long totalBytes = SortedRun.sumSizes(runs);
    return garbageBytes > totalBytes * MIN_SKIPPING_GARBAGE_FRACTION
        && fitsOneStep(1 - (double) garbageBytes / totalBytes);
  }

  /** Returns whether the disk has ample space for a step that keeps this part of its input. */
  boolean hasSpaceFor(RunMerge.Step step, double liveFraction) {
    return step.inputBytes() * liveFraction <= freeDiskBytes / 2.0;
  }

  /**
   * Returns a merge whose input is at least {@code growthFactor} times its largest run. So a key is
   * rewritten once for each such factor by which the store grows.
   *
   * @param activeMerges only runs that are newer than their inputs are considered
   */
  @Nullable RunMerge planTierMerge(double growthFactor, List<RunMerge> activeMerges) {
    int levelLimit =
        activeMerges.stream().mapToInt(RunMerge::getTopLevel).min().orElse(maxLevel + 1);
    int runCount = 0;
    while (runCount < runs.size() && isNewerThan(runs.get(runCount), levelLimit, activeMerges)) {
      runCount++;
    }
    long[] sizes =
        runs.stream().mapToLong(run -> Math.max(MIN_RUN_BYTES, run.getSizeBytes())).toArray();
    for (int end = runCount; end >= 2; end--) {
      long totalBytes = 0;
      long largestBytes = 0;
      for (int start = end - 1; start >= 0; start--) {
        totalBytes += sizes[start];
        largestBytes = Math.max(largestBytes, sizes[start]);
        if (totalBytes >= growthFactor * largestBytes) {
          RunMerge merge = createMerge(start, end, levelLimit, RunMerge.ALL_KEYS, MIN_FILE_BYTES);
          RunMerge.Step step = merge.planStep(runs, 0);
          if (step != null && hasSpaceFor(step, 1)) {
            return merge;
          }
          break;
        }
      }
    }
    return null;
  }

  /**
   * Returns the merge that must precede {@link #planFullMerge}, or null. The files of the newest
   * runs span many keys, and would draw all older runs into one step. It divides them.
   */
  @Nullable RunMerge planDividingMerge(KeyRange range) {
    long stepBytes = computeStepBytes();
    RunMerge fullMerge = planFullMerge(0, range);
    RunMerge.Step step = fullMerge == null ? null : fullMerge.planStep(runs, 0);
    if (step == null || step.inputBytes() <= stepBytes / 2) {
      return null;
    }
    int end = 0;
    while (end < runs.size() - 1 && SortedRun.sumSizes(runs.subList(0, end + 1)) <= stepBytes) {
      end++;
    }
    // RocksDB does not divide the files of level 0.
    return end == 0 || runs.get(end).level() <= 1
        ? null
        : createMerge(0, end, maxLevel + 1, RunMerge.ALL_KEYS, MIN_DIVIDED_FILE_BYTES);
  }

  /** Returns a merge of {@code range} in all runs from {@code topLevel} on, or null if none is. */
  @Nullable RunMerge planFullMerge(int topLevel, KeyRange range) {
    int start = (int) runs.stream().filter(run -> run.level() < topLevel).count();
    return start == runs.size()
        ? null
        : createMerge(start, runs.size(), maxLevel + 1, range, MIN_FILE_BYTES);
  }

  private static boolean isNewerThan(SortedRun run, int levelLimit, List<RunMerge> merges) {
    return (run.level() == 0 || run.level() < levelLimit)
        && merges.stream().noneMatch(merge -> merge.includesRun(run));
  }

  /** The output goes as deep as it can, which leaves the levels above it to newer runs. */
  private RunMerge createMerge(
      int start, int end, int levelLimit, KeyRange range, long minFileBytes) {
    int nextLevel = end < runs.size() ? Math.min(levelLimit, runs.get(end).level()) : levelLimit;
    return new RunMerge(runs.subList(start, end), Math.max(0, nextLevel - 1), range, minFileBytes);
  }
}
