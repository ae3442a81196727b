package io.probekv.cli.locks;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeadlockGraphTest {
  @Test
  void graphClosesTheCycleAndEscapesKeysAndLabels() {
    DeadlockCycle cycle =
        new DeadlockCycle(List.of(createMember(1, "a\"];\n"), createMember(2, "b\\")));
    assertThat(DeadlockGraph.formatCycles(List.of(cycle)).lines())
        .hasSize(7)
        .contains(
            "  \"1.0-1-1\" [label=\"1.0-1-1\\na\\\"];\\\\x0a\", color=red];",
            "  \"1.0-1-2\" -> \"1.0-1-1\" [label=\"b\\\\\\nEXCLUSIVE, held SHARED, shard 3\"];");
  }

  @Test
  void truncatedCycleClosesThroughANodeForItsOmittedMembers() {
    DeadlockCycle cycle = new DeadlockCycle(List.of(createMember(1, "a"), createMember(2, "b")), 7);
    assertThat(DeadlockGraph.formatCycles(List.of(cycle)).lines())
        .contains("  \"omitted 1.0-1-1\" [label=\"7 more members\", style=dashed];")
        .filteredOn(line -> line.contains("->"))
        .containsExactly(
            "  \"1.0-1-1\" -> \"1.0-1-2\" [label=\"a\\nEXCLUSIVE, held SHARED, shard 3\"];",
            "  \"1.0-1-2\" -> \"omitted 1.0-1-1\" [label=\"b\\nEXCLUSIVE, held SHARED, shard 3\"];",
            "  \"omitted 1.0-1-1\" -> \"1.0-1-1\" [style=dashed];");
  }

  private static DeadlockCycle.Member createMember(int sequence, String text) {
    return new DeadlockCycle.Member(
        new TxnId(1, 0, 1, sequence), text, Key.of(text), LockMode.EXCLUSIVE, LockMode.SHARED, 3);
  }
}
