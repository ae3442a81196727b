package io.probekv.core.runtime;

/** Detects the pauses of one loop, during which commands wait unread in their sockets. */
public final class PauseMonitor {
  private static final long TICK_MS = 100;
  private static final long MIN_PAUSE_MS = 400;

  /** How long the loop may need to read the commands that arrived during a pause. */
  private static final long BACKLOG_READ_MS = 1_000;

  private final Loop loop;
  private long lastTickMs;
  private long pauseStartMs;
  private long pauseEndMs = Long.MIN_VALUE / 2;

  public PauseMonitor(Loop loop) {
    this.loop = loop;
    lastTickMs = loop.getMonotonicMs();
    loop.schedule(TICK_MS, this::tick);
  }

  /** Returns for how long a pause may have delayed a command that was read at {@code readMs}. */
  public long getUnreadMs(long readMs) {
    detectPause();
    return readMs < pauseEndMs + BACKLOG_READ_MS ? Math.max(0, readMs - pauseStartMs) : 0;
  }

  private void tick() {
    loop.schedule(TICK_MS, this::tick);
    detectPause();
  }

  private void detectPause() {
    long nowMs = loop.getMonotonicMs();
    if (nowMs - lastTickMs >= MIN_PAUSE_MS) {
      pauseStartMs = lastTickMs < pauseEndMs + BACKLOG_READ_MS ? pauseStartMs : lastTickMs;
      pauseEndMs = nowMs;
    }
    lastTickMs = nowMs;
  }
}
