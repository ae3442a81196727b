package io.probekv.sim.fleet;

import io.probekv.bench.driver.Accounts;

/**
 * Runs two scenarios of SheddingTest and SlowServerTest with the seeds from 1 to the argument.
 * Compile it against the simulator's classes.
 */
public final class SeedSweep {
  private static final Accounts ACCOUNTS = new Accounts(100_000, 10_000, 1_000, 2_000);

  private SeedSweep() {}

  public static void main(String[] arguments) {
    for (int seed = 1; seed <= Integer.parseInt(arguments[0]); seed++) {
      System.out.printf(
          "seed %d: straggler %s, saturated servers %s%n",
          seed, runStraggler(seed), runSaturatedServers(seed));
    }
  }

  private static String runStraggler(int seed) {
    SimFleet fleet = new SimFleet(seed, 6, 1, ACCOUNTS);
    fleet.setPaymentRate(1200);
    fleet.runForMs(3_000);
    FleetServer straggler = fleet.getServer(2);
    straggler.machine.loopSlowdown = 10;
    fleet.runForMs(2_000);
    long earlyCount = straggler.countLeaderships();
    fleet.runForMs(12_000);
    return earlyCount == 1 && straggler.countLeaderships() == 1 ? "passes" : "fails";
  }

  private static String runSaturatedServers(int seed) {
    SimFleet fleet = new SimFleet(seed, 3, 1, ACCOUNTS);
    fleet.setPaymentRate(1000);
    fleet.servers.forEach(server -> server.machine.slowdown = 7);
    long termSum = fleet.sumTerms();
    fleet.runForMs(15_000);
    return fleet.sumTerms() == termSum ? "passes" : "fails";
  }
}
