package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which sorted runs to merge. It does no I/O. See journal/decisions/sorted-runs.md.
 *
 * @param runs from the newest to the oldest
 * @param maxLevel the deepest level that a merge may write
 * @param freeDiskBytes omits what the running steps may still write
 * @param reserveBytes the free space below which the server refuses writes
 */
record MergePlanner(List<SortedRun> runs, int maxLevel, long freeDiskBytes, long reserveBytes) {
  private static final long MIN_FILE_BYTES = 4 << 20;
  private static final int FILES_PER_STEP = 4;

  /** Files shrink with the free space only until the store would have this many. */
  private static final int MAX_SMALL_FILE_COUNT = 2048;

  private static final long MIN_STEP_LIMIT_BYTES = 2L << 30;

  /** Smaller runs count as this large, so that they are merged with each other. */
  private static final long MIN_RUN_BYTES = 1 << 20;

  private static final double MIN_SKIPPING_GARBAGE_FRACTION = 0.125;

  /** Returns the free space that writes and merges can use without a refusal of writes. */
  long computeSpareBytes() {
    return Math.max(0, freeDiskBytes - reserveBytes);
  }

  /** Returns the usual output of a step. Twice as much is still ample. */
  long computeStepBytes() {
    return Math.min(
        Math.max(computeSpareBytes() / 4, freeDiskBytes / 8),
        Math.max(MIN_STEP_LIMIT_BYTES, SortedRun.sumSizes(runs) / 8));
  }

  /** Returns the most that a step may write if it cannot be made smaller. */
  long computeMaxOutputBytes() {
    return freeDiskBytes - freeDiskBytes / 4;
  }

  /** Returns the size of files that later steps can take without dividing them. */
  long computeMaxFileBytes() {
    return Math.max(
        1,
        Math.max(
            computeStepBytes() / FILES_PER_STEP, SortedRun.sumSizes(runs) / MAX_SMALL_FILE_COUNT));
  }

  /** Returns the deepest level above the runs that are deeper than {@code level}. */
  int findOutputLevel(int level) {
    return runs.stream()
            .mapToInt(SortedRun::level)
            .filter(other -> other > level)
            .min()
            .orElse(maxLevel + 1)
        - 1;
  }

  /**
   * Returns whether the store is small and collects garbage, so that a merge of all runs will soon
   * rewrite the output of any other merge.
   */
  boolean shouldSkipTiers(long garbageBytes) {
    long totalBytes = SortedRun.sumSizes(runs);
    return garbageBytes > totalBytes * MIN_SKIPPING_GARBAGE_FRACTION
        && Math.max(totalBytes / 2, totalBytes - garbageBytes) <= computeStepBytes();
  }

  /**
   * Returns a merge whose input is at least {@code growthFactor} times its largest run. So a key is
   * rewritten once for each such factor by which the store grows.
   *
   * @param activeMerges only runs that are newer than their inputs are considered
   * @param excludedSequence the runs up to this one are not considered either
   */
  @Nullable RunMerge planTierMerge(
      double growthFactor, List<RunMerge> activeMerges, long excludedSequence) {
    int levelLimit =
        activeMerges.stream().mapToInt(RunMerge::getTopLevel).min().orElse(maxLevel + 1);
    int runCount = 0;
    int maxRunCount = countRunsAfter(excludedSequence);
    while (runCount < maxRunCount && isNewerThan(runs.get(runCount), levelLimit, activeMerges)) {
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
          RunMerge merge = createMerge(start, end, levelLimit, RunMerge.ALL_KEYS);
          // Without a free level, the files of level 0 cannot be divided and must fit in one step.
          if (merge.getTopLevel() > 0
              || merge.outputLevel > 1
              || (merge.outputLevel == 1 && findOutputLevel(0) > 0)
              || SortedRun.sumSizes(runs.subList(start, end)) <= computeStepBytes()) {
            return merge;
          }
          break;
        }
      }
    }
    return null;
  }

  /**
   * Returns a merge of {@code range} in all runs up to {@code sequence}, or null if there is none.
   *
   * <p>If a range deletion is merged with later keys, it ties their files together, and the step
   * that drops the deleted keys must rewrite them all.
   */
  @Nullable RunMerge planFullMerge(KeyRange range, long sequence) {
    int start = countRunsAfter(sequence);
    return start == runs.size() ? null : createMerge(start, runs.size(), maxLevel + 1, range);
  }

  private int countRunsAfter(long sequence) {
    return (int) runs.stream().takeWhile(run -> !run.reachesBackTo(sequence)).count();
  }

  private static boolean isNewerThan(SortedRun run, int levelLimit, List<RunMerge> merges) {
    return (run.level() == 0 || run.level() < levelLimit)
        && merges.stream().noneMatch(merge -> merge.includesRun(run));
  }

  /** The output goes as deep as it can, which leaves the levels above it to newer runs. */
  private RunMerge createMerge(int start, int end, int levelLimit, KeyRange range) {
    int nextLevel = end < runs.size() ? Math.min(levelLimit, runs.get(end).level()) : levelLimit;
    return new RunMerge(
        runs.subList(start, end), Math.max(0, nextLevel - 1), range, MIN_FILE_BYTES);
  }
}
