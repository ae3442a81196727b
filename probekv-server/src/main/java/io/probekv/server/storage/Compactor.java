package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the compactions of users' keys, in place of RocksDB's own scheduler. It merges runs of
 * similar size to bound their number, and all runs to free the space of deleted and overwritten
 * values. Thread-safe. See journal/decisions/sorted-runs.md.
 */
final class Compactor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Compactor.class);

  /** A large merge takes minutes, during which a second one serves the new runs. */
  static final int MAX_ACTIVE_MERGES = 2;

  // The factor is random, so that replicas with the same data merge at different times.
  private static final double MIN_GROWTH_FACTOR = 6;
  private static final double MAX_GROWTH_FACTOR = 9;

  // For the same reason, a random fraction of garbage starts a merge of all runs.
  private static final double MIN_GARBAGE_FRACTION = 0.4;
  private static final double MAX_GARBAGE_FRACTION = 0.5;

  /** With few writes, rewriting costs little, and fewer runs make reads faster. */
  private static final double IDLE_GROWTH_FACTOR = 3;

  private static final double URGENT_GROWTH_FACTOR = 1.5;

  /** Beyond this many runs, merges become more eager and get a higher rate. */
  private static final int EXPECTED_RUN_COUNT = 24;

  /** A store that skips tiers is merged whole at a random number of runs, from this one on. */
  private static final int MIN_UNTIERED_RUN_LIMIT = 15;

  /** From this many runs on, merges no longer yield their CPU. */
  private static final int URGENT_RUN_COUNT = 40;

  /** From this many runs on, writes wait for the active merges. */
  private static final int MAX_RUN_COUNT = 64;

  /** A smaller run holds little but range deletions, and costs reads almost nothing. */
  private static final long MIN_COUNTED_RUN_BYTES = 64 << 10;

  /** A store counts as expiring for this long after a range deletion. Others never skip tiers. */
  private static final Duration EXPIRY_DURATION = Duration.ofMinutes(5);

  private static final long MIN_GARBAGE_BYTES = 256 << 10;
  private static final Duration MIN_FULL_MERGE_INTERVAL = Duration.ofSeconds(10);

  /** The delay doubles, because a failed compaction can fill the disk for a moment. */
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(5);

  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(5);

  /** The deletion of {@code range} is in the table files, at or before {@code sequence}. */
  private record Reclaim(KeyRange range, long sequence, Runnable onReclaimed) {}

  /** A merge, the part of its input that it is expected to keep, and what follows its last step. */
  private record Job(RunMerge merge, double liveFraction, Runnable onComplete) {}

  private final RocksDatabase database;
  private final DiskSpace diskSpace;
  private final StorageThread thread;
  private final CompactionThreads workers;
  private final AtomicLong reportedGarbageBytes = new AtomicLong();
  private final List<Job> jobs = new ArrayList<>();
  private final ArrayDeque<Reclaim> reclaims = new ArrayDeque<>();
  private volatile int maxLevel = RocksOptions.MAX_COMPATIBLE_LEVEL;
  private volatile long expiryEndNanos = System.nanoTime();
  private volatile int runCount;
  private volatile long pendingBytes;
  private volatile boolean isOverloaded;
  private long removedGarbageBytes;
  private double growthFactor = drawGrowthFactor();
  private int untieredRunLimit = drawUntieredRunLimit();
  private double garbageFraction = drawGarbageFraction();
  private Duration retryDelay = MIN_RETRY_DELAY;
  private long nextMergeNanos = System.nanoTime();
  private long nextFullMergeNanos = System.nanoTime();

  Compactor(RocksDatabase database, DiskSpace diskSpace, Consumer<Throwable> onFailure) {
    this.database = database;
    this.diskSpace = diskSpace;
    workers = new CompactionThreads(onFailure);
    thread = new StorageThread("store-plan", onFailure);
    thread.start(this::runCycle);
  }

  /** Lets merges use levels that release 1.1.0 cannot open. */
  void enableAllLevels() {
    maxLevel = RocksOptions.LEVEL_COUNT - 1;
    database.getLimiter().enableYielding();
  }

  /** Reports that about {@code byteCount} in the table files are no longer needed. */
  void addGarbage(long byteCount) {
    reportedGarbageBytes.addAndGet(byteCount);
  }

  /** Reports that a range of users' keys, such as an expiry partition, has been deleted. */
  void recordRangeDeletion() {
    expiryEndNanos = System.nanoTime() + EXPIRY_DURATION.toNanos();
  }

  /** Frees the space of {@code range}, whose deletion is durable, once no view needs it. */
  void reclaimRange(KeyRange range, Runnable onReclaimed) {
    Reclaim reclaim = new Reclaim(range, database.getLatestSequence(), onReclaimed);
    thread.execute(() -> reclaims.add(reclaim));
  }

  /** Returns whether writes must wait, so that the number of runs stays bounded. */
  boolean isOverloaded() {
    return isOverloaded;
  }

  int getRunCount() {
    return runCount;
  }

  /** Returns the bytes that the active merges have yet to read. */
  long getPendingBytes() {
    return pendingBytes;
  }

  /** Also ends RocksDB's flushes, so it must come after the last write. */
  @Override
  public void close() {
    thread.close();
    database.cancelBackgroundWork();
    workers.close();
  }

  private boolean runCycle() {
    MergePlanner planner = createPlanner();
    List<SortedRun> runs = planner.runs();
    runCount =
        (int) runs.stream().filter(run -> run.getSizeBytes() >= MIN_COUNTED_RUN_BYTES).count();
    double urgency =
        Math.max(
            0, (runCount - EXPECTED_RUN_COUNT) / (double) (URGENT_RUN_COUNT - EXPECTED_RUN_COUNT));
    // A few runs too many are normal while a merge of all runs is in progress.
    database
        .getLimiter()
        .updateLimit(
            urgency * Math.min(1, urgency), diskSpace.isLow() ? 0 : planner.freeDiskBytes() / 4);
    if (System.nanoTime() - nextMergeNanos >= 0) {
      long oldestSequence = database.getFileSet().readOldestSnapshotSequence();
      long garbageBytes = estimateGarbageBytes(runs, oldestSequence);
      boolean skipsTiers =
          System.nanoTime() - expiryEndNanos < 0
              && planner.shouldSkipTiers(garbageBytes)
              && !database.getLimiter().isIdle();
      if (jobs.isEmpty()) {
        startFullMergeIfDue(
            planner, oldestSequence, garbageBytes, skipsTiers && runCount >= untieredRunLimit);
      }
      if (jobs.size() < MAX_ACTIVE_MERGES && (!skipsTiers || runCount >= EXPECTED_RUN_COUNT)) {
        startTierMergeIfDue(planner, Math.min(1, urgency));
      }
    }
    pendingBytes = jobs.stream().mapToLong(job -> job.merge().computeRemainingBytes(runs)).sum();
    isOverloaded = runCount >= MAX_RUN_COUNT && !jobs.isEmpty();
    return false;
  }

  private MergePlanner createPlanner() {
    List<SortedRun> runs = database.getFileSet().listSortedRuns();
    int deepestLevel = runs.isEmpty() ? 0 : runs.get(runs.size() - 1).level();
    return new MergePlanner(runs, Math.max(maxLevel, deepestLevel), diskSpace.getFreeBytes());
  }

  private void startTierMergeIfDue(MergePlanner planner, double urgency) {
    double factor = database.getLimiter().isIdle() ? IDLE_GROWTH_FACTOR : growthFactor;
    RunMerge merge =
        planner.planTierMerge(
            factor + urgency * (URGENT_GROWTH_FACTOR - factor),
            jobs.stream().map(Job::merge).toList());
    if (merge != null) {
      growthFactor = drawGrowthFactor();
      startJob(new Job(merge, 1, () -> {}));
    }
  }

  private void startFullMergeIfDue(
      MergePlanner planner, long oldestSequence, long garbageBytes, boolean hasTooManyRuns) {
    Reclaim reclaim = reclaims.peek();
    if (reclaim != null && reclaim.sequence() <= oldestSequence) {
      Runnable onComplete = () -> reclaims.remove().onReclaimed().run();
      if (database.getFileSet().hasReclaimableSpace(reclaim.range())) {
        startFullMerge(planner, reclaim.range(), 0, onComplete);
      } else {
        onComplete.run();
      }
      return;
    }
    long totalBytes = SortedRun.sumSizes(planner.runs());
    // Garbage may take as much space as the live data, but only if the disk has it to spare.
    long thresholdBytes =
        Math.min(
            database.getLimiter().isIdle() ? totalBytes / 5 : (long) (garbageFraction * totalBytes),
            planner.freeDiskBytes() / 2);
    if ((hasTooManyRuns
            || garbageBytes
                >= Math.max(MIN_GARBAGE_BYTES, Math.max(totalBytes / 10, thresholdBytes)))
        && System.nanoTime() - nextFullMergeNanos >= 0) {
      nextFullMergeNanos = System.nanoTime() + MIN_FULL_MERGE_INTERVAL.toNanos();
      untieredRunLimit = drawUntieredRunLimit();
      garbageFraction = drawGarbageFraction();
      long reportedBytes = reportedGarbageBytes.get();
      startFullMerge(
          planner,
          RunMerge.ALL_KEYS,
          1 - (double) garbageBytes / totalBytes,
          // This also discards the errors of all earlier estimates.
          () -> removedGarbageBytes = reportedBytes);
    }
  }

  private long estimateGarbageBytes(List<SortedRun> runs, long oldestSequence) {
    return Math.min(
        SortedRun.sumSizes(runs),
        reportedGarbageBytes.get()
            - removedGarbageBytes
            + estimateDeletedBytes(runs, oldestSequence));
  }

  /** Assumes that a tombstone which no view needs cancels one entry of the average size. */
  private static long estimateDeletedBytes(List<SortedRun> runs, long oldestSequence) {
    long putCount = 0;
    long deletionCount = 0;
    for (SortedRun run : runs) {
      for (SortedRun.TableFile file : run.files()) {
        putCount += file.entryCount() - file.deletionCount();
        deletionCount += file.largestSequence() <= oldestSequence ? file.deletionCount() : 0;
      }
    }
    return (long) (SortedRun.sumSizes(runs) * Math.min(1, deletionCount / (putCount + 1.0)));
  }

  private void startFullMerge(
      MergePlanner planner, KeyRange range, double liveFraction, Runnable onComplete) {
    RunMerge division =
        range.equals(RunMerge.ALL_KEYS) && planner.fitsOneStep(liveFraction)
            ? null
            : planner.planDividingMerge(range);
    if (division == null) {
      startMergeFromLevel(0, range, liveFraction, onComplete);
    } else {
      startJob(
          new Job(
              division,
              1,
              () -> startMergeFromLevel(division.outputLevel, range, liveFraction, onComplete)));
    }
  }

  private void startMergeFromLevel(
      int topLevel, KeyRange range, double liveFraction, Runnable onComplete) {
    RunMerge merge = createPlanner().planFullMerge(topLevel, range);
    if (merge == null) {
      onComplete.run();
    } else {
      startJob(new Job(merge, liveFraction, onComplete));
    }
  }

  private void startJob(Job job) {
    jobs.add(job);
    startNextStep(job);
  }

  private void startNextStep(Job job) {
    MergePlanner planner = createPlanner();
    RunMerge.Step step = job.merge().planStep(planner.runs(), planner.computeStepBytes());
    if (step == null) {
      jobs.remove(job);
      job.onComplete().run();
    } else if (!planner.hasSpaceFor(step, job.liveFraction())) {
      jobs.remove(job);
    } else {
      workers.execute(
          runCount >= URGENT_RUN_COUNT || diskSpace.isLow(),
          () -> {
            OptionalLong outputBytes =
                database
                    .getFileSet()
                    .compactFiles(
                        step.fileNames(), job.merge().outputLevel, job.merge().outputFileBytes);
            thread.execute(() -> finishStep(job, step, outputBytes));
          });
    }
  }

  private void finishStep(Job job, RunMerge.Step step, OptionalLong outputBytes) {
    if (outputBytes.isEmpty()) {
      LOGGER.warn(
          "A compaction of {} bytes did not complete; compactions resume in {} s",
          step.inputBytes(),
          retryDelay.toSeconds());
      jobs.remove(job);
      nextMergeNanos = System.nanoTime() + retryDelay.toNanos();
      Duration doubled = retryDelay.multipliedBy(2);
      retryDelay = doubled.compareTo(MAX_RETRY_DELAY) < 0 ? doubled : MAX_RETRY_DELAY;
      return;
    }
    retryDelay = MIN_RETRY_DELAY;
    long droppedBytes = Math.max(0, step.inputBytes() - outputBytes.getAsLong());
    removedGarbageBytes = Math.min(reportedGarbageBytes.get(), removedGarbageBytes + droppedBytes);
    job.merge().completeStep(step);
    startNextStep(job);
  }

  private static double drawGarbageFraction() {
    return ThreadLocalRandom.current().nextDouble(MIN_GARBAGE_FRACTION, MAX_GARBAGE_FRACTION);
  }

  private static int drawUntieredRunLimit() {
    return ThreadLocalRandom.current().nextInt(MIN_UNTIERED_RUN_LIMIT, EXPECTED_RUN_COUNT);
  }

  private static double drawGrowthFactor() {
    return ThreadLocalRandom.current().nextDouble(MIN_GROWTH_FACTOR, MAX_GROWTH_FACTOR);
  }
}
