package io.probekv.sim.placement;

import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.sim.CpuModel;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;

/**
 * Gives the placement group's servers turns that last SLOWDOWN times their real CPU time, while
 * other servers pause and lose their leaderships. Compile it against the simulator's classpath.
 *
 * <p>Arguments: SERVER_COUNT SLOWDOWN SECONDS
 */
public final class SlowPlacementLeader {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final class MeasuredCpu implements CpuModel {
    final Simulator simulator;
    int slowdown = 1;
    long startNanos;
    long busyUntilMicros;
    long totalMicros;
    long maxTurnMicros;
    long turnCount;

    MeasuredCpu(Simulator simulator) {
      this.simulator = simulator;
    }

    @Override
    public long getBusyUntilMicros() {
      startNanos = THREADS.getCurrentThreadCpuTime();
      return busyUntilMicros;
    }

    @Override
    public void finishTurn(int taskCount) {
      long micros = (THREADS.getCurrentThreadCpuTime() - startNanos) / 1000;
      totalMicros += micros;
      maxTurnMicros = Math.max(maxTurnMicros, micros);
      turnCount++;
      busyUntilMicros = simulator.getNowMicros() + micros * slowdown;
    }
  }

  public static void main(String[] arguments) {
    int serverCount = Integer.parseInt(arguments[0]);
    int seconds = Integer.parseInt(arguments[2]);
    ScaleScenario scenario = new ScaleScenario(1, serverCount);
    scenario.runPhase(ScaleScenario.Phase.START, 5000);
    SimCluster cluster = scenario.getCluster();
    Simulator simulator = cluster.getSimulator();
    scenario.runPhase(ScaleScenario.Phase.PAYMENTS, 5000);
    List<Integer> memberIds = cluster.getMap().placementReplicas();
    List<MeasuredCpu> cpus = memberIds.stream().map(id -> new MeasuredCpu(simulator)).toList();
    for (int index = 0; index < cpus.size(); index++) {
      MeasuredCpu cpu = cpus.get(index);
      cluster.getServer(memberIds.get(index)).setCpuModels(() -> cpu);
    }
    pauseServers(cluster, memberIds);
    for (int second = 0; second < seconds; second += 5) {
      TrafficSample sample = new TrafficSample(cluster, 5000);
      System.out.printf(
          "slowdown %d, leader %d, version %d%n",
          cpus.get(0).slowdown,
          cluster.getLeaderId(ClusterMap.PLACEMENT_GROUP_ID),
          cluster.getServer(1).getMap().version());
      for (MeasuredCpu cpu : cpus) {
        System.out.printf(
            "  %d turns, %d ms of CPU, longest turn %d us%n",
            cpu.turnCount, cpu.totalMicros / 1000, cpu.maxTurnMicros);
        cpu.turnCount = cpu.totalMicros = cpu.maxTurnMicros = 0;
        cpu.slowdown = second >= 5 ? Integer.parseInt(arguments[1]) : 1;
      }
      sample
          .getPlacementBytesByType()
          .forEach(
              (type, bytes) ->
                  System.out.printf(
                      "  %s=%d/%dKB", type, sample.getCountsByType().get(type), bytes / 1000));
      System.out.println();
    }
  }

  /** Pauses one server in a hundred each second, for 2 s. */
  private static void pauseServers(SimCluster cluster, List<Integer> memberIds) {
    Simulator simulator = cluster.getSimulator();
    SimServer server = simulator.drawElement(cluster.getServers());
    if (!memberIds.contains(server.getId())) {
      server.getProcess().pause();
      simulator.scheduleMs(2000, server.getProcess()::resume);
    }
    simulator.scheduleMs(
        100_000 / cluster.getServers().size(), () -> pauseServers(cluster, memberIds));
  }
}
