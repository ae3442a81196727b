package io.probekv.client;

import org.jspecify.annotations.Nullable;

/**
 * Keeps a read-only attempt from its idle timeout while the application processes a scan's pages.
 * Used only on its loop.
 */
final class KeepAliveTimer {
  /** The client does not know the server's idle timeout. This suits any of a second or more. */
  private static final long PERIOD_MICROS = 400_000;

  private final ClientLoop loop;
  private final Runnable sendKeepAlive;
  private @Nullable Runnable cancelTimer;
  private int scanCount;
  private boolean hasSentRequest;

  KeepAliveTimer(ClientLoop loop, Runnable sendKeepAlive) {
    this.loop = loop;
    this.sendKeepAlive = sendKeepAlive;
  }

  void addScan() {
    if (scanCount++ == 0) {
      startPeriod();
    }
  }

  void removeScan() {
    if (--scanCount == 0) {
      stop();
    }
  }

  boolean hasScans() {
    return scanCount > 0;
  }

  void recordRequest() {
    hasSentRequest = true;
  }

  void stop() {
    if (cancelTimer != null) {
      cancelTimer.run();
    }
  }

  private void startPeriod() {
    hasSentRequest = false;
    cancelTimer = loop.startTimer(PERIOD_MICROS, this::finishPeriod);
  }

  private void finishPeriod() {
    if (!hasSentRequest) {
      sendKeepAlive.run();
    }
    startPeriod();
  }
}
