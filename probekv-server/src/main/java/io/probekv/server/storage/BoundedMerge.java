package io.probekv.server.storage;

import io.probekv.server.storage.RunMerge.Selection;
import io.probekv.server.storage.SortedRun.TableFile;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a {@link RunMerge} as steps that each fit in a small part of the free space, whatever the
 * runs' sizes. It does no I/O. See journal/decisions/bounded-merges.md.
 *
 * <p>A compaction must take every older file that one of its inputs overlaps. If that makes the
 * next step too large, some neighbouring runs are merged first, by the same rule. Once few runs are
 * left, the files that span too much are divided.
 */
final class BoundedMerge {
  /** A later step draws on many small files more precisely. */
  private static final long MIN_PART_FILE_BYTES = 64 << 10;

  /** New runs can land in the merge's levels, so the number of parts needs its own bound. */
  private static final int MAX_PART_COUNT = 4 * RocksOptions.LEVEL_COUNT;

  /** Each run widens a step by about a file, so only this many are divided instead of merged. */
  private static final int MAX_DIVIDED_RUN_COUNT = 4;

  private final RunMerge merge;
  private final FileDivider divider;
  private @Nullable Part part;
  private @Nullable Selection runningSelection;
  private int remainingPartCount = MAX_PART_COUNT;
  private boolean hasSkippedInput;

  /** The merge of {@code runs}, which precedes the next step. */
  private record Part(BoundedMerge steps, List<SortedRun> runs) {}

  /** {@code deletion} is null, or in one of the inputs of {@code merge}. */
  BoundedMerge(RunMerge merge, FileDivider.@Nullable RangeDeletion deletion) {
    this.merge = merge;
    divider = new FileDivider(deletion);
  }

  RunMerge getMerge() {
    return merge;
  }

  /** Returns whether some input stays unmerged, because no step for it fitted. */
  boolean hasSkippedInput() {
    return hasSkippedInput;
  }

  /**
   * Returns the next step, or null at the end of the merge.
   *
   * @param oldestSequence that of the oldest open view
   */
  @Nullable MergeStep planStep(MergePlanner planner, long oldestSequence) {
    while (true) {
      if (part != null) {
        MergeStep partStep = part.steps().planStep(planner, oldestSequence);
        if (partStep != null) {
          return partStep;
        }
        completePart(part);
      }
      Selection smallest = selectStep(planner, 0, oldestSequence);
      if (smallest == null) {
        return null;
      }
      long stepBytes = planner.computeStepBytes();
      Selection largest =
          Objects.requireNonNull(selectStep(planner, 2 * stepBytes, oldestSequence));
      if (largest.isLast() && largest.maxOutputBytes() <= 2 * stepBytes) {
        return startStep(largest, planner);
      }
      boolean fits = smallest.maxOutputBytes() <= planner.computeMaxOutputBytes();
      if (smallest.maxOutputBytes() > stepBytes) {
        // Level 0 spans all keys.
        List<SortedRun> runs =
            merge.getTopLevel() == 0
                ? planner.runs().stream().filter(merge::includesRun).toList()
                : merge.listRemainingRuns(planner.runs());
        List<TableFile> files = divider.listUncoveredFiles(smallest.files(), oldestSequence);
        MergeStep division =
            countRunsWithin(runs, 2 * stepBytes) >= 2
                ? null
                : divider.planCheapDivision(merge, files, planner);
        if (division == null && tryStartPart(runs, planner)) {
          continue;
        }
        if (division == null
            && !fits
            && runs.get(0).level() == 0
            && runs.get(runs.size() - 1).level() > 0) {
          skipLevelZero();
          continue;
        }
        division = division != null ? division : divider.planDivision(merge, files, planner);
        if (division != null) {
          runningSelection = null;
          return division;
        }
      }
      if (fits) {
        // A step that is hardly larger than the smallest would mostly rewrite the previous output.
        long limitBytes =
            Math.min(
                planner.computeMaxOutputBytes(),
                Math.max(
                    stepBytes,
                    smallest.maxOutputBytes() + Math.min(stepBytes, smallest.maxOutputBytes())));
        return startStep(
            Objects.requireNonNull(selectStep(planner, limitBytes, oldestSequence)), planner);
      }
      hasSkippedInput = true;
      merge.advancePast(
          smallest.files().stream()
              .map(TableFile::largestKey)
              .max(Arrays::compareUnsigned)
              .orElseThrow());
    }
  }

