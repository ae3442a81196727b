package io.probekv.core.replication.host;

import io.probekv.core.replication.context.DiskHistory;
import io.probekv.core.replication.context.RangeClaims;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.format.ReplicaRecord;
import io.probekv.core.runtime.Loop;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the {@link ReplicaHost}s of one server share, and the operations that span their loops. */
public final class LocalReplicas {
  final RangeClaims rangeClaims = new RangeClaims();
  final DiskHistory diskHistory = new DiskHistory();
  private final Map<Integer, ReplicaHost> hostsByLoop = new TreeMap<>();

  /** Registers a host whose stored replicas have all claimed their ranges. */
  synchronized void registerHost(Loop loop, ReplicaHost host) {
    hostsByLoop.put(loop.getLoopIndex(), host);
    if (hostsByLoop.size() == loop.getLoopCount()) {
      rangeClaims.markLoaded();
      diskHistory.markLoaded();
      hostsByLoop.forEach(
          (loopIndex, started) -> loop.runOnLoop(loopIndex, started.table::startRecoveries));
    }
  }

  private synchronized @Nullable ReplicaHost findHost(int loopIndex) {
    return hostsByLoop.get(loopIndex);
  }

  /** Runs {@code task} on loop {@code loopIndex}, once its host has started. */
  void runOnHost(Loop loop, int loopIndex, Consumer<ReplicaHost> task) {
    ReplicaHost host = findHost(loopIndex);
    if (host == null) {
      loop.schedule(Timeouts.TICK_MS, () -> runOnHost(loop, loopIndex, task));
    } else {
      loop.runOnLoop(loopIndex, () -> task.accept(host));
    }
  }

  /** Starts each child on its own loop in turn, then runs {@code onStarted} on the parent's. */
  void startChildren(Replica parent, List<ReplicaRecord> children, Runnable onStarted) {
    if (children.isEmpty()) {
      onStarted.run();
      return;
    }
    Loop loop = parent.context.loop;
    ReplicaRecord child = children.get(0);
    boolean isFirstLeader = parent.isLeader();
    Runnable startOthers =
        () -> startChildren(parent, children.subList(1, children.size()), onStarted);
    runOnHost(
        loop,
        child.groupId() % loop.getLoopCount(),
        host -> host.table.startForkedReplica(parent.groupId, child, isFirstLeader, startOthers));
  }

  /** Visits each host on its loop in turn, and then runs {@code onDone} on {@code loop}. */
  void visitHosts(Loop loop, Consumer<ReplicaHost> visitor, Runnable onDone) {
    visitHostsFrom(loop, 0, visitor, last -> last.runOnLoop(loop.getLoopIndex(), onDone));
  }

  private void visitHostsFrom(
      Loop loop, int loopIndex, Consumer<ReplicaHost> visitor, Consumer<Loop> onDone) {
    if (loopIndex == loop.getLoopCount()) {
      onDone.accept(loop);
      return;
    }
    runOnHost(
        loop,
        loopIndex,
        host -> {
          visitor.accept(host);
          visitHostsFrom(host.table.context.loop, loopIndex + 1, visitor, onDone);
        });
  }
}
