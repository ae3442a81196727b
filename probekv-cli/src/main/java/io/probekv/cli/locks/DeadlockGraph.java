package io.probekv.cli.locks;

import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.Printable;
import java.util.List;

/**
 * Formats cycles in Graphviz's DOT language. Edges lead from waiter to holder; victims are red. One
 * dashed node stands for the omitted members of a cycle.
 */
final class DeadlockGraph {
  private DeadlockGraph() {}

  static String formatCycles(List<DeadlockCycle> cycles) {
    StringBuilder graph = new StringBuilder("digraph deadlocks {\n  node [shape=box];\n");
    for (DeadlockCycle cycle : cycles) {
      List<DeadlockCycle.Member> members = cycle.members();
      if (members.isEmpty()) {
        continue;
      }
      String victimId = members.get(0).txnId().toString();
      String lastHolderId = cycle.omittedCount() == 0 ? victimId : "omitted " + victimId;
      for (int i = 0; i < members.size(); i++) {
        DeadlockCycle.Member member = members.get(i);
        graph.append(
            String.format(
                "  \"%1$s\" [label=\"%1$s\\n%2$s\"%3$s];\n",
                member.txnId(), escapeLabel(member.label()), i == 0 ? ", color=red" : ""));
        graph.append(
            String.format(
                "  \"%s\" -> \"%s\" [label=\"%s\\n%s, held %s, shard %s\"];\n",
                member.txnId(),
                i + 1 < members.size() ? members.get(i + 1).txnId() : lastHolderId,
                escapeLabel(member.key().toString()),
                member.mode(),
                member.heldMode(),
                member.shardId()));
      }
      if (cycle.omittedCount() > 0) {
        graph.append(
            String.format(
                "  \"%s\" [label=\"%s more members\", style=dashed];\n",
                lastHolderId, cycle.omittedCount()));
        graph.append(String.format("  \"%s\" -> \"%s\" [style=dashed];\n", lastHolderId, victimId));
      }
    }
    return graph.append("}\n").toString();
  }

  private static String escapeLabel(String text) {
    return Printable.escapeText(text)
        .replace("\\", "\\\\")
        .replace("\"", "\\\"")
        .replace("&", "&amp;");
  }
}
