package io.probekv.core.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.flow.RepairBudget;
import io.probekv.protocol.peer.PeerMessage;
import java.util.random.RandomGenerator;

/**
 * What a state machine may use of its environment: one event loop of one server.
 *
 * <p>Every method is called on that loop, and no callback runs inside the call that registered it.
 * The server implements it on Netty and the simulator on a seeded event queue.
 */
public interface Loop {
  int getServerId();

  int getLoopIndex();

  /** Returns the server's number of loops. Group {@code g} belongs to loop {@code g % count}. */
  int getLoopCount();

  /** Returns the id of the loop's cluster epoch. */
  default long getEpochId() {
    return 0;
  }

  /**
   * Enters a cluster epoch. From now on the loop receives only what was sent in that epoch, and
   * {@code EpochMessage}s. Any other message of a peer is replaced by its {@code SenderEpoch}.
   */
  default void setEpochId(long epochId) {
    throw new UnsupportedOperationException("this loop has no peers");
  }

  /**
   * Returns a positive time for timeouts, which never decreases. It may be cached for up to one
   * turn, but is never earlier than the arrival of the input at hand.
   */
  long getMonotonicMicros();

  /** Returns the time at which the current turn began, which also identifies the turn. */
  default long getTurnStartMicros() {
    return getMonotonicMicros();
  }

  /** Like {@link #getMonotonicMicros}, but never cached: a process can pause inside a turn. */
  default long readMonotonicMicros() {
    return getMonotonicMicros();
  }

  /** Returns how far the cached times are behind, as after a pause. */
  default long measureTurnMicros() {
    return readMonotonicMicros() - getMonotonicMicros();
  }

  default long getMonotonicMs() {
    return getMonotonicMicros() / 1000;
  }

  /** Returns the Unix time, which may jump in either direction. */
  long getWallClockMicros();

  /**
   * Returns how long input has recently had to wait for this loop or its network. A single long
   * turn or pause does not count.
   */
  default int getQueueingDelayMicros() {
    return 0;
  }

  /**
   * Takes the excess of one round trip over the shortest to the same peer, for {@link
   * #getQueueingDelayMicros}.
   */
  default void recordNetworkDelay(long delayMicros) {}

  /**
   * Returns how much longer to wait before asking about a late reply. In a congested cluster every
   * reply is late, and the questions would multiply its traffic. A commit queues about eight times.
   */
  default long getTimeoutExtensionMs() {
    return computeTimeoutExtensionMs(getQueueingDelayMicros());
  }

  static long computeTimeoutExtensionMs(long queueingDelayMicros) {
    return Math.min(2000, 8 * queueingDelayMicros / 1000);
  }

  /** Returns the budget that {@link #send} charges with repair messages to other servers. */
  default RepairBudget getRepairBudget() {
    return RepairBudget.UNLIMITED;
  }

  /** Returns how much longer to wait before repeating a question about a late reply. */
  default long getRepairBackoffMs() {
    return Math.max(getTimeoutExtensionMs(), getRepairBudget().getBackoffMs(getMonotonicMicros()));
  }

  /** Charges the repair budget with a message, unless it stays on this server. */
  default void chargeRepair(int serverId) {
    if (serverId != getServerId()) {
      getRepairBudget().chargeMessage(serverId, getMonotonicMicros());
    }
  }

  /** Returns the total duration of all turns, including their waits for a CPU. */
  default long getBusyMs() {
    return 0;
  }

  /** Returns how long a hypervisor has withheld the machine's processors. It reads a file. */
  default long readStealMs() {
    return 0;
  }

  /** Returns this loop's view of the server's memory budget. */
  default MemoryBudget getMemory() {
    return MemoryBudget.UNLIMITED;
  }

  /** Returns a source whose sequence differs on every loop and after every restart. */
  RandomGenerator getRandom();

  /** Returns the server's registry. All loops share it, so a gauge needs a loop or shard tag. */
  MeterRegistry getMeters();

  /** Sends on a best-effort basis, batched per peer. A message to this server uses no network. */
  void send(int serverId, PeerMessage message);

  /**
   * Returns whether the connection to {@code serverId} has ended and could not be opened again, as
   * after its process exits. It is a hint that shortens timeouts.
   */
  default boolean isUnreachable(int serverId) {
    return false;
  }

  /** Returns this loop's failure detectors. The default has seen no message. */
  default PeerMonitor getPeerMonitor() {
    return new PeerMonitor(this, PeerMonitor.DEFAULT_SETTINGS);
  }

  /**
   * Returns whether the messages of {@code serverId} are delayed by a large one that is still
   * arriving, or by a long turn that it has announced. It is a hint that lengthens timeouts.
   */
  default boolean isReceivingSlowMessage(int serverId) {
    return false;
  }

  /**
   * Records that this turn is about to handle {@code keyCount} further keys; see {@link
   * LongTurnMonitor}.
   */
  default void recordKeyWork(int keyCount) {}

  /** Records iterations over {@code itemCount} transactions, for which simulations charge time. */
  default void recordVisits(int itemCount) {}

  /**
   * Returns whether a lock request that could be granted at once takes the path of one that waits.
   * Only simulations return true, at random.
   */
  default boolean shouldForceWait() {
    return false;
  }

  /**
   * Runs {@code task} once after {@code delayMs}, in a later turn or after this one's input. Meant
   * for periodic ticks, not for each request.
   */
  void schedule(long delayMs, Runnable task);

  /** Runs {@code task} after the input at hand, before messages and log writes are flushed. */
  void runAtTurnEnd(Runnable task);

  /**
   * Runs {@code task}, on which the progress of a contended lock depends, ahead of the other input.
   * Its messages to shards and coordinators and its replies are urgent too: they pass the other
   * work of their loops, and do not wait for the end of a turn.
   */
  default void runUrgently(Runnable task) {
    runAtTurnEnd(task);
  }

  /** Runs {@code task} on another loop of this server. Tasks for one loop keep their order. */
  void runOnLoop(int loopIndex, Runnable task);

  /** Like {@link #runOnLoop}, but the task of urgent work is urgent, and passes earlier ones. */
  default void forwardToLoop(int loopIndex, Runnable task) {
    runOnLoop(loopIndex, task);
  }
}
