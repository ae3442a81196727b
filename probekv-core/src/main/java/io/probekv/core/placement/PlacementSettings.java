package io.probekv.core.placement;

/**
 * How quickly the placement leader reacts.
 *
 * @param rebuildDelayMs how long a server is silent before its replicas are rebuilt elsewhere. It
 *     should exceed the duration of a restart, which is much cheaper than a rebuild.
 * @param warmUpMs how long a server runs before it is given leaders or replicas for balance
 * @param balanceIntervalMs the least time between two balancing actions that involve one server
 * @param isBalancingEnabled whether leaders and replicas move, and shards split, to even out load.
 *     Rebuilds, drains and requested splits run in any case.
 */
public record PlacementSettings(
    long rebuildDelayMs, long warmUpMs, long balanceIntervalMs, boolean isBalancingEnabled) {
  public static final PlacementSettings DEFAULT =
      new PlacementSettings(60_000, 10_000, 2_000, true);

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
}
