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
  private static final int MAX_ROUNDS = 4;
  private static final int MAX_CONFIRMATIONS = 5;

  private RateSearch() {}

  /**
   * Returns the highest rate at which a short {@code trial} passed, or the lowest rate tried if
   * none did.
   */
  static double findCandidateRate(double firstRate, DoublePredicate trial) {
    double low = firstRate;
    while (!trial.test(low)) {
      if (low / 2 < MIN_RATE) {
        return low;
      }
      low = Math.ceil(low / 2);
    }
    for (int round = 0; round < MAX_ROUNDS; round++) {
      double growth = round == 0 ? 2 : 1.25;
      while (low * growth <= MAX_RATE && trial.test(Math.rint(low * growth))) {
        low = Math.rint(low * growth);
      }
      double high = Math.rint(low * growth);
      while (high > low * RESOLUTION && high - low > 1) {
        double middle = Math.rint(Math.sqrt(low * high));
        if (trial.test(middle)) {
          low = middle;
        } else {
          high = middle;
        }
      }
      // Code that was not yet compiled, or one pause, must not cap the result, so the limit must
      // miss twice.
      if (!trial.test(high)) {
        break;
      }
      low = high;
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
