package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import io.probekv.server.storage.SortedRun.TableFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Plans the division of table files that draw too many others into a step of one merge. A range
 * deletion cannot be divided, but the files that it covers add nothing to the step's output.
 */
final class FileDivider {
  /** The table files up to {@code sequence} have no live key in {@code range}. */
  record RangeDeletion(KeyRange range, long sequence) {
    boolean coversFile(TableFile file) {
      return file.largestSequence() <= sequence
          && Arrays.compareUnsigned(file.smallestKey(), range.start()) >= 0
          && Arrays.compareUnsigned(file.largestKey(), range.end()) < 0;
    }
  }

  private static final int PIECES_PER_STEP = 4;
  private static final int MAX_PIECE_COUNT = 256;

  /** Bounds the files that a division at each entry creates. A block has fewer entries. */
  private static final int MAX_SEPARATED_ENTRY_COUNT = 2048;

  /** RocksDB ends a file only after a full block, unless it ends one at each entry. */
  private final Set<String> singleBlockNames = new HashSet<>();

  /** Such a file spans more than one key only where a range deletion does. */
  private final Set<String> singleEntryNames = new HashSet<>();

  private @Nullable RangeDeletion deletion;

  /** {@code deletion} is null, or in one of the merge's inputs. */
  FileDivider(@Nullable RangeDeletion deletion) {
    this.deletion = deletion;
  }

  @Nullable RangeDeletion getDeletion() {
    return deletion;
  }

  /** Records that the merge may no longer have the deletion among its inputs. */
  void removeDeletion() {
    deletion = null;
  }

  /** Returns those {@code files} that no known range deletion covers. */
  List<TableFile> listUncoveredFiles(List<TableFile> files, long oldestSequence) {
    List<RangeDeletion> deletions = listDeletions(files, oldestSequence);
    return deletions.isEmpty()
        ? files
        : files.stream()
            .filter(file -> deletions.stream().noneMatch(known -> known.coversFile(file)))
            .toList();
  }

  private List<RangeDeletion> listDeletions(List<TableFile> files, long oldestSequence) {
    List<RangeDeletion> deletions = new ArrayList<>();
    for (TableFile file : files) {
      KeyRange range = new KeyRange(file.smallestKey(), file.largestKey());
      if (singleEntryNames.contains(file.name())
          && !range.isEmpty()
          && file.largestSequence() <= oldestSequence) {
        long sequence = file.largestSequence() - 1;
        RangeDeletion last = deletions.isEmpty() ? null : deletions.get(deletions.size() - 1);
        if (last != null && Arrays.equals(last.range().end(), range.start())) {
          deletions.remove(deletions.size() - 1);
          range = new KeyRange(last.range().start(), range.end());
          sequence = Math.min(sequence, last.sequence());
        }
        deletions.add(new RangeDeletion(range, sequence));
      }
    }
    if (deletion != null) {
      deletions.add(deletion);
    }
    return deletions;
  }

  /**
   * Returns the division of a small file that alone spans most of the uncovered {@code stepFiles},
   * as one with many range deletions does, or null.
   */
  @Nullable MergeStep planCheapDivision(
      RunMerge merge, List<TableFile> stepFiles, MergePlanner planner) {
    if (merge.getTopLevel() == 0) {
      return null;
    }
    long minSpanBytes = SortedRun.sumFileSizes(stepFiles) / 2;
    return planWidestDivision(
        merge, stepFiles, planner, minSpanBytes, planner.computeStepBytes() / PIECES_PER_STEP);
  }

  /**
   * Returns the division of the file that spans most of the uncovered {@code stepFiles}, or null.
   */
  @Nullable MergeStep planDivision(
      RunMerge merge, List<TableFile> stepFiles, MergePlanner planner) {
    // A narrower file is not what makes the step large.
    long runCount = planner.runs().stream().filter(merge::includesRun).count();
    long minSpanBytes = SortedRun.sumFileSizes(stepFiles) / (PIECES_PER_STEP * runCount);
    return planWidestDivision(
        merge, stepFiles, planner, minSpanBytes, planner.computeMaxOutputBytes());
  }

  private @Nullable MergeStep planWidestDivision(
      RunMerge merge,
      List<TableFile> stepFiles,
      MergePlanner planner,
      long minSpanBytes,
      long maxOutputBytes) {
    List<SortedRun> runs = planner.runs().stream().filter(merge::includesRun).toList();
    Set<TableFile> candidates = new HashSet<>(stepFiles);
    long pieceSpanBytes = Math.max(1, planner.computeStepBytes() / PIECES_PER_STEP);
    long maxSpanBytes = Math.max(pieceSpanBytes, minSpanBytes);
    // Only such a step justifies rewriting the oldest run twice, or a file for each entry.
    boolean isRequired = SortedRun.sumFileSizes(stepFiles) > 2 * planner.computeStepBytes();
    ToLongFunction<TableFile> spanIndex = createSpanIndex(stepFiles);
    MergeStep widest = null;
    for (SortedRun run : runs.subList(0, runs.size() - (isRequired ? 0 : 1))) {
      for (TableFile file : run.files()) {
        if (run.level() == 0
            || !candidates.contains(file)
            || singleEntryNames.contains(file.name())) {
          continue;
        }
        long spanBytes = spanIndex.applyAsLong(file);
        MergeStep division =
            spanBytes <= maxSpanBytes
                ? null
                : createDivision(run, file, spanBytes / pieceSpanBytes + 1, isRequired);
        if (division != null && division.maxOutputBytes() <= maxOutputBytes) {
          widest = division;
          maxSpanBytes = spanBytes;
        }
      }
    }
    return widest;
  }

  private @Nullable MergeStep createDivision(
      SortedRun run, TableFile file, long pieceCount, boolean isRequired) {
    // Files that share a range deletion stay together, however small they are.
    List<TableFile> files = run.selectFiles(file.smallestKey(), file.largestKey());
    long sizeBytes = SortedRun.sumFileSizes(files);
    if (files.size() == 1 && !singleBlockNames.contains(file.name())) {
      long pieceBytes = Math.max(1, sizeBytes / Math.min(MAX_PIECE_COUNT, pieceCount));
      return new MergeStep(files, run.level(), pieceBytes, sizeBytes);
    }
    long entryCount = files.stream().mapToLong(TableFile::entryCount).sum();
    return isRequired && entryCount <= MAX_SEPARATED_ENTRY_COUNT
        ? new MergeStep(files, run.level(), 0, sizeBytes)
        : null;
  }

  /** Returns the bytes of {@code files} that a file spans. Each counts at its largest key. */
  private static ToLongFunction<TableFile> createSpanIndex(List<TableFile> files) {
    NavigableMap<byte[], Long> sumsByKey = new TreeMap<>(Arrays::compareUnsigned);
    files.forEach(file -> sumsByKey.merge(file.largestKey(), file.sizeBytes(), Long::sum));
    long sumBytes = 0;
    for (Map.Entry<byte[], Long> entry : sumsByKey.entrySet()) {
      sumBytes += entry.getValue();
      entry.setValue(sumBytes);
    }
    return file -> {
      Map.Entry<byte[], Long> before = sumsByKey.lowerEntry(file.smallestKey());
      return sumsByKey.getOrDefault(file.largestKey(), 0L)
          - (before == null ? 0 : before.getValue());
    };
  }

  void completeDivision(MergeStep division, List<String> outputNames) {
    if (division.outputFileBytes() == 0) {
      singleEntryNames.addAll(outputNames);
    } else if (outputNames.size() == 1) {
      singleBlockNames.addAll(outputNames);
    }
  }
}
