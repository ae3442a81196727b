package io.probekv.sim.fleet;

import io.probekv.sim.batch.SeedBatch;
import picocli.CommandLine.Command;

/** The command {@code bin/simulate recovery}. */
@Command(
    name = "recovery",
    description = "Check that payments return to normal after a spike, pause, cut or idle period.")
public final class RecoveryCommand extends SeedBatch {
  public RecoveryCommand() {
    super(1, 50);
  }

  @Override
  protected Verdict judgeSeed(long seed) {
    RecoveryRun.Result result = new RecoveryRun(seed).runScenario();
    StringBuilder text = new StringBuilder(result.summary());
    result.violations().forEach(violation -> text.append(String.format("%n       %s", violation)));
    return new Verdict(result.violations().isEmpty(), text.toString());
  }
}
