package io.probekv.sim.fleet;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.payments.PaymentType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command {@code bin/simulate timeline}. */
@Command(
    name = "timeline",
    description =
        "Run payments and faults on simulated machines of finite speed, and print each second.")
public final class TimelineCommand implements Runnable {
  /** The cluster size for which the data set and the lock scenarios have their full size. */
  private static final int FULL_SERVER_COUNT = 400;

  private static final int RATE_UPDATE_INTERVAL_MS = 100;

  @Mixin FleetOptions options = new FleetOptions(FULL_SERVER_COUNT);

  @Option(
      names = "--rate",
      split = ",",
      paramLabel = "RATE:SECONDS",
      converter = LoadStep.Converter.class,
      description = "The steps of the offered load. FROM-TO:SECONDS is a ramp, and rate 0 is idle.")
  List<LoadStep> steps = List.of(new LoadStep(150_000, 150_000, 10));

  @Option(
      names = "--fault",
      split = ",",
      paramLabel = "SECOND=EVENT",
      description =
          "POWER_LOSS, RESTART, SLOW_SERVER, SLOW_HOT_LOOPS, STALL_HOT_SYNCS, RESTORE_LOOPS, CUT_ZONE, CUT_HOT_ZONE, CUT_PEERS or HEAL; for the targets, DELAY, LOSS, SLOW_DISK, SLOW_READS, WRITE_STALL, QUARTER_CPU, STEAL, KILL, PAUSE or RECOVER.")
  Map<Integer, FleetFault> faults = Map.of();

  @Option(
      names = "--targets",
      split = ",",
      paramLabel = "ID",
      description = "The servers that a fault of single servers applies to.")
  List<Integer> targetIds = List.of(2);

  @Option(names = "--packets", description = "List each step's traffic by message type.")
  boolean listsPacketTypes;

  @Option(names = "--messages", description = "List each second's most frequent message types.")
  boolean listsMessages;

  @Option(
      names = "--hot-replicas",
      description = "List each second's load on the servers of the hottest counter.")
  boolean listsHotReplicas;

  @Option(names = "--load-control", description = "List each second's permit pools and refusals.")
  boolean listsLoadControl;

  @Option(
      names = "--fee-accounts",
      description =
          "The number of fee accounts, or 0 for 64 per 400 servers. With 1, 39 servers at 14600/s have as hot a counter as 400 at 150000/s.")
  int feeAccountCount;

  @Option(names = "--wallets", description = "The number of wallets, or 0 for 5 per server.")
  int walletCount;

  @Option(names = "--merchants")
  int merchantCount = 10_000;

  @Option(
      names = "--shares",
      split = ",",
      paramLabel = "TYPE=WEIGHT",
      description = "Weights of payment types, as for probekv bench.")
  Map<PaymentType, Double> shares = Map.of();

  @Option(names = "--no-scenarios", description = "Omit the constructed cycles and the hot key.")
  boolean omitsScenarios;

  private int second;

  @Override
  public void run() {
    SimFleet fleet =
        new SimFleet(
            options,
            new Accounts(
                scaleCount(40_000_000),
                merchantCount,
                feeAccountCount > 0 ? feeAccountCount : scaleCount(64),
                walletCount > 0 ? walletCount : scaleCount(2_000)),
            shares);
    if (!omitsScenarios) {
      fleet.setCycleRate(scaleCount(100));
      fleet.startHotKeyWaiters(scaleCount(500));
    }
    List<FleetServer> targets = targetIds.stream().map(fleet::getServer).toList();
    TimelineReport report = new TimelineReport(fleet, targets, listsMessages, listsHotReplicas);
    List<Supplier<ClientResults>> periods = new ArrayList<>();
    for (LoadStep step : steps) {
      periods.add(fleet.startPeriod());
      runStep(fleet, targets, step, report);
    }
    FleetFault.HEAL.applyTo(fleet);
    FleetFault.RECOVER.applyTo(fleet, targets);
    try {
      fleet.stopLoad();
    } finally {
      TimelineReport.printSummary(steps, periods.stream().map(Supplier::get).toList());
    }
    int unknownCount = FleetAudit.auditBalances(fleet);
    System.out.println(
        "audit of "
            + fleet.ledger.getCommitCount()
            + " payments and "
            + unknownCount
            + " unknown outcomes: PASS");
  }

  private void runStep(
      SimFleet fleet, List<FleetServer> targets, LoadStep step, TimelineReport report) {
    ClientResults stepResults = new ClientResults();
    for (int stepSecond = 0; stepSecond < step.seconds(); stepSecond++, second++) {
      if (faults.containsKey(second)) {
        System.out.println(faults.get(second));
        faults.get(second).applyTo(fleet, targets);
      }
      ClientResults results = new ClientResults();
      for (int offsetMs = 0; offsetMs < 1000; offsetMs += RATE_UPDATE_INTERVAL_MS) {
        fleet.setPaymentRate(
            step.computeRate(1000L * stepSecond + offsetMs + RATE_UPDATE_INTERVAL_MS / 2));
        results.addResults(fleet.runForMs(RATE_UPDATE_INTERVAL_MS));
      }
      report.printSecond(second, results);
      if (listsLoadControl) {
        report.printLoadControl();
      }
      stepResults.addResults(results);
    }
    report.printStep(step, stepResults, listsPacketTypes);
  }

  private int scaleCount(long fullCount) {
    return (int) ((fullCount * options.serverCount + FULL_SERVER_COUNT - 1) / FULL_SERVER_COUNT);
  }
}
