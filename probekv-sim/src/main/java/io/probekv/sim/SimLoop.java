package io.probekv.sim;

import io.micrometer.core.instrument.MeterRegistry;
import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.flow.RepairBudget;
import io.probekv.core.runtime.LongTurnMonitor;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.PeerMonitor;
import io.probekv.protocol.peer.EpochMessage;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.UrgencyMarker;
import io.probekv.protocol.retry.FailureDetector;
import java.util.ArrayDeque;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * An event loop on the virtual clock. A turn runs the queued input, then turn-end tasks, then
 * sends.
 */
public final class SimLoop implements Loop {
  /** A turn starts up to this long after its first input, so that inputs form batches. */
  private static final int MAX_WAKEUP_MICROS = 100;

  private static final double PASSED_MESSAGE_PROBABILITY = 0.2;
  private static final int MAX_PASSED_MESSAGE_MICROS = 5000;
  private static final int MAX_TURN_END_TASKS = 1_000_000;
  private final Simulator simulator;
  private final SimNetwork network;
  private final SimProcess process;
  private final int index;
  private final MemoryBudget memory;
  private final RepairBudget repairBudget = new RepairBudget();
  private final PeerMonitor peerMonitor;
  private final LongTurnMonitor longTurns = new LongTurnMonitor(this, this::sendLongTurnNotice);
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> input = new ArrayDeque<>();
  private final ArrayDeque<Runnable> turnEndTasks = new ArrayDeque<>();
  private final ArrayDeque<Envelope> output = new ArrayDeque<>();
  private final double forcedWaitProbability;
  private MessageHandler handler = (from, message) -> {};
  private CpuModel cpu = CpuModel.INFINITE;
  private boolean turnScheduled;
  private long turnPauseMicros;
  private long epochId;

  SimLoop(
      Simulator simulator, SimNetwork network, SimProcess process, int index, MemoryBudget memory) {
    this.memory = memory;
    this.simulator = simulator;
    this.network = network;
    this.process = process;
    this.index = index;
    this.random = simulator.getRandom().split();
    this.forcedWaitProbability =
        SeedRange.FORCED_WAITS.containsSeed(simulator.getSeed())
            ? simulator.drawElement(List.of(0.02, 0.2, 0.9))
            : 0;
    this.peerMonitor = new PeerMonitor(this, drawDetectorSettings(simulator));
  }

  private static FailureDetector.Settings drawDetectorSettings(Simulator simulator) {
    return SeedRange.FALSE_SUSPICIONS.containsSeed(simulator.getSeed())
        ? new FailureDetector.Settings(
            PeerMonitor.DEFAULT_SETTINGS.tickMs(),
            simulator.drawElement(List.of(25, 50, 100)),
            simulator.drawElement(List.of(50, 250)),
            1)
        : PeerMonitor.DEFAULT_SETTINGS;
  }

  /** Starts a process with one loop and no peers, for a client or for a single component. */
  public static SimLoop startIsolatedLoop(Simulator simulator, int serverId) {
    return new SimNetwork(simulator).startProcess(serverId, 1).getLoop(0);
  }

  public void setMessageHandler(MessageHandler handler) {
    this.handler = handler;
  }

  @Override
  public boolean shouldForceWait() {
    return simulator.drawBoolean(forcedWaitProbability);
  }

  public void setCpuModel(CpuModel cpu) {
    this.cpu = cpu;
  }

  /** Runs {@code task} in this loop's next turn. */
  public void submitTask(Runnable task) {
    if (process.isRunning()) {
      input.add(task);
      scheduleTurn();
    }
  }

  public void scheduleMicros(long delayMicros, Runnable task) {
    simulator.scheduleMicros(delayMicros, () -> submitTask(task));
  }

  @Override
  public int getServerId() {
    return process.getServerId();
  }

  @Override
  public boolean isReceivingSlowMessage(int serverId) {
    return network.isLinkOccupied(serverId, getServerId())
        || network.hasLongTurnNotice(serverId, getServerId());
  }

  @Override
  public void recordKeyWork(int keyCount) {
    longTurns.recordKeyWork(keyCount);
  }

  @Override
  public void recordVisits(int itemCount) {
    cpu.recordVisits(itemCount);
  }

  private void sendLongTurnNotice() {
    network.sendLongTurnNotice(getServerId());
  }

  @Override
  public boolean isUnreachable(int serverId) {
    return network.isRefusingConnections(getServerId(), serverId);
  }

  @Override
  public PeerMonitor getPeerMonitor() {
    return peerMonitor;
  }

  @Override
  public RepairBudget getRepairBudget() {
    return repairBudget;
  }

  @Override
  public MemoryBudget getMemory() {
    return memory;
  }

  @Override
  public long getEpochId() {
    return epochId;
  }

  @Override
  public void setEpochId(long epochId) {
    this.epochId = epochId;
  }

