package io.probekv.bench.run;

import io.probekv.bench.measure.Schedule;

/**
 * A measured interval. Its rates are in payments a second, or in percent of the highest rate within
 * the SLO.
 */
public record RateStep(double startRate, double endRate, boolean percentOfPeak, int seconds) {
  Schedule.Step resolveRate(double peakRate) {
    return percentOfPeak
        ? new Schedule.Step(
            Math.ceil(peakRate * startRate / 100), Math.ceil(peakRate * endRate / 100), seconds)
        : new Schedule.Step(startRate, endRate, seconds);
  }
}
