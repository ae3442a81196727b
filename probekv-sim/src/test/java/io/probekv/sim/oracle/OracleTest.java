package io.probekv.sim.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.sim.SeedRange;
import io.probekv.sim.SimNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OracleTest {
  private static final int SEED_COUNT = 20;

  @Test
  void victimsAreOnRealCyclesAndEveryTransactionFinishesUnderFaults() {
    Findings total = new Findings();
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      total.addAll(assertNoViolation(seed));
    }
    assertThat(total.getCount(Findings.Count.VICTIMS)).isGreaterThan(500);
    assertThat(
            List.of(
                Findings.Count.ROLLBACKS,
                Findings.Count.LOCK_TIMEOUTS,
                Findings.Count.TERM_CHANGES,
                Findings.Count.QUEUE_REORDERS,
                Findings.Count.FAILED_VALIDATIONS))
        .allMatch(count -> total.getCount(count) > 0);
  }

  @Test
  void forcedWaitsCauseNoPhantomAndHideNoCycle() {
    for (long i = 0; i < SEED_COUNT / 4; i++) {
      assertNoViolation(SeedRange.FORCED_WAITS.getFirstSeed() + i);
    }
  }

  @Test
  void bypassedValidationCausesPhantoms() {
    long phantomCount = 0;
    for (long seed = 0; seed < SEED_COUNT && phantomCount == 0; seed++) {
      OracleSimulation simulation = new OracleSimulation(seed);
      SimNetwork network = simulation.getCluster().getNetwork();
      network.addFilter(new ValidationBypass(network));
      phantomCount = simulation.runChecks().getCount(Findings.Count.PHANTOMS);
    }
    assertThat(phantomCount).isPositive();
  }

  @Test
  void idleHoldersHideNoCycle() {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      OracleSimulation simulation = new OracleSimulation(seed);
      simulation.enableIdleHolders();
      assertNoViolation(simulation);
    }
  }

  @Test
  void droppedIntentsLeaveACycleOfRequests() {
    List<String> violations = List.of();
    for (long seed = 0; seed < 10 * SEED_COUNT && violations.isEmpty(); seed++) {
      OracleSimulation simulation = new OracleSimulation(seed);
      simulation.enableIdleHolders();
      simulation
          .getCluster()
          .getNetwork()
          .addFilter(
              envelope ->
                  !(envelope.message() instanceof DetectorMessage.BlockingWaits waits)
                      || waits.announcements().isEmpty());
      violations = simulation.runChecks().getViolations();
    }
    assertThat(violations).singleElement().asString().startsWith("REQUESTED cycle");
  }

  @Test
  void parallelRequestsOnSlowLinksLeaveNoLongCycle() {
    assertNoViolation(29);
  }

  @Test
  void hundredsOfUpgradingClientsOnSlowLinksAndCpusLeaveNoLongCycle() {
    assertThat(assertNoViolation(new OracleSimulation(160, true)).getCount(Findings.Count.VICTIMS))
        .isGreaterThan(100);
  }

  @Test
  void hundredUpgradersOfTenKeysOnSlowLinksFinish() {
    assertNoViolation(new OracleSimulation(72007, true));
  }

  @Test
  void wideTransactionsLeaveNoLongCycle() {
    Findings total = new Findings();
    for (long seed = 0; seed < 3; seed++) {
      total.addAll(assertNoViolation(new OracleSimulation(seed, false, true)));
    }
    assertThat(total.getCount(Findings.Count.VICTIMS)).isGreaterThan(50);
  }

  private static Findings assertNoViolation(long seed) {
    return assertNoViolation(new OracleSimulation(seed));
  }

  private static Findings assertNoViolation(OracleSimulation simulation) {
    Findings findings = simulation.runChecks();
    assertThat(findings.getViolations()).as("%s", simulation).isEmpty();
    return findings;
  }
}
