package io.probekv.core.deadlock;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.DeadlockReport;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.DetectorMessage.CheckId;
import io.probekv.protocol.peer.DetectorMessage.CheckResult;
import io.probekv.protocol.peer.WaitEdge;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Validates nominated cycles at the victim's coordinator; nothing else authorizes an abort.
 *
 * <p>Each edge was observed before the nomination arrived and is checked again afterwards. An edge
 * that has ended never exists again, so all edges existed when the nomination arrived. Each shard
 * confirms its leadership before it answers, so no edge was in the table of a deposed leader.
 */
final class CycleValidator {
  /** Receives a cycle whose checks have all succeeded. */
  interface Listener {
    /**
     * Aborts the waiter of {@code victimEdge} if it is still in that wait, and returns whether it
     * was.
     */
    boolean abortIfWaiting(WaitEdge victimEdge, DeadlockCycle cycle);
  }

  private static final long RESEND_INTERVAL_MS = 125;
  private static final long TIMEOUT_MS = 5000;
  private static final int MAX_IMMEDIATE_VALIDATIONS = 4;
  private static final int MAX_VALIDATIONS_PER_VICTIM = 6;
  private static final int MAX_RECENT_DEADLOCKS = 64;

  /** Bounds the size of a result, which has the key of each edge. */
  private static final int MAX_EDGES_PER_CHECK = 256;

  private static final int MAX_REPLY_CYCLE_BYTES = 4 << 20;
  private static final int MAX_RECENT_CYCLE_BYTES = 64 << 10;

  private record Check(int serverId, DetectorMessage message) {}

  private static final class Validation {
    final long validationId;
    final TxnId initiator;
    final List<WaitEdge> cycle;
    final long startedAtMs;
    final List<Check> checks = new ArrayList<>();
    final BitSet pendingChecks = new BitSet();
    final Map<TxnId, DeadlockCycle.Member> membersByTxn = new HashMap<>();
    long sentAtMs;
    long shortestWaitMs = Long.MAX_VALUE;

    Validation(long validationId, TxnId initiator, List<WaitEdge> cycle, long startedAtMs) {
      this.validationId = validationId;
      this.initiator = initiator;
      this.cycle = cycle;
      this.startedAtMs = startedAtMs;
      for (List<WaitEdge> edges : groupEdges(cycle, WaitEdge::epoch)) {
        checks.add(
            new Check(
                edges.get(0).serverId(), new DetectorMessage.CheckEdges(createCheckId(), edges)));
      }
      // The victim's own wait is checked by the abort.
      for (List<WaitEdge> edges :
          groupEdges(cycle.subList(1, cycle.size()), edge -> edge.waiter().incarnation())) {
        List<DetectorMessage.Wait> waits =
            edges.stream()
                .map(edge -> new DetectorMessage.Wait(edge.waiter(), edge.waitId()))
                .toList();
        checks.add(
            new Check(
                edges.get(0).waiter().serverId(),
                new DetectorMessage.CheckWaits(createCheckId(), waits)));
      }
      pendingChecks.set(0, checks.size());
    }

    private CheckId createCheckId() {
      return new CheckId(WaitPaths.getSource(cycle), validationId, checks.size());
    }

    private static List<List<WaitEdge>> groupEdges(
        List<WaitEdge> edges, Function<WaitEdge, Long> getGroupKey) {
      List<List<WaitEdge>> groups = new ArrayList<>();
      Map<Long, List<WaitEdge>> openGroups = new HashMap<>();
      for (WaitEdge edge : edges) {
        Long groupKey = getGroupKey.apply(edge);
        List<WaitEdge> group = openGroups.get(groupKey);
        if (group == null || group.size() == MAX_EDGES_PER_CHECK) {
          group = new ArrayList<>();
          openGroups.put(groupKey, group);
          groups.add(group);
        }
        group.add(edge);
      }
      return groups;
    }
  }

  private final Loop loop;
  private final Listener listener;
  private final Map<TxnId, List<Validation>> validationsByVictim = new LinkedHashMap<>();
  private final ArrayDeque<DeadlockReport> recentDeadlocks = new ArrayDeque<>();
  private final Counter failedCounter;
  private final Counter victimCounter;
  private final Timer resolutionTimer;
  private long lastValidationId;

  CycleValidator(Loop loop, Listener listener) {
    this.loop = loop;
    this.listener = listener;
    this.failedCounter = loop.getMeters().counter("probekv.deadlock.validations.failed");
    this.victimCounter = loop.getMeters().counter("probekv.deadlock.victims");
    this.resolutionTimer =
        Timer.builder("probekv.deadlock.resolution")
            .serviceLevelObjectives(
                Duration.ofMillis(5),
                Duration.ofMillis(25),
                Duration.ofMillis(100),
                Duration.ofMillis(500),
                Duration.ofSeconds(2))
            .register(loop.getMeters());
  }

