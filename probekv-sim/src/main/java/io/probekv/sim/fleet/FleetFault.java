package io.probekv.sim.fleet;

import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.sim.disk.SimDisk;
import java.util.List;

/**
 * The events of a {@link TimelineCommand}. The zone that is cut off is the first server's. The
 * events from {@link #DELAY} on apply to a list of target servers.
 */
enum FleetFault {
  /** The leader of the hottest counter loses power. */
  POWER_LOSS,
  /** Every stopped server starts. */
  RESTART,
  /** The leader of the hottest counter becomes three times slower. */
  SLOW_SERVER,
  /** Its loop becomes 20 times slower, and so does that of each of its followers. */
  SLOW_HOT_LOOPS,
  /** The next sync of its followers takes 20 s. */
  STALL_HOT_SYNCS,
  /** Every loop has its normal speed again. */
  RESTORE_LOOPS,
  /** A zone loses the other zones and the clients. */
  CUT_ZONE,
  /** Likewise, the zone of the hottest counter's leader. */
  CUT_HOT_ZONE,
  /** A zone loses the other zones, but clients still reach it. */
  CUT_PEERS,
  /** Ends a zone cut. */
  HEAL,
  /** Sent packets take 40 ms longer. */
  DELAY,
  /** 5% of the sent packets are lost. */
  LOSS,
  /** A sync takes 200 ms longer. */
  SLOW_DISK,

  /** A cache miss takes 40 ms longer. */
  SLOW_READS,
  /** The store writes nothing, as when compaction is behind. */
  WRITE_STALL,
  QUARTER_CPU,
  /** The host withholds the processors for 35% of the time. */
  STEAL,
  KILL,
  PAUSE,
  /** Ends every fault of the targets. */
  RECOVER;

  void applyTo(SimFleet fleet) {
    applyTo(fleet, List.of());
  }

  void applyTo(SimFleet fleet, List<FleetServer> targets) {
    String zone = fleet.getServer(1).machine.zone;
    switch (this) {
      case POWER_LOSS -> fleet.findHottestLeader().server.cutPower();
      case RESTART -> fleet.servers.forEach(FleetFault::startIfStopped);
      case SLOW_SERVER -> fleet.findHottestLeader().machine.slowdown *= 3;
      case SLOW_HOT_LOOPS ->
          fleet
              .findHottestShard()
              .replicas()
              .forEach(id -> fleet.getServer(id).machine.loopSlowdown = 20);
      case STALL_HOT_SYNCS -> stallFollowerSyncs(fleet, 20_000);
      case RESTORE_LOOPS -> fleet.servers.forEach(server -> server.machine.loopSlowdown = 1);
      case CUT_ZONE -> cutZone(fleet, zone);
      case CUT_HOT_ZONE -> cutZone(fleet, fleet.findHottestLeader().machine.zone);
      case CUT_PEERS ->
          fleet.network.setZoneCut(
              (first, second) ->
                  first.equals(zone)
                      && !second.equals(zone)
                      && !second.equals(SimFleet.CLIENT_ZONE));
      case HEAL -> fleet.network.setZoneCut((first, second) -> false);
      case DELAY -> targets.forEach(target -> target.machine.sendDelayMicros = 40_000);
      case LOSS -> targets.forEach(target -> target.machine.lossProbability = 0.05);
      case SLOW_DISK ->
          targets.forEach(target -> target.server.getDisk().setExtraLatencyMicros(200_000));

      case SLOW_READS ->
          targets.forEach(target -> target.server.getDisk().setExtraStoreReadMicros(40_000));
      case WRITE_STALL -> targets.forEach(target -> target.server.getDisk().setStoreStalled(true));
      case QUARTER_CPU -> targets.forEach(target -> target.machine.slowdown *= 4);
      case STEAL ->
          targets.forEach(
              target -> target.machine.faultStealMicros = 14_000 / target.machine.slowdown);
      case KILL -> targets.forEach(target -> target.server.kill());
      case PAUSE -> targets.forEach(target -> target.server.getProcess().pause());
      case RECOVER -> targets.forEach(FleetFault::recoverServer);
    }
  }

  /** Lets the next sync of the hottest counter's followers take {@code durationMs}. */
  static void stallFollowerSyncs(SimFleet fleet, long durationMs) {
    ShardInfo shard = fleet.findHottestShard();
    for (int serverId : shard.replicas()) {
      if (serverId != shard.leaderHint()) {
        FleetServer follower = fleet.getServer(serverId);
        SimDisk disk = follower.server.getDisk();
        disk.setExtraLatencyMicros(1000 * durationMs);
        follower.machine.simulator.scheduleMicros(
            1000 * durationMs / 2, () -> disk.setExtraLatencyMicros(0));
      }
    }
  }

  private static void recoverServer(FleetServer target) {
    target.machine.sendDelayMicros = 0;
    target.machine.lossProbability = 0;
    target.machine.faultStealMicros = 0;
    target.machine.slowdown = target.machine.normalSlowdown;
    target.server.getDisk().setExtraLatencyMicros(0);
    target.server.getDisk().setExtraStoreReadMicros(0);
    target.server.getDisk().setStoreStalled(false);
    startIfStopped(target);
    if (target.server.getProcess().isPaused()) {
      target.server.getProcess().resume();
    }
  }

  private static void startIfStopped(FleetServer target) {
    if (!target.server.isRunning()) {
      target.startProcess(false);
    }
  }

  private static void cutZone(SimFleet fleet, String zone) {
    fleet.network.setZoneCut((first, second) -> first.equals(zone) && !second.equals(zone));
  }
}
