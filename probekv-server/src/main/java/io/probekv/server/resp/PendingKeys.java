package io.probekv.server.resp;

import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.TokenMessage;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.List;

/** The keys of one connection's unfinished {@code TXN.} commands, for ordering later ones. */
final class PendingKeys {
  private interface KeyVisitor {
    /** {@code commutes} is true for an add without a floor. Returns true to end the visit. */
    boolean visitKey(Key key, boolean commutes);
  }

  private final Object2IntOpenHashMap<Key> addCounts = new Object2IntOpenHashMap<>(4);
  private final Object2IntOpenHashMap<Key> otherCounts = new Object2IntOpenHashMap<>(4);

  void addJob(Job job) {
    visitKeys(job, (key, commutes) -> changeCount(key, commutes, 1));
  }

  void removeJob(Job job) {
    visitKeys(job, (key, commutes) -> changeCount(key, commutes, -1));
  }

  /** Returns whether the result of {@code job} depends on its order with an added job. */
  boolean hasConflict(Job job) {
    return visitKeys(
        job,
        (key, commutes) ->
            otherCounts.containsKey(key) || (!commutes && addCounts.containsKey(key)));
  }

  private boolean changeCount(Key key, boolean commutes, int delta) {
    Object2IntOpenHashMap<Key> counts = commutes ? addCounts : otherCounts;
    if (counts.addTo(key, delta) + delta == 0) {
      counts.removeInt(key);
    }
    return false;
  }

  private static boolean visitKeys(Job job, KeyVisitor visitor) {
    if (job instanceof Job.Begin begin) {
      for (Key key : begin.options().firstRead().keys()) {
        if (visitor.visitKey(key, false)) {
          return true;
        }
      }
      return false;
    }
    if (job instanceof Job.Execute execute) {
      return visitor.visitKey(execute.idempotencyKey(), false)
          || visitOperations(execute.operations(), visitor);
    }
    return job instanceof Job.Step step
        && step.step() instanceof TokenMessage.Commit commit
        && visitOperations(commit.operations(), visitor);
  }

  private static boolean visitOperations(List<Operation> operations, KeyVisitor visitor) {
    for (Operation operation : operations) {
      if (visitor.visitKey(
          operation.key(), operation instanceof Write.Add add && add.floor() == Write.NO_FLOOR)) {
        return true;
      }
    }
    return false;
  }
}
