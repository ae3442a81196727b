package io.probekv.resp;

import io.probekv.core.runtime.Loop;

/**
 * Keeps the commands that arrive while a loop opens its replicas from running. That turn can take
 * seconds, after which a stock client has sent them again.
 */
public final class StartGate {
  /** Any positive delay lets the loop read its sockets first. */
  private static final long DELAY_MS = 5;

  private boolean isOpen;

  /** Opens once {@code loop} has read the input that arrives during its current turn. */
  public void scheduleOpening(Loop loop) {
    // The first timer can expire inside the current turn, but the second starts after it.
    loop.schedule(DELAY_MS, () -> loop.schedule(DELAY_MS, () -> isOpen = true));
  }

  public boolean isOpen() {
    return isOpen;
  }
}
