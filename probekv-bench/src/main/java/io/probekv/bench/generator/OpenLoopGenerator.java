package io.probekv.bench.generator;

import io.probekv.bench.measure.RunRecorder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Generates Poisson arrivals whose times depend only on the seed and the rate. A generator that
 * falls behind catches up with the original arrival times, so its own delay counts as latency.
 */
public final class OpenLoopGenerator implements TrafficSource {
  private static final int DEFAULT_MAX_IN_FLIGHT = 250_000;

  /** At high rates, the limit covers the arrivals during a failover. */
  private static final int MAX_IN_FLIGHT_SECONDS = 2;

  /** Twice what a payment retains while it waits for a retry. */
  private static final int HEAP_BYTES_PER_TRANSACTION = 6 << 10;

  /** Bounds wake-ups at high rates. The delay counts as latency. */
  private static final long MIN_WAKE_INTERVAL_NANOS = 250_000;

  private static final long MAX_PARK_NANOS = 50_000_000;

  /** The rate is evaluated at least this often, so that a long gap does not skip a rise. */
  private static final double MAX_GAP_SECONDS = 0.01;

  private final RunRecorder recorder;
  private final ArrivalHandler handler;
  private final List<Thread> threads = new ArrayList<>();
  private final AtomicInteger inFlightCount = new AtomicInteger();
  private final int maxInFlight;
  private volatile boolean stopped;
  private volatile @Nullable Throwable handlerError;

  public OpenLoopGenerator(RunRecorder recorder, ArrivalHandler handler) {
    this(recorder, handler, computeMaxInFlight(0));
  }

  /** An arrival beyond {@code maxInFlight} unfinished ones counts as failed and is not sent. */
  public OpenLoopGenerator(RunRecorder recorder, ArrivalHandler handler, int maxInFlight) {
    this.maxInFlight = maxInFlight;
    this.recorder = recorder;
    this.handler = handler;
  }

  /** Returns the limit for {@code maxRate} arrivals a second, within half of the heap. */
  public static int computeMaxInFlight(double maxRate) {
    return (int)
        Math.min(
            Math.max(DEFAULT_MAX_IN_FLIGHT, (long) (MAX_IN_FLIGHT_SECONDS * maxRate)),
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_TRANSACTION);
  }

  /**
   * Starts arrivals, which last until the recorder's schedule ends.
   *
   * @param rateAtSecond maps the seconds since the start to the rate of all threads together
   */
  public void startArrivals(
      int threadCount, SplittableRandom random, DoubleUnaryOperator rateAtSecond) {
    for (int i = 0; i < threadCount; i++) {
      SplittableRandom threadRandom = random.split();
      Thread thread =
          new Thread(
              () ->
                  generateArrivals(threadRandom, rateAtSecond.andThen(rate -> rate / threadCount)),
              "bench-generator-" + i);
      thread.setDaemon(true);
      thread.setUncaughtExceptionHandler((unused, error) -> handlerError = error);
      threads.add(thread);
      thread.start();
    }
  }

  public int getInFlightCount() {
    return inFlightCount.get();
  }

  @Override
  public void stopArrivals() {
    stopped = true;
  }

  @Override
  public void awaitCompletion() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(DRAIN_TIMEOUT_SECONDS);
    while (inFlightCount.get() > 0 && handlerError == null) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(
            inFlightCount.get()
                + " transactions did not complete within "
                + DRAIN_TIMEOUT_SECONDS
                + " s of the last arrival");
      }
      Thread.sleep(5);
    }
    if (handlerError != null) {
      throw new IllegalStateException(
          "a transaction ended with an unexpected exception: " + handlerError, handlerError);
    }
  }

  private void generateArrivals(SplittableRandom random, DoubleUnaryOperator rateAtSecond) {
    double elapsedSeconds = 0;
    long wakeNanos = System.nanoTime();
    while (true) {
      // Gaps are memoryless, so one that exceeds the limit is drawn again from there.
      double gapSeconds =
          -Math.log(1 - random.nextDouble()) / rateAtSecond.applyAsDouble(elapsedSeconds);
      boolean hasArrival = gapSeconds < MAX_GAP_SECONDS;
      elapsedSeconds += hasArrival ? gapSeconds : MAX_GAP_SECONDS;
      if (elapsedSeconds >= recorder.getSchedule().getTotalSeconds()) {
        return;
      }
      if (!hasArrival) {
        continue;
      }
      long arrivalNanos = recorder.getStartNanos() + (long) (elapsedSeconds * 1e9);
      while (arrivalNanos - wakeNanos > 0 && !stopped) {
        long intervalNanos =
            Math.min(MAX_PARK_NANOS, Math.max(arrivalNanos - wakeNanos, MIN_WAKE_INTERVAL_NANOS));
        LockSupport.parkNanos(wakeNanos + intervalNanos - System.nanoTime());
        wakeNanos = System.nanoTime();
      }
      if (stopped) {
        return;
      }
      dispatchArrival(random, arrivalNanos);
    }
  }

  private void dispatchArrival(SplittableRandom random, long arrivalNanos) {
    if (inFlightCount.get() >= maxInFlight) {
      recorder.recordFailure("unsent", "IN_FLIGHT_LIMIT", arrivalNanos);
      return;
    }
    inFlightCount.incrementAndGet();
    var unused =
        handler
            .handleArrival(random, arrivalNanos, recorder)
            .whenComplete(
                (result, error) -> {
                  if (error != null) {
                    handlerError = error;
                  }
                  inFlightCount.decrementAndGet();
                });
  }
}
