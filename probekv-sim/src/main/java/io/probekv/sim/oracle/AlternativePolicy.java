package io.probekv.sim.oracle;

import static java.util.Objects.requireNonNull;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.sim.NetworkConditions;
import io.probekv.sim.cluster.SimCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Replaces the detector of a simulated cluster, for transactions that take one exclusive lock at a
 * time. Its messages have the links' delay, and an abort is a rollback at the coordinator.
 */
final class AlternativePolicy {
  /** A shard's leader, which does not change during a comparison. */
  private static final class Site {
    final int serverId;
    final LockTable<?> table;
    final Set<TxnId> abortedTxnIds = new HashSet<>();
    long lastSeenSerial;

    Site(int serverId, LockTable<?> table) {
      this.serverId = serverId;
      this.table = table;
    }
  }

  private record Request(Site site, Waiter waiter) {
    LockOwner getOwner() {
      return waiter.getOwner();
    }

    boolean isQueued() {
      return getOwner().listWaiters().contains(waiter);
    }
  }

  private record Probe(Request initiator, Set<TxnId> visitedTxnIds) {}

  private final Policy policy;
  private final SimCluster cluster;
  private final Consumer<LockOwner> abortTransaction;
  private final List<Site> sites = new ArrayList<>();
  private final Map<TxnId, Request> lastRequests = new HashMap<>();
  private long remoteMessageCount;

  AlternativePolicy(Policy policy, SimCluster cluster, Consumer<LockOwner> abortTransaction) {
    this.policy = policy;
    this.cluster = cluster;
    this.abortTransaction = abortTransaction;
    for (ShardInfo shard : cluster.getMap().shards()) {
      int leaderId = cluster.getLeaderId(shard.id());
      sites.add(
          new Site(
              leaderId,
              requireNonNull(cluster.getServer(leaderId).getShard(shard.id()).getLockTable())));
    }
    cluster.getNetwork().addFilter(envelope -> !(envelope.message() instanceof DetectorMessage));
  }

  long getRemoteMessageCount() {
    return remoteMessageCount;
  }

  /**
   * Applies the policy to the requests and handovers since the last call. Call it after every
   * event.
   */
  void handleNewEdges() {
    for (Site site : sites) {
      if (site.lastSeenSerial != site.table.getLastSerial()) {
        site.table.getContendedLocks().forEach(lock -> scanLock(site, lock));
        site.lastSeenSerial = site.table.getLastSerial();
      }
    }
  }

  private void scanLock(Site site, Lock lock) {
    List<Hold> holds = lock.listHolds();
    boolean hasNewHolder = !holds.isEmpty() && holds.get(0).getSerial() > site.lastSeenSerial;
    for (Waiter waiter :
        lock.listWaiters(
            next -> hasNewHolder || next.getSerial() > site.lastSeenSerial, Integer.MAX_VALUE)) {
      Request request = new Request(site, waiter);
      if (waiter.getSerial() > site.lastSeenSerial) {
        handleQueuedRequest(request);
      }
      holds.forEach(hold -> handleConflict(request, hold.getOwner()));
    }
  }

  private void handleQueuedRequest(Request request) {
    if (policy == Policy.CHANDY_MISRA_HAAS) {
      lastRequests.put(request.getOwner().getTxnId(), request);
      sendProbeToHolders(new Probe(request, new HashSet<>()), request);
    } else if (policy == Policy.TIMEOUT_50_MS || policy == Policy.TIMEOUT_1000_MS) {
      cluster
          .getSimulator()
          .scheduleMs(
              policy == Policy.TIMEOUT_50_MS ? 50 : 1000,
              () -> {
                if (request.isQueued()) {
                  sendAbort(request.site(), request.getOwner());
                }
              });
    }
  }

  private void handleConflict(Request request, LockOwner holder) {
    boolean isHolderOlder = holder.getAge() < request.getOwner().getAge();
    if (policy == Policy.WOUND_WAIT && !isHolderOlder) {
      sendAbort(request.site(), holder);
    } else if (policy == Policy.WAIT_DIE && isHolderOlder) {
      sendAbort(request.site(), request.getOwner());
    }
  }

  private void sendProbeToHolders(Probe probe, Request request) {
    if (request.isQueued()) {
      for (Hold hold : request.waiter().getLock().listHolds()) {
        TxnId holder = hold.getOwner().getTxnId();
        sendMessage(request.site().serverId, holder.serverId(), () -> handleProbe(probe, holder));
      }
    }
  }

  private void handleProbe(Probe probe, TxnId receiver) {
    Request request = lastRequests.get(receiver);
    if (request == null || !request.isQueued() || !probe.visitedTxnIds().add(receiver)) {
      return;
    }
    if (request.equals(probe.initiator())) {
      abortTransaction.accept(request.getOwner());
    } else {
      sendMessage(
          receiver.serverId(), request.site().serverId, () -> sendProbeToHolders(probe, request));
    }
  }

  /** A shard sends at most one abort for a transaction. */
  private void sendAbort(Site site, LockOwner owner) {
    if (site.abortedTxnIds.add(owner.getTxnId())) {
      sendMessage(site.serverId, owner.getTxnId().serverId(), () -> abortTransaction.accept(owner));
    }
  }

  private void sendMessage(int senderId, int receiverId, Runnable onDelivery) {
    NetworkConditions link = cluster.getNetwork().getConditions();
    remoteMessageCount += senderId == receiverId ? 0 : 1;
    cluster
        .getSimulator()
        .scheduleMicros(
            senderId == receiverId ? 0 : link.delayMicros() + link.jitterMicros() / 2, onDelivery);
  }
}
