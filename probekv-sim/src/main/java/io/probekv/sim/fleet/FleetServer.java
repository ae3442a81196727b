package io.probekv.sim.fleet;

import io.probekv.core.node.NodeSettings;
import io.probekv.core.shard.Shard;
import io.probekv.core.storage.log.LogSettings;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.SimLoop;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.disk.SimDisk;
import java.util.function.IntFunction;

/** A one-loop {@link SimServer} on its own {@link Machine}. */
final class FleetServer {
  private static final LogSettings LOG_SETTINGS = new LogSettings(256 << 10, 16 << 20, 1_000_000);

  /** The cost of storing and applying replicated entries. */
  private static final double MICROS_PER_ENTRY_BYTE = 0.05;

  final Machine machine;
  final SimServer server;
  private final IntFunction<FleetServer> peerLookup;

  FleetServer(
      Machine machine,
      ServerInfo info,
      ClusterMap map,
      NodeSettings settings,
      IntFunction<FleetServer> peerLookup) {
    this.machine = machine;
    this.peerLookup = peerLookup;
    SimNetwork network = new SimNetwork(machine.simulator);
    server =
        new SimServer(
            network, info, map, settings, 1, new SimDisk(machine.simulator, LOG_SETTINGS));
    network.addFilter(
        envelope -> {
          boolean isLocal = envelope.to() == info.id();
          if (!isLocal && envelope.to() > 0) {
            sendToPeer(envelope.to(), envelope.message());
          }
          return isLocal;
        });
  }

  void startProcess(boolean isBootstrapping) {
    server.startProcess(isBootstrapping);
    machine.attachLoop(getLoop());
  }

  int countLeaderships() {
    return server.getNode(0).getReplicaHost().getLeadershipCount();
  }

  /** Returns the largest number of transactions that one of its shards holds. */
  int countPrepares() {
    return server.getNode(0).getShardHost().getShards().stream()
        .map(Shard::getStats)
        .mapToInt(stats -> Math.max(stats.preparedCount(), stats.lockOwnerCount()))
        .max()
        .orElse(0);
  }

  SimLoop getLoop() {
    return server.getProcess().getLoop(0);
  }

  private void sendToPeer(int peerId, PeerMessage message) {
    FleetServer peer = peerLookup.apply(peerId);
    int senderId = server.getId();
    machine
        .getSocket(peer.machine)
        .sendPeerMessage(
            message, () -> peer.getLoop().submitTask(() -> peer.receiveMessage(senderId, message)));
  }

  private void receiveMessage(int senderId, PeerMessage message) {
    if (!machine.tryAcceptMessage(message)) {
      return;
    }
    if (message instanceof RaftMessage.Append append) {
      append
          .entries()
          .forEach(entry -> machine.addWork(entry.payload().length * MICROS_PER_ENTRY_BYTE));
    }
    server.getNode(0).handleMessage(senderId, message);
  }
}
