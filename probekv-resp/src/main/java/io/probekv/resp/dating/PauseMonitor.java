package io.probekv.resp.dating;

import io.probekv.core.runtime.Loop;
import java.util.ArrayDeque;

/** Detects the pauses of one loop, during which commands wait unread in their sockets. */
public final class PauseMonitor {
  private static final long TICK_MS = 100;
  private static final long MIN_PAUSE_MS = 400;

  /** How long the loop may need to run to read the commands that arrived during a pause. */
  private static final long BACKLOG_READ_MS = 1_000;

  /** A pause whose input is read when {@link #runningMs} reaches {@code readByRunningMs}. */
  private record Pause(long startMs, long readByRunningMs) {}

  private final Loop loop;
  private final ArrayDeque<Pause> pauses = new ArrayDeque<>();
  private long lastTickMs;

  /** The loop's total time outside pauses. */
  private long runningMs;

  public PauseMonitor(Loop loop) {
    this.loop = loop;
    lastTickMs = loop.getMonotonicMs();
    loop.schedule(TICK_MS, this::tick);
  }

  /** Returns for how long pauses may have delayed the input that the loop reads now. */
  public long getUnreadMs() {
    detectPause();
    return pauses.isEmpty() ? 0 : lastTickMs - pauses.getFirst().startMs();
  }

  private void tick() {
    loop.schedule(TICK_MS, this::tick);
    detectPause();
  }

  private void detectPause() {
    long nowMs = loop.getMonotonicMs();
    if (nowMs - lastTickMs < MIN_PAUSE_MS) {
      runningMs += nowMs - lastTickMs;
    } else if (pauses.isEmpty()
        || pauses.getLast().readByRunningMs() < runningMs + BACKLOG_READ_MS) {
      pauses.add(new Pause(lastTickMs, runningMs + BACKLOG_READ_MS));
    }
    while (!pauses.isEmpty() && pauses.getFirst().readByRunningMs() <= runningMs) {
      pauses.removeFirst();
    }
    lastTickMs = nowMs;
  }
}
