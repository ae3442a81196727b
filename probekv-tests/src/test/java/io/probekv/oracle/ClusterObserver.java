package io.probekv.oracle;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.core.node.Node;
import io.probekv.core.shard.Shard;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimCluster;
import io.probekv.sim.SimLoop;
import io.probekv.sim.SimProcess;
import io.probekv.sim.SimServer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds the true wait-for graph of a simulated cluster from every lock table and the commit
 * protocol's messages.
 */
final class ClusterObserver {
  /** Wraps the handling of one message by its receiver. */
  interface DeliveryInterceptor {
    void interceptDelivery(SimServer receiver, PeerMessage message, Runnable delivery);
  }

  private record ActiveTransaction(SimProcess coordinator, BitSet answeredWaitIds) {}

  private final SimCluster cluster;
  private final Map<String, TxnId> txnIdsByLabel = new HashMap<>();
  private final Map<TxnId, ActiveTransaction> activeTransactions = new HashMap<>();
  private DeliveryInterceptor interceptor = (receiver, message, delivery) -> delivery.run();

  /** Every attempt on {@code cluster} must have a label of its own. */
  ClusterObserver(SimCluster cluster) {
    this.cluster = cluster;
    cluster.getServers().forEach(this::observeServer);
    cluster
        .getNetwork()
        .addFilter(
            envelope -> {
              recordSentMessage(envelope);
              return true;
            });
  }

  void setInterceptor(DeliveryInterceptor interceptor) {
    this.interceptor = interceptor;
  }

  /** Observes the current process of {@code server}. Call it again after a restart. */
  void observeServer(SimServer server) {
    for (SimLoop loop : server.getProcess().getLoops()) {
      Node node = server.getNodes().get(loop.getLoopIndex());
      loop.setMessageHandler(
          (from, message) -> {
            recordDeliveredMessage(message);
            interceptor.interceptDelivery(server, message, () -> node.handleMessage(from, message));
          });
    }
  }

  /**
   * Removes the attempt {@code label} from the graph. Returns its id, or null if it requested no
   * lock.
   */
  @Nullable TxnId markEnded(String label) {
    TxnId txnId = txnIdsByLabel.get(label);
    activeTransactions.remove(txnId);
    return txnId;
  }

  /**
   * Returns the edges that can justify an abort: from a request whose answer its coordinator
   * awaits, to a conflicting holder. A transaction that has started to end has none, even where its
   * release has not arrived.
   */
  WaitForGraph captureHolderEdges() {
    return captureGraph(false)
        .filterEdges(edge -> isAwaited(edge.waiter(), edge.waitId()) && isActive(edge.blocker()));
  }

  /**
   * Returns the edges that can delay a request: to every conflicting holder and earlier request,
   * until the lock table has released them.
   */
  WaitForGraph captureAllEdges() {
    return captureGraph(true);
  }

  private WaitForGraph captureGraph(boolean includesQueueOrder) {
    List<WaitForGraph.Edge> edges = new ArrayList<>();
    for (SimServer server : cluster.getServers()) {
      for (Node node : server.getNodes()) {
        for (Shard shard : node.getShardHost().getShards()) {
          LockTable<?> locks = shard.getLockTable();
          if (locks != null && !locks.getLocks().isEmpty()) {
            WaitForGraph.Table table =
                new WaitForGraph.Table(
                    server.getId(), shard.getId(), isDeposed(server, shard.getId()));
            locks.getLocks().forEach(lock -> addEdges(lock, table, includesQueueOrder, edges));
          }
        }
      }
    }
    return new WaitForGraph(edges);
  }

  private boolean isDeposed(SimServer server, int shardId) {
    for (SimServer other : cluster.getServers()) {
      Shard shard = other == server ? null : other.findShard(shardId);
      if (shard != null && shard.isLeader()) {
        return cluster.getLeaderId(shardId) != server.getId();
      }
    }
    return false;
  }

  private void addEdges(
      Lock lock,
      WaitForGraph.Table table,
      boolean includesQueueOrder,
      List<WaitForGraph.Edge> edges) {
    List<Waiter> queue = lock.listWaiters(unused -> true, Integer.MAX_VALUE);
    List<Hold> holds = lock.listHolds();
    long oldestHoldSerial = holds.isEmpty() ? 0 : holds.get(0).getSerial();
    for (int index = 0; index < queue.size(); index++) {
      Waiter waiter = queue.get(index);
      BiConsumer<LockOwner, Boolean> addEdge =
          (blocker, isQueueOrder) ->
              edges.add(
                  new WaitForGraph.Edge(
                      waiter.getOwner().getTxnId(),
                      waiter.getWaitId(),
                      blocker.getTxnId(),
                      lock.getKey(),
                      table,
                      isQueueOrder,
                      oldestHoldSerial));
      for (Hold hold : holds) {
        if (isBlockedBy(waiter, hold.getOwner(), hold.getMode())) {
          addEdge.accept(hold.getOwner(), false);
        }
      }
      for (Waiter earlier : queue.subList(0, includesQueueOrder ? index : 0)) {
        if (isBlockedBy(waiter, earlier.getOwner(), earlier.getMode())) {
          addEdge.accept(earlier.getOwner(), true);
        }
      }
    }
  }

  private static boolean isBlockedBy(Waiter waiter, LockOwner other, LockMode otherMode) {
    return other != waiter.getOwner() && WaitForGraph.areConflicting(waiter.getMode(), otherMode);
  }

  private boolean isActive(TxnId txnId) {
    ActiveTransaction transaction = activeTransactions.get(txnId);
    return transaction != null && transaction.coordinator().isRunning();
  }

  private boolean isAwaited(TxnId txnId, int waitId) {
    return isActive(txnId) && !activeTransactions.get(txnId).answeredWaitIds().get(waitId);
  }

  private void recordSentMessage(Envelope envelope) {
    PeerMessage message = envelope.message();
    if (message instanceof ShardMessage.LockingCall call) {
      if (txnIdsByLabel.putIfAbsent(call.options().label(), call.txnId()) == null) {
        activeTransactions.put(
            call.txnId(),
            new ActiveTransaction(cluster.getServer(envelope.from()).getProcess(), new BitSet()));
      }
    } else if (message instanceof ShardMessage.Release release) {
      activeTransactions.remove(release.txnId());
    } else if (message instanceof ShardMessage.Cancel cancel) {
      activeTransactions.remove(cancel.txnId());
    } else if (message instanceof ShardMessage.Decide decide) {
      activeTransactions.remove(decide.txnId());
    }
  }

  private void recordDeliveredMessage(PeerMessage message) {
    if (message instanceof CoordinatorMessage.Response response
        && !(message instanceof CoordinatorMessage.Redirect)
        && isActive(response.txnId())) {
      activeTransactions.get(response.txnId()).answeredWaitIds().set(response.waitId());
    }
  }
}
