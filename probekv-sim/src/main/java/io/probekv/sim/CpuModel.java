package io.probekv.sim;

/**
 * Gives the turns of a {@link SimLoop} a duration. The defaults describe an infinitely fast CPU.
 */
public interface CpuModel {
  CpuModel INFINITE = new CpuModel() {};

  /** Returns the virtual time before which no turn can start. */
  default long getBusyUntilMicros() {
    return 0;
  }

  /** See {@link SimLoop#recordVisits}. */
  default void recordVisits(int itemCount) {}

  /** Takes the end of a turn that ran {@code taskCount} inputs. */
  default void finishTurn(int taskCount) {}

  /**
   * Returns how often one turn may process the messages that the loop sends to itself, plus one.
   */
  default int getMaxRoundsPerTurn() {
    return 1;
  }

  default int getQueueingDelayMicros() {
    return 0;
  }

  default void recordNetworkDelay(long delayMicros) {}

  default long getBusyMs() {
    return 0;
  }

  default long getStealMs() {
    return 0;
  }
}
