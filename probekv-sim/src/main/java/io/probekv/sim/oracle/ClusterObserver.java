package io.probekv.sim.oracle;

import static java.util.Objects.requireNonNull;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.core.node.Node;
import io.probekv.core.shard.Shard;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimLoop;
import io.probekv.sim.SimProcess;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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

  /** A lock table. It is deposed if its shard has a leader with a higher term. */
  record Table(int serverId, int shardId, boolean isDeposed, LockTable<?> locks) {}

  /** A request whose answer its coordinator awaits, and an active holder that conflicts with it. */
  record Conflict(TxnId waiter, TxnId holder, Key key, int shardId) {}

  private record ActiveTransaction(SimProcess coordinator, BitSet answeredWaitIds) {}

  private final SimCluster cluster;
  private final int taskMicros;
  private final Map<String, TxnId> txnIdsByLabel = new HashMap<>();
  private final Set<TxnId> startedTransactions = new HashSet<>();
  private final Map<TxnId, ActiveTransaction> activeTransactions = new HashMap<>();

  /** The senders of a release, which ends them unless it is only a locking read's, of stripes. */
  private final Set<TxnId> releasingTransactions = new HashSet<>();

  private DeliveryInterceptor interceptor = (receiver, message, delivery) -> delivery.run();

  /** Every attempt of a client of {@code cluster} must have a label of its own. */
  ClusterObserver(SimCluster cluster) {
    this(cluster, 0);
  }

  /** Also gives every loop a {@link SlowCpu} on which a task takes {@code taskMicros}. */
  ClusterObserver(SimCluster cluster, int taskMicros) {
    this.taskMicros = taskMicros;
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
      SlowCpu cpu = new SlowCpu(cluster.getSimulator(), taskMicros);
      loop.setCpuModel(cpu);
      loop.setMessageHandler(
          (from, message) -> {
            cpu.recordMessage(message);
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

  /** Returns the lock tables that have waiters or intents. */
  List<Table> listTables() {
    List<Table> tables = new ArrayList<>();
    for (SimServer server : cluster.getServers()) {
      for (Node node : server.getNodes()) {
        for (Shard shard : node.getShardHost().getShards()) {
          LockTable<?> locks = shard.getLockTable();
          if (locks != null
              && !(locks.getContendedLocks().isEmpty()
                  && locks.getIntents().getLocks().isEmpty())) {
            tables.add(
                new Table(server.getId(), shard.getId(), isDeposed(server, shard.getId()), locks));
          }
        }
      }
    }
    return tables;
  }

  /**
   * Returns the graph of all conflicts, which can justify an abort. A transaction that has started
   * to end has none, even where its release has not arrived.
   */
  WaitForGraph captureConflicts() {
    WaitForGraph graph = new WaitForGraph();
    for (Table table : listTables()) {
      for (Lock lock : table.locks().listAwaitedLocks()) {
        List<Hold> holds = lock.listHolds();
        graph.addLock(
            lock,
            waiter -> isAwaited(waiter) && WaitForGraph.conflictsWithHolds(waiter, holds),
            hold -> isActive(hold.getOwner().getTxnId()));
      }
    }
    return graph;
  }

  /** Returns the conflicts among {@code members} in the tables that {@code filter} accepts. */
  Set<Conflict> listConflicts(Set<TxnId> members, Predicate<Table> filter) {
    Set<Conflict> conflicts = new HashSet<>();
    for (Table table : listTables().stream().filter(filter).toList()) {
      Map<TxnId, List<Waiter>> intentsByOwner =
          table.locks().getIntents().getLocks().stream()
              .flatMap(lock -> lock.getWaitersAndIntents().stream().skip(lock.getWaiterCount()))
              .collect(Collectors.groupingBy(intent -> intent.getOwner().getTxnId()));
      for (TxnId member : members) {
        LockOwner owner = table.locks().findWaitingOwner(member);
        List<Waiter> waiters = owner == null ? new ArrayList<>() : owner.listWaiters();
        waiters.addAll(intentsByOwner.getOrDefault(member, List.of()));
        for (Waiter waiter : waiters) {
          for (Hold hold : waiter.getLock().listHolds()) {
            TxnId holder = hold.getOwner().getTxnId();
            if (members.contains(holder)
                && isActive(holder)
                && isAwaited(waiter)
                && WaitForGraph.areConflicting(waiter.getMode(), hold.getMode())) {
              conflicts.add(
                  new Conflict(
                      member, holder, waiter.getLock().getKey().getBaseKey(), table.shardId()));
            }
          }
        }
      }
    }
    return conflicts;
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

  private boolean isActive(TxnId txnId) {
    ActiveTransaction transaction = activeTransactions.get(txnId);
    if (transaction == null || !transaction.coordinator().isRunning()) {
      return false;
    }
    if (releasingTransactions.contains(txnId) && !isOpen(txnId)) {
      activeTransactions.remove(txnId);
      return false;
    }
    return true;
  }

  private boolean isOpen(TxnId txnId) {
    Node node = cluster.getServer(txnId.serverId()).getNodes().get(txnId.loopIndex());
    return node.getCoordinator().listOldestTransactions(Integer.MAX_VALUE).stream()
        .anyMatch(report -> report.txnId().equals(txnId));
  }

  private boolean isAwaited(Waiter waiter) {
    TxnId txnId = waiter.getOwner().getTxnId();
    return isActive(txnId)
        && !requireNonNull(activeTransactions.get(txnId)).answeredWaitIds().get(waiter.getWaitId());
  }

  private void recordSentMessage(Envelope envelope) {
    PeerMessage message = envelope.message();
    if (message instanceof ShardMessage.LockingCall call) {
      txnIdsByLabel.putIfAbsent(call.options().label(), call.txnId());
      if (startedTransactions.add(call.txnId())) {
        activeTransactions.put(
            call.txnId(),
            new ActiveTransaction(cluster.getServer(envelope.from()).getProcess(), new BitSet()));
      }
    } else if (message instanceof ShardMessage.ReleaseLocks release) {
      releasingTransactions.add(release.txnId());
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
      requireNonNull(activeTransactions.get(response.txnId()))
          .answeredWaitIds()
          .set(response.waitId());
    }
  }
}
