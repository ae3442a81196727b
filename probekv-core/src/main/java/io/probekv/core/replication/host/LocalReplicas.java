package io.probekv.core.replication.host;

import io.probekv.core.replication.context.DiskHistory;
import io.probekv.core.replication.context.RangeClaims;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.format.ReplicaRecord;
import io.probekv.core.runtime.Loop;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the {@link ReplicaHost}s of one server share, and the operations that span their loops. */
public final class LocalReplicas {
  final RangeClaims rangeClaims = new RangeClaims();
  final DiskHistory diskHistory = new DiskHistory();
  private final Map<Integer, ReplicaTable> tablesByLoop = new TreeMap<>();

  /** Registers a table whose stored replicas have all claimed their ranges. */
  synchronized void registerTable(Loop loop, ReplicaTable table) {
    tablesByLoop.put(loop.getLoopIndex(), table);
    if (tablesByLoop.size() == loop.getLoopCount()) {
      rangeClaims.markLoaded();
      diskHistory.markLoaded();
      tablesByLoop.forEach(
          (loopIndex, started) -> loop.runOnLoop(loopIndex, started::startRecoveries));
    }
  }

  private synchronized @Nullable ReplicaTable findTable(int loopIndex) {
    return tablesByLoop.get(loopIndex);
  }

  /** Starts each child on its own loop in turn, then runs {@code onStarted} on the parent's. */
  void startChildren(Replica parent, List<ReplicaRecord> children, Runnable onStarted) {
    if (children.isEmpty()) {
      onStarted.run();
      return;
    }
    Loop loop = parent.context.loop;
    ReplicaRecord child = children.get(0);
    int childLoopIndex = child.groupId() % loop.getLoopCount();
    ReplicaTable childTable = findTable(childLoopIndex);
    if (childTable == null) {
      loop.schedule(Timeouts.TICK_MS, () -> startChildren(parent, children, onStarted));
      return;
    }
    boolean isFirstLeader = parent.isLeader();
    Runnable startOthers =
        () -> startChildren(parent, children.subList(1, children.size()), onStarted);
    loop.runOnLoop(
        childLoopIndex,
        () -> childTable.startForkedReplica(parent.groupId, child, isFirstLeader, startOthers));
  }

  /**
   * Visits the loops in turn, from that of {@code table}, and runs {@code onDone} on the one after
   * the last.
   */
  void visitReplicas(
      ReplicaTable table, int remainingLoopCount, Consumer<Replica> visitor, Runnable onDone) {
    if (remainingLoopCount == 0) {
      onDone.run();
      return;
    }
    table.getReplicas().forEach(visitor);
    Loop loop = table.context.loop;
    int nextLoopIndex = (loop.getLoopIndex() + 1) % loop.getLoopCount();
    loop.runOnLoop(
        nextLoopIndex,
        () ->
            visitReplicas(
                Objects.requireNonNull(findTable(nextLoopIndex)),
                remainingLoopCount - 1,
                visitor,
                onDone));
  }
}
