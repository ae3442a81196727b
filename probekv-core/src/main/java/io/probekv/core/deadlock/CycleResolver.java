package io.probekv.core.deadlock;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.WaitEdge;
import java.util.Collections;
import java.util.List;

/** Sends a cycle that a shard has found to the server that can break it. */
final class CycleResolver {
  private CycleResolver() {}

  /**
   * Breaks the first cycle in {@code path}, if any: asks that the youngest waiter with a soft edge
   * be granted or, if every edge is hard, nominates the youngest member. A cycle with direct waits
   * is not validated: they are cancelled, and it forms again through the coordinators.
   */
  static void resolveCycle(Loop loop, List<WaitEdge> path) {
    List<WaitEdge> cycle = WaitPaths.findCycle(path);
    if (cycle == null) {
      return;
    }
    List<WaitEdge> softEdges =
        cycle.stream().filter(edge -> edge.kind() == WaitEdge.Kind.SOFT).toList();
    List<WaitEdge> directEdges = cycle.stream().filter(WaitEdge::isDirect).toList();
    if (!directEdges.isEmpty()) {
      directEdges.forEach(edge -> loop.send(edge.serverId(), new DetectorMessage.Reorder(edge)));
    } else if (softEdges.isEmpty()) {
      TxnId victim = Collections.max(cycle, WaitPaths.BY_WAITER_AGE).waiter();
      loop.send(victim.serverId(), new DetectorMessage.Nomination(victim, cycle));
    } else {
      WaitEdge edge = Collections.max(softEdges, WaitPaths.BY_WAITER_AGE);
      loop.send(edge.serverId(), new DetectorMessage.Reorder(edge));
    }
  }
}
