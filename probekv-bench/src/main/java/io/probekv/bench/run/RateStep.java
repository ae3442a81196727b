package io.probekv.bench.run;

import io.probekv.bench.measure.Schedule;

/**
 * A measured interval. {@code rate} is in payments a second, or in percent of the highest rate
 * within the SLO.
 */
public record RateStep(double rate, boolean percentOfPeak, int seconds) {
  Schedule.Step resolveRate(double peakRate) {
    return new Schedule.Step(percentOfPeak ? Math.ceil(peakRate * rate / 100) : rate, seconds);
  }
}
