package io.probekv.core.placement;

/**
 * When and how quickly the placement leader acts. See journal/decisions/placement-planner.md for
 * the defaults.
 *
 * @param rebuildDelayMs how long a server is down before its replicas are rebuilt elsewhere. It
 *     should exceed the duration of a restart, which is much cheaper than a rebuild.
 * @param warmUpMs how long a server reports without interruption before it is given leaders or
 *     replicas for balance
 * @param balanceIntervalMs the least time between two balancing actions that involve one server
 * @param isBalancingEnabled whether leaders and replicas move, and shards split, to even out load
 *     and to avoid slow servers. Rebuilds, drains and requested splits run in any case.
 */
public record PlacementSettings(
    long rebuildDelayMs,
    long warmUpMs,
    long balanceIntervalMs,
    boolean isBalancingEnabled,
    Balance balance,
    Detection detection) {
  public static final PlacementSettings DEFAULT =
      new PlacementSettings(60_000, 10_000, 2_000, true);

  /**
   * The load model, and the hysteresis of the planner.
   *
   * @param leaderWeight what leading adds to a replica's weight, as a multiple of it
   * @param dataWeightShare the weight of all slots, as a share of the cluster's commit rate
   * @param minRate fewer commits a second on a server or a shard are not worth an action
   * @param hotRateFactor a shard with this many times the median rate is hot
   * @param dominantRateFactor a shard with this many times the median rate has its leader's loop to
   *     itself. 24 is twice the rate of a typical server's replicas together.
   * @param minDominantRate a shard with fewer commits a second is never dominant
   * @param minGain the fraction by which an action must lower the load that its shard meets
   * @param minCooldownGain replaces {@code minGain} for a transfer while a server is in its
   *     cooldown. It must be below one leadership's share of a server's load.
   * @param cooldownMs how long a server is in its cooldown after it gained or lost a leadership,
   *     and the time constant of the averages that actions depend on
   * @param outlierFactor a replica moves only if its sender or receiver differs from the zone's
   *     median by this factor
   * @param transferSharePerSecond the share of all leaderships that may be transferred each second
   */
  public record Balance(
      double leaderWeight,
      double dataWeightShare,
      double minRate,
      double hotRateFactor,
      double dominantRateFactor,
      double minDominantRate,
      double minGain,
      double minCooldownGain,
      long cooldownMs,
      double outlierFactor,
      double transferSharePerSecond) {
    public static final Balance DEFAULT =
        new Balance(2, 0.5, 100, 4, 24, 1000, 0.2, 0.05, 10_000, 1.5, 0.01);
  }

  /**
   * When a server counts as slow.
   *
   * @param latencyFactor how many times the latency of the slowest healthy servers makes a server a
   *     suspect
   * @param recoveryLatencyFactor a slow server must stay below this many times that latency. It
   *     must not exceed {@code latencyFactor}.
   * @param overloadAllowance multiplies both factors for a server that its load saturates
   * @param maxSlowShare both factors apply to the latency that only this share of the servers, or
   *     one server, exceeds
   * @param minDelayMs a constant delay up to this is harmless, however fast the peers are
   * @param minStealPercent the same for steal time
   * @param minCacheMissMs the same for the load of one key from the store
   * @param minWriteStallMs the same for the age of an unfinished checkpoint write
   * @param queueingAverageMs the time constant of the average from which a rise in the cluster's
   *     queueing is measured. It should exceed the duration of a spike.
   * @param detectionMs how long a suspect has before it counts as slow. A single pause affects the
   *     reports for up to two measurement windows, so it must be longer than those.
   * @param maxHoldDownMs bounds the time for which a slow server must be normal again, which starts
   *     at twice {@code detectionMs} and doubles with each recurrence
   */
  public record Detection(
      double latencyFactor,
      double recoveryLatencyFactor,
      double overloadAllowance,
      double maxSlowShare,
      long minDelayMs,
      int minStealPercent,
      long minCacheMissMs,
      long minWriteStallMs,
      long queueingAverageMs,
      long detectionMs,
      long maxHoldDownMs) {
    public static final Detection DEFAULT =
        new Detection(2.5, 1.75, 8, 0.1, 5, 20, 10, 2_000, 30_000, 3_000, 600_000);
  }

  public PlacementSettings {
    if (rebuildDelayMs < 0 || warmUpMs < 0 || balanceIntervalMs < 0) {
      throw new IllegalArgumentException(
          "rebuildDelayMs "
              + rebuildDelayMs
              + ", warmUpMs "
              + warmUpMs
              + " and balanceIntervalMs "
              + balanceIntervalMs
              + " must not be negative");
    }
  }

  public PlacementSettings(
      long rebuildDelayMs, long warmUpMs, long balanceIntervalMs, boolean isBalancingEnabled) {
    this(
        rebuildDelayMs,
        warmUpMs,
        balanceIntervalMs,
        isBalancingEnabled,
        Balance.DEFAULT,
        Detection.DEFAULT);
  }
}
