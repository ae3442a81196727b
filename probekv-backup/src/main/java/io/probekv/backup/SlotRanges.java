package io.probekv.backup;

import io.probekv.protocol.Key;
import io.probekv.protocol.SlotCursor;
import io.probekv.protocol.backup.RangeTask;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The equal ranges of slots that are backed up, restored and compared independently. */
final class SlotRanges {
  static final int COUNT = 256;
  private static final int SLOTS_PER_RANGE = Key.SLOT_COUNT / COUNT;

  /** Processes one range. */
  interface Task {
    void processRange(int rangeIndex) throws IOException;
  }

  /** Processes one range, and returns its number of keys. */
  interface CountingTask {
    long processRange(int rangeIndex) throws IOException;
  }

  private SlotRanges() {}

  static int findIndex(Key key) {
    return key.getSlot() / SLOTS_PER_RANGE;
  }

  static int getFirstSlot(int rangeIndex) {
    return rangeIndex * SLOTS_PER_RANGE;
  }

  static byte[] createCursor(int rangeIndex) {
    return SlotCursor.ofRange(getFirstSlot(rangeIndex), getFirstSlot(rangeIndex + 1));
  }

  /**
   * Lists the ranges that can have keys with {@code prefix}. The order reverses the bits of the
   * indexes, so that concurrent ranges are on different shards.
   */
  static List<Integer> listIndexes(Key prefix) {
    return prefix.hasHashTag()
        ? List.of(findIndex(prefix))
        : IntStream.range(0, COUNT)
            .mapToObj(index -> Integer.reverse(index) >>> Integer.numberOfLeadingZeros(COUNT - 1))
            .toList();
  }

  /** Runs {@code task} for each range. Throws the failure of the earliest listed range. */
  static void processRanges(List<Integer> rangeIndexes, int threadCount, Task task)
      throws IOException, InterruptedException {
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    AtomicBoolean hasFailed = new AtomicBoolean();
    try {
      List<Future<Boolean>> results = new ArrayList<>();
      for (int rangeIndex : rangeIndexes) {
        results.add(threads.submit(() -> processUnlessFailed(task, rangeIndex, hasFailed)));
      }
      for (Future<Boolean> result : results) {
        awaitResult(result);
      }
    } finally {
      threads.shutdownNow();
      threads.awaitTermination(10, TimeUnit.SECONDS);
    }
  }

  /** Like {@link #processRanges}. {@code onFinished} runs on the threads. */
  static void countKeys(
      List<Integer> rangeIndexes,
      int threadCount,
      CountingTask task,
      Consumer<RangeTask.Result> onFinished)
      throws IOException, InterruptedException {
    processRanges(
        rangeIndexes,
        threadCount,
        index -> onFinished.accept(new RangeTask.Result(index, task.processRange(index))));
  }

  private static boolean processUnlessFailed(Task task, int rangeIndex, AtomicBoolean hasFailed)
      throws IOException {
    if (hasFailed.get()) {
      return false;
    }
    try {
      task.processRange(rangeIndex);
      return true;
    } catch (IOException | RuntimeException e) {
      hasFailed.set(true);
      throw e;
    }
  }

  /** Waits for {@code result}, and throws its failure as it is. */
  static void awaitResult(Future<?> result) throws IOException, InterruptedException {
    try {
      result.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  /** Like {@link #awaitResult}, and returns the value. An interrupt cancels {@code result}. */
  static <T> T awaitValue(CompletableFuture<T> result) throws IOException {
    try {
      awaitResult(result);
      return result.join();
    } catch (InterruptedException e) {
      result.cancel(false);
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the cluster");
    }
  }
}
