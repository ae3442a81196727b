package io.probekv.cli.locks;

import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.Printable;
import java.util.List;

/** Formats cycles in Graphviz's DOT language. Edges lead from waiter to holder; victims are red. */
final class DeadlockGraph {
  private DeadlockGraph() {}

  static String formatCycles(List<DeadlockCycle> cycles) {
    StringBuilder graph = new StringBuilder("digraph deadlocks {\n  node [shape=box];\n");
    for (DeadlockCycle cycle : cycles) {
      List<DeadlockCycle.Member> members = cycle.members();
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
                members.get((i + 1) % members.size()).txnId(),
                escapeLabel(member.key().toString()),
                member.mode(),
                member.heldMode(),
                member.shardId()));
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
