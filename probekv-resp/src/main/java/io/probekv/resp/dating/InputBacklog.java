package io.probekv.resp.dating;

import java.util.function.LongSupplier;

/** Bounds the time for which back pressure or pauses have kept a connection's input unread. */
public final class InputBacklog {
  /** The most input that the kernel buffers for a socket. */
  private static final long MAX_SOCKET_BYTES = 32 << 20;

  /** How long the loop may need to read that input once the back pressure has ended. */
  private static final long BACKLOG_READ_MS = 1_000;

  /** A shorter delay is ignored, like a short turn of the loop. */
  private static final long MIN_READ_DELAY_MS = 50;

  private static final long STILL_BLOCKED = Long.MAX_VALUE;

  private final LongSupplier getPauseUnreadMs;

  /** The time from which input is current again. */
  private long endMs = Long.MIN_VALUE;

  /** All input that had arrived by this time has been read. */
  private long startMs;

  /** It replaces {@link #startMs} after {@link #MAX_SOCKET_BYTES} more bytes. */
  private long nextStartMs;

  private long bytesSinceNextStart;

  /**
   * While every read since a pause or back pressure has filled its buffer, the time by which the
   * next read follows unless the socket is empty.
   */
  private long drainEndMs = Long.MIN_VALUE;

  /** {@code getPauseUnreadMs} returns how long pauses may have delayed the input of a read now. */
  public InputBacklog(LongSupplier getPauseUnreadMs) {
    this.getPauseUnreadMs = getPauseUnreadMs;
  }

  /** Records that {@code byteCount} bytes were read, and whether further input has to wait. */
  public void recordInput(long nowMs, long byteCount, boolean isBlocked) {
    bytesSinceNextStart += byteCount;
    if (!isActive(nowMs) || bytesSinceNextStart >= MAX_SOCKET_BYTES) {
      startMs = isActive(nowMs) ? nextStartMs : nowMs - getPauseUnreadMs.getAsLong();
      nextStartMs = nowMs;
      bytesSinceNextStart = 0;
    }
    if (isBlocked) {
      endMs = STILL_BLOCKED;
    } else if (endMs == STILL_BLOCKED) {
      endMs = nowMs + BACKLOG_READ_MS;
    }
  }

  /** Records that further input had to wait for the {@code delayMs} before {@code nowMs}. */
  public void recordReadDelay(long nowMs, long delayMs) {
    if (delayMs >= MIN_READ_DELAY_MS) {
      recordInput(nowMs - delayMs, 0, true);
      recordInput(nowMs, 0, false);
    }
  }

  /** Returns how long input that is read at {@code nowMs} may have waited. */
  public long getUnreadMs(long nowMs) {
    return Math.max(isActive(nowMs) ? nowMs - startMs : 0, getPauseUnreadMs.getAsLong());
  }

  /** Records a read of the socket, after its input has been passed to {@link #recordInput}. */
  public void recordRead(long nowMs, boolean isBufferFull) {
    boolean isDraining = isBufferFull && (getPauseUnreadMs.getAsLong() > 0 || isActive(nowMs));
    drainEndMs = isDraining ? nowMs + BACKLOG_READ_MS : Long.MIN_VALUE;
  }

  private boolean isActive(long nowMs) {
    return nowMs - getPauseUnreadMs.getAsLong() < Math.max(endMs, drainEndMs);
  }
}
