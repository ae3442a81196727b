package io.probekv.transport;

import io.probekv.protocol.wire.Handshake;
import java.util.random.RandomGenerator;

/**
 * The thread, clock, random source and network of one event loop of a client. The simulator has its
 * own implementation.
 */
public interface ClientRuntime {
  boolean isOnLoop();

  /**
   * Queues {@code task} for the loop, or throws {@code RejectedExecutionException} if that has
   * stopped.
   */
  void execute(Runnable task);

  void schedule(long delayMicros, Runnable task);

  /** Schedules {@code task}, and returns what cancels it. */
  Runnable startTimer(long delayMicros, Runnable task);

  /** Makes an unexpected error of a task visible. */
  void reportError(Throwable error);

  long getMonotonicMicros();

  /** Returns a random source for the calling thread. */
  RandomGenerator getRandom();

  Transport createTransport(
      String address, Handshake.Client handshake, Transport.Listener listener);
}
