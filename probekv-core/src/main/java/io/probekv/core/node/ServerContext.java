package io.probekv.core.node;

import io.probekv.core.clock.ClockStore;
import io.probekv.core.placement.ActiveVersion;
import io.probekv.core.replication.host.LocalReplicas;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * What the {@link Node}s of one server process share. Construct all of them before starting any.
 */
public final class ServerContext {
  final NodeSettings settings;
  final ClusterMap startMap;
  final ActiveVersion activeVersion;
  final ClockStore clockStore;
  final boolean isBootstrapping;
  final Consumer<ClusterMap> mapListener;
  final LocalReplicas localReplicas = new LocalReplicas();
  final Map<TxnId, Long> shutdownHolders = new ConcurrentHashMap<>();
  private final Map<Integer, Node> nodesByLoop = new HashMap<>();

  /** Creates the context of a process that does not save the cluster's time. */
  public ServerContext(
      NodeSettings settings,
      ClusterMap startMap,
      ActiveVersion activeVersion,
      boolean isBootstrapping,
      Consumer<ClusterMap> mapListener) {
    this(settings, startMap, activeVersion, ClockStore.NONE, isBootstrapping, mapListener);
  }

  /**
   * Creates the context of one process.
   *
   * @param startMap any map of the cluster that lists this server, however old
   * @param isBootstrapping whether to create the groups of {@code startMap}; true at most once per
   *     server
   * @param mapListener is called on loop 0 with each newer map, which the next start should use
   */
  public ServerContext(
      NodeSettings settings,
      ClusterMap startMap,
      ActiveVersion activeVersion,
      ClockStore clockStore,
      boolean isBootstrapping,
      Consumer<ClusterMap> mapListener) {
    this.settings = settings;
    this.startMap = startMap;
    this.activeVersion = activeVersion;
    this.clockStore = clockStore;
    this.isBootstrapping = isBootstrapping;
    this.mapListener = mapListener;
  }

  synchronized void registerNode(int loopIndex, Node node) {
    nodesByLoop.put(loopIndex, node);
  }

  synchronized Node getNode(int loopIndex) {
    return Objects.requireNonNull(
        nodesByLoop.get(loopIndex), "a node started before all were constructed");
  }

  /**
   * Runs {@code handler} on the node of loop {@code hostIndex}, and passes its reply to {@code
   * onReply} on the calling {@code loop}.
   */
  void forwardRequest(
      Loop loop,
      int hostIndex,
      BiConsumer<Node, Consumer<Reply>> handler,
      Consumer<Reply> onReply) {
    Node host = getNode(hostIndex);
    if (hostIndex == loop.getLoopIndex()) {
      handler.accept(host, onReply);
    } else {
      Consumer<Reply> returnReply =
          reply -> host.getLoop().forwardToLoop(loop.getLoopIndex(), () -> onReply.accept(reply));
      loop.forwardToLoop(hostIndex, () -> handler.accept(host, returnReply));
    }
  }
}
