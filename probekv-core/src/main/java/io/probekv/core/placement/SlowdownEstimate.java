package io.probekv.core.placement;

/**
 * How much more a unit of load costs on one server than on the others, for example because its host
 * is slower or shared.
 *
 * <p>It rises while the server is saturated and most others are not. It falls over minutes, so that
 * load returns only on trial.
 */
final class SlowdownEstimate {

  private static final double RISE_PER_SECOND = 1.03;
  private static final double FALL_PER_SECOND = 0.998;
  private static final double MAX_FACTOR = 3;

  /**
   * Exceeds one leadership's share of a typical server's load, so the balancer does not return it.
   */
  private static final double RISE_PER_SHED_LEADERSHIP = 1.15;

  private double factor = 1;

  /**
   * A second estimate of the same slowdown, so it bounds {@code factor} instead of multiplying it.
   */
  private double sheddingFactor = 1;

  double getFactor() {
    return factor;
  }

  void recordShedLeadership() {
    sheddingFactor = Math.min(MAX_FACTOR, sheddingFactor * RISE_PER_SHED_LEADERSHIP);
    factor = Math.max(factor, sheddingFactor);
  }

  void recordUtilization(int busyPercent, int medianBusyPercent, long elapsedMs) {
    boolean isStraggler = UtilizationMeter.isBusierThan(busyPercent, medianBusyPercent);
    factor *= StrictMath.pow(isStraggler ? RISE_PER_SECOND : FALL_PER_SECOND, elapsedMs / 1000.0);
    factor = Math.max(1, Math.min(MAX_FACTOR, factor));
    sheddingFactor = Math.min(sheddingFactor, factor);
  }
}
