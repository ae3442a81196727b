package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import io.probekv.server.storage.SortedRun.TableFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A merge of neighbouring sorted runs. It proceeds in steps from the lowest key on, and each step
 * frees its input files. {@link BoundedMerge} keeps the steps small.
 */
final class RunMerge {
  /**
   * The input of one compaction, which completes the merge up to and including {@code lastKey}.
   *
   * @param maxOutputBytes the free space that it needs
   * @param isLast whether it completes the whole merge
   */
  record Selection(List<TableFile> files, long maxOutputBytes, byte[] lastKey, boolean isLast) {}

  static final KeyRange ALL_KEYS = new KeyRange(new byte[0], new byte[] {-1, -1});

  /** A step takes whole files, so they must be a small part of their run. */
  private static final int FILES_PER_RUN = 64;

  private static final long MAX_FILE_BYTES = 64 << 20;

  final int outputLevel;
  final long outputFileBytes;
  private final Set<String> levelZeroNames = new HashSet<>();

  /** The merge has all levels from this one to {@link #outputLevel}. It is at least 1. */
  private int firstLevel;

  private KeyRange remainingRange;

  /** {@code runs} go from the newest to the oldest. */
  RunMerge(List<SortedRun> runs, int outputLevel, KeyRange range, long minFileBytes) {
    this.outputLevel = outputLevel;
    remainingRange = range;
    outputFileBytes =
        Math.max(minFileBytes, Math.min(MAX_FILE_BYTES, SortedRun.sumSizes(runs) / FILES_PER_RUN));
    firstLevel = Math.max(1, outputLevel);
    for (SortedRun run : runs) {
      if (run.level() == 0) {
        levelZeroNames.add(run.files().get(0).name());
      } else {
        firstLevel = Math.min(firstLevel, run.level());
      }
    }
  }

  /** Returns the level of the newest input. */
  int getTopLevel() {
    return levelZeroNames.isEmpty() ? firstLevel : 0;
  }

  KeyRange getRemainingRange() {
    return remainingRange;
  }

  boolean includesRun(SortedRun run) {
    return run.level() == 0
        ? levelZeroNames.contains(run.files().get(0).name())
        : run.level() >= firstLevel && run.level() <= outputLevel;
  }

  /** Returns the inputs that no step has reached yet, from the newest run to the oldest. */
  List<SortedRun> listRemainingRuns(List<SortedRun> allRuns) {
    return allRuns.stream()
        .filter(this::includesRun)
        .map(run -> run.level() == 0 ? run : selectRemainingFiles(run))
        .filter(run -> !run.files().isEmpty())
        .toList();
  }

  private SortedRun selectRemainingFiles(SortedRun run) {
    return new SortedRun(
        run.level(), run.files().stream().filter(this::overlapsRemainingRange).toList());
  }

  /**
   * Returns the largest next step within {@code maxBytes}, or else the smallest one. Returns null
   * if the merge is complete.
   *
   * @param boundOutput returns the most that a compaction of some files writes
   */
  @Nullable Selection selectStep(
      List<SortedRun> allRuns, long maxBytes, ToLongFunction<List<TableFile>> boundOutput) {
    List<SortedRun> runs = allRuns.stream().filter(this::includesRun).toList();
    List<byte[]> lastKeys =
        runs.stream()
            .flatMap(run -> run.files().stream())
            .filter(this::overlapsRemainingRange)
            .map(TableFile::largestKey)
            .sorted(Arrays::compareUnsigned)
            .toList();
    if (lastKeys.isEmpty()) {
      return null;
    }
    Selection step = selectFiles(runs, lastKeys, 0, boundOutput);
    long limitBytes = Math.max(maxBytes, step.maxOutputBytes());
    for (int low = 1, high = lastKeys.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      Selection larger = selectFiles(runs, lastKeys, middle, boundOutput);
      if (larger.maxOutputBytes() <= limitBytes) {
        step = larger;
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return step;
  }

  /** Records that a step has merged all keys up to and including {@code lastKey}. */
  void advancePast(byte[] lastKey) {
    remainingRange = remainingRange.withMinStart(Arrays.copyOf(lastKey, lastKey.length + 1));
    removeLevelZero();
  }

  /** Leaves the inputs of level 0 to a later merge. */
  void removeLevelZero() {
    levelZeroNames.clear();
  }

  /** Records that {@code part} has merged some inputs, so that new runs can use their levels. */
  void completePart(RunMerge part, List<SortedRun> partRuns) {
    partRuns.stream()
        .filter(run -> run.level() == 0)
        .forEach(run -> levelZeroNames.remove(run.files().get(0).name()));
    if (partRuns.get(0).level() <= firstLevel) {
      firstLevel = part.outputLevel;
    }
  }

  private boolean overlapsRemainingRange(TableFile file) {
    return !remainingRange.isEmpty()
        && Arrays.compareUnsigned(file.largestKey(), remainingRange.start()) >= 0
        && Arrays.compareUnsigned(file.smallestKey(), remainingRange.end()) < 0;
  }

  /**
   * No key may end up below an older version of itself. So, like RocksDB, it takes all of level 0,
   * and every file that a selected file of a newer run overlaps.
   */
  private Selection selectFiles(
      List<SortedRun> runs,
      List<byte[]> lastKeys,
      int lastKeyIndex,
      ToLongFunction<List<TableFile>> boundOutput) {
    byte[] lastKey = lastKeys.get(lastKeyIndex);
    List<TableFile> files = new ArrayList<>();
    byte[] lowKey = remainingRange.start();
    byte[] highKey =
        Arrays.compareUnsigned(lastKey, remainingRange.end()) < 0 ? lastKey : remainingRange.end();
    for (SortedRun run : runs) {
      for (TableFile file : run.level() == 0 ? run.files() : run.selectFiles(lowKey, highKey)) {
        files.add(file);
        lowKey =
            Arrays.compareUnsigned(file.smallestKey(), lowKey) < 0 ? file.smallestKey() : lowKey;
        highKey =
            Arrays.compareUnsigned(file.largestKey(), highKey) > 0 ? file.largestKey() : highKey;
      }
    }
    return new Selection(
        files, boundOutput.applyAsLong(files), lastKey, lastKeyIndex == lastKeys.size() - 1);
  }
}
