package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import io.probekv.server.storage.FileDivider.RangeDeletion;
import java.io.File;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the compactions of users' keys, in place of RocksDB's own scheduler. It merges runs of
 * similar size to bound their number, and all runs to free the space of deleted and overwritten
 * values. Thread-safe. See journal/decisions/sorted-runs.md and bounded-merges.md.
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

  private static final double IDLE_GARBAGE_FRACTION = 0.2;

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

  /** Even on a full disk, a merge of all runs waits for this fraction of garbage. */
  private static final double MIN_MERGED_GARBAGE_FRACTION = 0.01;

  private static final Duration MIN_FULL_MERGE_INTERVAL = Duration.ofSeconds(10);

  private static final double MAX_SPACE_URGENCY = 4;

  /** The delay doubles, because a failed compaction can fill the disk for a moment. */
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(5);

  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(5);

  /** The reasons for a merge, from the least to the most pressing when space is short. */
  private enum Purpose {
    TIER,
    GARBAGE,
    RECLAIM
  }

  /** The deletion of {@code range} is in the table files, at or before {@code maxSequence}. */
  private record Reclaim(
      KeyRange range, @Nullable RangeDeletion deletion, long maxSequence, Runnable onReclaimed) {
    boolean isRepeatedBy(Reclaim other) {
      return maxSequence == other.maxSequence
          && Arrays.equals(range.start(), other.range.start())
          && Arrays.equals(range.end(), other.range.end());
    }
  }

  private static final class Job {
    final Purpose purpose;
    final BoundedMerge steps;

    /** Runs only if the job has merged all its input. */
    final Runnable onComplete;

    long runningStepBytes;
    long droppedBytes;
    boolean isCancelled;

    Job(Purpose purpose, BoundedMerge steps, Runnable onComplete) {
      this.purpose = purpose;
      this.steps = steps;
      this.onComplete = onComplete;
    }
  }

  /** When the next merge with one purpose may start. */
  private static final class Backoff {
    Duration delay = MIN_RETRY_DELAY;
    long endNanos = System.nanoTime();
  }

  private final RocksDatabase database;
  private final DiskSpace diskSpace;
  private final StorageThread thread;
  private final CompactionThreads workers;
  private final GarbageLedger garbage = new GarbageLedger();
  private final List<Job> jobs = new ArrayList<>();
  private final ArrayDeque<Reclaim> reclaims = new ArrayDeque<>();
  private final Map<Purpose, Backoff> backoffs = new EnumMap<>(Purpose.class);
  private volatile int maxLevel = RocksOptions.MAX_COMPATIBLE_LEVEL;
  private volatile long expiryEndNanos = System.nanoTime();
  private volatile int runCount;
  private volatile long pendingBytes;
  private volatile boolean isOverloaded;
  private volatile boolean isFreeingSpace;

  private boolean isGarbageUnknown = true;

  /**
   * At most the output of the last merge of all runs. A full disk trusts no estimate of the rest.
   */
  private long mergedBytes;

  private double spaceUrgency;
  private double growthFactor = drawGrowthFactor();
  private int untieredRunLimit = drawUntieredRunLimit();
  private double garbageFraction = drawGarbageFraction();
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
    long sequence = database.getLatestSequence();
    thread.execute(() -> garbage.addGarbage(byteCount, sequence));
  }

  /** Reports how many bytes of the table files were no longer needed at the start. */
  void addInitialGarbage(long byteCount) {
    thread.execute(
        () -> {
          if (isGarbageUnknown) {
            isGarbageUnknown = false;
            garbage.addInitialGarbage(byteCount);
          }
        });
  }

  /** Reports that a range of users' keys, such as an expiry partition, has been deleted. */
  void recordRangeDeletion() {
    expiryEndNanos = System.nanoTime() + EXPIRY_DURATION.toNanos();
  }

  /**
   * Frees the space of {@code range}, whose deletion is durable, once no view needs it.
   *
   * @param sequence that of the deletion, or 0 if it is unknown
   */
  void reclaimRange(KeyRange range, long sequence, Runnable onReclaimed) {
    RangeDeletion deletion = sequence == 0 ? null : new RangeDeletion(range, sequence);
    long maxSequence = sequence == 0 ? database.getLatestSequence() : sequence;
    Reclaim reclaim = new Reclaim(range, deletion, maxSequence, onReclaimed);
    thread.execute(
        () -> {
          if (reclaims.stream().noneMatch(reclaim::isRepeatedBy)) {
            reclaims.add(reclaim);
          }
        });
  }

  /** Returns whether writes must wait, so that the runs stay few and merges keep some space. */
  boolean isOverloaded() {
    return isOverloaded || !allowsWrite(0);
  }

  /**
   * Returns false if {@code byteCount} must wait for a merge, which needs that space to free more.
   */
  boolean allowsWrite(long byteCount) {
    return !isFreeingSpace
        || diskSpace.getFreeBytes() - byteCount >= diskSpace.getReserveBytes() * 3 / 4;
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
    runCount =
        (int)
            planner.runs().stream()
                .filter(run -> run.getSizeBytes() >= MIN_COUNTED_RUN_BYTES)
                .count();
    double urgency =
        Math.max(
            0, (runCount - EXPECTED_RUN_COUNT) / (double) (URGENT_RUN_COUNT - EXPECTED_RUN_COUNT));
    long oldestSequence = database.getFileSet().readOldestSnapshotSequence();
    garbage.releaseViews(oldestSequence);
    boolean skipsTiers =
        System.nanoTime() - expiryEndNanos < 0
            && planner.shouldSkipTiers(garbage.getGarbageBytes())
            && !database.getLimiter().isIdle();
    boolean isWaiting =
        startFullMergeIfDue(planner, oldestSequence, skipsTiers && runCount >= untieredRunLimit);
    if (!isWaiting
        && jobs.size() < MAX_ACTIVE_MERGES
        && (!skipsTiers || runCount >= EXPECTED_RUN_COUNT)) {
      startTierMergeIfDue(createPlanner(), Math.min(1, urgency));
    }
    pendingBytes = sumRemainingBytes(planner);
    isFreeingSpace = isWaiting || jobs.stream().anyMatch(job -> job.purpose != Purpose.TIER);
    spaceUrgency = isFreeingSpace ? computeSpaceUrgency(planner) : 0;
    // A few runs too many are normal while a merge of all runs is in progress.
    database
        .getLimiter()
        .updateLimit(
            Math.max(spaceUrgency, urgency * Math.min(1, urgency)),
            diskSpace.isLow() ? 0 : planner.computeSpareBytes() / 4);
    isOverloaded = runCount >= MAX_RUN_COUNT && !jobs.isEmpty();
    return false;
  }

  /** What clients write during a merge of all runs must fit in half of the spare space. */
  private double computeSpaceUrgency(MergePlanner planner) {
    double spareBytes = Math.max(1, diskSpace.getFreeBytes() - diskSpace.getReserveBytes());
    return Math.min(
        MAX_SPACE_URGENCY,
        BackgroundWriteLimiter.computeUrgency(2 * SortedRun.sumSizes(planner.runs()) / spareBytes));
  }

  private long sumRemainingBytes(MergePlanner planner) {
    return jobs.stream()
        .mapToLong(
            job -> SortedRun.sumSizes(job.steps.getMerge().listRemainingRuns(planner.runs())))
        .sum();
  }

  private MergePlanner createPlanner() {
    List<SortedRun> runs = database.getFileSet().listSortedRuns();
    int deepestLevel = runs.isEmpty() ? 0 : runs.get(runs.size() - 1).level();
    long runningBytes = jobs.stream().mapToLong(job -> job.runningStepBytes).sum();
    long freeBytes = diskSpace.getFreeBytes();
    return new MergePlanner(
        runs,
        Math.max(maxLevel, deepestLevel),
        // The reading already lacks the part that the running steps have written.
        Math.max(freeBytes / 4, freeBytes - runningBytes),
        diskSpace.getReserveBytes());
  }

  private void startTierMergeIfDue(MergePlanner planner, double urgency) {
    if (isDelayed(Purpose.TIER)) {
      return;
    }
    double factor = database.getLimiter().isIdle() ? IDLE_GROWTH_FACTOR : growthFactor;
    long excludedSequence =
        isSpaceShort(planner) && runCount < URGENT_RUN_COUNT
            ? reclaims.stream().mapToLong(Reclaim::maxSequence).max().orElse(-1)
            : -1;
    RunMerge merge =
        planner.planTierMerge(
            factor + urgency * (URGENT_GROWTH_FACTOR - factor),
            jobs.stream().map(job -> job.steps.getMerge()).toList(),
            excludedSequence);
    if (merge != null) {
      growthFactor = drawGrowthFactor();
      startJob(new Job(Purpose.TIER, new BoundedMerge(merge, null), () -> {}));
    }
  }

  /** Returns whether such a merge waits for the end of those that it has cancelled. */
  private boolean startFullMergeIfDue(
      MergePlanner planner, long oldestSequence, boolean hasTooManyRuns) {
    Reclaim reclaim = findDueReclaim(oldestSequence);
    if (reclaim == null && !isGarbageDue(planner, hasTooManyRuns)) {
      return false;
    }
    Purpose purpose = reclaim != null ? Purpose.RECLAIM : Purpose.GARBAGE;
    if (!jobs.isEmpty()) {
      boolean shouldCancel =
          isSpaceShort(planner)
              && jobs.stream().allMatch(job -> job.purpose.compareTo(purpose) < 0);
      jobs.forEach(job -> job.isCancelled |= shouldCancel);
      return shouldCancel;
    }
    if (reclaim != null) {
      // One that cannot be completed must not block the others.
      reclaims.add(reclaims.remove());
      RunMerge merge = planner.planFullMerge(reclaim.range(), reclaim.maxSequence());
      startFullMerge(purpose, merge, reclaim.deletion(), () -> completeReclaim(reclaim));
      return false;
    }
    nextFullMergeNanos = System.nanoTime() + MIN_FULL_MERGE_INTERVAL.toNanos();
    untieredRunLimit = drawUntieredRunLimit();
    garbageFraction = drawGarbageFraction();
    GarbageLedger.Mark mark = garbage.createMark();
    long inputBytes = SortedRun.sumSizes(planner.runs());
    Runnable onComplete =
        () -> {
          isGarbageUnknown = false;
          mergedBytes = inputBytes - garbage.sumDroppedBytesSince(mark);
          garbage.completeFullMerge(mark);
        };
    startFullMerge(
        purpose, planner.planFullMerge(RunMerge.ALL_KEYS, Long.MAX_VALUE), null, onComplete);
    return false;
  }

  private void startFullMerge(
      Purpose purpose,
      @Nullable RunMerge merge,
      @Nullable RangeDeletion deletion,
      Runnable onComplete) {
    if (merge == null) {
      onComplete.run();
    } else {
      startJob(new Job(purpose, new BoundedMerge(merge, deletion), onComplete));
    }
  }

  private static boolean isSpaceShort(MergePlanner planner) {
    return planner.computeSpareBytes() < SortedRun.sumSizes(planner.runs());
  }

  /** Completes the reclaims that would free nothing, and returns the first other one. */
  private @Nullable Reclaim findDueReclaim(long oldestSequence) {
    if (isDelayed(Purpose.RECLAIM)
        || jobs.stream().anyMatch(job -> job.purpose == Purpose.RECLAIM)) {
      return null;
    }
    while (!reclaims.isEmpty() && reclaims.getFirst().maxSequence() <= oldestSequence) {
      if (database.getFileSet().hasReclaimableSpace(reclaims.getFirst().range())) {
        return reclaims.getFirst();
      }
      completeReclaim(reclaims.getFirst());
    }
    return null;
  }

  private void completeReclaim(Reclaim reclaim) {
    reclaims.remove(reclaim);
    reclaim.onReclaimed().run();
  }

  /** Garbage may take as much space as the live data, but only if the disk has it to spare. */
  private boolean isGarbageDue(MergePlanner planner, boolean hasTooManyRuns) {
    long totalBytes = SortedRun.sumSizes(planner.runs());
    long garbageBytes = Math.min(totalBytes, garbage.getGarbageBytes());
    if (isDelayed(Purpose.GARBAGE) || totalBytes < MIN_GARBAGE_BYTES) {
      return false;
    }
    double minBytes = Math.max(MIN_GARBAGE_BYTES, MIN_MERGED_GARBAGE_FRACTION * totalBytes);
    mergedBytes = Math.min(mergedBytes, totalBytes);
    if (diskSpace.isFull() && planner.runs().size() > 1 && totalBytes - mergedBytes >= minBytes) {
      return true;
    }
    boolean isWorthwhile = garbageBytes >= minBytes;
    if (isWorthwhile && garbageBytes >= planner.computeSpareBytes() / 2) {
      return true;
    }
    double fraction = database.getLimiter().isIdle() ? IDLE_GARBAGE_FRACTION : garbageFraction;
    return (hasTooManyRuns || (isWorthwhile && garbageBytes >= fraction * totalBytes))
        && System.nanoTime() - nextFullMergeNanos >= 0;
  }

  private void startJob(Job job) {
    jobs.add(job);
    startNextStep(job);
  }

  private void startNextStep(Job job) {
    diskSpace.refreshFreeBytes();
    MergeStep step =
        job.steps.planStep(createPlanner(), database.getFileSet().readOldestSnapshotSequence());
    if (step == null) {
      endJob(job);
      return;
    }
    job.runningStepBytes = step.maxOutputBytes();
    workers.execute(
        runCount >= URGENT_RUN_COUNT || spaceUrgency >= 1 || diskSpace.isLow(),
        () -> {
          List<File> outputs = database.getFileSet().compactFiles(step);
          long outputBytes = outputs == null ? 0 : outputs.stream().mapToLong(File::length).sum();
          thread.execute(() -> finishStep(job, step, outputs, outputBytes));
        });
  }

  private void finishStep(Job job, MergeStep step, @Nullable List<File> outputs, long outputBytes) {
    job.runningStepBytes = 0;
    long inputBytes = SortedRun.sumFileSizes(step.files());
    if (outputs == null) {
      jobs.remove(job);
      LOGGER.warn(
          "A compaction of {} bytes did not complete; it is repeated in {} s",
          inputBytes,
          delayMerges(job.purpose).toSeconds());
      return;
    }
    long droppedBytes = Math.max(0, inputBytes - outputBytes);
    job.droppedBytes += droppedBytes;
    if (job.purpose != Purpose.RECLAIM) {
      garbage.recordDroppedBytes(droppedBytes);
    }
    job.steps.completeStep(step, outputs.stream().map(File::getName).toList());
    if (job.isCancelled) {
      jobs.remove(job);
    } else {
      startNextStep(job);
    }
  }

  private void endJob(Job job) {
    jobs.remove(job);
    if (!job.steps.hasSkippedInput()) {
      backoffs.remove(job.purpose);
      job.onComplete.run();
    } else if (job.droppedBytes < MIN_GARBAGE_BYTES) {
      LOGGER.warn(
          "A merge skipped table files for which the {} free bytes are too few; it is repeated in {} s",
          diskSpace.getFreeBytes(),
          delayMerges(job.purpose).toSeconds());
    }
  }

  private boolean isDelayed(Purpose purpose) {
    Backoff backoff = backoffs.get(purpose);
    return backoff != null && System.nanoTime() - backoff.endNanos < 0;
  }

  /** Returns the delay. */
  private Duration delayMerges(Purpose purpose) {
    Backoff backoff = backoffs.computeIfAbsent(purpose, unused -> new Backoff());
    Duration delay = backoff.delay;
    backoff.endNanos = System.nanoTime() + delay.toNanos();
    Duration doubled = delay.multipliedBy(2);
    backoff.delay = doubled.compareTo(MAX_RETRY_DELAY) < 0 ? doubled : MAX_RETRY_DELAY;
    return delay;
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
