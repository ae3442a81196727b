package io.probekv.sim.fault;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import org.junit.jupiter.api.Test;

/** An expected failure: it asserts the wrong result of an open bug, and fails once it is fixed. */
final class OpenClockBugsTest {
  /** This seed has no clock synchronization. A change to messages or timers needs another seed. */
  @Test
  void paymentAppliesTwiceIfTheClocksDifferBySeconds() {
    assertThatThrownBy(
            () -> FaultSimulation.runSeed(new Simulator(300_031_011_197L), new Coverage()))
        .hasStackTraceContaining("with a record TTL of 3000 ms")
        .hasStackTraceContaining("[-2L, 2L]");
  }
}
