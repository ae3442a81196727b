package io.probekv.bench.history;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the attempts of the serial order: the acknowledged and the declined ones, and those whose
 * writes another of them read. An original stands for its resends.
 */
final class CommitInference {
  private final List<Attempt> attempts;
  private final Map<Key, List<Attempt>> adders = new HashMap<>();
  private final Set<Attempt> committed = new LinkedHashSet<>();
  private final ArrayDeque<Attempt> unvisited = new ArrayDeque<>();

  private CommitInference(List<Attempt> attempts) {
    this.attempts = attempts;
  }

  /**
   * Throws if a committed attempt read a value that no attempt wrote or whose writer was reported
   * as aborted.
   */
  static Set<Attempt> findCommitted(List<Attempt> attempts) {
    return new CommitInference(attempts).visitReads();
  }

  private Set<Attempt> visitReads() {
    for (Attempt attempt : attempts) {
      for (Key key : attempt.getWrites().keySet()) {
        if (KeyKind.of(key) == KeyKind.COUNTER) {
          adders.computeIfAbsent(key, unused -> new ArrayList<>()).add(attempt);
        }
      }
      if (attempt.findFirstDecidedSend() != null) {
        committed.add(attempt);
        unvisited.add(attempt);
      }
    }
    while (!unvisited.isEmpty()) {
      Attempt reader = unvisited.remove();
      reader
          .getReads()
          .forEach(
              (key, value) -> {
                KeyKind kind = KeyKind.of(key);
                if (kind == KeyKind.COUNTER) {
                  visitCounter(new Observation(reader, key, value));
                } else if (value != null && !kind.isBalance()) {
                  visitList(new Observation(reader, key, value));
                }
              });
    }
    return committed;
  }

  private void visitCounter(Observation read) {
    long unexplained = read.parseNumber();
    for (Attempt adder : adders.getOrDefault(read.key(), List.of())) {
      if (read.includesAdd(adder)) {
        unexplained -= read.getDelta(adder);
        markCommitted(adder, read);
      }
    }
    if (unexplained != 0) {
      throw new HistoryViolation(
          "unwritten value", read + ", of which no add explains " + unexplained);
    }
  }

  private void visitList(Observation read) {
    int writerId = IdLists.parseWriterId(read.value());
    if (writerId < 1
        || writerId > attempts.size()
        || !(attempts.get(writerId - 1).getWrites().get(read.key()) instanceof Write.Put put
            && Arrays.equals(put.value(), read.value()))) {
      throw new HistoryViolation("unwritten value", read.toString());
    }
    markCommitted(attempts.get(writerId - 1), read);
  }

  private void markCommitted(Attempt writer, Observation read) {
    Attempt.Outcome outcome = writer.resolveOutcome();
    if (outcome == Attempt.Outcome.ABORTED || outcome == Attempt.Outcome.DECLINED) {
      throw new HistoryViolation("aborted write applied", read + ", written by " + writer);
    }
    ReplyAudit.checkKeyIsOwn(writer);
    if (committed.add(writer)) {
      unvisited.add(writer);
    }
  }
}
