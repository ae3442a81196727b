package io.probekv.sim.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;

/**
 * Advances many {@link Machine}s in parallel, in steps no longer than the shortest network delay.
 * No machine can affect another within a step, so the seed determines the run on any number of
 * threads.
 */
final class MachineNetwork {
  static final long MIN_DELAY_MICROS = 1000;

  /** With fewer machines, a step is shorter than the time to start it on other threads. */
  private static final int MIN_PARALLEL_MACHINE_COUNT = 32;

  private final List<Machine> machines = new ArrayList<>();
  private final List<List<Machine.Packet>> arrivalsByMachine = new ArrayList<>();
  private final SplittableRandom random;
  private final FleetOptions options;
  private BiPredicate<String, String> zoneCut = (first, second) -> false;

  MachineNetwork(SplittableRandom random, FleetOptions options) {
    this.options = options;
    this.random = random;
  }

  Machine addMachine(String zone, double slowdown) {
    Machine machine = new Machine(machines.size(), zone, random.nextLong(), slowdown, options);
    machines.add(machine);
    arrivalsByMachine.add(new ArrayList<>());
    return machine;
  }

  /** Drops the packets between two zones for which {@code zoneCut} holds in either order. */
  void setZoneCut(BiPredicate<String, String> zoneCut) {
    this.zoneCut = zoneCut;
  }

  boolean isCut(Machine first, Machine second) {
    return zoneCut.test(first.zone, second.zone) || zoneCut.test(second.zone, first.zone);
  }

  void runForMs(long durationMs) {
    for (long step = 0; step < durationMs * 1000 / MIN_DELAY_MICROS; step++) {
      (machines.size() < MIN_PARALLEL_MACHINE_COUNT ? machines.stream() : machines.parallelStream())
          .forEach(this::runStep);
      machines.forEach(machine -> machine.drainSentPackets(this::routePacket));
    }
  }

  private void runStep(Machine machine) {
    List<Machine.Packet> arrivals = arrivalsByMachine.get(machine.index);
    for (Machine.Packet packet : arrivals) {
      if (!isCut(packet.sender, machine)) {
        machine.scheduleArrival(packet);
      }
    }
    arrivals.clear();
    machine.simulator.runForMs(MIN_DELAY_MICROS / 1000);
  }

  private void routePacket(Machine.Packet packet) {
    arrivalsByMachine.get(packet.receiver.index).add(packet);
  }
}
