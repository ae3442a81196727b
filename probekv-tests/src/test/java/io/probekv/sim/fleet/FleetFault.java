package io.probekv.sim.fleet;

/** The events of a {@link TimelineSimulation}. The zone that is cut off is the first server's. */
enum FleetFault {
  /** The leader of the hottest counter loses power. */
  POWER_LOSS,
  /** Every stopped server starts. */
  RESTART,
  /** The leader of the hottest counter becomes three times slower. */
  SLOW_SERVER,
  /** A zone loses the other zones and the clients. */
  CUT_ZONE,
  /** Likewise, the zone of the hottest counter's leader. */
  CUT_HOT_ZONE,
  /** A zone loses the other zones, but clients still reach it. */
  CUT_PEERS,
  HEAL;

  void applyTo(SimFleet fleet) {
    String zone = fleet.getServer(1).machine.zone;
    switch (this) {
      case POWER_LOSS -> fleet.findHottestLeader().server.cutPower();
      case RESTART ->
          fleet.servers.stream()
              .filter(server -> !server.server.isRunning())
              .forEach(server -> server.startProcess(false));
      case SLOW_SERVER -> fleet.findHottestLeader().machine.slowdown *= 3;
      case CUT_ZONE -> cutZone(fleet, zone);
      case CUT_HOT_ZONE -> cutZone(fleet, fleet.findHottestLeader().machine.zone);
      case CUT_PEERS ->
          fleet.network.setZoneCut(
              (first, second) ->
                  first.equals(zone)
                      && !second.equals(zone)
                      && !second.equals(SimFleet.CLIENT_ZONE));
      case HEAL -> fleet.network.setZoneCut((first, second) -> false);
    }
  }

  private static void cutZone(SimFleet fleet, String zone) {
    fleet.network.setZoneCut((first, second) -> first.equals(zone) && !second.equals(zone));
  }
}
