package io.probekv.bench.measure;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * Consecutive intervals of constant or linearly changing rate. Step 0 is the warm-up and may last 0
 * seconds.
 */
public final class Schedule {
  /** Bounds the timeline, which takes about 20 KiB a second. */
  public static final int MAX_SECONDS = 14_400;

  private final List<Step> steps;
  private final int[] endSeconds;

  /**
   * Offers payments for {@code seconds}, at a rate over all machines that changes linearly from
   * {@code startRate} to {@code endRate} a second. Either may be 0.
   */
  public record Step(double startRate, double endRate, int seconds) {
    public Step(double rate, int seconds) {
      this(rate, rate, seconds);
    }

    public double getMeanRate() {
      return (startRate + endRate) / 2;
    }

    public String formatRate() {
      return startRate == endRate
          ? String.format(Locale.ROOT, "%,.0f", endRate)
          : String.format(Locale.ROOT, "%,.0f to %,.0f", startRate, endRate);
    }
  }

  public Schedule(int warmupSeconds, List<Step> measuredSteps) {
    steps = new ArrayList<>(measuredSteps);
    steps.add(0, new Step(measuredSteps.get(0).startRate(), warmupSeconds));
    endSeconds = steps.stream().mapToInt(Step::seconds).toArray();
    Arrays.parallelPrefix(endSeconds, Integer::sum);
  }

  /** Returns the first {@code endSecond} seconds, but at least one that is measured. */
  public Schedule truncateAt(int endSecond) {
    int lastSecond = Math.max(endSecond - 1, getStartSecond(1));
    int lastIndex = findStepIndex(lastSecond);
    Step last = steps.get(lastIndex);
    int seconds = lastSecond + 1 - getStartSecond(lastIndex);
    List<Step> measuredSteps = new ArrayList<>(steps.subList(1, lastIndex));
    measuredSteps.add(
        seconds >= last.seconds()
            ? last
            : new Step(last.startRate(), getRate(lastSecond + 1), seconds));
    return new Schedule(steps.get(0).seconds(), measuredSteps);
  }

  public double getMaxRate() {
    return steps.stream()
        .mapToDouble(step -> Math.max(step.startRate(), step.endRate()))
        .max()
        .orElseThrow();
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
    Step step = steps.get(index);
    double progress = (elapsedSeconds - getStartSecond(index)) / step.seconds();
    return (step.startRate() + (step.endRate() - step.startRate()) * progress) * fraction;
  }
}