  /** Records that the step from {@link #planStep} has written the files {@code outputNames}. */
  void completeStep(MergeStep step, List<String> outputNames) {
    if (part != null) {
      part.steps().completeStep(step, outputNames);
    } else if (runningSelection != null) {
      merge.advancePast(runningSelection.lastKey());
    } else {
      divider.completeDivision(step, outputNames);
    }
  }

  private @Nullable Selection selectStep(MergePlanner planner, long maxBytes, long oldestSequence) {
    return merge.selectStep(
        planner.runs(),
        maxBytes,
        files -> SortedRun.sumFileSizes(divider.listUncoveredFiles(files, oldestSequence)));
  }

  private MergeStep startStep(Selection selection, MergePlanner planner) {
    runningSelection = selection;
    return new MergeStep(
        selection.files(),
        merge.outputLevel,
        Math.min(merge.outputFileBytes, planner.computeMaxFileBytes()),
        selection.maxOutputBytes());
  }

  /** Returns false if no merge of some of {@code runs} can make the steps smaller. */
  private boolean tryStartPart(List<SortedRun> runs, MergePlanner planner) {
    List<SortedRun> partRuns = choosePartRuns(runs, planner);
    if (partRuns.isEmpty() || partRuns.size() == runs.size() || remainingPartCount-- <= 0) {
      return false;
    }
    int lastLevel = partRuns.get(partRuns.size() - 1).level();
    int outputLevel = Math.min(merge.outputLevel, planner.findOutputLevel(lastLevel));
    if (outputLevel <= partRuns.get(0).level()) {
      return false;
    }
    RunMerge partMerge =
        new RunMerge(
            partRuns,
            outputLevel,
            runs.get(0).level() == 0 ? RunMerge.ALL_KEYS : merge.getRemainingRange(),
            MIN_PART_FILE_BYTES);
    boolean hasNewestRun = partRuns.get(0).equals(runs.get(0));
    part =
        new Part(
            new BoundedMerge(partMerge, hasNewestRun ? divider.getDeletion() : null), partRuns);
    return true;
  }

  /** Prefers the newest runs that fit in one step. */
  private static List<SortedRun> choosePartRuns(List<SortedRun> runs, MergePlanner planner) {
    long maxStepBytes = 2 * planner.computeStepBytes();
    int levelZeroCount = (int) runs.stream().filter(run -> run.level() == 0).count();
    int end = countRunsWithin(runs, maxStepBytes);
    if (end > Math.max(1, levelZeroCount)) {
      return runs.subList(0, end);
    }
    if (levelZeroCount == 0) {
      return findSmallestNeighbors(runs);
    }
    // RocksDB divides only the files of deeper levels, so one of those must be free.
    if (planner.findOutputLevel(0) == 0) {
      end = Math.min(levelZeroCount + MAX_DIVIDED_RUN_COUNT, runs.size() - 1);
      return runs.subList(levelZeroCount, Math.max(levelZeroCount, end));
    }
    int start = levelZeroCount - 1;
    while (start > 0
        && SortedRun.sumSizes(runs.subList(start - 1, levelZeroCount)) <= maxStepBytes) {
      start--;
    }
    return runs.subList(start, levelZeroCount);
  }

  /** Returns no runs if there are few enough to divide. */
  private static List<SortedRun> findSmallestNeighbors(List<SortedRun> runs) {
    int count = Math.min(MAX_DIVIDED_RUN_COUNT, runs.size() - MAX_DIVIDED_RUN_COUNT + 1);
    return count < 2
        ? List.of()
        : IntStream.rangeClosed(0, runs.size() - count)
            .mapToObj(start -> runs.subList(start, start + count))
            .min(Comparator.comparingLong(SortedRun::sumSizes))
            .orElseThrow();
  }

  /** Counts the newest runs, except the last, that together have at most {@code maxBytes}. */
  private static int countRunsWithin(List<SortedRun> runs, long maxBytes) {
    int count = 0;
    while (count < runs.size() - 1 && SortedRun.sumSizes(runs.subList(0, count + 1)) <= maxBytes) {
      count++;
    }
    return count;
  }

  private void completePart(Part completed) {
    part = null;
    if (!completed.steps().hasSkippedInput) {
      merge.completePart(completed.steps().merge, completed.runs());
    } else if (completed.runs().get(0).level() == 0) {
      skipLevelZero();
    } else {
      remainingPartCount = 0;
    }
  }

  private void skipLevelZero() {
    hasSkippedInput = true;
    merge.removeLevelZero();
    divider.removeDeletion();
  }
}
