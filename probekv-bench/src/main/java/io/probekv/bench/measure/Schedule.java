package io.probekv.bench.measure;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Consecutive intervals of constant offered rate. Step 0 is the warm-up and may last 0 seconds. */
public final class Schedule {
  /** Bounds the timeline, which takes about 20 KiB a second. */
  public static final int MAX_SECONDS = 14_400;

  private final List<Step> steps;
  private final int[] endSeconds;

  /** Offers {@code rate} payments a second, over all machines, for {@code seconds}. */
  public record Step(double rate, int seconds) {}

  public Schedule(int warmupSeconds, List<Step> measuredSteps) {
    steps = new ArrayList<>(measuredSteps);
    steps.add(0, new Step(measuredSteps.get(0).rate(), warmupSeconds));
    endSeconds = steps.stream().mapToInt(Step::seconds).toArray();
    Arrays.parallelPrefix(endSeconds, Integer::sum);
  }

  public int getStepCount() {
    return steps.size();
  }

  public Step getStep(int stepIndex) {
    return steps.get(stepIndex);
  }

  public int getStartSecond(int stepIndex) {
    return stepIndex == 0 ? 0 : endSeconds[stepIndex - 1];
  }

  public int getTotalSeconds() {
    return endSeconds[endSeconds.length - 1];
  }

  /** Returns the index of the step that contains {@code second}, or the last after the end. */
  public int findStepIndex(int second) {
    int index = 0;
    while (index < endSeconds.length - 1 && second >= endSeconds[index]) {
      index++;
    }
    return index;
  }

  /**
   * Returns the offered rate at {@code elapsedSeconds}. It rises linearly from 5% during the first
   * half of the warm-up, so that code that is not yet compiled builds no backlog.
   */
  public double getRate(double elapsedSeconds) {
    int index = findStepIndex((int) elapsedSeconds);
    double fraction = index == 0 ? Math.min(1, 0.05 + 1.9 * elapsedSeconds / endSeconds[0]) : 1;
    return steps.get(index).rate() * fraction;
  }
}
