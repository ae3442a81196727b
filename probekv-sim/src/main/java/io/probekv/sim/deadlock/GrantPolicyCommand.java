package io.probekv.sim.deadlock;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;

/** Prints the simulated commits a second of the workloads by which queue-order rules are judged. */
@Command(
    name = "grant-policy",
    description = "Measure the commit rates that the order of grants affects.")
public final class GrantPolicyCommand implements Runnable {
  private static final int SEED_COUNT = 3;

  private record Workload(String name, ToLongFunction<DeadlockFixture> measureCommitRate) {
    Workload(String name, int clientCount, Function<DeadlockFixture, LockingLoad> createLoad) {
      this(name, fixture -> createLoad.apply(fixture).measureCommitRate(clientCount));
    }
  }

  private static final List<Workload> WORKLOADS =
      List.of(
          new Workload(
              "2 of 10", 64, fixture -> LockingLoad.createTransfers(fixture, 2, 10, false)),
          new Workload(
              "2 of 100", 256, fixture -> LockingLoad.createTransfers(fixture, 2, 100, false)),
          new Workload("Zipf", 256, fixture -> LockingLoad.createTransfers(fixture, 3, 100, true)),
          new Workload("groups", 512, fixture -> LockingLoad.createGroupTransfers(fixture, 400)),
          new Workload("checkouts", 256, fixture -> LockingLoad.createCheckouts(fixture, 16)),
          new Workload("parallel", 128, fixture -> LockingLoad.createParallelLocking(fixture, 40)),
          new Workload("4 upgraders", 4, LockingLoad::createUpgradeStorm),
          new Workload("500 upgraders", 500, LockingLoad::createUpgradeStorm),
          new Workload("64 shared retries", 64, GrantPolicyCommand::createSharedRetries),
          new Workload("settlements", GrantPolicyCommand::measureAddsDuringSettlements));

  @Override
  public void run() {
    System.out.println(WORKLOADS.stream().map(Workload::name).collect(Collectors.joining(" | ")));
    System.out.println(
        WORKLOADS.stream()
            .map(workload -> Long.toString(measureMeanRate(workload)))
            .collect(Collectors.joining(" | ")));
  }

  private static long measureMeanRate(Workload workload) {
    return LongStream.rangeClosed(1, SEED_COUNT)
            .mapToObj(DeadlockFixture::createWithFixedLeaders)
            .mapToLong(workload.measureCommitRate())
            .sum()
        / SEED_COUNT;
  }

  private static LockingLoad createSharedRetries(DeadlockFixture fixture) {
    LockingLoad load = LockingLoad.createUpgradeStorm(fixture);
    load.sharedAttemptCount = Integer.MAX_VALUE;
    return load;
  }

  /**
   * 64 clients add to two of four counters. Every 500 ms one add stalls for 400 ms, and a
   * settlement queues behind it.
   */
  private static long measureAddsDuringSettlements(DeadlockFixture fixture) {
    int durationSeconds = 4;
    long[] commitCount = {0};
    for (int i = 0; i < 64; i++) {
      startAdds(fixture, () -> commitCount[0]++);
    }
    for (int i = 0; i < 2 * durationSeconds; i++) {
      Key counter = LockingLoad.drawKeys(fixture.simulator.getRandom(), 1, 4)[0];
      Key gateKey = Key.of("gate" + i);
      ScriptedTransaction gate = fixture.beginTransaction();
      var unused = gate.lockExclusive(gateKey);
      fixture.simulator.runForMs(10);
      fixture.beginTransaction().commitWrites(createAdd(counter), createAdd(gateKey));
      fixture.simulator.runForMs(10);
      unused = fixture.beginTransaction().lockAndCommit(counter);
      fixture.simulator.runForMs(390);
      gate.rollBack();
      fixture.simulator.runForMs(90);
    }
    return commitCount[0] / durationSeconds;
  }

  private static void startAdds(DeadlockFixture fixture, Runnable onCommit) {
    RandomGenerator random = fixture.simulator.getRandom();
    Key[] counters = LockingLoad.drawKeys(random, 2, 4);
    ScriptedTransaction transaction = fixture.beginTransaction();
    transaction.commitWrites(createAdd(counters[0]), createAdd(counters[1]));
    transaction.runOnOutcome(
        reply -> {
          if (transaction.getFailure() == null) {
            onCommit.run();
          }
          startAdds(fixture, onCommit);
        });
  }

  private static Write createAdd(Key key) {
    return new Write.Add(key, 1, Write.NO_FLOOR);
  }
}
