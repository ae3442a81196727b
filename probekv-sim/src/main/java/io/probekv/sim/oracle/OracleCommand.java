package io.probekv.sim.oracle;

import io.probekv.sim.SimNetwork;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.TraceableSeedBatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command {@code bin/simulate deadlocks oracle}. */
@Command(name = "oracle", description = "Check simulated clusters against the true wait-for graph.")
public final class OracleCommand extends TraceableSeedBatch {
  @Option(names = "--large", description = "Use 100 to 500 clients, splits and slow CPUs.")
  boolean isLarge;

  @Option(names = "--wide", description = "Add transactions that request 10 to 40 keys at once.")
  boolean isWide;

  @Option(names = "--idle-holders", description = "Add transactions that hold a lock for 4 s.")
  boolean hasIdleHolders;

  @Option(names = "--bypass-validation", description = "Inject a bug that must cause phantoms.")
  boolean bypassesValidation;

  private final Findings total = new Findings();

  public OracleCommand() {
    super(0);
  }

  @Override
  protected Verdict runSimulation(Simulator simulator) {
    OracleSimulation simulation = new OracleSimulation(simulator, isLarge, isWide);
    if (hasIdleHolders) {
      simulation.enableIdleHolders();
    }
    if (bypassesValidation) {
      SimNetwork network = simulation.getCluster().getNetwork();
      network.addFilter(new ValidationBypass(network));
    }
    Findings findings = simulation.runChecks();
    synchronized (total) {
      total.addAll(findings);
    }
    return findings.getViolations().isEmpty()
        ? Verdict.PASSED
        : new Verdict(false, simulation + ": " + findings.getViolations());
  }

  @Override
  protected void printTotals() {
    System.out.println(total);
  }
}
