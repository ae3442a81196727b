package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import io.probekv.server.storage.SortedRun.TableFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A merge of neighbouring sorted runs. It proceeds in steps from the lowest key on, and each step
 * frees its input files, which bounds the spare disk space that it needs.
 */
final class RunMerge {
  /** One compaction, which completes the merge up to and including {@code lastKey}. */
  record Step(List<String> fileNames, long inputBytes, byte[] lastKey) {}

  static final KeyRange ALL_KEYS = new KeyRange(new byte[0], new byte[] {-1, -1});

  /** A step takes whole files, so they must be a small part of their run. */
  private static final int FILES_PER_RUN = 64;

  private static final long MAX_FILE_BYTES = 64 << 20;

  final int outputLevel;
  final long outputFileBytes;
  private final Set<String> levelZeroNames = new HashSet<>();
  private final Set<Integer> deeperLevels = new HashSet<>();
  private final int topLevel;
  private KeyRange remainingRange;

  /** {@code runs} go from the newest to the oldest. */
  RunMerge(List<SortedRun> runs, int outputLevel, KeyRange range, long minFileBytes) {
    this.outputLevel = outputLevel;
    remainingRange = range;
    topLevel = runs.get(0).level();
    outputFileBytes =
        Math.max(minFileBytes, Math.min(MAX_FILE_BYTES, SortedRun.sumSizes(runs) / FILES_PER_RUN));
    for (SortedRun run : runs) {
      if (run.level() == 0) {
        levelZeroNames.add(run.files().get(0).name());
      } else {
        deeperLevels.add(run.level());
      }
    }
    if (outputLevel > 0) {
      deeperLevels.add(outputLevel);
    }
  }

  /** Returns the level of the newest input. */
  int getTopLevel() {
    return topLevel;
  }

  boolean includesRun(SortedRun run) {
    return run.level() == 0
        ? levelZeroNames.contains(run.files().get(0).name())
        : deeperLevels.contains(run.level());
  }

  /**
   * Returns the largest next step within {@code maxBytes}, or else the smallest one. Returns null
   * if the merge is complete.
   */
  @Nullable Step planStep(List<SortedRun> allRuns, long maxBytes) {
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
    Step step = selectFiles(runs, lastKeys.get(0));
    long limitBytes = Math.max(maxBytes, step.inputBytes());
    for (int low = 1, high = lastKeys.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      Step larger = selectFiles(runs, lastKeys.get(middle));
      if (larger.inputBytes() <= limitBytes) {
        step = larger;
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return step;
  }

  void completeStep(Step step) {
    remainingRange =
        remainingRange.withMinStart(Arrays.copyOf(step.lastKey(), step.lastKey().length + 1));
  }

  /** Returns the size of the files that no step has reached yet. */
  long computeRemainingBytes(List<SortedRun> allRuns) {
    return allRuns.stream()
        .filter(this::includesRun)
        .flatMap(run -> run.files().stream())
        .filter(this::overlapsRemainingRange)
        .mapToLong(TableFile::sizeBytes)
        .sum();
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
  private Step selectFiles(List<SortedRun> runs, byte[] lastKey) {
    List<String> names = new ArrayList<>();
    long inputBytes = 0;
    byte[] lowKey = remainingRange.start();
    byte[] highKey =
        Arrays.compareUnsigned(lastKey, remainingRange.end()) < 0 ? lastKey : remainingRange.end();
    for (SortedRun run : runs) {
      for (TableFile file : run.files()) {
        if (run.level() == 0
            || (Arrays.compareUnsigned(file.largestKey(), lowKey) >= 0
                && Arrays.compareUnsigned(file.smallestKey(), highKey) <= 0)) {
          names.add(file.name());
          inputBytes += file.sizeBytes();
          lowKey =
              Arrays.compareUnsigned(file.smallestKey(), lowKey) < 0 ? file.smallestKey() : lowKey;
          highKey =
              Arrays.compareUnsigned(file.largestKey(), highKey) > 0 ? file.largestKey() : highKey;
        }
      }
    }
    return new Step(names, inputBytes, lastKey);
  }
}
