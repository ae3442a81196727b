package io.probekv.sim;

import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A virtual clock and an event queue on one thread. The seed determines the whole run. */
public final class Simulator {
  private record Event(long timeMicros, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeMicros != other.timeMicros
          ? Long.compare(timeMicros, other.timeMicros)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final long seed;
  private final SplittableRandom random;
  private long nowMicros;
  private long nextSequence;
  private long eventDigest;
  private @Nullable Consumer<String> traceOutput;

  public Simulator(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
  }

  public long getSeed() {
    return seed;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  /** Returns the virtual time, which starts at 0. */
  public long getNowMicros() {
    return nowMicros;
  }

  public long getNowMs() {
    return nowMicros / 1000;
  }

  /** Returns a hash of the times and order of all events so far. Equal runs have equal digests. */
  public long getEventDigest() {
    return eventDigest;
  }

  /** Runs {@code task} outside any server. Tasks for one instant run in the order of the calls. */
  public void scheduleMicros(long delayMicros, Runnable task) {
    events.add(new Event(nowMicros + Math.max(0, delayMicros), nextSequence++, task));
  }

  public void scheduleMs(long delayMs, Runnable task) {
    scheduleMicros(delayMs * 1000, task);
  }

  public void runForMs(long durationMs) {
    tryRunUntil(durationMs, () -> false);
  }

  /**
   * Runs until {@code condition} holds, checking it after every event, or throws at the timeout.
   */
  public void runUntil(String description, long timeoutMs, BooleanSupplier condition) {
    if (!tryRunUntil(timeoutMs, condition)) {
      throw new AssertionError(
          "seed " + seed + ": timeout after " + timeoutMs + " ms waiting for: " + description);
    }
  }

  /**
   * Runs until {@code condition} holds or {@code timeoutMs} passes, and returns whether it held.
   */
  public boolean tryRunUntil(long timeoutMs, BooleanSupplier condition) {
    long deadlineMicros = nowMicros + timeoutMs * 1000;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().timeMicros > deadlineMicros) {
        nowMicros = deadlineMicros;
        return false;
      }
      Event event = events.remove();
      nowMicros = event.timeMicros;
      eventDigest = (eventDigest * 31 + event.timeMicros) * 31 + event.sequence;
      event.task.run();
    }
    return true;
  }

  /**
   * Calls {@code findProblem} every {@code intervalMs} until it returns null, and throws with its
   * last result at the timeout. It suits conditions that cost too much to check after every event.
   */
  public void pollUntilResolved(
      String category, long timeoutMs, long intervalMs, Supplier<@Nullable String> findProblem) {
    long deadlineMs = getNowMs() + timeoutMs;
    for (String problem = findProblem.get(); problem != null; problem = findProblem.get()) {
      if (getNowMs() >= deadlineMs) {
        throw new AssertionError(category + ": after " + timeoutMs + " ms, " + problem);
      }
      runForMs(intervalMs);
    }
  }

  public boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Sends a line for every message and fault to {@code output}. Tracing does not alter the run. */
  public void enableTrace(Consumer<String> output) {
    traceOutput = output;
  }

  public void traceEvent(Supplier<String> description) {
    if (traceOutput != null) {
      traceOutput.accept(
          String.format(Locale.ROOT, "%10.3f %s", nowMicros / 1000.0, description.get()));
    }
  }
}
