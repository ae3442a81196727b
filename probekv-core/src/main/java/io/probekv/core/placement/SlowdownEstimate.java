package io.probekv.core.placement;

/**
 * How much more a unit of load costs on one server than on the others, for example because its host
 * is slower or shared.
 *
 * <p>It rises while the server is saturated and most others are not. It falls over minutes, so that
 * load returns only on trial.
 */
final class SlowdownEstimate {
  private static final int SATURATED_PERCENT = 80;
  private static final int MIN_EXCESS_PERCENT = 15;
  private static final double RISE_PER_SECOND = 1.03;
  private static final double FALL_PER_SECOND = 0.998;
  private static final double MAX_FACTOR = 3;

  private double factor = 1;

  double getFactor() {
    return factor;
  }

  void recordUtilization(int busyPercent, int medianBusyPercent, long elapsedMs) {
    boolean isStraggler =
        busyPercent >= Math.max(SATURATED_PERCENT, medianBusyPercent + MIN_EXCESS_PERCENT);
    factor *= StrictMath.pow(isStraggler ? RISE_PER_SECOND : FALL_PER_SECOND, elapsedMs / 1000.0);
    factor = Math.max(1, Math.min(MAX_FACTOR, factor));
  }
}
