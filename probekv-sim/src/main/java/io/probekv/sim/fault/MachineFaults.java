package io.probekv.sim.fault;

import io.probekv.core.node.Node;
import io.probekv.sim.SimProcess;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Crashes, pauses, clock jumps and disk faults. */
final class MachineFaults {
  static final String COPY_DISK = "copy-disk";
  static final String REBOOT = "clean-reboot";
  private static final long HANDOVER_TIMEOUT_MS = 3000;
  private final SimCluster cluster;
  private final Simulator simulator;
  private final Map<Integer, Runnable> diskRestorers = new HashMap<>();

  /**
   * The server that last lost synced data. The guarantees cover only a minority, so no other loses
   * any until it has recovered.
   */
  private @Nullable SimServer damagedServer;

  MachineFaults(SimCluster cluster) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
  }

  List<Fault> listFaults() {
    return List.of(
        new Fault("kill", target -> crashServers(server -> server == target, SimServer::kill)),
        new Fault("kill-all", target -> crashServers(server -> true, SimServer::kill)),
        new Fault(
            "power-loss", target -> crashServers(server -> server == target, SimServer::cutPower)),
        new Fault(
            "power-loss-zone",
            target ->
                crashServers(
                    server -> server.getZone().equals(target.getZone()), SimServer::cutPower)),
        new Fault("power-loss-all", target -> crashServers(server -> true, SimServer::cutPower)),
        new Fault("terminate", target -> terminateServer(target, SimServer::kill)),
        new Fault("pause", MachineFaults::pauseServer),
        new Fault("clock-jump", this::shiftClock),
        new Fault("empty-disk", target -> damageDisk(target, target.getDisk()::wipe)),
        new Fault("old-disk", this::revertDisk),
        new Fault("corrupt-disk", target -> damageDisk(target, target.getDisk()::corruptLog)),
        new Fault("slow-disk", target -> slowDisks(List.of(target))),
        new Fault("slow-disk-all", target -> slowDisks(cluster.getServers())),
        new Fault("full-disk", MachineFaults::fillDisk));
  }

  /** Returns the step that chooses the state to which the next "old-disk" reverts. */
  Fault createDiskCopyStep() {
    return new Fault(
        COPY_DISK,
        target -> {
          saveDiskImage(target);
          return Fault.NO_UNDO;
        });
  }

  /** Returns a clean stop after which the sync counter is missing, as in a new container. */
  Fault createRebootStep() {
    return new Fault(REBOOT, target -> terminateServer(target, SimServer::cutPower));
  }

  private Runnable crashServers(Predicate<SimServer> isAffected, Consumer<SimServer> crash) {
    List<SimServer> affected = cluster.getServers().stream().filter(isAffected).toList();
    affected.forEach(crash);
    for (SimServer server : affected) {
      if (simulator.drawBoolean(0.3)) {
        saveDiskImage(server);
      }
    }
    long maxStaggerMs = affected.size() == 1 ? 1 : 1L << simulator.getRandom().nextInt(12);
    return () ->
        affected.forEach(
            server ->
                simulator.scheduleMs(
                    simulator.getRandom().nextLong(maxStaggerMs), () -> restartServer(server)));
  }

  private void restartServer(SimServer server) {
    if (simulator.drawBoolean(0.15)) {
      server.setLoopCount(simulator.getRandom().nextInt(1, 4));
    }
    server.start();
  }

  private Runnable terminateServer(SimServer target, Consumer<SimServer> stop) {
    SimProcess process = target.getProcess();
    Runnable exit =
        () -> {
          if (process.isRunning()) {
            stop.accept(target);
            simulator.scheduleMs(simulator.getRandom().nextLong(1000), () -> restartServer(target));
          }
        };
    Set<Node> pendingNodes = new HashSet<>(target.getNodes());
    for (int index = 0; index < target.getNodes().size(); index++) {
      Node node = target.getNode(index);
      process
          .getLoop(index)
          .submitTask(
              () ->
                  node.handOver(
                      () -> {
                        if (pendingNodes.remove(node) && pendingNodes.isEmpty()) {
                          simulator.scheduleMs(0, exit);
                        }
                      }));
    }
    simulator.scheduleMs(HANDOVER_TIMEOUT_MS, exit);
    return Fault.NO_UNDO;
  }

  private static Runnable pauseServer(SimServer target) {
    SimProcess process = target.getProcess();
    process.pause();
    return process::resume;
  }

  /** Shifts by up to 70 minutes in either direction. Half of the shifts are permanent. */
  private Runnable shiftClock(SimServer target) {
    long boundMs = 16L << simulator.getRandom().nextInt(19);
    target.setClockSkewMs(simulator.getRandom().nextLong(-boundMs, boundMs));
    return simulator.drawBoolean(0.5) ? Fault.NO_UNDO : () -> target.setClockSkewMs(0);
  }

  private Runnable revertDisk(SimServer target) {
    if (!diskRestorers.containsKey(target.getId())) {
      target.kill();
      saveDiskImage(target);
      target.start();
      return () -> revertDisk(target).run();
    }
    return damageDisk(target, diskRestorers.get(target.getId()));
  }

  private void saveDiskImage(SimServer server) {
    var image = server.getDisk().copyImage();
    diskRestorers.put(server.getId(), () -> server.getDisk().restoreImage(image));
  }

  private Runnable damageDisk(SimServer target, Runnable damage) {
    if (damagedServer != null
        && damagedServer != target
        && (!damagedServer.isRunning() || cluster.findHealthProblem() != null)) {
      return Fault.NO_UNDO;
    }
    damagedServer = target;
    if (simulator.drawBoolean(0.5)) {
      target.kill();
    } else {
      target.cutPower();
    }
    simulator.traceEvent(() -> "damage the disk of server " + target.getId());
    damage.run();
    return () -> restartServer(target);
  }

  private Runnable slowDisks(List<SimServer> servers) {
    servers.forEach(
        server ->
            server.getDisk().setExtraLatencyMicros(2000L << simulator.getRandom().nextInt(10)));
    return () -> servers.forEach(server -> server.getDisk().setExtraLatencyMicros(0));
  }

  private static Runnable fillDisk(SimServer target) {
    target.getDisk().setFull(true);
    return () -> target.getDisk().setFull(false);
  }
}