  /** Starts to validate {@code nominatedCycle}, unless that is in progress already. */
  void startValidation(List<WaitEdge> nominatedCycle) {
    List<WaitEdge> cycle = WaitPaths.rotateToYoungest(nominatedCycle);
    List<Validation> running =
        validationsByVictim.computeIfAbsent(
            WaitPaths.getSource(cycle), unused -> new ArrayList<>());
    if (running.stream().anyMatch(other -> other.cycle.equals(cycle))) {
      return;
    }
    long nowMs = loop.getMonotonicMs();
    if (running.size() >= MAX_IMMEDIATE_VALIDATIONS
        && nowMs - running.get(running.size() - 1).startedAtMs
            < DetectorLimits.REFRESH_INTERVAL_MS) {
      return;
    }
    if (running.size() == MAX_VALIDATIONS_PER_VICTIM) {
      // The first three can finish on any slow link. The others rotate, so validations that wait
      // for
      // a paused server block none, and each lasts for at least three intervals.
      running.remove(MAX_IMMEDIATE_VALIDATIONS - 1);
    }
    Validation validation =
        new Validation(++lastValidationId, WaitPaths.getSource(nominatedCycle), cycle, nowMs);
    running.add(validation);
    sendPendingChecks(validation);
  }

  void handleResult(CheckResult result) {
    Validation validation = findValidation(result.checkId());
    int index = result.checkId().index();
    if (validation == null || !validation.pendingChecks.get(index)) {
      return;
    }
    validation.pendingChecks.clear(index);
    for (DeadlockCycle.Member member : result.members()) {
      validation.membersByTxn.put(member.txnId(), member);
      validation.shortestWaitMs = Math.min(validation.shortestWaitMs, result.waitedMs());
    }
    if (result.isValid() && !validation.pendingChecks.isEmpty()) {
      return;
    }
    Objects.requireNonNull(validationsByVictim.get(result.txnId())).remove(validation);
    boolean isAborted = result.isValid() && abortVictim(validation);
    if (!isAborted) {
      failedCounter.increment();
    }
    if (!isAborted || !validation.initiator.equals(result.txnId())) {
      loop.send(
          validation.initiator.serverId(), new DetectorMessage.RestartProbe(validation.initiator));
    }
  }

  void cancelValidations(TxnId victim) {
    if (!validationsByVictim.isEmpty()) {
      validationsByVictim.remove(victim);
    }
  }

  /** Resends unanswered checks and drops validations that have timed out. */
  void tick() {
    long nowMs = loop.getMonotonicMs();
    for (List<Validation> running : validationsByVictim.values()) {
      running.removeIf(validation -> nowMs - validation.startedAtMs >= TIMEOUT_MS);
      for (Validation validation : running) {
        // The interval grows with time and with the number of checks, so that resends do not add to
        // the delay of an overloaded server.
        long intervalMs =
            Math.max(RESEND_INTERVAL_MS, (validation.sentAtMs - validation.startedAtMs) / 4);
        if (nowMs - validation.sentAtMs
            >= intervalMs + validation.pendingChecks.cardinality() / 2) {
          sendPendingChecks(validation);
        }
      }
    }
    validationsByVictim.values().removeIf(List::isEmpty);
  }

  int getVictimCount() {
    return validationsByVictim.size();
  }

  List<DeadlockReport> getRecentDeadlocks() {
    return List.copyOf(recentDeadlocks);
  }

  private @Nullable Validation findValidation(CheckId checkId) {
    for (Validation validation : validationsByVictim.getOrDefault(checkId.victim(), List.of())) {
      if (validation.validationId == checkId.validationId()) {
        return validation;
      }
    }
    return null;
  }

  private void sendPendingChecks(Validation validation) {
    validation.sentAtMs = loop.getMonotonicMs();
    BitSet pending = validation.pendingChecks;
    for (int index = pending.nextSetBit(0); index >= 0; index = pending.nextSetBit(index + 1)) {
      Check check = validation.checks.get(index);
      loop.send(check.serverId(), check.message());
    }
  }

  private boolean abortVictim(Validation validation) {
    List<WaitEdge> edges = validation.cycle;
    DeadlockCycle cycle =
        new DeadlockCycle(
            edges.stream()
                .map(edge -> Objects.requireNonNull(validation.membersByTxn.get(edge.waiter())))
                .toList());
    if (!listener.abortIfWaiting(edges.get(0), cycle.truncateToBytes(MAX_REPLY_CYCLE_BYTES))) {
      return false;
    }
    victimCounter.increment();
    resolutionTimer.record(Duration.ofMillis(validation.shortestWaitMs));
    if (recentDeadlocks.size() == MAX_RECENT_DEADLOCKS) {
      recentDeadlocks.removeLast();
    }
    recentDeadlocks.addFirst(
        new DeadlockReport(
            loop.getWallClockMicros() / 1000,
            validation.shortestWaitMs,
            cycle.truncateToBytes(MAX_RECENT_CYCLE_BYTES)));
    return true;
  }
}
