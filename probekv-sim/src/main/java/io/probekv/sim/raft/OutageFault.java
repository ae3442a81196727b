package io.probekv.sim.raft;

import static java.util.Objects.requireNonNull;

import io.probekv.sim.Envelope;
import io.probekv.sim.Simulator;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Cuts off one voter after another, for seconds. Meanwhile any server restarts or reboots, and one
 * voter gets old disks.
 */
final class OutageFault {
  private static final int PHASE_COUNT = 10;

  private final RaftCluster cluster;
  private final Simulator simulator;
  private final RandomGenerator random;
  private final int slot;
  private final List<Integer> voterIds;
  private final RaftServer damaged;
  private final List<SimDisk.Image> images = new ArrayList<>();
  private final Set<Integer> isolatedIds = new HashSet<>();

  /** Requires that no replica is recovering. */
  OutageFault(RaftCluster cluster, int slot) {
    this.cluster = cluster;
    this.slot = slot;
    simulator = cluster.simulator;
    random = simulator.getRandom();
    voterIds = requireNonNull(cluster.findLeaderStatus(slot)).membership().voters();
    damaged = cluster.getServer(simulator.drawElement(voterIds));
  }

  void inject() {
    Runnable heal = cluster.network.addFilter(this::isDeliverable);
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
      if (phase == 0 || random.nextBoolean()) {
        images.add(damaged.disk.copyImage());
      }
      if (phase == 0 || simulator.drawBoolean(0.7)) {
        moveOutage();
      }
      if (phase > 0) {
        injectMachineFault();
      }
      runLoad(phase == 0 || random.nextBoolean() ? 3000 : random.nextLong(1500));
    }
    cluster.servers.forEach(server -> server.disk.setExtraLatencyMicros(0));
    heal.run();
  }

  private boolean isDeliverable(Envelope sent) {
    return !isolatedIds.contains(sent.from()) && !isolatedIds.contains(sent.to());
  }

  private void moveOutage() {
    isolatedIds.clear();
    isolatedIds.add(simulator.drawElement(voterIds));
    for (RaftServer server : cluster.servers) {
      if (!voterIds.contains(server.id) && simulator.drawBoolean(0.15)) {
        isolatedIds.add(server.id);
      }
    }
  }

  private void injectMachineFault() {
    RaftServer target = simulator.drawElement(cluster.servers);
    switch (random.nextInt(10)) {
      case 0, 1, 2 ->
          restartIfRunning(damaged, () -> damaged.disk.restoreImage(simulator.drawElement(images)));
      case 3 -> restartIfRunning(damaged, damaged.disk::wipe);
      case 4 -> restartIfRunning(target, target::losePower);
      case 5 -> restartIfRunning(target, () -> {});
      case 6 -> {
        target.startHandover();
        runLoad(500);
        restartIfRunning(target, random.nextBoolean() ? target::losePower : () -> {});
      }
      case 7 -> target.disk.setExtraLatencyMicros(random.nextLong(900_000));
      default -> {}
    }
  }

  private void runLoad(long durationMs) {
    for (long endMs = simulator.getNowMs() + durationMs; simulator.getNowMs() < endMs; ) {
      for (RaftServer server : cluster.servers) {
        if (server.leadsSlot(slot)) {
          server.proposeValue(slot, 0);
          server.startRead(slot, length -> {});
        }
      }
      simulator.runForMs(random.nextLong(1, 200));
    }
  }

  /** A server that has stopped as replaced already has a scheduled restart. */
  private static void restartIfRunning(RaftServer server, Runnable whileStopped) {
    if (server.getProcess().isRunning()) {
      server.killProcess();
      whileStopped.run();
      server.startProcess();
    }
  }
}