  @Override
  public int getLoopIndex() {
    return index;
  }

  @Override
  public int getLoopCount() {
    return process.getLoops().size();
  }

  @Override
  public long getMonotonicMicros() {
    return process.getMonotonicMicros();
  }

  @Override
  public long readMonotonicMicros() {
    return getMonotonicMicros() + turnPauseMicros;
  }

  /** Makes every turn behave as if the process had paused since the turn cached its time. */
  public void setTurnPauseMs(long pauseMs) {
    turnPauseMicros = pauseMs * 1000;
  }

  @Override
  public long getWallClockMicros() {
    return process.getWallClockMicros();
  }

  @Override
  public int getQueueingDelayMicros() {
    return cpu.getQueueingDelayMicros();
  }

  @Override
  public void recordNetworkDelay(long delayMicros) {
    cpu.recordNetworkDelay(delayMicros);
  }

  @Override
  public long getBusyMs() {
    return cpu.getBusyMs();
  }

  @Override
  public long readStealMs() {
    return cpu.getStealMs();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public MeterRegistry getMeters() {
    return process.getMeters();
  }

  @Override
  public void send(int serverId, PeerMessage message) {
    if (RepairBudget.isRepair(message)) {
      chargeRepair(serverId);
    }
    output.add(new Envelope(getServerId(), serverId, message, epochId));
    scheduleTurn();
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    scheduleMicros(delayMs * 1000, task);
  }

  @Override
  public void runAtTurnEnd(Runnable task) {
    turnEndTasks.add(task);
    scheduleTurn();
  }

  @Override
  public void runUrgently(Runnable task) {
    if (forcedWaitProbability > 0) {
      input.addFirst(task);
      scheduleTurn();
    } else {
      runAtTurnEnd(task);
    }
  }

  @Override
  public void runOnLoop(int loopIndex, Runnable task) {
    process.getLoop(loopIndex).submitTask(task);
  }

  /**
   * On a real loop, urgent messages pass the others, also those of the same server. Seeds that
   * force waits therefore delay some of these, which are otherwise in order.
   */
  void receiveMessage(Envelope envelope) {
    if (envelope.from() == envelope.to()
        && UrgencyMarker.appliesTo(envelope.message())
        && forcedWaitProbability > 0
        && simulator.drawBoolean(PASSED_MESSAGE_PROBABILITY)) {
      simulator.scheduleMicros(
          random.nextLong(1, MAX_PASSED_MESSAGE_MICROS), () -> queueMessage(envelope));
    } else {
      queueMessage(envelope);
    }
  }

  private void queueMessage(Envelope envelope) {
    submitTask(
        () -> {
          PeerMessage notice =
              envelope.epochId() == Envelope.ANY_EPOCH_ID
                  ? null
                  : EpochMessage.checkEpochs(envelope.message(), envelope.epochId(), epochId);
          if (notice == null) {
            simulator.traceEvent(envelope::toString);
            handler.handleMessage(envelope.from(), envelope.message());
          } else if (envelope.from() != getServerId()) {
            process.getLoop(0).receiveMessage(new Envelope(envelope.from(), envelope.to(), notice));
          }
        });
  }

  void scheduleTurn() {
    if (!turnScheduled && process.isRunning() && !process.isPaused()) {
      turnScheduled = true;
      simulator.scheduleMicros(simulator.getRandom().nextLong(1, MAX_WAKEUP_MICROS), this::runTurn);
    }
  }

  private void runTurn() {
    if (!process.isRunning() || process.isPaused()) {
      turnScheduled = false;
      return;
    }
    if (cpu.getBusyUntilMicros() > simulator.getNowMicros()) {
      simulator.scheduleMicros(cpu.getBusyUntilMicros() - simulator.getNowMicros(), this::runTurn);
      return;
    }
    int inputCount = 0;
    int roundCount = 0;
    do {
      inputCount += input.size();
      runRound();
    } while (++roundCount < cpu.getMaxRoundsPerTurn() && !input.isEmpty());
    cpu.finishTurn(inputCount);
    longTurns.endTurn();
    turnScheduled = false;
    if (!input.isEmpty() || !turnEndTasks.isEmpty()) {
      scheduleTurn();
    }
  }

  private void runRound() {
    for (int remaining = input.size(); remaining > 0 && process.isRunning(); remaining--) {
      input.remove().run();
    }
    for (int taskCount = 0; !turnEndTasks.isEmpty() && process.isRunning(); taskCount++) {
      if (taskCount == MAX_TURN_END_TASKS) {
        throw new AssertionError("a turn on server " + getServerId() + " does not end");
      }
      turnEndTasks.remove().run();
    }
    while (!output.isEmpty() && process.isRunning() && !process.isPaused()) {
      network.sendMessage(output.remove());
    }
  }
}
