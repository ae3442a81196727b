package io.probekv.bench.run;

import java.util.function.DoublePredicate;

/**
 * Finds the highest offered rate that meets the SLO: doubling, bisection, then a longer
 * confirmation.
 */
final class RateSearch {
  private static final double MIN_RATE = 10;
  private static final double MAX_RATE = 10_000_000;
  private static final double RESOLUTION = 1.06;
  private static final int MAX_CONFIRMATIONS = 5;

  private RateSearch() {}

  /**
   * Returns the highest rate at which a short {@code trial} passed, or the lowest rate tried if
   * none did.
   */
  static double findCandidateRate(double firstRate, DoublePredicate trial) {
    // One compilation or collector pause must not halve the result, so a bracket needs two misses.
    DoublePredicate passesEitherOfTwo = trial.or(trial);
    double low = firstRate;
    if (passesEitherOfTwo.test(low)) {
      while (2 * low <= MAX_RATE && passesEitherOfTwo.test(2 * low)) {
        low *= 2;
      }
    } else {
      do {
        if (low / 2 < MIN_RATE) {
          return low;
        }
        low = Math.ceil(low / 2);
      } while (!trial.test(low));
    }
    double high = 2 * low;
    while (high > low * RESOLUTION && high - low > 1) {
      double middle = Math.rint(Math.sqrt(low * high));
      if (trial.test(middle)) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Lowers the rate by growing steps until {@code confirmation} passes, and returns the last rate
   * tried.
   */
  static double confirmRate(double candidateRate, DoublePredicate confirmation) {
    double rate = candidateRate;
    for (int attempt = 1;
        !confirmation.test(rate) && attempt < MAX_CONFIRMATIONS && rate / 2 >= MIN_RATE;
        attempt++) {
      rate = Math.ceil(rate * (1 - 0.07 * attempt));
    }
    return rate;
  }
}
