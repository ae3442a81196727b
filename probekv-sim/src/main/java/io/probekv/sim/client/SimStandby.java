package io.probekv.sim.client;

import io.probekv.client.ProbeKvClient;
import io.probekv.core.shard.ShardHost;
import io.probekv.server.standby.StandbyAgent;
import io.probekv.sim.SimLoop;
import io.probekv.sim.SimProcess;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import java.util.IdentityHashMap;
import java.util.concurrent.CompletableFuture;

/** Runs the production workers of a standby in each process of one cluster. */
public final class SimStandby {
  /** Every other address reaches the primary. */
  public static final String UNREACHABLE_ADDRESS = "unreachable:7400";

  private static final long START_POLL_MS = 50;
  private static final long ONE_WAY_MICROS = 25_000;

  private final SimCluster primary;
  private final SimCluster standby;
  private final Simulator simulator;
  private final IdentityHashMap<SimProcess, StandbyAgent> agentsByProcess = new IdentityHashMap<>();
  private long outageEndMicros;

  /** The clusters must share their simulator. Their link has a round trip of 50 ms. */
  public SimStandby(SimCluster primary, SimCluster standby) {
    this.primary = primary;
    this.standby = standby;
    simulator = standby.getSimulator();
    startAgents();
  }

  /** Holds back all messages between the clusters for {@code durationMs}. */
  public void interruptLink(long durationMs) {
    outageEndMicros = Math.max(outageEndMicros, simulator.getNowMicros() + 1000 * durationMs);
  }

  private void startAgents() {
    simulator.scheduleMs(START_POLL_MS, this::startAgents);
    for (SimServer server : standby.getServers()) {
      if (server.isRunning()) {
        agentsByProcess.computeIfAbsent(server.getProcess(), process -> startAgent(server));
      }
    }
  }

  private StandbyAgent startAgent(SimServer server) {
    SimProcess process = server.getProcess();
    SimClusterClients sourceClients =
        new SimClusterClients(primary, process.getLoop(0), this::computeDelayMicros);
    ProbeKvClient localClient =
        new SimClusterClients(standby, process.getLoop(0), () -> 0).createClient(server.getMap());
    StandbyAgent agent =
        new StandbyAgent(
            () -> CompletableFuture.completedFuture(localClient),
            (addresses, clusterId) ->
                addresses.equals(UNREACHABLE_ADDRESS)
                    ? CompletableFuture.failedFuture(
                        new IllegalStateException("connection refused"))
                    : CompletableFuture.completedFuture(
                        sourceClients.createClient(primary.getMap())),
            process.getMeters());
    for (SimLoop loop : process.getLoops()) {
      ShardHost host = server.getNode(loop.getLoopIndex()).getShardHost();
      loop.submitTask(() -> agent.watchShards(loop, host));
    }
    return agent;
  }

  private long computeDelayMicros() {
    return ONE_WAY_MICROS + Math.max(0, outageEndMicros - simulator.getNowMicros());
  }
}
