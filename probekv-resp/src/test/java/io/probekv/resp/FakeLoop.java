package io.probekv.resp;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.peer.PeerMessage;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The only loop of a server without peers, with a virtual clock. */
final class FakeLoop implements Loop {
  static final long MEMORY_BYTES = 128 << 20;

  private record Timer(long deadlineMs, long sequence, Runnable task) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::deadlineMs).thenComparingLong(Timer::sequence));
  private final RandomGenerator random = new SplittableRandom(1);
  private long nowMs = 1;
  private final MemoryBudget memory = MemoryBudget.createViews(MEMORY_BYTES, 1).get(0);
  private long timerCount;

  void advanceClock(long durationMs) {
    nowMs += durationMs;
    while (!timers.isEmpty() && timers.element().deadlineMs() <= nowMs) {
      timers.remove().task().run();
    }
  }

  @Override
  public int getServerId() {
    return 1;
  }

  @Override
  public int getLoopIndex() {
    return 0;
  }

  @Override
  public int getLoopCount() {
    return 1;
  }

  @Override
  public long getMonotonicMicros() {
    return nowMs * 1000;
  }

  @Override
  public long getWallClockMicros() {
    return getMonotonicMicros();
  }

  @Override
  public MemoryBudget getMemory() {
    return memory;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public MeterRegistry getMeters() {
    return new SimpleMeterRegistry();
  }

  @Override
  public void send(int serverId, PeerMessage message) {
    throw new AssertionError("sent " + message + " to server " + serverId);
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    timers.add(new Timer(nowMs + delayMs, timerCount++, task));
  }

  @Override
  public void runAtTurnEnd(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void runOnLoop(int loopIndex, Runnable task) {
    schedule(0, task);
  }
}
