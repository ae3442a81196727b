package io.probekv.sim.fault;

import static java.util.Objects.requireNonNull;

import io.probekv.sim.Envelope;
import io.probekv.sim.SeedRange;
import io.probekv.sim.SimProcess;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.load.SimLoad;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Injects overlapping faults from a random subset of all kinds. Load comes in bursts at the start
 * and end of each fault, so that a few hundred transactions are enough to have some in flight
 * whenever something changes.
 */
final class FaultSchedule {
  /** Covers the delayed parts of faults: staggered restarts, hand-overs and replays. */
  private static final long SETTLE_MS = 4500;

  private static final int MAX_CLIENTS = 24;
  private final SimCluster cluster;
  private final Simulator simulator;
  private final RandomGenerator random;
  private final SimLoad load;
  private final Coverage coverage;
  private final MessageTriggers triggers;
  private final AdminOperations operations;
  private final List<Fault> faults = new ArrayList<>();
  private final Map<Integer, Runnable> undoTasks = new LinkedHashMap<>();
  private final Map<String, Fault> faultsByName = new LinkedHashMap<>();
  private int injectionCount;
  private boolean healed;

  FaultSchedule(SimCluster cluster, SimLoad load, Coverage coverage) {
    this.cluster = cluster;
    this.load = load;
    this.coverage = coverage;
    simulator = cluster.getSimulator();
    random = simulator.getRandom();
    triggers = new MessageTriggers(cluster);
    operations = new AdminOperations(cluster, "joined");
    faults.addAll(new NetworkFaults(cluster, triggers).listFaults());
    MachineFaults machineFaults = new MachineFaults(cluster);
    faults.addAll(machineFaults.listFaults());
    faults.forEach(fault -> faultsByName.put(fault.name(), fault));
    faultsByName.put(MachineFaults.COPY_DISK, machineFaults.createDiskCopyStep());
    faultsByName.put(MachineFaults.REBOOT, machineFaults.createRebootStep());
    Collections.shuffle(faults, new Random(random.nextLong()));
    faults.subList(random.nextInt(2, 10), faults.size()).clear();
    for (Fault operation : operations.listFaults()) {
      faultsByName.put(operation.name(), operation);
      if (simulator.drawBoolean(0.3)) {
        faults.add(operation);
      }
    }
  }

  /**
   * Runs the faults and the load, and then undoes every fault except permanent clock skew. A
   * negative seed mixes in {@link FaultSequences}.
   */
  void runFaults() {
    long maxGapMs = 500L << random.nextInt(4);
    load.startClient(Integer.MAX_VALUE, 400);
    FaultSequences.Scheduler scheduler =
        (name, target, durationMs) ->
            startFault(requireNonNull(faultsByName.get(name)), target, durationMs);
    FaultSequences sequences = new FaultSequences(cluster, load, scheduler);
    ShardSequences shardSequences = createShardSequences(scheduler);

    for (int remaining = random.nextInt(4, 16); remaining > 0; remaining--) {
      if (shardSequences != null && simulator.drawBoolean(0.8)) {
        shardSequences.runSequence();
        continue;
      }
      if ((SeedRange.SHARD_SEQUENCES.containsSeed(simulator.getSeed())
              || SeedRange.OUTAGES.containsSeed(simulator.getSeed()))
          && simulator.drawBoolean(0.6)) {
        sequences.runSequence();
        continue;
      }
      runRandomFault(maxGapMs);
    }
    // Outcomes are forgotten and replicas rebuilt only during long faults.
    if (simulator.drawBoolean(0.1)) {
      simulator.tryRunUntil(45_000, undoTasks::isEmpty);
    }
    endFaults();
  }

  /** Starts some load and one fault, and runs the simulator for up to {@code maxGapMs}. */
  void runRandomFault(long maxGapMs) {
    startBurst();
    simulator.runForMs(random.nextLong(40));
    scheduleFault(simulator.drawElement(faults));
    simulator.runForMs(random.nextLong(maxGapMs));
  }

  /** Undoes every fault except permanent clock skew. */
  void endFaults() {
    healed = true;
    List.copyOf(undoTasks.keySet()).forEach(this::undoFault);
    simulator.runForMs(SETTLE_MS);
    cluster.waitUntilResolved(
        "join failed",
        60_000,
        () -> operations.getPendingJoinCount() == 0 ? null : "no server has accepted a join");
    simulator.traceEvent(() -> "all faults have ended");
  }

  /** Returns null unless the seed concentrates on early lock release or on commit attempts. */
  private @Nullable ShardSequences createShardSequences(FaultSequences.Scheduler scheduler) {
    ShardSequences sequences = new ShardSequences(cluster, load, scheduler);
    if (SeedRange.EARLY_RELEASE.containsSeed(simulator.getSeed())) {
      new EarlyReleaseFaults(cluster, sequences::setTarget).start();
    } else if (SeedRange.ATTEMPTS.containsSeed(simulator.getSeed())) {
      new AttemptFaults(cluster, sequences::setTarget).start();
    } else {
      return null;
    }
    return sequences;
  }

  /** Returns the names of the message types that the run has sent. */
  List<String> listSentMessageTypes() {
    return triggers.getSamples().stream()
        .map(sample -> sample.message().getClass().getSimpleName())
        .distinct()
        .toList();
  }

  private void scheduleFault(Fault fault) {
    if (simulator.drawBoolean(0.4)) {
      injectFault(fault, simulator.drawElement(cluster.getServers()));
      return;
    }
    triggers.armTrigger(
        triggers.drawType(),
        envelope -> {
          SimServer target = drawTarget(envelope);
          SimProcess sendingProcess = cluster.getServer(envelope.from()).getProcess();
          simulator.traceEvent(() -> "trigger on " + envelope);
          if (random.nextBoolean()) {
            injectFault(fault, target);
          } else {
            simulator.scheduleMicros(
                random.nextLong(4 * cluster.getNetwork().getConditions().delayMicros()),
                () -> injectFault(fault, target));
          }
          return sendingProcess.isRunning() || random.nextBoolean();
        });
  }

  SimServer drawTarget(Envelope envelope) {
    SimServer sender = cluster.getServer(envelope.from());
    return random.nextBoolean()
        ? sender
        : Objects.requireNonNullElse(cluster.findServer(envelope.to()), sender);
  }

  private void injectFault(Fault fault, SimServer target) {
    if (healed) {
      return;
    }
    startFault(
        fault,
        target,
        simulator.drawBoolean(0.07) ? 40_000 : random.nextLong(125L << random.nextInt(7)));
  }

  private void startFault(Fault fault, SimServer target, long durationMs) {
    simulator.traceEvent(
        () ->
            "fault "
                + fault.name()
                + " at server "
                + target.getId()
                + " for "
                + durationMs
                + " ms");

    coverage.addCount("fault " + fault.name(), 1);
    int injectionId = injectionCount++;
    undoTasks.put(injectionId, fault.injector().injectFault(target));
    simulator.scheduleMs(Math.min(durationMs, random.nextLong(1500)), this::startBurst);
    simulator.scheduleMs(durationMs, () -> undoFault(injectionId));
  }

  private void undoFault(int injectionId) {
    Runnable undo = undoTasks.remove(injectionId);
    if (undo != null) {
      undo.run();
      startBurst();
    }
  }

  private void startBurst() {
    for (int remaining = random.nextInt(1, 8);
        remaining > 0 && load.getActiveClientCount() < MAX_CLIENTS;
        remaining--) {
      load.startClient(random.nextInt(2, 12), 1);
    }
  }
}
