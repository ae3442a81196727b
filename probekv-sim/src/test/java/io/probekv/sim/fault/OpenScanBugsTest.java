package io.probekv.sim.fault;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import org.junit.jupiter.api.Test;

/** An expected failure: it asserts the wrong result of an open bug, and fails once it is fixed. */
final class OpenScanBugsTest {
  /** A change to messages or timers needs another seed. */
  @Test
  void scanLosesItsSnapshotUnderFaultsAfterAnAcceptedLoss() {
    assertThatThrownBy(
            () -> FaultSimulation.runSeed(new Simulator(500_031_520_808L), new Coverage()))
        .hasStackTraceContaining("shard 3 has not retained the scan's snapshot");
  }
}
