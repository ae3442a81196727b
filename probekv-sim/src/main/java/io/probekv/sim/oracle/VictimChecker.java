package io.probekv.sim.oracle;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.WaitEdge;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.oracle.ClusterObserver.Conflict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks every {@code DEADLOCK} against the true graph. The detector's messages only select the
 * instants at which the lock tables are read, and the transactions to look for.
 */
final class VictimChecker {
  /** The conflicts among a nomination's members at its arrival. */
  private record Witness(Set<Conflict> conflicts, Set<Conflict> conflictsAtCurrentLeaders) {}

  private final ClusterObserver observer;
  private final Findings findings;
  private final Map<TxnId, List<Witness>> witnessesByVictim = new HashMap<>();
  private final Map<TxnId, Boolean> wasOnCycleAtAbort = new HashMap<>();

  VictimChecker(ClusterObserver observer, Findings findings) {
    this.observer = observer;
    this.findings = findings;
    observer.setInterceptor(this::interceptDelivery);
  }

  /** Counts and checks the final reply of the attempt {@code label}. */
  void checkOutcome(String label, Reply reply) {
    TxnId txnId = observer.markEnded(label);
    findings.addCount(Findings.Count.ATTEMPTS, 1);
    findings.addCount(classifyOutcome(reply), 1);
    if (reply instanceof Reply.Failure failure && failure.code() == ErrorCode.DEADLOCK) {
      checkVictim(requireNonNull(txnId), requireNonNull(failure.cycle()));
    }
    witnessesByVictim.remove(txnId);
    wasOnCycleAtAbort.remove(txnId);
  }

  private static Findings.Count classifyOutcome(Reply reply) {
    if (!(reply instanceof Reply.Failure failure)) {
      return Findings.Count.COMMITS;
    }
    return switch (failure.code()) {
      case DEADLOCK -> Findings.Count.VICTIMS;
      case LOCK_TIMEOUT -> Findings.Count.LOCK_TIMEOUTS;
      case UNAVAILABLE -> Findings.Count.UNAVAILABLE;
      case ERR -> Findings.Count.ROLLBACKS;
      default -> Findings.Count.OTHER_FAILURES;
    };
  }

  private void checkVictim(TxnId victim, DeadlockCycle cycle) {
    List<DeadlockCycle.Member> members = cycle.members();
    if (!members.get(0).txnId().equals(victim)
        || members.stream().map(DeadlockCycle.Member::txnId).distinct().count() != members.size()
        || !members.stream()
            .allMatch(member -> WaitForGraph.areConflicting(member.mode(), member.heldMode()))) {
      findings.recordViolation("malformed cycle for victim " + victim + ": " + cycle);
    }
    List<Conflict> reported =
        IntStream.range(0, members.size())
            .mapToObj(
                i ->
                    new Conflict(
                        members.get(i).txnId(),
                        members.get((i + 1) % members.size()).txnId(),
                        members.get(i).key(),
                        members.get(i).shardId()))
            .toList();
    List<Witness> witnesses = witnessesByVictim.getOrDefault(victim, List.of());
    if (members.size() < 2
        || witnesses.stream().noneMatch(witness -> witness.conflicts().containsAll(reported))) {
      findings.addCount(Findings.Count.PHANTOMS, 1);
      findings.recordViolation("phantom cycle: " + cycle);
    } else if (witnesses.stream()
        .noneMatch(witness -> witness.conflictsAtCurrentLeaders().containsAll(reported))) {
      findings.addCount(Findings.Count.DEPOSED_LEADER_VICTIMS, 1);
      findings.recordViolation("cycle through a deposed leader: " + cycle);
    }
    Boolean wasOnCycle = wasOnCycleAtAbort.get(victim);
    if (wasOnCycle == null) {
      findings.recordViolation("no check result caused the abort of victim " + victim);
    } else if (!wasOnCycle) {
      findings.addCount(Findings.Count.LATE_VICTIMS, 1);
    }
  }

  private void interceptDelivery(SimServer receiver, PeerMessage message, Runnable delivery) {
    if (message instanceof DetectorMessage.Nomination nomination) {
      Set<TxnId> members =
          nomination.cycle().stream().map(WaitEdge::waiter).collect(Collectors.toSet());
      witnessesByVictim
          .computeIfAbsent(nomination.txnId(), unused -> new ArrayList<>())
          .add(
              new Witness(
                  observer.listConflicts(members, table -> true),
                  observer.listConflicts(members, table -> !table.isDeposed())));
    }
    if (!(message instanceof DetectorMessage.CheckResult result)) {
      delivery.run();
      return;
    }
    Counter victimCounter = receiver.getProcess().getMeters().counter("probekv.deadlock.victims");
    double previousCount = victimCounter.count();
    delivery.run();
    if (victimCounter.count() > previousCount) {
      // The victim's releases are sent at the end of the turn, so its edges are still in the graph.
      wasOnCycleAtAbort.put(result.txnId(), observer.captureConflicts().isOnCycle(result.txnId()));
    }
  }
}
