package io.probekv.sim.oracle;

import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockTable;
import io.probekv.core.shard.Shard;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import io.probekv.sim.Envelope;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Checks the detector against a wait-for graph that uses no lock queue: an edge leads from a
 * client's unanswered request to each transaction that was granted one of its keys in a conflicting
 * mode. So it also has the waits that a server keeps outside its lock queues.
 */
final class RequestCycleChecker implements ClientPool.RequestListener {
  private static final long MAX_CYCLE_AGE_MS = 2000;
  private static final long SAMPLE_INTERVAL_MS = 50;

  private record Grant(
      TxnId txnId, Key key, LockMode mode, int shardId, int leaderId, long sinceMs) {}

  private record Holder(Attempt attempt, Grant grant) {}

  private static final class Attempt {
    final String label;
    final Map<Integer, ShardMessage.Acquire> callsByWaitId = new HashMap<>();
    final List<Grant> grants = new ArrayList<>();
    Map<Key, LockMode> request = new LinkedHashMap<>();
    long requestedAtMs;

    Attempt(String label) {
      this.label = label;
    }
  }

  private final SimCluster cluster;
  private final Simulator simulator;
  private final IntPredicate isReachable;
  private final Findings findings;
  private final Map<String, Attempt> openAttemptsByLabel = new LinkedHashMap<>();
  private final Map<TxnId, String> labelsByTxnId = new HashMap<>();
  private final Map<String, Set<Key>> requestedKeysByLabel = new HashMap<>();
  private long longestCycleMs;

  RequestCycleChecker(SimCluster cluster, IntPredicate isReachable, Findings findings) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.isReachable = isReachable;
    this.findings = findings;
    cluster
        .getNetwork()
        .addFilter(
            envelope -> {
              recordMessage(envelope);
              return true;
            });
  }

  @Override
  public void onRequestChanged(String label, Map<Key, LockMode> request) {
    Attempt attempt = openAttemptsByLabel.computeIfAbsent(label, Attempt::new);
    attempt.request = new LinkedHashMap<>(request);
    // A commit does not wait for a key that it has locked. If it has lost that lock, it fails.
    attempt.grants.stream()
        .filter(grant -> grant.mode() == LockMode.EXCLUSIVE)
        .forEach(grant -> attempt.request.remove(grant.key()));
    attempt.requestedAtMs = simulator.getNowMs();
    requestedKeysByLabel.computeIfAbsent(label, unused -> new HashSet<>()).addAll(request.keySet());
  }

  /** Ends the attempt {@code label}, and checks that a reported cycle has only requested keys. */
  void checkOutcome(String label, Reply reply) {
    openAttemptsByLabel.remove(label);
    if (reply instanceof Reply.Failure failure && failure.cycle() != null) {
      for (DeadlockCycle.Member member : failure.cycle().members()) {
        Set<Key> keys = requestedKeysByLabel.get(member.label());
        // A restripe has no client.
        if (keys != null && !keys.contains(member.key())) {
          findings.recordViolation("cycle with a key that was not requested: " + failure.cycle());
        }
      }
    }
  }

  /** Samples now, and then periodically. */
  void sampleGraph() {
    simulator.scheduleMs(SAMPLE_INTERVAL_MS, this::sampleGraph);

    for (Attempt attempt : openAttemptsByLabel.values()) {
      attempt.grants.removeIf(
          grant ->
              !isReachable.test(grant.leaderId()) || !isReachable.test(grant.txnId().serverId()));
    }
    long ageMs = longestCycleMs + SAMPLE_INTERVAL_MS;
    List<Object> cycle = buildGraph(simulator.getNowMs() - ageMs).findCycle();
    if (!cycle.isEmpty()) {
      longestCycleMs = ageMs;
      findings.recordCycleAge("REQUESTED", ageMs);
      if (ageMs == MAX_CYCLE_AGE_MS) {
        findings.recordViolation(
            "REQUESTED cycle is " + ageMs + " ms old at " + simulator.getNowMs() + " ms: " + cycle);
      }
    }
  }

  /** Returns the edges whose request and grant are both from {@code maxSinceMs} or earlier. */
  private WaitForGraph buildGraph(long maxSinceMs) {
    List<Attempt> waiting =
        openAttemptsByLabel.values().stream()
            .filter(attempt -> attempt.requestedAtMs <= maxSinceMs)
            .toList();
    Map<Key, List<Holder>> holdersByKey =
        waiting.stream()
            .flatMap(attempt -> attempt.grants.stream().map(grant -> new Holder(attempt, grant)))
            .filter(holder -> holder.grant().sinceMs() <= maxSinceMs && isStillHeld(holder.grant()))
            .collect(Collectors.groupingBy(holder -> holder.grant().key()));
    WaitForGraph graph = new WaitForGraph();
    for (Attempt attempt : waiting) {
      attempt.request.forEach(
          (key, mode) -> {
            for (Holder holder : holdersByKey.getOrDefault(key, List.of())) {
              if (holder.attempt() != attempt && blocksRequest(holder, mode)) {
                graph.addEdge(attempt.label, holder.attempt().label);
              }
            }
          });
    }
    return graph;
  }

  /** Until a read is answered, an add may still pass it on a stripe. */
  private static boolean blocksRequest(Holder holder, LockMode mode) {
    return WaitForGraph.areConflicting(mode, holder.grant().mode())
        && (mode != LockMode.ADD || holder.grant().sinceMs() < holder.attempt().requestedAtMs);
  }

  /** A leader change or a split can take a lock away without any message. */
  private boolean isStillHeld(Grant grant) {
    Shard shard = cluster.getServer(grant.leaderId()).findShard(grant.shardId());
    LockTable<?> table = shard == null ? null : shard.getLockTable();
    Lock lock = table == null ? null : table.findLock(grant.key());
    return lock != null
        && lock.listHolds().stream()
            .anyMatch(hold -> hold.getOwner().getTxnId().equals(grant.txnId()));
  }

  private void recordMessage(Envelope envelope) {
    if (envelope.message() instanceof ShardMessage.Acquire call && call.reservedAdd() == null) {
      labelsByTxnId.put(call.txnId(), call.options().label());
      Attempt attempt = openAttemptsByLabel.get(call.options().label());
      if (attempt != null) {
        attempt.callsByWaitId.put(call.waitId(), call);
      }
    } else if (envelope.message() instanceof CoordinatorMessage.Response response) {
      Attempt attempt = openAttemptsByLabel.get(labelsByTxnId.get(response.txnId()));
      if (attempt != null) {
        recordResponse(attempt, envelope.from(), response);
      }
    }
  }

  private void recordResponse(Attempt attempt, int senderId, CoordinatorMessage.Response response) {
    ShardMessage.Acquire call = attempt.callsByWaitId.get(response.waitId());
    if (response instanceof CoordinatorMessage.Voted voted
        && voted.vote() instanceof Vote.Declined) {
      // A declined commit no longer needs the locks on the declining shard.
      attempt.request.clear();
    } else if (call != null && response instanceof CoordinatorMessage.Granted) {
      for (Key key : call.keys()) {
        // The request no longer waits for this key, even if the lock is lost.
        attempt.request.remove(key, call.mode());
        attempt.grants.add(
            new Grant(
                call.txnId(), key, call.mode(), call.shardId(), senderId, simulator.getNowMs()));
      }
    }
  }
}
