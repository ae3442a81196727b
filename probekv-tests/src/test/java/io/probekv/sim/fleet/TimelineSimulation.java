package io.probekv.sim.fleet;

import io.probekv.bench.driver.Accounts;
import io.probekv.core.node.NodeSettings;
import io.probekv.core.stripe.StripeSettings;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command {@code bin/simulate timeline}. */
@Command(
    name = "timeline",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Run payments and faults on simulated machines of finite speed, and print each second.")
public final class TimelineSimulation implements Runnable {
  /** The cluster size for which the data set and the lock scenarios have their full size. */
  private static final int FULL_SERVER_COUNT = 400;

  private static final StripeSettings NO_STRIPES =
      new StripeSettings(Integer.MAX_VALUE, 4, 4, 64, 2000, 100, 256);

  @Option(names = "--servers")
  int serverCount = FULL_SERVER_COUNT;

  @Option(
      names = "--rate",
      split = ",",
      paramLabel = "RATE:SECONDS",
      description = "The steps of the offered load.")
  List<String> steps = List.of("150000:10");

  @Option(
      names = "--fault",
      split = ",",
      paramLabel = "SECOND=EVENT",
      description =
          "POWER_LOSS, RESTART, SLOW_SERVER, CUT_ZONE, CUT_HOT_ZONE, CUT_PEERS or HEAL; for the targets, DELAY, LOSS, SLOW_DISK, QUARTER_CPU, KILL, PAUSE or RECOVER.")
  Map<Integer, FleetFault> faults = Map.of();

  @Option(
      names = "--targets",
      split = ",",
      paramLabel = "ID",
      description = "The servers that a fault of single servers applies to.")
  List<Integer> targetIds = List.of(2);

  @Option(names = "--max-slowdown", description = "How many times slower the slowest servers are.")
  double maxSlowdown = 1.7;

  @Option(names = "--messages", description = "List each second's most frequent message types.")
  boolean listsMessages;

  @Option(
      names = "--hot-replicas",
      description = "List each second's load on the servers of the hottest counter.")
  boolean listsHotReplicas;

  @Option(
      names = "--fee-accounts",
      description =
          "The number of fee accounts, or 0 for 64 per 400 servers. With 1, 39 servers at 14600/s have as hot a counter as 400 at 150000/s.")
  int feeAccountCount;

  @Option(names = "--wallets", description = "The number of wallets, or 0 for 5 per server.")
  int walletCount;

  @Option(names = "--clients", description = "Client machines, or 0 for one per 6 servers.")
  int clientCount;

  @Option(names = "--no-stripes", description = "Stripe no counter.")
  boolean disablesStripes;

  @Option(names = "--seed")
  long seed = 1;

  @Override
  public void run() {
    SimFleet fleet =
        new SimFleet(
            seed,
            serverCount,
            maxSlowdown,
            new Accounts(
                scaleCount(40_000_000),
                10_000,
                feeAccountCount > 0 ? feeAccountCount : scaleCount(64),
                walletCount > 0 ? walletCount : scaleCount(2_000)),
            NodeSettings.DEFAULT.withStripes(disablesStripes ? NO_STRIPES : StripeSettings.DEFAULT),
            clientCount);
    fleet.setCycleRate(scaleCount(100));
    fleet.startHotKeyWaiters(scaleCount(500));
    List<FleetServer> targets = targetIds.stream().map(fleet::getServer).toList();
    TimelineReport report = new TimelineReport(fleet, targets, listsMessages, listsHotReplicas);
    int second = 0;
    for (String text : steps) {
      int rate = Integer.parseInt(text.split(":", -1)[0]);
      int seconds = Integer.parseInt(text.split(":", -1)[1]);
      fleet.setPaymentRate(rate);
      ClientResults stepResults = new ClientResults();
      for (int endSecond = second + seconds; second < endSecond; second++) {
        if (faults.containsKey(second)) {
          System.out.println(faults.get(second));
          faults.get(second).applyTo(fleet, targets);
        }
        ClientResults results = fleet.runForMs(1000);
        report.printSecond(second, results);
        stepResults.addResults(results);
      }
      report.printStep(rate, seconds, stepResults);
    }
    FleetFault.HEAL.applyTo(fleet);
    FleetFault.RECOVER.applyTo(fleet, targets);
    int unknownCount = FleetAudit.stopAndAudit(fleet);
    System.out.println(
        "audit of "
            + fleet.ledger.getCommitCount()
            + " payments and "
            + unknownCount
            + " unknown outcomes: PASS");
  }

  private int scaleCount(long fullCount) {
    return (int) ((fullCount * serverCount + FULL_SERVER_COUNT - 1) / FULL_SERVER_COUNT);
  }
}
