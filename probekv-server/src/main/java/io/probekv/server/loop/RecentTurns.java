package io.probekv.server.loop;

/** Estimates how long input waits for a loop. A single long turn or pause does not count. */
public final class RecentTurns {
  private final long[] durationsMicros = new long[3];
  private int nextIndex;

  public void recordTurn(long durationMicros) {
    durationsMicros[nextIndex] = durationMicros;
    nextIndex = (nextIndex + 1) % durationsMicros.length;
  }

  public long getShortestMicros() {
    return Math.min(durationsMicros[0], Math.min(durationsMicros[1], durationsMicros[2]));
  }
}
