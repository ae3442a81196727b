package io.probekv.sim.placement;

import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints the traffic of each phase of a {@link ScaleScenario}. */
@Command(
    name = "scale",
    description = "Count messages per server during a start, payments, a zone loss and a restart.")
public final class ScaleCommand implements Runnable {
  @Option(names = "--servers")
  int serverCount = 100;

  @Option(names = "--phase-ms")
  long phaseMs = 2500;

  @Option(names = "--seed")
  long seed = 1;

  @Override
  public void run() {
    ScaleScenario scenario = new ScaleScenario(seed, serverCount);
    for (ScaleScenario.Phase phase : ScaleScenario.Phase.values()) {
      TrafficSample sample = scenario.runPhase(phase, phaseMs);
      double[] rates = sample.getServerRates();
      System.out.printf(
          Locale.ROOT,
          "%s: %.0f messages per server; sent and received per second: median %.0f, busiest %.0f%n",
          phase,
          (double) sample.getMessageCount() / serverCount,
          rates[rates.length / 2],
          rates[rates.length - 1]);
      printPerServer("messages", sample.getCountsByType());
      printPerServer("placement bytes", sample.getPlacementBytesByType());
    }
    System.out.println("audit of " + scenario.auditPayments() + " payments: PASS");
  }

  private void printPerServer(String unit, Map<String, Long> totalsByType) {
    StringBuilder line = new StringBuilder("  " + unit + ":");
    totalsByType.forEach(
        (type, total) -> {
          if (total >= serverCount) {
            line.append(' ').append(type).append('=').append(total / serverCount);
          }
        });
    System.out.println(line);
  }
}
