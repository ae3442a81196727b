package io.probekv.sim.fault;

import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.NetworkConditions;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;

/** Partitions, lossy links, and loss, delay or replay of chosen message types. */
final class NetworkFaults {
  private final SimCluster cluster;
  private final Simulator simulator;
  private final SimNetwork network;
  private final MessageTriggers triggers;
  private final NetworkConditions normalConditions;

  NetworkFaults(SimCluster cluster, MessageTriggers triggers) {
    this.cluster = cluster;
    this.triggers = triggers;
    simulator = cluster.getSimulator();
    network = cluster.getNetwork();
    normalConditions = network.getConditions();
  }

  List<Fault> listFaults() {
    return List.of(
        new Fault(
            "isolate-server", target -> blockLinks((from, to) -> from == target || to == target)),
        new Fault(
            "isolate-zone",
            target ->
                blockLinks(
                    (from, to) ->
                        from.getZone().equals(target.getZone())
                            != to.getZone().equals(target.getZone()))),
        new Fault("block-outbound", target -> blockLinks((from, to) -> from == target)),
        new Fault("block-inbound", target -> blockLinks((from, to) -> to == target)),
        new Fault(
            "block-random-links", target -> blockLinks((from, to) -> simulator.drawBoolean(0.3))),
        new Fault(
            "isolate-replication",
            target ->
                network.addFilter(
                    envelope ->
                        !(envelope.message() instanceof RaftMessage
                            && involvesServer(envelope, target)))),
        new Fault("lossy-network", target -> degradeNetwork()),
        new Fault("drop-message-type", target -> holdMessages(target, false)),
        new Fault("delay-message-type", target -> holdMessages(target, true)),
        new Fault("replay-messages", target -> replayMessages()));
  }

  private Runnable blockLinks(BiPredicate<SimServer, SimServer> isBlocked) {
    List<Runnable> undoTasks = new ArrayList<>();
    for (SimServer from : cluster.getServers()) {
      for (SimServer to : cluster.getServers()) {
        if (isBlocked.test(from, to)) {
          network.blockLink(from.getId(), to.getId());
          undoTasks.add(() -> network.unblockLink(from.getId(), to.getId()));
        }
      }
    }
    return () -> undoTasks.forEach(Runnable::run);
  }

  private Runnable degradeNetwork() {
    RandomGenerator random = simulator.getRandom();
    network.setConditions(
        new NetworkConditions(
            500L << random.nextInt(8),
            200L << random.nextInt(8),
            random.nextDouble(0.2),
            random.nextDouble(0.3),
            random.nextDouble(0.3),
            8L << random.nextInt(12)));
    return () -> network.setConditions(normalConditions);
  }

  private Runnable holdMessages(SimServer target, boolean deliversLater) {
    Class<?> type =
        simulator.drawBoolean(0.3)
            ? simulator.drawElement(
                List.of(
                    ShardMessage.Prepare.class,
                    CoordinatorMessage.Voted.class,
                    ShardMessage.Decide.class))
            : triggers.drawType();
    boolean affectsAllServers = simulator.drawBoolean(0.3);
    simulator.traceEvent(() -> "hold " + type.getSimpleName());
    List<Envelope> held = new ArrayList<>();
    Runnable removeFilter =
        network.addFilter(
            envelope ->
                !(type.isInstance(envelope.message())
                    && (affectsAllServers || involvesServer(envelope, target))
                    && held.add(envelope)));
    return () -> {
      removeFilter.run();
      if (deliversLater) {
        held.forEach(network::deliverMessage);
      }
    };
  }

  private Runnable replayMessages() {
    for (Envelope sample : triggers.getSamples()) {
      if (simulator.drawBoolean(0.5)) {
        simulator.scheduleMicros(
            simulator.getRandom().nextLong(1_000_000), () -> network.deliverMessage(sample));
      }
    }
    return Fault.NO_UNDO;
  }

  private static boolean involvesServer(Envelope envelope, SimServer server) {
    return envelope.from() == server.getId() || envelope.to() == server.getId();
  }
}
