package io.probekv.bench.history;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks a history against the guarantees, using only what clients sent and received.
 *
 * <p>All committed attempts, declines and snapshot reads included, must have a serial order. The
 * locking ones must also have one that respects real time. The two are separate graphs, because
 * snapshot reads take only the real-time edges of {@link Observation#mustBeCurrent}.
 */
public final class HistoryChecker {
  private final History history;
  private final Attempt finalRead;
  private final Set<Attempt> committed;
  private final DependencyGraph completeGraph;
  private final DependencyGraph lockingGraph;
  private final Map<Key, List<Attempt>> writersByKey = new LinkedHashMap<>();
  private final Map<Key, List<Observation>> readsByKey = new HashMap<>();

  private HistoryChecker(History history, Attempt finalRead) {
    this.history = history;
    this.finalRead = finalRead;
    committed = CommitInference.findCommitted(history.getAttempts());
    completeGraph = new DependencyGraph(committed);
    lockingGraph = new DependencyGraph(committed.stream().filter(Attempt::isLocking).toList());
  }

  /**
   * Throws {@link HistoryViolation} for the first anomaly.
   *
   * @param finalRead a committed result of {@link History#startFinalRead}, begun after all other
   *     attempts had ended
   */
  public static void checkHistory(History history, Attempt finalRead) {
    if (finalRead.getOutcome() != Attempt.Outcome.COMMITTED) {
      throw new IllegalArgumentException("finalRead did not commit: " + finalRead);
    }
    history.getAttempts().forEach(ReplyAudit::checkReply);
    new HistoryChecker(history, finalRead).checkCommitted();
  }

  private void checkCommitted() {
    List<Attempt> applied =
        committed.stream()
            .filter(attempt -> attempt.resolveOutcome() != Attempt.Outcome.DECLINED)
            .toList();
    for (Attempt attempt : applied) {
      attempt
          .getWrites()
          .keySet()
          .forEach(
              key -> writersByKey.computeIfAbsent(key, unused -> new ArrayList<>()).add(attempt));
    }
    Map<Attempt, Map<Key, byte @Nullable []>> views = new LinkedHashMap<>();
    for (Attempt attempt : committed) {
      if (attempt.getReadAnomaly() != null) {
        throw new HistoryViolation("inconsistent reads", attempt + ": " + attempt.getReadAnomaly());
      }
      Map<Key, byte @Nullable []> view = createView(attempt);
      view.forEach(
          (key, value) ->
              readsByKey
                  .computeIfAbsent(key, unused -> new ArrayList<>())
                  .add(new Observation(attempt, key, value)));
      views.put(attempt, view);
    }
    Map<Key, List<Attempt>> versionsByList = new HashMap<>();
    writersByKey.forEach(
        (key, writers) -> {
          KeyKind kind = KeyKind.of(key);
          if (kind == KeyKind.LIST || kind == KeyKind.RECORD) {
            List<Attempt> versions = orderVersions(key, writers);
            versionsByList.put(key, versions);
            checkList(key, versions);
          } else if (kind == KeyKind.COUNTER) {
            checkCounter(key, writers);
          }
        });
    BalanceAudit balances = new BalanceAudit(history.getKeySpace(), applied);
    committed.forEach(
        new ConditionAudit(versionsByList, balances, List.of(completeGraph, lockingGraph))
            ::checkAttempt);
    completeGraph.checkAcyclic("not serializable");
    lockingGraph.addRealTimeEdges();
    lockingGraph.checkAcyclic("not strictly serializable");
    views.forEach(this::checkMirrors);
    views.forEach(balances::checkView);
  }

  /** Returns the attempt's reads, plus the keys that its scans covered and did not return. */
  private Map<Key, byte @Nullable []> createView(Attempt attempt) {
    Map<Key, byte @Nullable []> view = ConditionAudit.inferReads(attempt);
    for (TransactionPlan.ReadStep step : attempt.getPlan().reads()) {
      if (step instanceof TransactionPlan.ScanPrefix scan) {
        for (Key key : writersByKey.keySet()) {
          if (key.startsWith(scan.prefix())) {
            view.putIfAbsent(key, null);
          }
        }
      }
    }
    return view;
  }

  /** Returns the appenders of a list in version order. */
  private static List<Attempt> orderVersions(Key key, List<Attempt> writers) {
    Map<Integer, Attempt> successors = new HashMap<>();
    for (Attempt writer : writers) {
      byte[] replaced = ConditionAudit.inferReads(writer).get(key);
      Attempt other = successors.put(IdLists.parseWriterId(replaced), writer);
      if (other != null) {
        throw new HistoryViolation(
            "lost update",
            other
                + " and "
                + writer
                + " both replaced "
                + key
                + "="
                + IdLists.formatValue(replaced));
      }
    }
    List<Attempt> ordered = new ArrayList<>();
    for (Attempt next = successors.remove(0);
        next != null;
        next = successors.remove(next.getId())) {
      ordered.add(next);
    }
    if (!successors.isEmpty()) {
      throw new HistoryViolation(
          "not serializable", successors.values() + " read each other's versions of " + key);
    }
    return ordered;
  }

  private void checkList(Key key, List<Attempt> versions) {
    Map<Integer, Integer> versionCounts = new HashMap<>();
    for (int index = 0; index < versions.size(); index++) {
      versionCounts.put(versions.get(index).getId(), index + 1);
    }
    for (Observation read : readsByKey.getOrDefault(key, List.of())) {
      int visibleCount = versionCounts.getOrDefault(IdLists.parseWriterId(read.value()), 0);
      if (visibleCount > 0) {
        addEdge(versions.get(visibleCount - 1), read.reader(), "write-read", key);
      }
      if (visibleCount < versions.size()) {
        addEdge(read.reader(), versions.get(visibleCount), "read-write", key);
        versions
            .subList(visibleCount, versions.size())
            .forEach(writer -> checkMayMissWrite(read, writer));
      }
    }
  }

  private void checkCounter(Key key, List<Attempt> adders) {
    for (Observation read : readsByKey.getOrDefault(key, List.of())) {
      for (Attempt adder : adders) {
        if (read.includesAdd(adder)) {
          addEdge(adder, read.reader(), "write-read", key);
        } else {
          addEdge(read.reader(), adder, "read-write", key);
          checkMayMissWrite(read, adder);
        }
      }
    }
  }

  private void checkMayMissWrite(Observation read, Attempt writer) {
    boolean isFinal = read.reader().equals(finalRead);
    if (isFinal
        || (writer.getAcknowledgedMicros() < read.reader().getStartMicros()
            && read.mustBeCurrent())) {
      String anomaly =
          !isFinal
              ? "stale read"
              : writer.resolveOutcome() == Attempt.Outcome.COMMITTED
                  ? "acknowledged write lost"
                  : "observed commit lost or partly applied";
      throw new HistoryViolation(anomaly, read + ", which lacks the write of " + writer);
    }
  }

  private void checkMirrors(Attempt reader, Map<Key, byte @Nullable []> view) {
    for (Key list : view.keySet()) {
      Key mirror =
          KeyKind.of(list) == KeyKind.LIST
              ? history.getKeySpace().findMirrorKey(KeySpace.parseIndex(list))
              : null;
      if (mirror != null && view.containsKey(mirror)) {
        int writerId = IdLists.parseWriterId(view.get(list));
        byte[] expected =
            writerId != 0
                    && history.getAttempts().get(writerId - 1).getWrites().get(mirror)
                        instanceof Write.Put put
                ? put.value()
                : null;
        if (!Arrays.equals(expected, view.get(mirror))) {
          throw new HistoryViolation(
              "blind write mismatch",
              new Observation(reader, mirror, view.get(mirror))
                  + ", but T"
                  + writerId
                  + " last wrote "
                  + list);
        }
      }
    }
  }

  private void addEdge(Attempt from, Attempt to, String type, Key key) {
    completeGraph.addEdge(from, to, type, key);
    lockingGraph.addEdge(from, to, type, key);
  }
}
